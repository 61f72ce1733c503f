package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

const day timeline.Slot = 43200

// afterADay returns a trio that has decided slot 100, and then stood still for a day.
func afterADay(t *testing.T) *trio {
	r := afterOneSlot(t)
	r.now = timeline.Instant{Mono: r.now.Mono + 24*time.Hour, Wall: r.now.Wall.Add(24 * time.Hour)}
	r.sent = nil
	return r
}

// A clock that was wrong leaves a run for each slot that it took to be live.
func TestABacklogInPiecesIsDecidedAsARange(t *testing.T) {
	for _, split := range [][]int{{0}, {1}, {2}, {0, 1, 2}} {
		r := afterADay(t)
		for _, i := range split {
			tr := r.hosts[i].channels[r.ch.ID()].tracks[0]
			for n := timeline.Slot(101); n < day; n++ {
				tr.rangeAt(n, n+1)
			}
		}
		r.run(5 * time.Second)
		for _, h := range r.hosts {
			if from, to := h.channels[r.ch.ID()].tracks[0].Ledger().Hole(100, day); from < to {
				t.Fatalf("in pieces at %v: %s has not decided slot %d", split, h.name, from)
			}
		}
		if n := len(r.messagesSent()); n > 300 {
			t.Fatalf("in pieces at %v: b sent a %d messages", split, n)
		}
	}
}

func TestTheSlotsBelowAVoteFarBeyondTheHorizonStayOneRun(t *testing.T) {
	r := newTrio(t)
	r.supply(100, 101, 1, r.hosts...)
	r.hosts = r.hosts[1:2]
	tr := r.hosts[0].channels[r.ch.ID()].tracks[0]
	tr.RangeFrom(101, day, false)
	tr.rangeAt(day, day+1).Val.Vote(paxos.NewBallot(1, 1), outcome.Decree{})
	r.sent = nil
	if r.run(time.Second); len(tr.Open()) > 10 || len(r.messagesSent()) > 100 {
		t.Fatalf("it has %d runs, and sent %d messages", len(tr.Open()), len(r.messagesSent()))
	}
}

func TestRunsThatDifferAreNotJoined(t *testing.T) {
	for name, change := range map[string]func(*slots.Range){
		"promise":     func(r *slots.Range) { r.Records[0].Promised = paxos.NewBallot(1, 0) },
		"incarnation": func(r *slots.Range) { r.HeardIn[1]++ },
		"copy":        func(r *slots.Range) { r.Copies()[0].Value = outcome.Of([]byte("x")) },
		"turn":        func(r *slots.Range) { r.Queued[policy.BacklogFetch] = 1 },
		"fetch":       func(r *slots.Range) { r.FetchBegan(1, 1) },
		"loan":        func(r *slots.Range) { r.Lent[1] = outcome.Of([]byte("x")) },
	} {
		r := afterADay(t)
		a := r.hosts[0]
		a.clock.Advance(r.now)
		tr := a.channels[r.ch.ID()].tracks[0]
		for n := timeline.Slot(200); n < 210; n++ {
			tr.rangeAt(n, n+1)
		}
		change(&tr.Open().At(205).Val)
		if below, at := tr.rangeAt(200, 210).To, tr.rangeAt(205, 210).To; below != 205 || at != 206 {
			t.Errorf("with another %s at slot 205, runs end at %d and %d", name, below, at)
		}
	}
}

// Site c alone has the media of an outage, and comes back 4 s after b.
func TestTheBacklogWaitsForALateSiteWhateverTheOthersMissed(t *testing.T) {
	for name, c := range map[string]struct {
		missed           timeline.Slot // by a, from 110 on, between two that it has
		restarts, filler bool
		away             bool          // a did not run meanwhile; otherwise it was cut off
		headStart        time.Duration // of a, before b
	}{
		"a's encoder was down":                   {headStart: 11 * time.Second},
		"a was down, and starts well before b":   {restarts: true, headStart: 11 * time.Second},
		"a has only short copies":                {filler: true, headStart: 11 * time.Second},
		"a missed one slot":                      {missed: 1, headStart: 11 * time.Second},
		"a missed a few":                         {missed: 5, headStart: 11 * time.Second},
		"a missed more":                          {missed: 6, headStart: 11 * time.Second},
		"a missed one, but has just been paused": {missed: 1, away: true},
		"a missed one while it was away":         {missed: 1, away: true, headStart: 11 * time.Second},
	} {
		r := afterOneSlot(t)
		all := r.hosts
		if r.hosts = all[2:]; c.missed > 0 && !c.away {
			r.hosts, all[0].losing, all[2].losing = []*host{all[0], all[2]}, true, true
		}
		r.supply(101, 131, 1, all[2])
		all[0].losing, all[2].losing = false, false
		if r.hosts = all[:1]; c.restarts {
			all[0].mustOpen()
		} else if c.missed > 0 {
			all[0].complete(r.ch, 109, 1)
			all[0].Short(Ref{Channel: r.ch, Track: 0, Slot: 110}, r.now)
			all[0].complete(r.ch, 110+c.missed, 1)
		}
		for n := timeline.Slot(102); c.filler && n < 131; n++ {
			all[0].Short(Ref{Channel: r.ch, Track: 0, Slot: n}, r.now)
		}
		r.feed(c.headStart)
		r.hosts = all[:2]
		all[1].mustOpen()
		r.feed(4 * time.Second)
		r.hosts = all
		all[2].mustOpen()
		r.run(5 * time.Second)
		for n := timeline.Slot(101); n < 120; n++ {
			if e := all[0].channels[r.ch.ID()].tracks[0].Ledger().At(n); e == nil || e.Val.IsGap() {
				t.Errorf("%s: slot %d has %+v", name, n, e)
			}
		}
	}
}

func TestAJoinedRunIsShortOnlyIfEachSlotIs(t *testing.T) {
	r := afterADay(t)
	a := r.hosts[0]
	a.clock.Advance(r.now)
	tr := a.channels[r.ch.ID()].tracks[0]
	if tr.NoteShort(200) == nil {
		t.Fatal("slot 200 is not open")
	}
	tr.rangeAt(201, 202)
	if joined := tr.rangeAt(200, 202); joined.To == 202 && joined.Val.Own() == slots.OwnShort {
		t.Fatal("slot 201 counts as closed short")
	}
}

func TestTheSlotsThatAnEndedChannelsLastPeriodMayDependOnStayLive(t *testing.T) {
	r := newTrio(t)
	r.ch.End = 120
	for _, h := range r.hosts {
		h.Reconfigure(r.cluster, h.now)
	}
	r.deliver(130)
	oldest := r.ch.End - r.cluster.Window - (outcome.PauseSlots - 1)
	if live := r.hosts[0].channels[r.ch.ID()].LiveFrom(); live > oldest {
		t.Fatalf("slot %d is backlog, and would wait long for an absent site", oldest)
	}
}
