package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// push is one that comes after an absence. Both are counted in frames.
type push struct{ after, lasts int }

// reconnectsIn returns a sender to a channel that has been edited.
func reconnectsIn(t *testing.T, edit func(*config.Channel)) *reconnects {
	r := newReconnects(t, false)
	r.statesEvidence = true
	edited, feed := *r.cfg, *r.cfg.Feed
	edited.Feed = &feed
	edit(&edited)
	r.cfg = &edited
	r.change(func(*config.Feed) {})
	r.decideByCopies()
	return r
}

func inTwoParts(cfg *config.Channel) { cfg.Parts = 2 }

// pushWhileStoresAreAway returns the frame at which each of the pushes' pictures came. The last push goes on once they are back,
// and all encoders restart after so many more frames, unless that is 0.
func (r *reconnects) pushWhileStoresAreAway(restartsAfter int, pushes ...push) (cameAt map[int]int) {
	cameAt = map[int]int{}
	r.setStoresAway(true)
	for _, p := range pushes {
		r.leave(p.after, true)
		for range p.lasts {
			cameAt[r.frame+r.a.ahead] = r.frame
			r.send(1)
		}
	}
	r.setStoresAway(false)
	if r.send(restartsAfter); restartsAfter > 0 {
		for i := range r.at {
			r.stop(i)
		}
	}
	r.send(14 * perSlot)
	return cameAt
}

// A recording has none of a segment that lacks a part.
func TestAPushThatWaitedForAnAnchorHasAllThePartsOfItsLastSegment(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		before int
		pushes []push
	}{
		{268, []push{{65, 108}, {20, 6}}},
		{272, []push{{65, 3}, {37, 60}}},
		{280, []push{{32, 40}, {40, 145}, {45, 45}}},
		{296, []push{{68, 170}, {22, 202}, {2, 104}}},
		{296, []push{{10, 220}, {90, 30}}},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r := reconnectsIn(t, inTwoParts)
			r.send(c.before)
			r.pushWhileStoresAreAway(0, c.pushes...)
			r.expectAll(0, 1, 2)
			copies := r.at[0].copies[0]
			for n := first + 2; n < first+20; n += 2 {
				if (copies[n] == nil) != (copies[n+1] == nil) {
					t.Errorf("only one of the parts %d and %d is made", n-first, n+1-first)
				}
			}
		})
	}
}

func TestAPushThatWaitedForAnAnchorAirsNothingOfABlackoutOutsideIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before                  int
		pushes                  []push
		from, to                timeline.Slot
		restartsAfter, mostLost int
	}{
		"aired sooner":      {234, []push{{56, 193}, {68, 91}, {11, 202}}, 11, 16, 0, 0},
		"with a restart":    {234, []push{{56, 193}, {68, 91}, {11, 202}}, 11, 16, 100, 0},
		"aired later":       {215, []push{{10, 300}, {40, 100}}, 5, 8, 0, 0},
		"within a blackout": {215, []push{{10, 300}, {40, 100}}, 3, config.Forever - first, 0, 0},
		"after a blackout":  {215, []push{{10, 300}, {40, 100}}, 2, 4, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			blackout := config.Blackout{From: first + c.from, To: first + c.to}
			r := reconnectsIn(t, func(cfg *config.Channel) { cfg.Blackouts = []config.Blackout{blackout} })
			r.send(c.before)
			cameAt := r.pushWhileStoresAreAway(c.restartsAfter, c.pushes...)
			for i, p := range r.at {
				for n, chunks := range p.copies[0] {
					samples, _ := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
					isHidden := func(s cmaf.Sample) bool {
						return blackout.Covers(first + int64(cameAt[int(binary.BigEndian.Uint32(s.Data))%(1<<28)]/perSlot))
					}
					if !r.hidden(i).Has(n) && slices.ContainsFunc(samples, isHidden) {
						t.Errorf("slot %d has pictures of the blackout at site %d", n-first, i)
					}
				}
				_ = p.tape.Work(r.now(i).Wall, nil) // its folder never fails
				lacked, inFiles := r.lacked(i), p.picturesInFiles()
				if len(lacked) > c.mostLost || slices.ContainsFunc(lacked, func(picture int) bool { return !inFiles[picture] }) {
					t.Errorf("site %d has not aired %v, and has %d pictures in files", i, lacked, len(inFiles))
				}
			}
		})
	}
}

