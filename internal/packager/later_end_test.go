package packager

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

// A match goes into extra time, and the stores know it. Another region lists each slot as soon as it is decided, so a view that
// is fresh here without that slot would take a viewer back.
func TestAPackagerThatHearsLateOfALaterEndNeitherEndsNorGoesBack(t *testing.T) {
	const formerEnd, end = 104, 116
	for heardAt := timeline.Slot(formerEnd - 2); heardAt <= end; heardAt++ { // the last never hears
		t.Run(fmt.Sprint(heardAt), func(t *testing.T) {
			r, now := newRig(nil), start
			plan := func(end timeline.Slot) {
				match, next := *r.cfg, *r.cluster
				match.End, next.Channels = end, []*config.Channel{&match}
				r.Reconfigure(&next, now)
			}
			hearStores := func(say func(store string) wire.Message) {
				for _, store := range []string{"a", "b"} {
					header := wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: now.Mono}
					if err := r.Receive(store, wire.Seal(header, r.body(say(store))), now); err != nil {
						t.Fatal(err)
					}
				}
				r.Tick(now)
			}
			expect := func(edge, end timeline.Slot, fresh bool) {
				t.Helper()
				if v := r.view; v.Edge != edge || v.Channel.End != end || v.Halted || (v.FreshUntil >= now.Mono) != fresh {
					t.Fatalf("want edge %d, end %d and fresh %t at %v; the view ends at %d, and is %+v", edge, end, fresh, now.Mono, v.Channel.End, v)
				}
			}
			plan(formerEnd)
			hearStores(func(string) wire.Message { return gaps(100, 102) })
			for n := timeline.Slot(102); n < end; n++ {
				now = timeline.Instant{Mono: now.Mono + 2*time.Second, Wall: r.cfg.Start(n + 1)}
				if n == heardAt {
					plan(end)
				}
				r.Ask(r.cfg.Name, now)
				hearStores(func(store string) wire.Message {
					voted := answer(store, n+1)
					voted.Asked = now.Mono
					return voted
				})
				expect(n-1, config.Forever, false)
				hearStores(func(string) wire.Message { return gaps(n, n+1) })
				expect(n, config.Forever, true)
			}
			hearStores(func(string) wire.Message { return &wire.End{Slot: end, Stage: wire.EndDecided} })
			expect(end-1, end, true)
		})
	}
}
