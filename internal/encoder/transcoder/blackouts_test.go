package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// watched is a sender, and the slots in which each of its pictures came, by the channel's own time and by the clock.
type watched struct {
	*reconnects
	cameIn map[int][]timeline.Slot
	isHeld map[int]bool // on its way, so that it belongs before a blackout in which it only arrives

	goesByClock bool // alone, as a planned blackout does

	// decidedBy has the moves that each site's store knew once it could decide a slot. One that is recorded later hides nothing there.
	decidedBy [outcome.Sites]map[timeline.Slot]anchor.Moves
}

func watch(r *reconnects) *watched {
	r.decideByCopies()
	w := &watched{reconnects: r, cameIn: map[int][]timeline.Slot{}, isHeld: map[int]bool{}}
	for site := range w.decidedBy {
		w.decidedBy[site] = map[timeline.Slot]anchor.Moves{}
	}
	r.noteSent = w.noteSent
	return w
}

// blackOut plans one for the slots [from, to), counted from first.
func (w *watched) blackOut(from, to timeline.Slot) {
	edited := *w.cfg
	edited.Blackouts, w.cfg = []config.Blackout{{From: first + from, To: first + to}}, &edited
	w.change(func(*config.Feed) {})
}

// noteSent also counts when a picture that was held up was sent.
func (w *watched) noteSent(picture int, isHeld bool) {
	now := w.scene(0).Host
	if answer := w.at[0].voter.Answer(w.scene(0)); answer != nil && !w.goesByClock {
		w.cameIn[picture] = append(w.cameIn[picture], w.cfg.Segment.Into(answer.Now+frameTime/2))
	}
	w.noteTime(picture, now)
	if w.late > 0 {
		w.noteTime(picture, now-time.Duration(w.late)*frameTime)
	}
	w.isHeld[picture] = isHeld
	w.noteDecided()
}

func (w *watched) noteDecided() {
	for site, p := range w.at {
		for n := range p.copies[0] {
			if _, isDecided := w.decidedBy[site][n]; !isDecided && !w.down[site] {
				w.decidedBy[site][n] = p.voter.Decision().Moves
			}
		}
	}
}

// noteTime adds a picture's time by the clock, unless that is so near a segment's edge that no voter can tell.
func (w *watched) noteTime(picture int, at time.Duration) {
	const unsure = 250 * time.Millisecond
	if n := w.cfg.Segment.Into(at - unsure); n == w.cfg.Segment.Into(at+unsure) {
		w.cameIn[picture] = append(w.cameIn[picture], n)
	}
}

// miss lets so many frames pass with nothing sent.
func (w *watched) miss(frames int) {
	w.senders = nil
	w.run(0, w.frame+frames)
	w.senders = []*sender{w.a}
}

// hidden returns the slots in which a site's store puts the slate.
func (r *reconnects) hidden(site int) span.Set[timeline.Slot] {
	return r.at[site].voter.Decision().Moves.Hidden(r.cfg.Blackouts[0], r.cfg)
}

// leaked returns the pictures of the blackout that a site has put outside it, once for each frame that they fill.
func (w *watched) leaked(site int) (pictures []int) {
	w.noteDecided()
	blackout := w.cfg.Blackouts[0]
	for n, chunks := range w.at[site].copies[0] {
		hidden := w.decidedBy[site][n].Hidden(blackout, w.cfg).Intersect(w.hidden(site))
		samples, _ := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
		for _, s := range samples {
			picture := int(binary.BigEndian.Uint32(s.Data))
			if n < blackout.From && w.isHeld[picture%(1<<28)] {
				continue
			}
			if !hidden.Has(n) && w.senders[picture>>28-1] == w.a && slices.ContainsFunc(w.cameIn[picture%(1<<28)], blackout.Covers) {
				pictures = append(pictures, picture%(1<<28))
			}
		}
	}
	return pictures
}

