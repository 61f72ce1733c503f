package transcoder_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

func conceals(f *config.Feed) { f.Conceal = true }

// reconnects is a sender that comes and goes, and the pictures that it has sent.
type reconnects struct {
	*sites
	a    *sender
	sent []int

	late     int                            // frames by which its uplink holds pictures up
	noteSent func(picture int, isHeld bool) // may be nil
}

func (r *reconnects) note(isHeld bool) {
	if r.sent = append(r.sent, r.frame+r.a.ahead); r.noteSent != nil {
		r.noteSent(r.frame+r.a.ahead, isHeld)
	}
}

func newReconnects(t *testing.T, copies bool) *reconnects {
	a, _ := headEnds()
	if copies {
		return &reconnects{sites: copyingSites(t, asItIs, a), a: a}
	}
	return &reconnects{sites: newSites(t, conceals, a), a: a}
}

func (r *reconnects) send(frames int) {
	for range frames {
		r.note(r.late > 0)
		r.run(0, r.frame+1)
	}
}

// leave ends the push, and starts the next after so many frames. Its first picture is a keyframe, and has the timestamp 0 if it starts anew.
func (r *reconnects) leave(frames int, startsAnew bool) {
	for i, p := range r.at {
		p.End(p.Addresses()[0], r.now(i))
	}
	r.comeBack(frames, startsAnew)
}

// comeBack is leave, where nothing tells the encoders that the push has ended.
func (r *reconnects) comeBack(frames int, startsAnew bool) {
	r.senders = nil
	r.run(0, r.frame+frames)
	r.senders, r.late = []*sender{r.a}, 0
	skipped := 1000 - (r.frame+r.a.ahead)%100
	r.a.ahead += skipped
	if r.a.shift -= timeline.PTS(skipped * frameTicks); startsAnew {
		r.a.shift = -timeline.PTS((r.frame+r.a.ahead)*frameTicks) & (timeline.PTSWrap - 1)
	}
}

// burst sends so many pictures at once.
func (r *reconnects) burst(frames int) {
	for range frames {
		r.note(true)
		r.late = max(r.late-1, 0)
		packets := r.a.packets(0, r.frame+r.a.ahead)
		for i, p := range r.at {
			p.Transcoder.Receive(p.Addresses()[0], packets, r.now(i))
		}
		r.a.ahead++
	}
}

// lacked returns the pictures that a site has not aired, but for the first and last few.
func (r *reconnects) lacked(site int) (lacked []int) {
	aired := r.at[site].aired()
	for _, picture := range r.sent[2*perSlot : len(r.sent)-3*perSlot] {
		if !aired[picture] {
			lacked = append(lacked, picture)
		}
	}
	return lacked
}

// expectAll demands that some sites have aired every picture, in slots that are alike and have sound.
func (r *reconnects) expectAll(sites ...int) {
	r.t.Helper()
	for _, i := range sites {
		p := r.at[i]
		if lacked := r.lacked(i); len(lacked) > 0 {
			r.t.Fatalf("site %d has not aired the pictures %v\n%s", i, lacked, &p.log)
		}
		for n := first + 2; n < first+int64(r.frame/perSlot)-3; n++ {
			if !bytes.Equal(bytes.Join(p.copies[0][n], nil), bytes.Join(r.at[sites[0]].copies[0][n], nil)) || (p.copies[0][n] == nil) != (p.copies[1][n] == nil) {
				r.t.Fatalf("slot %d differs at site %d, or has only one track: %d and %d chunks\n%s", n-first, i, len(p.copies[0][n]), len(p.copies[1][n]), &p.log)
			}
		}
	}
}

func TestAReconnectCostsNoPicture(t *testing.T) {
	t.Parallel()
	for _, way := range []struct {
		copies, runsOn bool
		burst          int
	}{{}, {burst: 13}, {runsOn: true}, {copies: true}, {copies: true, burst: 13}, {copies: true, runsOn: true}} {
		for _, left := range []int{1, 22, 47, perSlot} {
			for _, absent := range []int{0, 4, 26, 70} {
				t.Run(fmt.Sprintf("%+v, at frame %d for %d", way, left, absent), func(t *testing.T) {
					r := newReconnects(t, way.copies)
					r.send(3*perSlot + left)
					r.leave(absent, !way.runsOn)
					r.burst(way.burst)
					if way.copies && way.runsOn {
						r.send(7 * perSlot) // its keyframes have moved, and the voters are yet to step to them
					} else {
						r.send(12 * perSlot) // a correction of drift would have come by then
					}
					r.expectAll(0, 1, 2)
				})
			}
		}
	}
}