func TestEveryPushThatIsReplacedBeforeItHasAnAnchorIsAired(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edit   func(*config.Channel)
		before int
		pushes []push
	}{
		"within the held segment":    {func(*config.Channel) {}, 255, []push{{3, 10}, {3, 30}}},
		"with a backup":              {func(cfg *config.Channel) { withBackup(cfg.Feed) }, 260, []push{{60, 130}, {70, 40}}},
		"with too little room":       {inTwoParts, 204, []push{{42, 101}, {22, 13}, {68, 9}}},
		"three in one segment":       {func(*config.Channel) {}, 266, []push{{3, 6}, {32, 30}, {3, 77}, {0, 13}}},
		"one after the held segment": {inTwoParts, 280, []push{{2, 14}, {7, 6}, {32, 56}}},
		"with room that is dear":     {inTwoParts, 215, []push{{17, 35}, {63, 97}}},
		"moved far":                  {inTwoParts, 215, []push{{10, 200}, {2, 30}}},
		"across a blackout's end":    {func(cfg *config.Channel) { cfg.Blackouts = []config.Blackout{{From: first + 5, To: first + 8}} }, 215, []push{{10, 300}, {40, 100}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := reconnectsIn(t, c.edit)
			r.send(c.before)
			r.pushWhileStoresAreAway(0, c.pushes...)
			r.expectAll(0, 1, 2)
		})
	}
}

// With B-frames, a push's last pictures can be shown in a slot that none of its decode times reaches.
func TestAPushThatWaitedKeepsThePicturesThatItShowsInTheNextOnesSlot(t *testing.T) {
	t.Parallel()
	r := reconnectsIn(t, func(*config.Channel) {})
	r.a.decodedAhead = 3
	r.send(210)
	r.pushWhileStoresAreAway(0, push{60, 28}, push{20, 40})
	r.expectAll(0, 1, 2)
}

// The first push's anchor would put the second at about the same place, as it does a feed that has only become late.
func TestAReconnectAfterABriefPushIsNotLeftOutForABlackoutThatIsOver(t *testing.T) {
	t.Parallel()
	r := reconnectsIn(t, func(cfg *config.Channel) {
		cfg.Parts, cfg.Blackouts = 2, []config.Blackout{{From: first + 2, To: first + 6}}
	})
	r.send(268)
	r.leave(48, true)
	r.send(14)
	r.leave(6, true)
	r.send(9 * perSlot)
	r.expectAll(0, 1, 2)
}

// A copied push is moved to a segment's start. If it was brief, the next comes at about that time, and its timestamps begin alike.
func TestAPushDoesNotTakeTheAnchorOfOneThatWasPlacedAfterItsSenderLeft(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		storesAway    bool // or else all encoders restart
		lasts, absent int
	}{{true, 12, 30}, {false, 12, 72}, {false, 12, 84}, {false, 12, 120}, {false, 16, 66}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			r := newReconnects(t, true)
			r.decideByCopies()
			r.send(280)
			r.setStoresAway(c.storesAway)
			for _, p := range []push{{53, 6}, {5, c.lasts}} {
				r.leave(p.after, true)
				r.send(p.lasts)
			}
			if c.storesAway {
				r.leave(25, true)
				r.setStoresAway(false)
			} else {
				r.restartEncoders()
			}
			r.leave(c.absent, true)
			r.send(8 * perSlot)
			r.expectAll(0, 1, 2)
			r.expectInOrder(t)
		})
	}
}

