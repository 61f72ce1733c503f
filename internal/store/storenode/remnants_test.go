package storenode

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockstep/internal/cluster/config"
	"lockstep/internal/store"
)

func TestRemnantsOutlastARestartInTheirOrder(t *testing.T) {
	data, ref := t.TempDir(), store.Ref{Channel: &config.Channel{Name: "news"}, Track: 1, Slot: 7}
	stray := filepath.Join(data, "remnants", ".unfinished")
	var want []string
	for i := range 12 {
		h := ingestHost{&node{}}
		h.remnants.open(data)
		if _, err := os.Stat(stray); err == nil {
			t.Fatal("a file that was cut short stays")
		}
		var got []string
		for _, remnant := range h.Remnants(ref) {
			got = append(got, string(remnant))
		}
		if other := (store.Ref{Channel: ref.Channel, Slot: ref.Slot}); !slices.Equal(got, want) || h.Remnants(other) != nil {
			t.Fatalf("it has %q; want %q", got, want)
		}
		want = append(want, fmt.Sprint(i))
		must(0, h.KeepRemnant(ref, []byte(want[i])))
		must(0, os.WriteFile(stray, nil, 0o600))
	}
}
