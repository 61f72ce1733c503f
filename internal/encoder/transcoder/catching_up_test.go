package transcoder_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// feedKinds are a push that is encoded, one that is copied, and a feed that does not conceal.
var feedKinds = []string{"encoded", "copied", "plain"}

func newFeedOf(t *testing.T, kind string) *reconnects {
	r := newReconnects(t, kind == "copied")
	r.change(func(f *config.Feed) { f.Conceal = kind != "plain" })
	return r
}

// getLate has the uplink fall behind by so many frames, evenly over a time. It loses nothing.
func (r *reconnects) getLate(by, over int) {
	for frame := range over {
		if (frame+1)*by/over == frame*by/over {
			r.send(1)
			continue
		}
		r.senders = nil
		r.run(0, r.frame+1)
		r.senders = []*sender{r.a}
		r.a.ahead--
		r.late++
	}
}

// catchUp has it win those frames back.
func (r *reconnects) catchUp(by, over int) {
	for frame := range over {
		r.burst((frame+1)*by/over - frame*by/over)
		r.send(1)
	}
}

func TestAFeedThatGetsLateAndCatchesUpLosesNoPicture(t *testing.T) {
	t.Parallel()
	for _, kind := range feedKinds {
		for name, c := range map[string]struct{ late, buildUp, recovery int }{
			"a little": {75, 75, 1}, "at once": {125, 125, 1}, "far": {450, 450, 10}, "slowly": {125, 500, 500}, "as slowly as drift": {75, 3500, 3500},
		} {
			t.Run(kind+" "+name, func(t *testing.T) {
				t.Parallel()
				r := newFeedOf(t, kind)
				r.send(4*perSlot + 17)
				r.getLate(c.late, c.buildUp)
				r.send(4 * perSlot)
				r.catchUp(c.late, c.recovery)
				r.send(12 * perSlot) // a correction of drift would have come by then
				r.expectAll(0, 1, 2)
			})
		}
	}
}

func TestAFeedThatKeepsCatchingUpGetsNoFurtherAhead(t *testing.T) {
	t.Parallel()
	for _, kind := range feedKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newFeedOf(t, kind)
			r.send(4*perSlot + 17)
			for _, late := range []int{125, 125, 80, 150, 100, 150, 125} {
				r.getLate(late, late)
				r.send(3*perSlot + 11)
				r.catchUp(late, 5)
				r.send(3 * perSlot)
			}
			r.send(9 * perSlot)
			r.expectAll(0, 1, 2)
			if ahead := r.ahead(0); ahead > 8*time.Second {
				t.Errorf("the channel ends %v ahead of the clock", ahead)
			}
		})
	}
}

func TestAFeedThatBeginsLateAndCatchesUpLosesNoPicture(t *testing.T) {
	t.Parallel()
	for _, kind := range feedKinds {
		for _, over := range []int{1, 600} {
			t.Run(fmt.Sprint(kind, over), func(t *testing.T) {
				t.Parallel()
				r := newFeedOf(t, kind)
				r.send(4*perSlot + 17)
				r.catchUp(175, over)
				r.send(12 * perSlot)
				r.expectAll(0, 1, 2)
			})
		}
	}
}

func TestAReconnectThatOpensFarAheadLosesNoPicture(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		for _, over := range []int{1, 40} {
			t.Run(fmt.Sprint(copies, over), func(t *testing.T) {
				t.Parallel()
				r := newReconnects(t, copies)
				r.send(4*perSlot + 17)
				r.leave(5, true)
				r.catchUp(200, over)
				r.send(12 * perSlot)
				r.expectAll(0, 1, 2)
				r.expectInOrder(t)

				r.leave(10*perSlot, true)
				r.send(5 * perSlot)
				r.expectAll(0, 1, 2)
				if ahead := r.ahead(0); ahead.Abs() > time.Second {
					t.Errorf("an absence leaves the channel %v ahead of the clock", ahead)
				}
			})
		}
	}
}

func TestWhatWouldPutAChannelTooFarAheadStaysInFiles(t *testing.T) {
	t.Parallel()
	for _, kind := range feedKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newFeedOf(t, kind)
			r.decideByCopies()
			r.send(4 * perSlot)
			r.catchUp(20*perSlot, 10)
			r.send(25 * perSlot)
			p := r.at[0]
			_ = p.tape.Work(r.now(0).Wall, nil) // its folder never fails
			lacked, inFiles := r.lacked(0), p.picturesInFiles()
			for _, picture := range lacked {
				if !inFiles[picture] {
					t.Fatalf("picture %d is neither aired nor in files, of %v", picture, inRanges(lacked))
				}
			}
			if ahead := r.ahead(0); ahead > anchor.MostAhead(time.Minute)+2*time.Second || len(lacked) > 8*perSlot {
				t.Errorf("the channel ends %v ahead of the clock, and lacks %v", ahead, inRanges(lacked))
			}
		})
	}
}

