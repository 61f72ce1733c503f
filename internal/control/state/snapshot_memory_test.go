package state

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"testing"
	"weak"
)

// A snapshot goes into an image's compressor, which is large. An idle member collects only every two minutes.
func TestASnapshotKeepsNoHoldOnItsWriter(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	to := new(bytes.Buffer)
	written := weak.Make(to)
	if err := seeded().Snapshot()(to); err != nil {
		t.Fatal(err)
	}
	if runtime.GC(); written.Value() != nil {
		t.Error("its writer outlasts a collection")
	}
}