// The third site lists the first push in the next one's join, since its store was away when the other two placed that.
func TestAPushIsNotAiredAgainByASiteThatMissedItsAnchor(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		for _, absent := range []int{20, 50, 90} {
			t.Run(fmt.Sprintf("copied: %v, absent for %d", copies, absent), func(t *testing.T) {
				r := newReconnects(t, copies)
				r.decideByCopies()
				r.send(225)
				r.leave(90, true)
				r.down[2] = true
				r.send(14)
				r.leave(absent, true)
				r.down[2] = false
				r.send(8 * perSlot)
				r.expectInOrder(t)
				r.expectAll(0, 1)
			})
		}
	}
}

// The first site misses the anchors of two pushes, and the others forget that they had any.
func TestABriefPushAirsOnceHoweverEncodersRestart(t *testing.T) {
	t.Parallel()
	r := newReconnects(t, false)
	r.decideByCopies()
	r.send(212)
	for _, c := range []struct {
		before, after, lasts int // the absence on each side of a restart, and the push
		restarts             []int
	}{{55, 82, 12, []int{0, 1, 2}}, {0, 31, 14, []int{0}}, {0, 53, 0, []int{0}}, {0, 16, 7 * perSlot, []int{0, 1, 2}}} {
		r.leave(c.before, true)
		for _, i := range c.restarts {
			r.stop(i)
		}
		r.comeBack(c.after, true)
		r.send(c.lasts)
	}
	r.expectInOrder(t)
}

// Stores publish no track beside one of another anchor. A replay reads the pushes before its own, and their sound must not fill its slots.
func TestThePartsOfASegmentWithSeveralPushesEachNameOneAnchor(t *testing.T) {
	t.Parallel()
	r := reconnectsIn(t, func(cfg *config.Channel) {
		cfg.Segment, cfg.Parts, cfg.Tracks = timeline.NewRatio(2, 5), 5, slices.Clone(cfg.Tracks)
		cfg.Tracks[0].Grid, _ = timeline.NewGrid(cfg.Segment, timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
		cfg.Tracks[1].Grid, _ = timeline.NewGrid(cfg.Segment, timeline.NewRatio(375, 8), timeline.Ratio{}, 48000)
	})
	for _, p := range r.at {
		p.cfg, p.keepsFirst = r.cfg, true
	}
	r.answerAsks, r.readings = nil, 100
	r.send(236)
	r.pushWhileStoresAreAway(0, push{60, 110}, push{5, 8}, push{5, 4}, push{5, 117})
	for n := 5 * (first + 6); n < 5*(first+12); n++ {
		want := r.at[0].voter.Decision().AnchorAt(anchor.Primary, n)
		for track := range 2 {
			if chunks := r.at[0].copies[track][n]; chunks == nil || !bytes.Contains(chunks[len(chunks)-1], fmt.Append(nil, want.Series)) {
				t.Errorf("track %d of part %d is not made, or does not name %+v", track, n-5*first, want)
			}
		}
	}
}

// restartEncoders has them all stop in good order, and start again at once.
func (r *reconnects) restartEncoders() {
	for i, p := range r.at {
		for range 5 { // a real encoder's spool keeps what it has made
			p.deliver(r.now(i))
		}
		r.stop(i)
	}
}

func TestARestartOfAllEncodersAsWaitingPushesArePlacedCostsNoPicture(t *testing.T) {
	t.Parallel()
	for _, after := range []int{3, 15, 40} {
		r := reconnectsIn(t, inTwoParts)
		r.send(296)
		r.pushWhileStoresAreAway(after, push{10, 220}, push{90, 30})
		r.expectAll(0, 1, 2)
	}
}

func TestPushesThatWaitAreAiredHoweverManyAndWheneverTheirAnchorComes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edit   func(*config.Channel)
		pushes []push
	}{
		"one more than a decision had room for": {func(*config.Channel) {}, slices.Repeat([]push{{45, 10}}, anchor.MaxAnchors+1)},
		"three times as many":                   {func(*config.Channel) {}, slices.Repeat([]push{{45, 10}}, 3*anchor.MaxAnchors)},
		"as the hold ends":                      {inTwoParts, []push{{62, 4}, {118, 8}, {0, 8}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := reconnectsIn(t, c.edit)
			r.send(215)
			r.pushWhileStoresAreAway(0, c.pushes...)
			r.expectAll(0, 1, 2)
			r.expectInOrder(t)
		})
	}
}

