package transcoder_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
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

// expectAllWithSound also demands that no slot has silence in place of the sender's sound.
func (r *reconnects) expectAllWithSound() {
	r.t.Helper()
	r.expectAll(0, 1, 2)
	for n, chunks := range r.at[0].copies[1] {
		if !bytes.HasSuffix(chunks[len(chunks)-1], r.a.sounds[:1]) {
			r.t.Errorf("slot %d is silent", n-first)
		}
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
			r.expectAllWithSound()
		})
	}
}

func TestPushesThatWaitTogetherForAnAnchorAreAired(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		pushes   []push
		restarts bool
	}{
		"a long one":             {pushes: []push{{60, 9 * perSlot}, {10, 30}}},
		"with a long absence":    {pushes: []push{{4, 120}, {12 * perSlot, 7 * perSlot}}},
		"three":                  {pushes: []push{{55, 130}, {50, 75}, {60, 110}, {50, 30}}},
		"with encoders restarts": {pushes: []push{{60, 130}, {70, 40}}, restarts: true},
	} {
		for _, copies := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", copied: ", copies), func(t *testing.T) {
				r := newReconnects(t, copies)
				r.decideByCopies()
				r.send(3*perSlot + 10)
				r.setStoresAway(true)
				for _, p := range c.pushes {
					r.leave(p.after, true)
					r.send(p.lasts)
				}
				for i := 0; i < len(r.at) && c.restarts; i++ {
					r.stop(i)
				}
				r.setStoresAway(false)
				r.send(12 * perSlot)
				r.expectAllWithSound()
			})
		}
	}
}

func TestAPushThatWaitsBetweenTwoOthersIsAiredAfterALongAbsence(t *testing.T) {
	t.Parallel()
	r := newReconnects(t, false)
	r.decideByCopies()
	r.send(3 * perSlot)
	r.setStoresAway(true)
	for range 3 {
		r.leave(5*perSlot, true)
		r.send(2 * perSlot)
	}
	r.setStoresAway(false)
	r.send(8 * perSlot)
	r.expectAllWithSound()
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
			r.expectAllWithSound()
		})
	}
}

func TestARestartOfAllEncodersAroundAReconnectCostsNoPicture(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		for _, left := range []int{3, 15, 40} {
			for _, back := range []int{-1, 0, 4, 20, 28, 60} { // for how many pictures the sender has been, or -1 if it never leaves
				t.Run(fmt.Sprintf("copied: %v, at frame %d, back for %d", copies, left, back), func(t *testing.T) {
					r := newReconnects(t, copies)
					r.decideByCopies()
					if r.send(5*perSlot + left); back >= 0 {
						r.leave(2, true)
						r.send(back)
					}
					for i := range r.at {
						r.stop(i)
					}
					r.send(8 * perSlot)
					r.expectAllWithSound()
				})
			}
		}
	}
}

// A gateway is part of an encoder, so no process sees such a push end.
func TestAPushThatEndsWhileAllEncodersRestartKeepsItsLastSegment(t *testing.T) {
	t.Parallel()
	const never = -1
	for _, copies := range []bool{false, true} {
		for _, left := range []int{2, 48} {
			for _, absent := range []int{3, 2 * perSlot, never} {
				t.Run(fmt.Sprintf("copied: %v, at frame %d, away for %d", copies, left, absent), func(t *testing.T) {
					r := newReconnects(t, copies)
					r.decideByCopies()
					r.send(5*perSlot + left)
					for i := range r.at {
						r.stop(i)
					}
					if absent == never {
						r.senders = nil
						r.run(0, r.frame+8*perSlot)
						r.sent = r.sent[2*perSlot:]
						r.expectFromFirst(len(r.sent))
						return
					}
					r.comeBack(absent, true)
					r.send(8 * perSlot)
					r.expectAllWithSound()
				})
			}
		}
	}
}

// Each long absence is far longer than the quick reconnect before it has put the channel ahead.
func TestALongAbsenceWinsBackTheTimeThatACopiedReconnectTook(t *testing.T) {
	t.Parallel()
	r := newReconnects(t, true)
	for range 3 {
		r.leave(10*perSlot, true)
		r.send(4*perSlot + 5)
		r.leave(5, true)
		r.send(12*perSlot + 5)
	}
	r.expectAll(0, 1, 2)
}

// Each push ends just where the nearest start of a segment is the later one.
func TestCopiedReconnectsThatAreNotQuickDoNotAddUp(t *testing.T) {
	t.Parallel()
	r := newReconnects(t, true)
	for range 10 {
		r.send(5*perSlot + 27)
		r.leave(perSlot, true)
	}
	r.send(12 * perSlot)
	r.expectAll(0, 1, 2)
	if ahead := r.ahead(0); ahead.Abs() > 2*time.Second {
		t.Errorf("the channel ends %v ahead of the clock", ahead)
	}
}

func (r *reconnects) ahead(site int) time.Duration {
	return r.at[site].voter.Answer(r.scene(site)).Now - r.scene(site).Host
}

// A store gives a slot up once its encoder has stated a time a segment past that slot's end.
func TestTimeIsWonBackOnlyFromSlotsThatNoStoreHasGivenUp(t *testing.T) {
	t.Parallel()
	nothing := func(*reconnects) {}
	for name, c := range map[string]struct {
		during, after func(*reconnects)
		runsOn        bool
	}{
		"plain":               {during: nothing, after: nothing},
		"timestamps run on":   {during: nothing, after: nothing, runsOn: true},
		"a store restarts":    {during: func(r *reconnects) { r.restartStore(0) }, after: nothing},
		"an encoder restarts": {during: func(r *reconnects) { r.stop(0) }, after: nothing},
		"a store is away":     {during: func(r *reconnects) { r.down[0] = true }, after: func(r *reconnects) { r.down[0] = false; r.restartStore(0) }},
		"a clock is wrong":    {during: func(r *reconnects) { r.at[0].skew = -time.Minute }, after: nothing},
	} {
		for _, absent := range []int{10, 80, 400} {
			t.Run(fmt.Sprint(name, " for ", absent), func(t *testing.T) {
				r := newReconnects(t, true)
				for range 2 {
					r.send(4*perSlot + 5)
					r.leave(5, true)
				}
				r.send(4*perSlot + 5)
				r.leave(70, false)
				r.senders = nil
				c.during(r)
				var stated time.Duration
				for range absent {
					r.run(0, r.frame+1)
					stated = max(stated, r.at[1].report.Now, r.at[2].report.Now)
				}
				c.after(r)
				r.leave(0, !c.runsOn)
				r.send(7 * perSlot)
				r.expectAll(1, 2)
				if c.runsOn {
					return // it keeps its anchor
				}
				anchors := r.at[1].voter.Decision().Anchors[anchor.Primary]
				if end := r.cfg.Segment.Times(anchors[len(anchors)-1].From + 1); stated > end+time.Second/2 {
					t.Errorf("the push's first slot had been over for %v", stated-end)
				}
				if ahead := r.ahead(1); absent > 100 && ahead.Abs() > time.Second {
					t.Errorf("the channel ends %v ahead of the clock", ahead)
				}
			})
		}
	}
}
