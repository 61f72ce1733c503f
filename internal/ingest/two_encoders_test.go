package ingest

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

var encoderSeeds = flag.Uint64("encoder-seeds", 200, "how many histories of two encoders to try")

// outsider is an encoder that keeps to the manual, and no more. Each of its frames says who made it, and under which init segment.
type outsider struct {
	letter, run string
	tuning      int
	hasMet      [2]bool // it has sent that store an init segment
	requests    []request
	// isBalanced lets a balancer part its init segment from its media even while the stores are cut apart.
	isBalanced bool
}

type request struct {
	slot   timeline.Slot
	retune bool // it starts the slot, under a new init segment
	frames []cmaf.Sample
}

func newOutsider(random *rand.Rand, letter string) *outsider {
	o := &outsider{letter: letter, run: []string{"", letter}[random.IntN(2)], tuning: random.IntN(2)}
	g := newChannel(true).Tracks[video].Grid
	for n := timeline.Slot(16); n < 21; n++ {
		all := withKeyframes(pictures(g.FirstFrame(n), g.FirstFrame(n+1)), 20, 40)
		var requests []request
		for some := range slices.Chunk(all, []int{10, 20, 25, 60}[random.IntN(4)]) {
			if random.IntN(12) > 0 {
				requests = append(requests, request{slot: n, frames: some})
			}
		}
		if len(requests) == 0 {
			continue
		}
		shuffled := requests
		if requests[0].retune = random.IntN(4) == 0; requests[0].retune {
			shuffled = requests[1:] // the frames that follow an init segment are the first under it
		}
		if random.IntN(3) == 0 {
			random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		}
		o.requests = append(o.requests, requests...)
	}
	return o
}

// send makes its next request. It sends its init segment when that is new, and after a 412.
func (o *outsider) send(random *rand.Rand, site [2]*rig, at int) (sent request, err error) {
	sent, o.requests = o.requests[0], o.requests[1:]
	to := site[at]
	to.run, to.from = o.run, Sender{Host: o.letter}
	if sent.retune {
		o.tuning = (o.tuning + 1) % 3
	}
	init, media := tuned(o.tuning), fragments(signed(fmt.Sprint(o.letter, o.tuning), sent.frames), 1+random.IntN(20))
	if sent.retune || o.hasMet == [2]bool{} || o.run == "" && !o.hasMet[at] {
		o.hasMet[at] = true
		switch random.IntN(3) {
		case 0:
			media = join(init, media)
		case 1:
			to.put(video, init)
		default: // a balancer sends it to the other store
			other := site[1-at]
			if other.run, other.from = to.run, to.from; o.run == "" || !other.siblingInReach && !o.isBalanced {
				other = to
			}
			other.put(video, init)
			if other != to {
				defer func() { to.handOverSome(len(to.handovers)) }()
			}
		}
	}
	if _, err = to.upload(video, 1000, media); errors.Is(err, ErrInit) {
		o.hasMet[at] = true
		_, err = to.upload(video, 1000, join(init, media))
	}
	return sent, err
}

// Two encoders send five slots to either store of a site that is moving the channel, while the stores restart and are cut off from each other.
func TestEachCopyHasOneEncodersPicturesAndInitSegmentAndNoConfirmedSlotIsLost(t *testing.T) {
	for seed := range *encoderSeeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { playTwoEncoders(t, rand.New(rand.NewPCG(seed, 0)), false, t, t) })
	}
}

func TestThatHoldsThoughACutPartsAnInitSegmentFromItsMedia(t *testing.T) {
	misread := openbug.Expect(t, "cut-off-store-keeps-an-old-init", "under another init segment")
	lost := openbug.Expect(t, "cut-off-store-keeps-an-old-init", "no copy was made")
	for seed := range *encoderSeeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { playTwoEncoders(t, rand.New(rand.NewPCG(seed, 0)), true, misread, lost) })
	}
}

// playTwoEncoders reports a copy under the wrong init segment to misread, and a confirmed slot with no copy to lost.
func playTwoEncoders(t *testing.T, random *rand.Rand, isBalanced bool, misread, lost testing.TB) {
	old, owner := newSite(t)
	old.movesAt, old.own, owner.own = timeline.Slot(16+random.IntN(6)), [2][]byte{}, [2][]byte{}
	site, encoders := [2]*rig{old, owner}, []*outsider{newOutsider(random, "A"), newOutsider(random, "B")}
	encoders[0].isBalanced, encoders[1].isBalanced = isBalanced, isBalanced
	type share struct {
		letter string
		store  int
		slot   timeline.Slot
	}
	confirmed, at, cut := map[share]int64{}, [2]int{}, false
	for len(encoders[0].requests)+len(encoders[1].requests) > 0 {
		cut = cut != (random.IntN(8) == 0)
		for _, r := range site {
			if r.siblingInReach, r.siblingIsCutOff = !cut, cut; random.IntN(12) == 0 {
				r.restart()
			}
			if !cut {
				r.handOverSome(random.IntN(len(r.handovers) + 1))
			}
		}
		i := random.IntN(2)
		if len(encoders[i].requests) == 0 {
			continue
		}
		if random.IntN(5) == 0 {
			at[i] = 1 - at[i]
		}
		sent, err := encoders[i].send(random, site, at[i])
		switch {
		case err == nil:
			confirmed[share{encoders[i].letter, at[i], sent.slot}] += int64(len(sent.frames))
		case encoders[i].run != "" || sent.frames[0].Sync || !errors.Is(err, ErrUnjoined):
			t.Fatalf("%s is refused in slot %d: %v", encoders[i].letter, sent.slot, err)
		}
	}
	copies := slices.Concat(old.saved, owner.saved)
	for _, c := range copies {
		for _, maker := range strings.Fields(old.makers(c)) { // which fails a change of maker within a group of pictures
			if want, _ := cmaf.Canonical(tuned(int(maker[1]-'0')), 30000, 0); !bytes.Equal(c.init, want) {
				misread.Errorf("slot %d has frames of %s under another init segment", c.Slot, maker[:2])
			}
		}
	}
	for s, frames := range confirmed {
		if frames == old.ch.Tracks[video].Grid.Frames(s.slot) && !slices.ContainsFunc(copies, func(c saved) bool { return c.Slot == s.slot }) {
			lost.Errorf("every frame of %+v was confirmed, and no copy was made", s)
		}
	}
	old.shown()
	owner.shown()
}