// The voters put the push in a segment that is held, and the encoders pad that before they hear so.
func TestAPushWhosePlaceIsTakenStaysInFiles(t *testing.T) {
	t.Parallel()
	for _, pushes := range [][]push{{{62, 4}, {118, 8}, {0, 8}}, {{62, 4}, {109, 20}}} {
		r := reconnectsIn(t, inTwoParts)
		r.send(215)
		r.pushWhileStoresAreAway(0, pushes...)
		for i, p := range r.at {
			_ = p.tape.Work(r.now(i).Wall, nil) // its folder never fails
			lacked, inFiles := r.lacked(i), p.picturesInFiles()
			if slices.ContainsFunc(lacked, func(picture int) bool { return !inFiles[picture] }) {
				t.Errorf("of %v, site %d has not aired %v, and has %d pictures in files", pushes, i, inRanges(lacked), len(inFiles))
			}
		}
	}
}

var pushSeeds = flag.Uint64("push-seeds", 6, "how many histories TestPushesAirOnceAndInOrder plays")

// A sender comes and goes, mostly while the stores are away, and all encoders may restart. Every fifth history has a blackout.
func TestPushesAirOnceAndInOrder(t *testing.T) {
	t.Parallel()
	for seed := range *pushSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, parts := rand.New(rand.NewPCG(seed, 1)), int64(seed%3)
			w := watch(newReconnects(t, true))
			if parts > 0 {
				w = watch(reconnectsIn(t, func(cfg *config.Channel) { cfg.Parts = parts }))
			}
			for _, p := range w.at {
				p.keepsFirst = true
			}
			if from := 2 * int64(1+seed/5%4); seed%5 == 0 {
				w.blackOut(from, from+2*int64(1+seed/20%3))
			}
			w.send(4*perSlot + random.IntN(100))
			w.setStoresAway(seed%4 != 0)
			story := fmt.Sprint(w.frame)
			mayRestart := func() {
				if random.IntN(6) == 0 {
					story += " restart"
					w.restartEncoders()
				}
			}
			for range 2 + random.IntN(3) {
				absent, lasts := random.IntN([]int{10, 70, 300}[random.IntN(3)]), 3+random.IntN([]int{12, 200}[random.IntN(2)])
				mayRestart()
				story += fmt.Sprint(" -", absent, " +", lasts)
				w.leave(absent, true)
				for i, p := range w.at { // a gateway's tables come before any picture is whole
					p.Receive(w.a.tables(w.frame+w.a.ahead-1), w.now(i))
				}
				w.send(lasts)
			}
			w.setStoresAway(false)
			w.send(random.IntN(60))
			mayRestart()
			// Replays wait until live runs have caught up, which must be before any correction of drift.
			w.readings = 100
			w.send(9 * perSlot)
			t.Log(story)
			w.expectInOrder(t)
			if w.expectAll(0, 1, 2); seed%5 == 0 {
				w.expectLeakWithin(0)
			}
		})
	}
}

// expectInOrder demands that no picture airs after a later one, whichever site's copy each slot takes.
func (r *reconnects) expectInOrder(t testing.TB) {
	t.Helper()
	newest := uint32(0)
	for n := first; n <= first+int64(r.frame/perSlot)*r.cfg.Slots(1); n++ {
		before := newest
		for i, p := range r.at {
			chunks, last := p.copies[0][n], before
			if chunks == nil {
				continue
			}
			samples, _ := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
			for _, s := range samples {
				picture := binary.BigEndian.Uint32(s.Data)
				if picture < last {
					t.Errorf("slot %d has picture %x after %x at site %d", n-first, picture, last, i)
					return
				}
				last = picture
			}
			newest = max(newest, last)
		}
	}
}
