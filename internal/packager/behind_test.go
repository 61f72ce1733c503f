package packager

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

func TestHoldersAreBehindOnlyIfNoneInReachHasTimeAndAllHaveRoom(t *testing.T) {
	well, behind := &wire.Header{Behind: farBehind - 1}, &wire.Header{Behind: farBehind}
	for name, c := range map[string]struct {
		headers [outcome.Sites]*wire.Header // nil for a silent store; a and b have voted
		want    bool
	}{
		"one holder has time":               {[...]*wire.Header{behind, well, behind}, false},
		"neither has":                       {[...]*wire.Header{behind, behind, well}, true},
		"one has not, and the other is off": {[...]*wire.Header{behind, nil, well}, true},
		"both are off":                      {[...]*wire.Header{nil, nil, behind}, false},
		"a disk is filling":                 {[...]*wire.Header{behind, behind, {Fullness: wire.Pressed}}, false},
	} {
		r, row := newRig(nil), gaps(100, 101)
		row.Tracks[0] = outcome.Choice{Value: outcome.Of([]byte("media")), Holders: 0b011}
		for i, store := range []string{"a", "b", "c"} {
			if h := c.headers[i]; h != nil {
				h.Mine, h.Echo = witness.Stamp{Boot: 1, Position: 9}, start.Mono
				_ = r.Receive(store, wire.Seal(*h, r.body(row)), start)
				if r.Behind(store) != h.Behind {
					t.Errorf("%s: store %s is %v behind", name, store, r.Behind(store))
				}
			}
		}
		if r.HoldersBehind(r.cfg, 100) != c.want || r.HoldersBehind(r.cfg, 101) {
			t.Errorf("%s: it is not %t, or true of an undecided slot", name, c.want)
		}
	}
}