// Stores publish no track beside another that names another anchor. ffmpeg may still be finishing the slot before the one that is held.
func TestEachSlotAroundAReconnectNamesItsOwnAnchor(t *testing.T) {
	t.Parallel()
	for _, lasts := range []int{12, 40} { // until before the new anchor, and after it
		r := newReconnects(t, false)
		r.statesEvidence = true
		r.send(4*perSlot - 5)
		sound := r.at[0].ffmpegs[1]
		sound.paused = true
		r.send(12)
		r.leave(3, true)
		r.send(lasts - 8)
		sound.paused = false
		r.send(6 * perSlot)
		r.expectAll(0, 1, 2)
		for n := first + 2; n < first+7; n++ {
			for track := range 2 {
				chunks := r.at[0].copies[track][n]
				if want := r.at[0].voter.Decision().AnchorAt(anchor.Primary, n); !bytes.Contains(chunks[len(chunks)-1], fmt.Append(nil, want.Series)) {
					t.Errorf("track %d of slot %d does not name %+v: %q", track, n-first, want, chunks[len(chunks)-1])
				}
			}
		}
	}
}

func TestASenderThatKeepsReconnectingLosesNoPictureAndKeepsTime(t *testing.T) {
	t.Parallel()
	r := newReconnects(t, false)
	r.send(3 * perSlot)
	for i := range 24 {
		r.send([]int{37, 18, 131, 64}[i%4])
		r.leave(1+i*7%19, true)
	}
	r.send(14 * perSlot)
	r.expectAll(0, 1, 2)
	if ahead := r.at[0].voter.Answer(r.scene(0)).Now - r.scene(0).Host; ahead.Abs() > time.Second/2 {
		t.Errorf("the channel ends %v ahead of the clock", ahead)
	}
}

// Each push starts a segment, so quick ones fill more segments than the time that passes has.
func TestACopiedSenderThatKeepsReconnectingLosesNoPicture(t *testing.T) {
	t.Parallel()
	r := newReconnects(t, true)
	for range 8 {
		r.send(4*perSlot + 5)
		r.leave(5, true)
	}
	r.send(20 * perSlot)
	if ahead, padded := r.ahead(0), 8*(perSlot-10)*frameTime; ahead > padded+time.Second/2 {
		t.Errorf("the channel is %v ahead of the clock, though only %v were padded", ahead, padded)
	}
	r.leave(10*perSlot, true)
	r.send(5 * perSlot)
	r.expectAll(0, 1, 2)
	if ahead := r.ahead(0); ahead.Abs() > time.Second {
		t.Errorf("an absence leaves the channel %v ahead of the clock", ahead)
	}
}

// Stores of 9b6c3242 would take a lead for drift.
func TestACopiedSenderThatKeepsReconnectingKeepsTimeDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	const times = 8
	r := newReconnects(t, true)
	r.isUpgrading = true
	for range times {
		r.send(4*perSlot + 5)
		r.leave(5, true)
	}
	r.send(20 * perSlot)
	ahead := r.at[0].voter.Answer(r.scene(0)).Now - r.scene(0).Host
	if lacked := len(r.lacked(0)); ahead > 4100*time.Millisecond || lacked > (times-2)*perSlot {
		t.Errorf("the channel ends %v ahead of the clock, and lacks %d pictures", ahead, lacked)
	}
}

