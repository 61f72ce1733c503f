package transcoder_test

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func (r *reconnects) setStoresAway(are bool) { r.down = [outcome.Sites]bool{are, are, are} }

// expectAllBut demands every picture. The bug may cost those that were sent from one count of them to another, and no others.
func (r *reconnects) expectAllBut(bug testing.TB, from, until int) {
	r.t.Helper()
	lacked := r.lacked(0)
	for _, picture := range lacked {
		if picture < r.sent[from] || picture >= r.sent[until] {
			r.t.Fatalf("more than the bug explains is lost: %v", lacked)
		}
	}
	if len(lacked) > 0 {
		bug.Errorf("%d pictures are not aired", len(lacked))
	}
}

func TestAPushThatIsReplacedBeforeItHasAnAnchorIsAired(t *testing.T) {
	t.Parallel()
	const before = 3*perSlot + 10
	for name, c := range map[string]struct {
		lasts      int
		storesAway bool
	}{"it is brief": {lasts: 6}, "stores are away": {2 * perSlot, true}} {
		t.Run(name, func(t *testing.T) {
			r := newReconnects(t, false)
			r.decideByCopies()
			r.send(before)
			r.setStoresAway(c.storesAway)
			r.leave(70, true)
			r.send(c.lasts)
			r.leave(3, true)
			r.setStoresAway(false)
			r.send(10 * perSlot)
			r.expectAllBut(openbug.Expect(t, "push-replaced-before-its-anchor", "are not aired"), before, before+c.lasts)
		})
	}
}

func TestAJoinedSlotIsMadeWholeFromDisk(t *testing.T) {
	t.Parallel()
	const before = 5 * perSlot
	for name, happen := range map[string]func(*reconnects){
		"all encoders restart in it": func(r *reconnects) {
			r.send(15)
			r.leave(5, true)
			r.send(25)
			for i := range r.at {
				r.stop(i)
			}
		},
		"a late feed waits long for its anchor": func(r *reconnects) {
			const late = 140
			r.change(func(f *config.Feed) { f.Conceal = false })
			r.send(21)
			r.setStoresAway(true)
			r.senders = nil
			r.run(0, r.frame+late)
			r.senders, r.a.ahead = []*sender{r.a}, -late
			r.send(10 * perSlot)
			r.setStoresAway(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReconnects(t, false)
			r.decideByCopies()
			r.send(before)
			happen(r)
			r.send(20 * perSlot)
			r.expectAllBut(openbug.Expect(t, "joined-slot-is-not-made-from-disk", "are not aired"), before, before+2*perSlot)
		})
	}
}

// Each long absence is far longer than the quick reconnect before it has put the channel ahead.
func TestALongAbsenceWinsBackTheTimeThatACopiedReconnectTook(t *testing.T) {
	t.Parallel()
	r := newReconnects(t, true)
	var beforeLast int
	for range 3 {
		r.leave(10*perSlot, true)
		r.send(4*perSlot + 5)
		beforeLast = len(r.sent)
		r.leave(5, true)
		r.send(12*perSlot + 5)
	}
	r.expectAllBut(openbug.Expect(t, "copied-reconnects-add-up", "are not aired"), beforeLast, len(r.sent)-1)
}
