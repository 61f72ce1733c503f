package membership

import (
	"fmt"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// ending is where a store means a channel to end. The plan only proposes that. The last voter set
// decides it, as a successor with no members, so it is one decision for all the tracks.
//
// A slot of 0 stands for none.
type ending struct {
	decided timeline.Slot // on disk

	planned  timeline.Slot // by the plan
	seconded timeline.Slot // the highest at which a peer's end is due, or has passed
	joining  timeline.Slot // a ballot binds this store to an end here, whatever its own plan says
	voteFrom time.Duration // until then a lease may have told a packager that the channel goes on
}

// Aim sets Cfg.End to where this store means to stop. An end that the plan gave too late, with
// votes already beyond it, moves to the first segment that has none.
func (ch *Channel) Aim() {
	e, end := &ch.ending, config.Forever
	switch {
	case e.decided != 0:
		end = e.decided
	case e.joining != 0:
		end = e.joining
	case e.planned != config.Forever:
		end = ch.Cfg.Slots(ch.Cfg.SegmentFrom(max(e.planned, e.seconded, ch.VotedBelow(), ch.voterSets.Last().From)))
	}
	if e.decided == 0 && ch.votedToEnd() {
		end = min(end, ch.reconfiguration.Vote.From)
	}
	if end < ch.Cfg.End {
		e.voteFrom = ch.Clock.Now.Mono + policy.MaxLease
	}
	ch.Cfg = ch.Cfg.EndingAt(end)
}

// Ending returns the store's word on the end. An end is proposed only when two members wish for it, and a wish counts only
// beside its author's promise. So a member that has not sealed has no part in any but the end that its plan has now.
// One that has lost its disk may have sealed before that.
func (ch *Channel) Ending() voterset.Ending {
	if ch.ending.decided != 0 || ch.reconfiguration.Sealed() || !ch.Self.Started() || ch.AwaitsMembership(ch.Slot()) {
		return voterset.Ending{Decided: ch.ending.decided}
	}
	ending := voterset.Ending{NotBefore: ch.ending.planned}
	if ch.OnLastSet() && !ch.HandsOnLater() {
		for site, member := range ch.voterSets.Last().Members {
			ending.Voters[site] = member.Store
		}
	}
	return ending
}

func (ch *Channel) votedToEnd() bool {
	return ch.reconfiguration.VotedIn != 0 && ch.reconfiguration.Vote.IsEnd()
}

// mayEndAt reports whether the store may vote for an end now. If not, it soon may.
func (ch *Channel) mayEndAt(end timeline.Slot) bool {
	ch.ending.joining = end
	ch.Aim()
	return ch.Clock.Now.Mono >= ch.ending.voteFrom
}

// dueEnd returns the end that the store would vote for, or 0. The plan must have the channel
// over by now, or within policy.EndLead.
func (ch *Channel) dueEnd() timeline.Slot {
	e := &ch.ending
	due := e.decided != 0 || e.planned != config.Forever && ch.Late(e.planned-1) >= -policy.EndLead
	if !due || ch.Clock.Now.Mono < e.voteFrom {
		return 0
	}
	return ch.Cfg.End
}

// hearDueEnd takes a peer's wish to end the channel. If that cannot be, the peer has missed a plan.
func (ch *Channel) hearDueEnd(p *health.Peer, end timeline.Slot) {
	if passed := max(ch.DecidedBelow(), ch.voterSets.Last().From); passed > end {
		ch.Tell(p, &wire.End{Slot: passed - 1, Stage: wire.EndPassed})
	}
	ch.ending.seconded = max(ch.ending.seconded, end)
	ch.Aim()
}

// RemindOfEnd tells a node that still asks about the channel where it has ended, if it has.
func (ch *Channel) RemindOfEnd(p *health.Peer) {
	if end := ch.ending.decided; end != 0 {
		ch.Tell(p, &wire.End{Slot: end, Stage: wire.EndDecided})
	}
}

func (ch *Channel) hearEnd(m *wire.End) {
	if m.Stage != wire.EndPassed {
		ch.learnEnd(m.Slot)
		return
	}
	ch.ending.seconded = max(ch.ending.seconded, m.Slot+1)
	ch.Aim()
}

func (ch *Channel) learnEnd(end timeline.Slot) {
	e := &ch.ending
	switch {
	case e.decided == end:
		return
	case e.decided != 0 || ch.DecidedBelow() > end:
		ch.pending.Halt = fmt.Sprintf("it has ended at slot %d, and has another end or later outcomes", end)
		return
	}
	e.decided = end
	ch.Aim()
	for _, t := range ch.Tracks {
		t.Close(end, config.Forever)
	}
	ch.pending.Save = true
	ch.TellPackagers(&wire.End{Slot: end, Stage: wire.EndDecided})
	ch.pending.EndedEarly = end < e.planned
}
