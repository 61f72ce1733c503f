package transcoder_test

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// aroundSplice returns the one packet of the picture before a splice, or of the one after it.
func aroundSplice(m *mpegts.Muxer, u mpegts.Unit, isBefore bool) []byte {
	if isBefore {
		const headers = 4 + 19
		u.Data = slices.Concat(u.Data, make([]byte, mpegts.PacketSize-headers-len(u.Data)))
		packet := m.AppendUnit(nil, u, 0)
		packet[8], packet[9] = 0, 0
		return packet
	}
	m.AppendUnit(nil, u, 0)
	packet := m.AppendUnit(nil, u, 0)
	packet[5] = 0x80
	return packet
}

// afterSplice returns how many sites make each slot around a splice, whose picture each takes another time to examine.
// If it is replayed, that comes while the feed waits for an anchor, for longer than its delay line lasts.
func afterSplice(t *testing.T, whole, isReplayed bool) []int {
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.decideByCopies()
	asked := 0
	play := func(frames int) {
		for range frames {
			all.play(1, a)
			for i, p := range all.at {
				if len(p.doubts) > 0 && all.frame%(5+4*i) == 0 {
					p.doubts[0](whole)
					p.doubts, asked = p.doubts[1:], asked+1
				}
			}
		}
	}
	play(3 * perSlot)
	if isReplayed {
		all.down = [outcome.Sites]bool{true, true, true}
		a.jumpIn(0, time.Hour)
	}
	play(3*perSlot + 10)
	a.splices = 2
	play(10 * perSlot)
	all.down = [outcome.Sites]bool{}
	play(10 * perSlot)
	if asked < outcome.Sites || isReplayed && asked < 2*outcome.Sites {
		t.Errorf("the picture was examined %d times", asked)
	}
	return all.expectInStep()[5:10]
}

func TestASpliceCostsASlotOnlyIfThePictureBeforeItIsCut(t *testing.T) {
	t.Parallel()
	for _, isReplayed := range []bool{false, true} {
		for whole, want := range map[bool][]int{true: {3, 3, 3, 3, 3}, false: {3, 0, 3, 3, 3}} {
			if got := afterSplice(t, whole, isReplayed); !slices.Equal(got, want) {
				t.Errorf("whole %v, replayed %v: the slots are made by %v sites, want %v", whole, isReplayed, got, want)
			}
		}
	}
}
