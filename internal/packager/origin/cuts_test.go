package origin_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/test/openbug"
)

// splitAt gives the channel a long break from frame 20 of a slot, and an output that splits.
func (r *rig) splitAt(opens timeline.Slot) (splice int64) {
	r.openGate()
	g := &r.ch.Tracks[0].Grid
	start, record := g.FrameTime(g.FirstFrame(opens)+20), r.leadNames(0)
	r.bytesOf = func(track int, n timeline.Slot) []byte {
		return picture.NewCoder(r.ch, track, 0).WithKeyframes([]int{20}).AppendFrames(nil, n, 0, feed.SlotTokens(1, r.ch, track, n))
	}
	r.named = r.named.With(outcome.InitName{Digest: outcome.DigestOf(r.inits[0])}, r.inits[0]).With(outcome.InitName{Track: 1, Digest: outcome.DigestOf(r.inits[1])}, r.inits[1])
	r.tracksAt = func(n timeline.Slot) []outcome.Choice {
		row := []outcome.Choice{{Value: outcome.Of(r.bytesOf(0, n)), Names: record}, {Value: outcome.Of(r.bytesOf(1, n))}}
		row[0].Init, row[1].Init, row[0].Keyframes = outcome.DigestOf(r.inits[0]), outcome.DigestOf(r.inits[1]), outcome.KeyframesAt(20)
		if n >= opens {
			row[1].Cues = cue.Pack([]cue.Break{{Start: start, Opens: start}})
		}
		return row
	}
	r.addOutput(config.Output{Breaks: config.Breaks{Split: true}})
	return g.DecodeTime(g.FirstFrame(opens) + 20)
}

func TestAReloadForASlotWithASpliceWaitsForTheNext(t *testing.T) {
	simulate(t, func(r *rig) {
		r.splitAt(r.edge + 1)
		reload := r.get(uk(fmt.Sprint(playlist, "?_HLS_msn=", r.edge+1)))
		r.publish(1, lease)
		if r.pass(time.Second); reload.response.Load() != nil {
			t.Fatal("it was answered before the segment's length was known")
		}
		r.publish(1, lease)
		r.pass(100 * time.Millisecond)
		if _, to := reload.listed(); to != r.edge+1 {
			t.Errorf("it lists up to %d, and the edge is %d", to, r.edge)
		}
	})
}

func TestABreakKeepsItsPeriodLongAfterItsStartHasLeftTheWindow(t *testing.T) {
	simulate(t, func(r *rig) {
		opens := r.edge - 400
		r.splitAt(opens)
		r.get(uk(mpd)).has(fmt.Sprintf(`<Period id="%d-1"`, opens))
	})
}

func TestOnlyTheCutsThatAManifestCanListAreServed(t *testing.T) {
	simulate(t, func(r *rig) {
		opens, g := r.edge-3, &r.ch.Tracks[0].Grid
		splice := r.splitAt(opens)
		for name, status := range map[string]int{
			fmt.Sprint(g.Name(opens), "-", splice):   http.StatusOK,
			fmt.Sprint(splice, "-", g.Name(opens+2)): http.StatusOK,
			fmt.Sprint(opens, "/", splice):           http.StatusOK,
			fmt.Sprint(g.Name(opens - 1)):            http.StatusOK,
			fmt.Sprint(splice + 1001):                http.StatusNotFound,
			fmt.Sprint(splice, "-", g.Name(opens+3)): http.StatusNotFound,
			fmt.Sprint(opens, "/", g.Name(opens)):    http.StatusNotFound, // the programme, under the break's key
			fmt.Sprint(opens-1, "/", splice):         http.StatusNotFound, // the break, under an older one
			"0-4611686018427387903":                  http.StatusNotFound,
			"4611686018427387903":                    http.StatusNotFound,
		} {
			path := "/live/news/360p/cut/" + name + ".m4s"
			asked := r.get(uk(path))
			r.pass(100 * time.Millisecond)
			asked.is(status)
			r.get(path).is(http.StatusNotFound)
		}
	})
}

// A channel whose epoch is its start has a segment that is named 0.
func TestTheFirstSegmentAfterTheEpochIsServedOnASplitOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ch := newChannel()
		ch.Epoch, ch.First = ch.Start(ch.First), 0
		r := newRig(t, ch)
		r.splitAt(r.edge)
		asked := r.get(uk("/live/news/360p/cut/0.m4s"))
		r.pass(100 * time.Millisecond)
		if got, want := asked.is(http.StatusOK).Body, r.bytesOf(0, 0); string(got) != string(want) {
			t.Errorf("it has %d bytes, and the slot has %d", len(got), len(want))
		}
	})
}

// After an outage of two sites, the slots before the live window are decided last.
func TestASplitOutputNeedsNoSlotBeforeTheLiveWindow(t *testing.T) {
	simulate(t, func(r *rig) {
		late := openbug.Expect(r.T, "split-outputs-can-be-late", "the MPD waits")
		r.elsewhere = r.edge + 1 - window
		r.splitAt(r.edge + window)
		r.get(mpd).is(http.StatusOK)
		r.get(uk(playlist)).lists(r.elsewhere+1, r.edge+1)
		asked := r.get(uk(mpd))
		if r.pass(time.Second); asked.response.Load() == nil {
			late.Errorf("the MPD waits for older slots")
		}
	})
}

// The next slot may be a gap while a site is silent, and is then listed 3.4 segments after this one's end.
func TestASlotWithASpliceIsListedWithinThreeSegments(t *testing.T) {
	simulate(t, func(r *rig) {
		late := openbug.Expect(r.T, "split-outputs-can-be-late", "is not listed")
		cut := r.edge + 1
		r.splitAt(cut)
		r.pass(time.Until(r.ch.Start(cut + 1 + 3)))
		r.publish(1, lease)
		r.get(playlist).endsAt(cut)
		if _, to := r.get(uk(playlist)).listed(); to <= cut {
			late.Errorf("the slot is not listed three segments after its end")
		}
	})
}
