package packagernode

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"testing"

	"lockstep/test/rig"
)

func TestStampsCountOnlyIfIntactAndThisClusters(t *testing.T) {
	dir, stamps := t.TempDir(), []byte("\x01the stores' stamps")
	open := func(cluster string) *witnessFile {
		w, err := openWitnessFile(dir, cluster, slog.New(slog.DiscardHandler))
		rig.Must(t, err)
		return w
	}
	ended, end := context.WithCancel(t.Context())
	end()
	w := open("ours")
	w.keep(ended, func() []byte { return stamps })
	if got := open("ours").saved; !bytes.Equal(got, stamps) {
		t.Fatalf("an intact file gives %q", got)
	}
	if got := open("a trial").saved; got != nil {
		t.Errorf("another cluster reads %q", got)
	}
	intact, err := os.ReadFile(w.path)
	rig.Must(t, err)
	for i := range intact {
		flipped := bytes.Clone(intact)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, intact[:i]} {
			rig.Must(t, os.WriteFile(w.path, damaged, 0o600))
			if got := open("ours").saved; got != nil {
				t.Fatalf("with damage at byte %d the file gives %q", i, got)
			}
		}
	}
}
