package store

import (
	"fmt"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// ending is where a store means a channel to end. The cluster file only proposes that. The last voter set
// decides it, as a successor with no members, so it is one decision for all the tracks.
//
// A slot of 0 stands for none.
type ending struct {
	decided timeline.Slot // on disk

	planned  timeline.Slot // by the cluster file
	seconded timeline.Slot // the highest at which a peer's end is due, or has passed
	joining  timeline.Slot // a ballot binds this store to an end here, whatever its own file says
	voteFrom time.Duration // until then a lease may have told a packager that the channel goes on
}

// aim sets ch.cfg.End to where this store means to stop. An end that the file gave too late, with
// votes already beyond it, moves to the first segment that has none.
func (ch *channel) aim() {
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

func (ch *channel) votedToEnd() bool {
	return ch.reconfiguration.VotedIn != 0 && ch.reconfiguration.Vote.IsEnd()
}

// mayEndAt reports whether the store may vote for an end now. If not, it soon may.
func (ch *channel) mayEndAt(end timeline.Slot) bool {
	ch.ending.joining = end
	ch.aim()
	return ch.Clock.Now.Mono >= ch.ending.voteFrom
}

// dueEnd returns the end that the store would vote for, or 0. The cluster file must have the channel
// over by now, or within policy.EndLead.
func (ch *channel) dueEnd() timeline.Slot {
	e := &ch.ending
	due := e.decided != 0 || e.planned != config.Forever && ch.Late(e.planned-1) >= -policy.EndLead
	if !due || ch.Clock.Now.Mono < e.voteFrom {
		return 0
	}
	return ch.Cfg.End
}

// hearDueEnd takes a peer's wish to end the channel. If that cannot be, the peer has missed a file.
func (ch *channel) hearDueEnd(p *health.Peer, end timeline.Slot) {
	if passed := max(ch.DecidedBelow(), ch.voterSets.Last().From); passed > end {
		ch.Tell(p, &wire.End{Slot: passed - 1, Stage: wire.EndPassed})
	}
	ch.ending.seconded = max(ch.ending.seconded, end)
	ch.aim()
}

// remindOfEnd tells a node that still asks about the channel where it has ended, if it has.
func (ch *channel) remindOfEnd(p *health.Peer) {
	if end := ch.ending.decided; end != 0 {
		ch.Tell(p, &wire.End{Slot: end, Stage: wire.EndDecided})
	}
}

func (ch *channel) hearEnd(m *wire.End) {
	if m.Stage != wire.EndPassed {
		ch.learnEnd(m.Slot)
		return
	}
	ch.ending.seconded = max(ch.ending.seconded, m.Slot+1)
	ch.aim()
}

func (ch *channel) learnEnd(end timeline.Slot) {
	e := &ch.ending
	switch {
	case e.decided == end:
		return
	case e.decided != 0 || ch.DecidedBelow() > end:
		ch.halt(fmt.Sprintf("it has ended at slot %d, and has another end or later outcomes", end))
		return
	}
	e.decided = end
	ch.aim()
	for _, t := range ch.tracks {
		t.Close(end, config.Forever)
	}
	ch.save()
	ch.TellPackagers(&wire.End{Slot: end, Stage: wire.EndDecided})
	if end < e.planned {
		ch.s.log.Warn("a channel has ended before the cluster file says, and stays ended: the file came too late", "channel", ch.Cfg.Name)
	}
}
