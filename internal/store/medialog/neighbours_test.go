package medialog

import (
	"math"
	"path/filepath"
	"testing"
)

func TestStoresOnOneFileSystemEachCountAPartOfIt(t *testing.T) {
	neighbours := []string{t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "not made"), "/dev"}
	alone := open(t, Options{}).Space()
	shared := open(t, Options{Neighbours: func() []string { return neighbours }}).Space()
	if shared.total != alone.total/3 {
		t.Errorf("it counts on %d of %d bytes", shared.total, alone.total)
	}
	if parts := math.Round(float64(alone.Free) / float64(shared.Free)); parts != 3 { // others write meanwhile
		t.Errorf("it counts %d of %d free bytes", shared.Free, alone.Free)
	}
}