// expectLeakWithin demands that no site shows pictures of the blackout outside it for longer.
func (w *watched) expectLeakWithin(most time.Duration) {
	w.t.Helper()
	for i, p := range w.at {
		if leaked := w.leaked(i); time.Duration(len(leaked))*frameTime > most {
			w.t.Fatalf("site %d shows %v outside the blackout, by %+v", i, leaked, p.voter.Decision().Anchors)
		}
	}
}

// expectHidden demands that none is shown, and that this costs every site the same pictures, and at most so many, which stay in files.
func (w *watched) expectHidden(mostLost int) {
	w.t.Helper()
	w.expectLeakWithin(0)
	for i, p := range w.at {
		_ = p.tape.Work(w.now(i).Wall, nil) // its folder never fails
		lacked, inFiles := w.lacked(i), p.picturesInFiles()
		if !slices.Equal(lacked, w.lacked(0)) || len(lacked) > mostLost || slices.ContainsFunc(lacked, func(picture int) bool { return !inFiles[picture] }) {
			w.t.Fatalf("site %d has not aired %v, and has %d pictures in files, by %+v", i, inRanges(lacked), len(inFiles), p.voter.Decision().Anchors[0])
		}
	}
}

func inRanges(pictures []int) (all span.Set[int64]) {
	for _, picture := range pictures {
		all = all.Union(span.Range(int64(picture), int64(picture)+1))
	}
	return all
}

// atEachEdge plays a story with a blackout that starts, and with one that ends, at each segment of the slots [from, to).
func atEachEdge(t *testing.T, from, to, step timeline.Slot, story func(t *testing.T, from, to timeline.Slot)) {
	for edge := from; edge < to; edge += step {
		t.Run(fmt.Sprint("until ", edge), func(t *testing.T) { story(t, 2, edge) })
		t.Run(fmt.Sprint("from ", edge), func(t *testing.T) { story(t, edge, 100) })
	}
}

// Clearing a padded segment moves both pushes later, but the channel's time follows only once the stores are back.
func TestTheNewestPushAirsNothingOfABlackoutAfterIt(t *testing.T) {
	t.Parallel()
	atEachEdge(t, 12, 16, 2, func(t *testing.T, from, to timeline.Slot) {
		w := watch(reconnectsIn(t, inTwoParts))
		w.blackOut(from, to)
		w.send(215)
		w.setStoresAway(true)
		w.leave(10, true)
		w.send(300)
		w.leave(40, true)
		w.send(2 * perSlot)
		w.setStoresAway(false)
		w.send(11 * perSlot)
		w.expectHidden(0)
	})
}

func TestAReconnectMovesNoPictureOutOfABlackout(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		for _, c := range []struct{ left, absent, burst, away int }{{35, 3, 13, 0}, {10, 55, 0, 120}, {5, 3, 13, 400}} {
			t.Run(fmt.Sprintf("copied: %v, %+v", copies, c), func(t *testing.T) {
				t.Parallel()
				atEachEdge(t, 5, 7, 1, func(t *testing.T, from, to timeline.Slot) {
					w := watch(newReconnects(t, copies))
					w.blackOut(from, to)
					w.send(4*perSlot + c.left)
					w.setStoresAway(c.away > 0)
					w.leave(c.absent, true)
					w.burst(c.burst)
					w.send(c.away)
					w.setStoresAway(false)
					w.send(7 * perSlot)
					w.expectHidden(0)
				})
			})
		}
	}
}

// No store gives anchors for a push that is over, so the encoders go by their labels.
func TestARestartAirsNothingOfABlackoutOutsideIt(t *testing.T) {
	t.Parallel()
	for _, absent := range []int{3, 55} { // which moves the push later, and sooner
		atEachEdge(t, 7, 8, 1, func(t *testing.T, from, to timeline.Slot) {
			w := watch(newReconnects(t, true))
			w.blackOut(from, to)
			w.send(4*perSlot + 10)
			w.setStoresAway(true)
			w.leave(absent, true)
			w.send(8 * perSlot)
			w.setStoresAway(false)
			for len(w.at[0].voter.Decision().Anchors[0]) < 2 {
				w.send(1)
			}
			w.send(6)
			w.leave(0, true)
			for i := range w.at {
				w.stop(i)
			}
			w.send(8 * perSlot)
			w.expectHidden(0)
		})
	}
}

