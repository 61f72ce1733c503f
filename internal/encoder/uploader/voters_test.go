package uploader

import (
	"net/http"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

func moveAt(n timeline.Slot) config.Tenures {
	return config.Tenures{{From: config.Always, To: n, Store: "old"}, {From: n, To: config.Forever, Store: "new"}}
}

var unmoved = wire.Voters{Stores: config.Tenures{{From: config.Always, To: config.Forever, Store: "old"}}}

// moveRig is a track of 1 s slots that the plan moves from the store "old" to "new" at slot 10.
type moveRig struct {
	uploader Uploader
	channel  *Channel
	running  map[string]wire.Voters // the stores that answer, and what they state
	due      []func()
	now      time.Duration
	takenBy  map[timeline.Slot]string
	onlyFrom map[string]timeline.Slot
}

func newMoveRig(first timeline.Slot, running map[string]wire.Voters) *moveRig {
	r := &moveRig{running: running, now: time.Duration(first) * time.Second, takenBy: map[timeline.Slot]string{}, onlyFrom: map[string]timeline.Slot{}}
	cfg := &config.Channel{Segment: timeline.NewRatio(1, 1), End: config.Forever, Tracks: make([]config.Track, 1)}
	r.uploader.Terms.Keep = 5 * time.Second
	r.uploader.Failed = func(*Upload, int, string) {}
	r.uploader.Abandoned = func(*config.Channel, int, timeline.Slot) {}
	r.uploader.Send = func(p Part) {
		status := NoAnswer
		if _, runs := r.running[p.Store]; runs {
			status = http.StatusOK
		}
		if status == http.StatusOK && !p.Init {
			r.takenBy[p.Slot] = p.Store
		}
		r.due = append(r.due, func() { r.uploader.Answered(p.Upload, status, "", r.now) })
	}
	r.uploader.State = func(store string, all []wire.ProgressReport) {
		if stated, runs := r.running[store]; runs && len(all) > 0 {
			r.onlyFrom[store] = all[0].OnlyHereFrom
			r.due = append(r.due, func() { r.uploader.Replied(store, []wire.Reply{{Channel: cfg.ID(), Voters: stated}}) })
		}
	}
	r.channel = r.uploader.Open(cfg)
	r.channel.Route(cfg, moveAt(10))
	r.channel.Track(0).SetInit([]byte("init"))
	return r
}

// makeUntil makes a segment in the middle of each slot.
func (r *moveRig) makeUntil(end timeline.Slot) {
	for ; r.now < time.Duration(end)*time.Second; r.now += 50 * time.Millisecond {
		r.channel.SetTime(r.now, true)
		if r.now%time.Second == time.Second/2 {
			r.channel.Track(0).Put(r.channel.current, Segment{State: Complete, Body: Chunks{[]byte("segment")}}, r.now)
		}
		r.uploader.Tick(r.now)
		r.uploader.Report(r.now)
		due := r.due
		r.due = nil
		for _, do := range due {
			do()
		}
	}
}

func (r *moveRig) expect(t *testing.T, from, to timeline.Slot, store string) {
	t.Helper()
	for n := from; n < to; n++ {
		if r.takenBy[n] != store {
			t.Fatalf("slot %d went to %q; want %s", n, r.takenBy[n], store)
		}
	}
}

func TestUploadsGoToTheVoterHoweverLateAMoveIs(t *testing.T) {
	r := newMoveRig(0, map[string]wire.Voters{"old": unmoved})
	r.makeUntil(40)
	r.running["new"] = unmoved
	r.makeUntil(45)
	r.running["new"] = wire.Voters{Number: 1, Stores: moveAt(47)} // the old store has missed the decision
	r.makeUntil(60)
	r.expect(t, 0, 47, "old")
	r.expect(t, 47, 60, "new")
}

func TestAnEncoderThatStartsLongAfterThePlannedMoveFindsTheVoter(t *testing.T) {
	r := newMoveRig(1000, map[string]wire.Voters{"old": unmoved})
	r.makeUntil(1020)
	r.expect(t, 1000, 1020, "old")
	if from := r.onlyFrom["old"]; from < 1001 || from > 1002 {
		t.Errorf("it has sent only to the old store from slot %d; an earlier run may have sent slot 1000 elsewhere", from)
	}
}

func TestThePlannedStoreGetsTheSlotsOfASilentVoter(t *testing.T) {
	r := newMoveRig(0, map[string]wire.Voters{"old": unmoved, "new": unmoved})
	r.makeUntil(20)
	delete(r.running, "old")
	r.makeUntil(40)
	r.running["old"] = unmoved
	r.makeUntil(50)
	r.expect(t, 0, 20, "old")
	r.expect(t, 20, 40, "new")
	r.expect(t, 40, 50, "old")
	if from := r.onlyFrom["old"]; from < 40 || from > 42 {
		t.Errorf("it has sent only to the old store from slot %d; the new one has slot 39", from)
	}
}

func TestThePlanStandsWhileNoStoreStatesItsVoters(t *testing.T) {
	r := newMoveRig(0, map[string]wire.Voters{"old": {}, "new": {}})
	r.makeUntil(20)
	r.expect(t, 0, 10, "old")
	r.expect(t, 10, 20, "new")
}

func TestTheLastStoreOfAnEndedChannelHearsThatNothingIsLeft(t *testing.T) {
	r := newMoveRig(1000, nil)
	r.channel.cfg.End = 20
	posts := map[string]int{}
	r.uploader.State = func(store string, all []wire.ProgressReport) {
		if posts[store]++; len(all) > 0 {
			t.Errorf("%s got a report on a channel that ended long ago", store)
		}
	}
	for until := r.now + 2*farewell; r.now < until; r.now += stateEvery {
		r.channel.SetTime(r.now, false)
		r.uploader.Report(r.now)
	}
	if want := int(2 * farewell / stateEvery); posts["new"] != want || posts["old"] != 0 {
		t.Errorf("the posts were %v; want %d to the new store alone", posts, want)
	}
}

func TestTheBacklogOfADeadStoreGoesToItsSuccessor(t *testing.T) {
	for _, mendedAt := range []timeline.Slot{8, 12} {
		r := newMoveRig(0, map[string]wire.Voters{"old": unmoved})
		r.uploader.Terms.Keep = time.Minute
		r.makeUntil(4)
		delete(r.running, "old")
		r.makeUntil(mendedAt)
		r.running["new"] = wire.Voters{Number: 1, Stores: moveAt(10)}
		r.makeUntil(20)
		r.expect(t, 0, 4, "old")
		r.expect(t, 4, 20, "new")
	}
}

func TestASegmentThatTheOldStoreHasNotAnsweredGoesToTheNewOneAtOnce(t *testing.T) {
	r := newMoveRig(8, map[string]wire.Voters{"old": unmoved, "new": unmoved})
	r.makeUntil(11)
	answering, sent := r.uploader.Send, map[timeline.Slot]int{}
	var unanswered []*Upload
	r.uploader.Send = func(p Part) {
		if p.Store == "old" && !p.Init {
			unanswered = append(unanswered, p.Upload)
		} else if answering(p); !p.Init {
			sent[p.Slot]++
		}
	}
	r.makeUntil(13)
	r.running["new"] = wire.Voters{Number: 1, Stores: moveAt(12)}
	r.makeUntil(14)
	for _, u := range unanswered {
		r.uploader.Answered(u, http.StatusOK, "", r.now)
	}
	if r.makeUntil(15); len(unanswered) != 2 || sent[11] != 0 || sent[12] != 1 {
		t.Errorf("the old store was sent %d, and the new one %v", len(unanswered), sent)
	}
}