func TestAQuickReconnectCostsNoPictureThroughAFault(t *testing.T) {
	t.Parallel()
	setDown := func(is bool) func(*reconnects) {
		return func(r *reconnects) { r.down = [outcome.Sites]bool{is, is, is} }
	}
	starve := func(is bool) func(*reconnects) {
		return func(r *reconnects) {
			for _, p := range r.at {
				for _, c := range p.ffmpegs {
					c.paused = is && !c.killed
				}
			}
		}
	}
	nothing := func(*reconnects) {}
	for name, c := range map[string]struct {
		before, lasts int // frames before the sender leaves, and after it is back
		do, undo      func(*reconnects)
		whole         []int
	}{
		"a site dies":           {0, 0, func(r *reconnects) { r.down[0], r.a.stopped[0] = true, true }, nothing, []int{1, 2}},
		"an encoder restarts":   {0, 0, func(r *reconnects) { r.restart(0) }, nothing, []int{1, 2}},
		"a store is away":       {10, 100, func(r *reconnects) { r.down[0] = true }, func(r *reconnects) { r.down[0] = false; r.restartStore(0) }, []int{0, 1, 2}},
		"all are away briefly":  {10, 100, setDown(true), setDown(false), []int{0, 1, 2}},
		"all are away for long": {10, 12 * perSlot, setDown(true), setDown(false), []int{0, 1, 2}},
		"ffmpeg is starved":     {3 * perSlot, 12 * perSlot, starve(true), starve(false), []int{0, 1, 2}},
	} {
		for _, copies := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", copied: ", copies), func(t *testing.T) {
				r := newReconnects(t, copies)
				r.decideByCopies()
				r.send(6*perSlot + 8 - c.before)
				c.do(r)
				r.send(c.before)
				r.leave(6, true)
				r.send(c.lasts)
				c.undo(r)
				r.send(14 * perSlot)
				r.expectAll(c.whole...)
				if name != "a site dies" {
					r.expect(1, r.frame/perSlot-4, r.frame/perSlot-2)
				}
			})
		}
	}
}

func TestALateFeedLosesNoPictureWhereverItStalls(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"plain", "long groups", "copied"} {
		for _, late := range []int{55, 140, 500} {
			for _, stalled := range []int{0, 21, 30, 45} {
				t.Run(fmt.Sprintf("%s, %d late at frame %d", way, late, stalled), func(t *testing.T) {
					r := newReconnects(t, way == "copied")
					if r.change(func(f *config.Feed) { f.Conceal = false }); way == "long groups" {
						r.a.keyEvery = 250
					}
					r.send(5*perSlot + stalled)
					r.senders = nil
					r.run(0, r.frame+late)
					r.senders, r.a.ahead = []*sender{r.a}, -late
					r.send(8 * perSlot)
					r.expectAll(0, 1, 2)
				})
			}
		}
	}
}

// A recording, and a player that takes whole segments, have none of a segment that lacks a part.
func TestAReconnectLeavesNoSegmentWithoutSomeOfItsParts(t *testing.T) {
	t.Parallel()
	const parts = 2
	for _, runsOn := range []bool{false, true} {
		for _, left := range []int{10, perSlot, 70} {
			for _, absent := range []int{4, 45, 70, 130, 170} {
				t.Run(fmt.Sprintf("runs on: %v, at frame %d for %d", runsOn, left, absent), func(t *testing.T) {
					r := newReconnects(t, false)
					r.statesEvidence = true
					inParts := *r.cfg
					inParts.Parts, r.cfg = parts, &inParts
					r.change(conceals)
					r.senders = nil
					r.run(1, 10)
					r.senders = []*sender{r.a}
					r.send(3*perSlot - 10 + left)
					r.leave(absent, !runsOn)
					r.send(8 * perSlot)
					r.expectAll(0, 1, 2)
					for track, copies := range r.at[0].copies[:2] {
						for n := first; n < first+12; n += parts {
							if (copies[n] == nil) != (copies[n+1] == nil) {
								t.Errorf("track %d has only one of the parts %d and %d\n%s", track, n-first, n+1-first, &r.at[0].log)
							}
						}
						for n := first + 2; n < first+12; n++ {
							want := r.at[0].voter.Decision().AnchorAt(anchor.Primary, n)
							if chunks := copies[n]; chunks != nil && !bytes.Contains(chunks[len(chunks)-1], fmt.Append(nil, want.Series)) {
								t.Errorf("track %d of part %d does not name %+v", track, n-first, want)
							}
						}
					}
				})
			}
		}
	}
}
