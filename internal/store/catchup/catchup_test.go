package catchup

import (
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/comparison"
	"lockstep/internal/store/lease"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots/slotstest"
	"lockstep/internal/store/supply"
)

const first = slotstest.First

// afterAPause returns a channel that has decided nothing, and meets its peers as that slot begins.
func afterAPause(t *testing.T, until timeline.Slot) (*slotstest.Rig, *Channel) {
	r := slotstest.New(t)
	peers := r.Heard
	r.Heard = nil
	r.RunTo(until)
	r.Heard = peers
	r.Run(policy.Chores)
	encoders := supply.New(r.Channel, new(supply.Shared))
	encoders.Follow(r.Track)
	return r, New(encoders, routes.New(encoders, comparison.New(encoders, new(anchor.Voter)), lease.New(encoders.Channel)), new(Shared))
}

func TestTheFirstEdgeResumesOnlyOnceItsWholeWindowIsSkipped(t *testing.T) {
	const edge = first + 29
	r, ch := afterAPause(t, edge+1)
	lead := r.Track
	lead.KeepOpen(lead.RangeOf(edge), slotstest.Copy("media", 1), true)
	for n := r.Cluster.WindowFrom(r.Cfg, edge); n < edge; n++ {
		if !ch.AwaitsSkips(lead, lead.RangeOf(edge)) || ch.ResumeMarks(lead, lead.RangeOf(edge)) != 0 {
			t.Fatalf("the edge does not wait for slot %d", n)
		}
		lead.Enter(n, n+1, outcome.Choice{Marks: ch.ResumeMarks(lead, lead.RangeOf(n))}, false)
	}
	if marks := ch.ResumeMarks(lead, lead.RangeOf(edge)); marks != outcome.Resumes {
		t.Errorf("the edge is proposed with the marks %v", marks)
	}
}

func TestAStoreSkipsTheFirstEdgeIfAPeerThatMetItLaterHas(t *testing.T) {
	const edge = first + 29
	for _, stillWaits := range []bool{true, false} {
		r, ch := afterAPause(t, edge+1)
		lead := r.Track
		lead.KeepOpen(lead.RangeOf(edge), slotstest.Copy("media", 1), true)
		ch.Resuming()
		r.RunTo(edge + 2)
		lead.KeepOpen(lead.RangeOf(edge+1), slotstest.Copy("later", 1), true)
		want := outcome.Skipped
		if !stillWaits {
			lead.Enter(r.Cluster.WindowFrom(r.Cfg, edge), edge, outcome.Choice{Marks: outcome.Skipped}, false)
			want = outcome.Resumes
		}
		lead.RangeOf(edge).Val.Records[1].Offer = outcome.Decree{Value: outcome.Of([]byte("media")), Marks: outcome.Skipped}
		if marks := ch.ResumeMarks(lead, lead.RangeOf(edge)); marks != want || ch.AwaitsSkips(lead, lead.RangeOf(edge)) {
			t.Errorf("with earlier slots open: %t, the edge is held back, or has the marks %v", stillWaits, marks)
		}
	}
}

func TestABacklogIsSortedIntoWhatIsDoneAndWhatIsAtRisk(t *testing.T) {
	r, ch := afterAPause(t, first+4)
	r.Decide(first, slotstest.Copy("media", 1), 0b011)
	records := &r.Track.RangeOf(first + 2).Val.Records
	records[1].Stage, records[2].Stage = paxos.NoCopy, paxos.NoCopy
	ch.supply.Hear(supply.ProgressReport{Now: r.Now(), Pending: [][]supply.Slots{{{From: first, To: first + 4}}}})
	var reply wire.Reply
	ch.SortBacklog(&reply)
	done, urgent := []wire.Pending{{From: first, To: first + 1}}, []wire.Pending{{From: first + 2, To: first + 3}}
	if !slices.Equal(reply.Done[0], done) || !slices.Equal(reply.Urgent[0], urgent) || len(reply.Later[0]) > 0 {
		t.Errorf("the reply is %+v", reply)
	}
}

func TestASlotThatAPeerLackedAheadIsNotPutOffForAShortWindow(t *testing.T) {
	r, ch := afterAPause(t, first+4)
	cfg := *r.Cfg
	cfg.Tracks = append(slices.Clone(cfg.Tracks), cfg.Tracks[0])
	r.AddTrack()
	r.Configure(&cfg)
	other := r.Tracks[1-r.Lead().Index]
	ch.supply.Follow(r.Tracks[1])
	ch.NoteLackedAhead(first+1, first+2)
	_, later, _ := ch.sortPending(other, []supply.Slots{{From: first, To: first + 4}}, new(sending), resumption{short: first + 3})
	if want := []wire.Pending{{From: first, To: first + 1}, {From: first + 2, To: first + 3}}; !slices.Equal(later, want) {
		t.Errorf("%v are put off, and not %v", later, want)
	}
}

func TestABacklogThatIsArchivedIsDone(t *testing.T) {
	r, ch := afterAPause(t, first+100)
	r.LowWatermark = outcome.Outset(first + 60)
	ch.supply.Hear(supply.ProgressReport{Now: r.Now(), Pending: [][]supply.Slots{{{From: first, To: first + 100}}}})
	var reply wire.Reply
	if ch.SortBacklog(&reply); !slices.Equal(reply.Done[0], []wire.Pending{{From: first, To: first + 60}}) {
		t.Errorf("the reply is %+v", reply)
	}
}

func TestABacklogThatGoesBackToTheEpochIsDoneAPieceAtATime(t *testing.T) {
	r, ch := afterAPause(t, first+3000)
	r.LowWatermark = outcome.Outset(first + 2900)
	ch.supply.Hear(supply.ProgressReport{Now: r.Now(), Pending: [][]supply.Slots{{{From: 0, To: first + 3000}}}})
	var reply wire.Reply
	if ch.SortBacklog(&reply); !slices.Equal(reply.Done[0], []wire.Pending{{From: 0, To: 1024}}) {
		t.Errorf("the reply is %+v", reply)
	}
}