// The slot in which the feed stalls is made anew once it is back, by when the blackout is over.
func TestALateFeedAirsNothingOfABlackoutAfterIt(t *testing.T) {
	t.Parallel()
	for _, conceals := range []bool{false, true} {
		for stalled, late := range map[int]int{5: 60, 21: 140, 45: 175} {
			t.Run(fmt.Sprintf("conceals: %v, %d late at frame %d", conceals, late, stalled), func(t *testing.T) {
				w := watch(newReconnects(t, false))
				w.blackOut(2, 6)
				w.change(func(f *config.Feed) { f.Conceal = conceals })
				w.send(5*perSlot + stalled)
				w.miss(late)
				w.a.ahead = -late
				w.send(8 * perSlot)
				w.expectHidden(0)
			})
		}
	}
}

func TestAStepForwardRepeatsNothingOfABlackoutAfterIt(t *testing.T) {
	t.Parallel()
	// The hosts' clocks go ahead, so the feed seems to have drifted. It returns where the first step is.
	drift := func(w *watched) timeline.Slot {
		w.send(3 * perSlot)
		for _, p := range w.at {
			p.skew = 2300 * time.Millisecond
		}
		w.send(4 * perSlot)
		return w.at[0].voter.Decision().Anchors[anchor.Primary][1].From - first
	}
	for _, copies := range []bool{false, true} {
		late := watch(newReconnects(t, copies))
		step := drift(late)
		late.blackOut(2, step)
		late.send(10 * perSlot)
		late.expectHidden(0)

		planned := watch(newReconnects(t, copies))
		planned.blackOut(2, step)
		drift(planned)
		planned.send(10 * perSlot)
		planned.expectHidden(0)
	}
}

func TestNoPictureOfABlackoutFillsAHoleAfterIt(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		for _, missing := range []int{30, 110} {
			t.Run(fmt.Sprintf("copied: %v, %d missing", copies, missing), func(t *testing.T) {
				w := watch(newReconnects(t, copies))
				w.blackOut(2, 6)
				w.send(5*perSlot + 45)
				w.miss(missing)
				w.send(8 * perSlot)
				w.expectHidden(perSlot)
			})
		}
	}
}

// A picture stays until the next, so a blackout's last one outlasts it by up to the longest pause that is no hole.
func TestABlackoutsLastPictureIsHeldNoLongerThanAPause(t *testing.T) {
	t.Parallel()
	for missing, held := range map[int]time.Duration{4: 160 * time.Millisecond, 5: 0} {
		w := watch(newReconnects(t, false))
		w.blackOut(2, 6)
		w.send(6 * perSlot)
		w.miss(missing)
		w.send(4 * perSlot)
		w.expectLeakWithin(held)
		if isListed := w.at[0].copies[0][first+6] != nil; isListed != (held > 0) {
			t.Errorf("with %d pictures missing, the slot after the blackout is made: %v", missing, isListed)
		}
	}
}

func TestABlackoutCostsASlowSenderNothing(t *testing.T) {
	t.Parallel()
	const every = 10 // frames
	for _, missing := range []int{0, every} {
		w := watch(newReconnects(t, false))
		w.blackOut(2, 6)
		for w.a.ahead = 3; w.frame < 10*perSlot; {
			if w.miss(every - 1 - (w.frame+w.a.ahead+every-1)%every); w.frame/every == 6*perSlot/every {
				w.miss(missing)
			}
			w.send(1)
		}
		for i, p := range w.at {
			if isListed := p.copies[0][first+6] != nil; isListed != (missing == 0) || p.copies[0][first+7] == nil {
				t.Errorf("with a hole of %d frames, site %d has made the slot after the blackout: %v", missing, i, isListed)
			}
		}
		w.expectLeakWithin(every * frameTime)
	}
}

