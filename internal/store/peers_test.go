package store

import (
	"testing"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

func TestARunningStoreForgetsOnlyOnAPackagersWordAboutItsOwnDisk(t *testing.T) {
	for name, c := range map[string]struct {
		stamp   func(own witness.Stamp) witness.Stamp
		forgets bool
	}{
		"a later write":      {func(own witness.Stamp) witness.Stamp { own.Position += 1000; return own }, true},
		"a later start":      {func(own witness.Stamp) witness.Stamp { own.Boot++; return own }, true},
		"an earlier cluster": {func(witness.Stamp) witness.Stamp { return witness.Stamp{Incarnation: 2, Boot: 1 << 60, Position: 9} }, false},
	} {
		r := afterOneSlot(t)
		a := r.hosts[0]
		record := c.stamp(a.history.Now)
		r.check(a.Receive("p", wire.Seal(wire.Header{Yours: record}, nil), r.now))
		if a.lostState != c.forgets {
			t.Errorf("%s: it forgot: %t", name, a.lostState)
		}
		if r.run(time.Second); !record.Follow(a.history.Now, a.peers.Named("p").Checked) {
			t.Errorf("%s: the packager never believes it again", name)
		}
	}
}
