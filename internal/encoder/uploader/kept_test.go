package uploader

import (
	"net/http"
	"slices"
	"testing"

	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
)

func ofOneTrack(from, to timeline.Slot) [][]wire.Pending {
	return [][]wire.Pending{{{From: from, To: to}}}
}

// say gives the first channel a reply from its store.
func (r *crowdRig) say(reply wire.Reply) {
	reply.Channel = r.channels[0].topic.ID
	r.Replied("store", []wire.Reply{reply})
}

// keepingRig is an encoder of one track, whose store takes every segment and says nothing more.
type keepingRig struct {
	*crowdRig
	folder disktest.Memory
	track  *Track
	stated wire.ProgressReport
}

func newKeepingRig(t *testing.T) *keepingRig {
	r := &keepingRig{folder: disktest.Memory{}}
	r.crowdRig = newSpoolingRig(t, r.folder, 1, nil)
	r.State = func(_ string, all []wire.ProgressReport) { r.stated = all[0] }
	r.track = r.channels[0].Track(0)
	r.track.SetInit([]byte("init"))
	r.Tick(0)
	r.take(1, http.StatusOK)
	return r
}

func (r *keepingRig) deliver(t *testing.T, from, to timeline.Slot) {
	for n := from; n < to; n++ {
		r.endSlot(n)
		r.take(2, http.StatusOK)
		r.Report(r.now)
		r.say(wire.Reply{})
		finishWork(t, r.Spool)
	}
}

func TestASegmentThatIsSoonSafeNeverReachesTheSpool(t *testing.T) {
	r := newKeepingRig(t)
	for n := range timeline.Slot(10) {
		r.deliver(t, n, n+1)
		if !slices.Equal(r.stated.Kept[0], ofOneTrack(n, n+1)[0]) || len(r.stated.Pending[0]) > 0 || len(r.folder) > 0 {
			t.Fatalf("after slot %d it has %d files, and reports %+v", n, len(r.folder), r.stated)
		}
		r.say(wire.Reply{Safe: r.stated.Kept})
	}
}

func TestKeptSegmentsLeaveMemoryAndAreSentAgainToAStoreThatHasLostThem(t *testing.T) {
	const slots = 200 // longer than keep
	r := newKeepingRig(t)
	r.deliver(t, 0, slots)
	if held := len(r.track.kept.parcels); held > 5 || !slices.Equal(r.stated.Kept[0], ofOneTrack(0, slots)[0]) {
		t.Fatalf("it has %d in memory, and reports %v as kept", held, r.stated.Kept)
	}
	clear(r.got)
	r.say(wire.Reply{Safe: ofOneTrack(0, 10), Lacked: ofOneTrack(10, slots)})
	r.Tick(r.now)
	r.take(2*slots, http.StatusOK)
	if got := slices.Sorted(slices.Values(r.got[r.channels[0].cfg])); len(got) != slots-10 || len(slices.Compact(got)) != slots-10 || got[0] != 10 {
		t.Errorf("the store got %v again", got)
	}
	r.say(wire.Reply{Safe: ofOneTrack(0, slots)})
	if finishWork(t, r.Spool); len(r.folder) > 0 || !r.track.kept.isEmpty() || r.overdueBytes != 0 || len(r.track.kept.resends) > 0 {
		t.Errorf("%d files and %d bytes are left, and %+v", len(r.folder), r.overdueBytes, r.track.kept)
	}
}

func TestOnlyASegmentsOwnStoreHasItSentAgainAndNotForEver(t *testing.T) {
	r := newKeepingRig(t)
	r.deliver(t, 0, 1)
	lacks := wire.Reply{Channel: r.channels[0].topic.ID, Lacked: ofOneTrack(0, 1)}
	tries := func(from string) int {
		for range 10 {
			r.Replied(from, []wire.Reply{lacks})
			r.Tick(r.now)
			r.take(1, http.StatusOK)
		}
		return len(r.got[r.channels[0].cfg])
	}
	if other, own := tries("another"), tries("store"); other != 1 || own != 1+maxResends || !r.track.kept.isEmpty() {
		t.Errorf("it was sent %d times, and then %d", other, own)
	}
}

func TestKeptSegmentsTakeBoundedMemoryWhileTheSpoolWritesNothing(t *testing.T) {
	const size, slots = 16 << 20, 60
	r := newKeepingRig(t)
	for n := range timeline.Slot(slots) {
		r.endSlot(n)
		r.track.parcels[0].Size = size
		r.take(1, http.StatusOK)
	}
	if held := len(r.track.kept.parcels); held < maxOverdueBytes/size || held > maxOverdueBytes/size+4 {
		t.Errorf("it holds %d segments of %d bytes", held, size)
	}
}

func TestAnEncoderThatStopsSavesWhatIsNotSafe(t *testing.T) {
	r := newKeepingRig(t)
	r.deliver(t, 0, 2)
	r.SpoolAll()
	finishWork(t, r.Spool)
	if next := newSpoolingRig(t, r.folder, 1, nil); !slices.Equal(next.channels[0].Track(0).pending(), ofOneTrack(0, 2)[0]) {
		t.Errorf("its next run owes %v", next.channels[0].Track(0).pending())
	}
}
