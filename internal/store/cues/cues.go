// Package cues carries SCTE-35 signals between the sites, and says which ad breaks a slot is proposed with.
// Package cue has the rules by which signals make breaks.
//
// Ad breaks are decided with the lead track, as the slate is. A store passes on each signal as it hears it, and
// again ahead of each part that the signal could bear on. No ballot has a value before two sites have spoken, so a
// signal that two stores have is never left out, and one store's is enough once either peer has heard from it.
//
// A break outlives a restart because each of its slots' outcomes repeats it. One that was cancelled is in no outcome, so
// signals are saved too, and a store that tells of a cue is answered with what came after it.
package cues

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/gate"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// Channel is what a store knows of one channel's ad breaks.
type Channel struct {
	*slots.Channel
	supply  *supply.Channel
	gate    *gate.Gate
	anchors *anchor.Voter

	cues        *cue.Board      // nil while it knows of none
	lateCues    []time.Duration // when they are due; see late.go
	lateCancels []cue.Break     // see NewLateCancels
}

// New returns a channel that has heard no signal.
func New(encoders *supply.Channel, gate *gate.Gate, anchors *anchor.Voter) *Channel {
	return &Channel{Channel: encoders.Channel, supply: encoders, gate: gate, anchors: anchors}
}

// SignalsRecord is the kind of record that has a channel's signals. The number is a released format.
const SignalsRecord uint8 = 30

// HearFiredCues takes the breaks that operators have fired, and that an undecided slot may still show. The plan has each
// cue with its recall, and a store's view of the time may change, so they are simply heard again from time to time.
func (ch *Channel) HearFiredCues() {
	if len(ch.Cfg.Cues) == 0 {
		return
	}
	undecided := ch.Cfg.Start(min(ch.FirstUnknown(), ch.Slot()))
	for _, fired := range ch.Cfg.Cues {
		if !fired.End.Before(undecided) {
			ch.HearSignals(cue.Fired(ch.Cfg, fired))
		}
	}
}

// InReach reports whether a signal is due near enough to now to be taken, or in a slot that a long outage has left undecided.
func (ch *Channel) InReach(s cue.Signal) bool {
	return s.At > 0 && ((s.At-ch.Now()).Abs() <= cue.Reach || ch.isUndecided(s))
}

// isUndecided reports whether a signal was due in a slot that this store votes on, and has yet to learn. It then still has any cancel that it has heard.
func (ch *Channel) isUndecided(s cue.Signal) bool {
	n := ch.SlotAt(s.At)
	return s.At < ch.Now() && ch.Lead().Awaits(n) && ch.MembershipAt(n).Member
}

// HearSignals saves those that are news, and passes them on.
func (ch *Channel) HearSignals(all []cue.Signal) {
	var news []cue.Signal
	for _, s := range cue.Unexpired(all, func(s cue.Signal) bool { return !ch.InReach(s) }) {
		if ch.board().Hear(s) {
			news = append(news, s)
			ch.noteLateCue(s)
		}
	}
	if len(news) == 0 {
		return
	}
	ch.Commits.Records = ch.AppendSignals(ch.Commits.Records)
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		ch.Tell(p, &wire.Signals{All: news})
	}
}

// AnswerSignals takes a peer's signals, and tells it of later ones that it may have missed.
func (ch *Channel) AnswerSignals(p *health.Peer, theirs []cue.Signal) {
	if ch.HearSignals(theirs); ch.cues == nil {
		return
	}
	if sequel := ch.cues.Sequel(theirs); len(sequel) > 0 {
		ch.Tell(p, &wire.Signals{All: sequel})
	}
}

// Vouch takes those of a peer's recalled cues whose cancels this store cannot have dropped, and tells them back with all that it has.
func (ch *Channel) Vouch(p *health.Peer, recalled []cue.Signal) {
	vouched := slices.DeleteFunc(slices.Clone(recalled), func(s cue.Signal) bool { return !ch.isUndecided(s) })
	if ch.HearSignals(vouched); len(vouched) > 0 {
		ch.Tell(p, &wire.Signals{All: ch.board().Signals()})
	}
}

// Replay reads a SignalsRecord.
func (ch *Channel) Replay(c *codec.Coder) { ch.board().Code(c) }

// AppendSignals adds one to b, if there are any signals.
func (ch *Channel) AppendSignals(b []byte) []byte {
	if ch.cues == nil {
		return b
	}
	return ch.AppendRecord(b, SignalsRecord, ch.cues.Code)
}

func (ch *Channel) board() *cue.Board {
	if ch.cues == nil {
		ch.cues = new(cue.Board)
	}
	return ch.cues
}

// LearnCues takes the breaks of an outcome.
func (ch *Channel) LearnCues(cues outcome.Cues) {
	if !cues.IsZero() {
		ch.board().Learn(cues)
	}
}

// TellSignals goes ahead of a part from slot n on: one of the lead track, or one that may end its wait for cues.
func (ch *Channel) TellSignals(t *slots.Track, p *health.Peer, n timeline.Slot) {
	if ch.cues == nil {
		return
	}
	bears := t.IsLead() || !ch.supply.EncoderReports() && !t.IsText() && ch.Lead().Awaits(n)
	if bears && ch.Cfg.Segment.Times(n-ch.Cfg.Slots(outcome.PauseSlots)) <= ch.cues.Quiet() {
		ch.Tell(p, &wire.Signals{All: ch.cues.Signals()})
		if recalled := ch.cues.Recalled(); len(recalled) > 0 {
			ch.Tell(p, &wire.Recalled{Signals: wire.Signals{All: recalled}})
		}
		ch.tellNextOutcome(p, n)
	}
}

// tellNextOutcome gives a peer that is catching up the decided slot with which the breaks of slot n must agree.
func (ch *Channel) tellNextOutcome(p *health.Peer, n timeline.Slot) {
	lead := ch.Lead()
	if later := lead.Ledger().Within(n+1, ch.MembershipAt(n).To); len(later) > 0 && lead.Awaits(n) {
		next := later[0]
		ch.Tell(p, &wire.Outcome{Track: lead.Index, From: next.From, To: next.From + 1, Choice: next.Val.Choice})
	}
}

// TendCues drops a board that has long been quiet, and renews one from before a restart.
func (ch *Channel) TendCues() {
	if ch.cues == nil {
		return
	}
	settled := ch.Cfg.Segment.Times(min(ch.FirstUnknown(), ch.Slot()))
	if quiet := ch.cues.Quiet(); ch.Now() > quiet+cue.Reach && (settled > quiet || ch.FirstUnknown() >= ch.Cfg.End) {
		ch.cues = nil
		return
	}
	ch.cues.Renew(ch.Now())
	ch.cues.Settle(settled)
}
