package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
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
		"aired sooner":      {234, []push{{56, 193}, {68, 91}, {11, 202}}, 11, 16, 0, 3 * perSlot},
		"with a restart":    {234, []push{{56, 193}, {68, 91}, {11, 202}}, 11, 16, 100, 3 * perSlot},
		"aired later":       {215, []push{{10, 300}, {40, 100}}, 5, 8, 0, perSlot},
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
					if !blackout.Covers(n) && slices.ContainsFunc(samples, isHidden) {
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

// Room for the first push moves the second 3 s later, but the channel's time follows only once the stores are back.
func TestTheNewestPushAirsNothingOfABlackoutAfterIt(t *testing.T) {
	t.Parallel()
	blackout := config.Blackout{From: first + 4, To: first + 14}
	r := reconnectsIn(t, func(cfg *config.Channel) { cfg.Parts, cfg.Blackouts = 2, []config.Blackout{blackout} })
	r.send(215)
	r.setStoresAway(true)
	r.leave(10, true)
	r.send(300)
	r.leave(40, true)
	hidden := map[int]bool{}
	for frame := range 16 * perSlot {
		r.setStoresAway(frame < 2*perSlot)
		hidden[r.frame+r.a.ahead] = blackout.Covers(r.cfg.Segment.Into(r.at[0].voter.Answer(r.scene(0)).Now))
		r.send(1)
	}
	leaked := map[int]bool{}
	for n, chunks := range r.at[0].copies[0] {
		samples, _ := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
		for _, s := range samples {
			if picture := int(binary.BigEndian.Uint32(s.Data)) % (1 << 28); hidden[picture] && !blackout.Covers(n) {
				leaked[picture] = true
			}
		}
	}
	leak := openbug.Expect(t, "moved-push-outlasts-a-blackout", "air after it")
	switch {
	case len(leaked) > 3*perSlot/2:
		t.Errorf("%d pictures leak, which is more than the push was moved by", len(leaked))
	case len(leaked) > 0:
		leak.Errorf("%d pictures that came during the blackout air after it", len(leaked))
	}
}

func TestEveryPushThatIsReplacedBeforeItHasAnAnchorIsAired(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edit       func(*config.Channel)
		before     int
		pushes     []push
		from, upTo int // of the pictures that were sent after those before, the ones that the bug may cost
	}{
		"within the held segment": {func(*config.Channel) {}, 255, []push{{3, 10}, {3, 30}}, 0, 10},
		"with a backup":           {func(cfg *config.Channel) { withBackup(cfg.Feed) }, 260, []push{{60, 130}, {70, 40}}, 0, 130},
		"with too little room":    {inTwoParts, 204, []push{{42, 101}, {22, 13}, {68, 9}}, 0, 101},
		"with room that is dear":  {inTwoParts, 215, []push{{17, 35}, {63, 97}}, 132, 600},
		"across a blackout's end": {
			func(cfg *config.Channel) { cfg.Blackouts = []config.Blackout{{From: first + 5, To: first + 8}} }, 215, []push{{10, 300}, {40, 100}}, 150, 200,
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := reconnectsIn(t, c.edit)
			r.send(c.before)
			r.pushWhileStoresAreAway(0, c.pushes...)
			r.expectAllBut(openbug.Expect(t, "push-replaced-before-its-anchor", "are not aired"), c.before+c.from, c.before+c.upTo)
		})
	}
}

func TestARestartOfAllEncodersAsWaitingPushesArePlacedCostsNoPicture(t *testing.T) {
	t.Parallel()
	r := reconnectsIn(t, inTwoParts)
	r.send(296)
	r.pushWhileStoresAreAway(15, push{10, 220}, push{90, 30})
	r.expectAllBut(openbug.Expect(t, "push-replaced-before-its-anchor", "are not aired"), 296+220, 296+220+2*perSlot)
}