// Sites state their delays too coarsely to tell a backup that is up to a quarter of a second out from one that is on time.
func TestAnEncodedBackupShowsAtMostAQuarterOfASecondOfABlackout(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		from, to timeline.Slot
		ahead    int
	}{{2, 12, 6}, {2, 12, 9}, {12, 100, -6}, {12, 100, -9}} {
		a, b := headEnds()
		w := watch(&reconnects{sites: newSites(t, func(f *config.Feed) { withBackup(f); conceals(f) }, a, b), a: b})
		w.blackOut(c.from, c.to)
		w.send(2 * perSlot)
		b.ahead += c.ahead
		w.send(10*perSlot - 30) // the voters follow it as slowly as any drift
		a.stop(true)
		w.send(4 * perSlot)
		w.expectLeakWithin(250 * time.Millisecond)
		w.expect(2, 14, 15)
	}
}

// A copied backup is placed up to half a segment from when it comes, and the channel's time follows it only once it is active.
func TestABackupAirsNothingOfABlackoutOutsideIt(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"it takes over", "stores are away", "encoders restart too"} {
		for _, c := range []struct {
			from, to         timeline.Slot
			startsAt, beside int
		}{{8, 100, 15, 7}, {2, 8, 35, 8}} { // it is placed sooner, and later
			t.Run(fmt.Sprint(way, c), func(t *testing.T) {
				a, b := headEnds()
				w := watch(&reconnects{sites: copyingSites(t, withBackup, a, b), a: b})
				w.blackOut(c.from, c.to)
				b.ahead = perSlot - c.startsAt
				b.stop(true)
				w.run(1, c.startsAt)
				b.stop(false)
				w.send(5*perSlot - w.frame)
				w.setStoresAway(way != "it takes over")
				w.send(2*perSlot + 30)
				a.stop(true)
				w.send(2 * perSlot)
				for i := 0; i < len(w.at) && way == "encoders restart too"; i++ {
					w.stop(i)
				}
				w.setStoresAway(false)
				w.send(8 * perSlot)
				w.expect(2, 13, 16)
				w.expectLeakWithin(0)
				for i, p := range w.at {
					if n := first + int64(c.beside); p.copies[0][n] == nil || p.copies[0][n+1] == nil {
						t.Errorf("site %d has a gap beside the blackout", i)
					}
				}
			})
		}
	}
}

// While its uplink is late a picture comes well after it was sent, and neither time may be in the blackout.
func TestAFeedThatCatchesUpAirsNothingOfABlackoutOutsideIt(t *testing.T) {
	t.Parallel()
	const late = 125
	for _, kind := range feedKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			atEachEdge(t, 9, 17, 2, func(t *testing.T, from, to timeline.Slot) {
				w := watch(newFeedOf(t, kind))
				w.blackOut(from, to)
				w.send(4*perSlot + 17)
				w.getLate(late, late)
				w.send(12*perSlot - w.frame)
				w.burst(late)
				w.send(9 * perSlot)
				w.expectHidden(0)
				if hidden := w.hidden(0); hidden[0] < first+from-1 || hidden[len(hidden)-1] > first+to+4 {
					t.Errorf("the slots %v are hidden", hidden)
				}
			})
		})
	}
}

func TestABlackoutIsNoLongerThanPlannedUnlessPicturesAreMoved(t *testing.T) {
	t.Parallel()
	w := watch(newReconnects(t, false))
	w.blackOut(24, 26)
	w.send(3 * perSlot)
	w.leave(3, true)
	w.burst(100)
	w.send(3 * perSlot)
	w.leave(6*perSlot, true)
	w.send(16 * perSlot)
	if hidden := w.hidden(0); !slices.Equal(hidden, span.Range(first+24, first+26)) {
		t.Errorf("the slots %v are hidden, by %v", hidden, w.at[0].voter.Decision().Moves)
	}
}