func TestAStallAcrossTheEndLosesNoPicture(t *testing.T) {
	t.Parallel()
	const end, stalledAt, late = 8, 6*perSlot + 10, 8 * perSlot
	for _, kind := range feedKinds {
		for _, catchesUp := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, catchesUp), func(t *testing.T) {
				r := newFeedOf(t, kind)
				edited := *r.cfg
				edited.End, r.cfg = first+end, &edited
				r.change(func(*config.Feed) {})
				r.send(stalledAt)
				if r.getLate(late, late); r.at[0].Finished() {
					t.Fatal("the input is released while it is held up")
				}
				if catchesUp {
					r.burst(late)
				}
				r.send(4 * perSlot)
				r.expect(1, 2, end)
				if !r.at[0].Finished() {
					t.Error("the input is held though it has passed the end")
				}
			})
		}
	}
}

func TestAFeedThatStopsBeforeTheEndIsNotAwaitedForLong(t *testing.T) {
	t.Parallel()
	for _, hangsUp := range []bool{false, true} {
		r := newReconnects(t, false)
		edited := *r.cfg
		edited.End, r.cfg = first+8, &edited
		r.change(func(*config.Feed) {})
		if r.send(7 * perSlot); hangsUp {
			r.leave(3*perSlot, true)
		} else {
			r.comeBack(13*perSlot, true)
		}
		if !r.at[0].Finished() {
			t.Errorf("the input is held; its sender has hung up: %v", hangsUp)
		}
	}
}

// troubleOneSite ends any trouble before, and returns the story of the next.
func (r *reconnects) troubleOneSite(kind, site int) string {
	r.setStoresAway(false)
	r.send(perSlot / 2)
	switch kind {
	case 0:
		r.stop(site)
		r.send(2 * perSlot)
		return fmt.Sprint(", encoder ", site, " restarts")
	case 1:
		r.restartStore(site)
		return fmt.Sprint(", store ", site, " restarts")
	case 2:
		r.down[site] = true
		return fmt.Sprint(", store ", site, " is away")
	}
	return ""
}

var uplinkSeeds = flag.Uint64("uplink-seeds", 9, "how many histories TestEveryPictureOfAPoorUplinkAirsAndNoneOutsideItsBlackout plays")

// An uplink gets late and catches up at any pace, stalls, and leaves holes, and its sender reconnects and opens with a burst.
// Meanwhile one site may have a fault.
func TestEveryPictureOfAPoorUplinkAirsAndNoneOutsideItsBlackout(t *testing.T) {
	t.Parallel()
	for seed := range *uplinkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, kind := rand.New(rand.NewPCG(seed, 3)), feedKinds[seed%3]
			w := watch(newFeedOf(t, kind))
			w.goesByClock = true
			from := int64(4 + random.IntN(16))
			w.blackOut(from, from+int64(1+random.IntN(8)))
			w.send(4*perSlot + random.IntN(perSlot))
			story, holes := fmt.Sprint(kind, " ", w.cfg.Blackouts[0].From-first, "-", w.cfg.Blackouts[0].To-first), 0
			for range 5 {
				frames, over := 1+random.IntN(200), []int{1, 40, 300}[random.IntN(3)]
				story += w.troubleOneSite(random.IntN(8), random.IntN(outcome.Sites))
				switch deed, late := random.IntN(4), w.late; {
				case deed == 0 && late > 0, late > 200:
					story += fmt.Sprintf(", catches up %d over %d", late, over)
					w.catchUp(late, over)
				case deed == 1 && kind != "plain":
					absent := random.IntN([]int{10, 200}[random.IntN(2)])
					story += fmt.Sprintf(", is back after %d and opens with %d", absent, frames)
					w.leave(absent, true)
					w.burst(frames)
				case deed == 2 && kind == "encoded" && late == 0:
					story += fmt.Sprintf(", lacks %d", frames)
					w.miss(frames)
					holes++
				default:
					story += fmt.Sprintf(", gets %d late over %d", frames, frames+over-1)
					w.getLate(frames, frames+over-1)
				}
				w.send(perSlot + random.IntN(4*perSlot))
			}
			w.setStoresAway(false)
			w.send(10 * perSlot)
			t.Log(story)
			w.expectLeakWithin(0)
			lacked := w.lacked(0)
			for _, p := range w.at[1:] {
				aired := p.aired()
				lacked = slices.DeleteFunc(lacked, func(picture int) bool { return aired[picture] })
			}
			if len(lacked) > min(holes, 1)*perSlot { // a picture of the blackout may not fill a hole
				t.Errorf("no site has aired %v, by %+v", inRanges(lacked), w.at[0].voter.Decision().Anchors[0])
			}
		})
	}
}

// The voters then see a time base that is already far past its first picture.
func TestAFeedThatCatchesUpJustAsItIsFoundLateLosesNoPicture(t *testing.T) {
	t.Parallel()
	for _, kind := range feedKinds {
		for _, late := range []int{100, 310} {
			for _, lasts := range []int{26, 30, 34, 38, 42} {
				t.Run(fmt.Sprint(kind, late, lasts), func(t *testing.T) {
					t.Parallel()
					r := newFeedOf(t, kind)
					r.send(4*perSlot + 17)
					r.getLate(late, late)
					r.send(lasts)
					r.burst(late)
					r.send(11 * perSlot)
					r.expectAll(0, 1, 2)
				})
			}
		}
	}
}

func TestWhatAChannelThatIsAheadPutsPastItsEndStaysInFiles(t *testing.T) {
	t.Parallel()
	const end = 14
	for _, gained := range []int{0, 150} {
		r := newReconnects(t, false)
		edited := *r.cfg
		edited.End, r.cfg = first+end, &edited
		r.change(func(*config.Feed) {})
		r.decideByCopies()
		r.send(4 * perSlot)
		r.burst(gained)
		r.send(end*perSlot - r.frame)
		inTime := r.sent[perSlot:]
		r.send(3 * perSlot)
		p := r.at[0]
		_ = p.tape.Work(r.now(0).Wall, nil) // its folder never fails
		aired, inFiles := p.aired(), p.picturesInFiles()
		for _, picture := range inTime {
			if !aired[picture] && !inFiles[picture] {
				t.Fatalf("picture %d came before the end, and is neither aired nor in files", picture)
			}
		}
		if gained == 0 && inFiles[end*perSlot] {
			t.Error("a channel that keeps time leaves in files what came after its end")
		}
	}
}

func TestAFeedThatGetsLateShortlyBeforeTheEndKeepsItsLastPictures(t *testing.T) {
	t.Parallel()
	const end = 20
	for _, kind := range feedKinds {
		r := newFeedOf(t, kind)
		edited := *r.cfg
		edited.End, r.cfg = first+end, &edited
		r.change(func(*config.Feed) {})
		r.send(12*perSlot + 10)
		r.getLate(3*perSlot, 3*perSlot)
		for !r.at[0].Finished() {
			r.send(1)
		}
		if r.expect(1, 2, end); !r.at[0].aired()[end*perSlot-1] {
			t.Errorf("the last picture of the %s feed is not aired", kind)
		}
	}
}

// Both come by one link. The backup must stay in step, or it would fill in with pictures that are seconds out of place.
func TestTwoInputsThatCatchUpTogetherStayInStep(t *testing.T) {
	t.Parallel()
	const late = 125
	for _, kind := range []string{"encoded", "plain"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			a, b := headEnds()
			all := newSites(t, func(f *config.Feed) { withBackup(f); f.Conceal = kind != "plain" }, a, b)
			all.run(4, 17)
			all.senders = nil
			all.run(0, all.frame+late)
			all.senders, a.ahead, b.ahead = []*sender{a, b}, a.ahead-late, b.ahead-late
			all.run(12, 0)
			for range late {
				for input, s := range all.senders {
					packets := s.packets(input, all.frame+s.ahead)
					for i, p := range all.at {
						p.Transcoder.Receive(p.Addresses()[input], packets, all.now(i))
					}
					s.ahead++
				}
			}
			all.run(16, 0)
			a.stop(true)
			all.run(26, 0)
			aired := all.at[0].aired()
			for picture := 2 * perSlot; picture < 15*perSlot; picture++ {
				if !aired[picture] {
					t.Fatalf("picture %d is not aired", picture)
				}
			}
			all.expect(2, 20, 24)
			if step := all.at[0].shown(t, 20).shift - b.ahead - all.at[0].shown(t, 16).shift; max(step, -step) > 12 {
				t.Errorf("the switch skips %d pictures", step)
			}
		})
	}
}
