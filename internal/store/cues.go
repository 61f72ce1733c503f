package store

import (
	"cmp"
	"fmt"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// Ad breaks are decided with the lead track, as the slate is. A store passes on each signal as it hears it, and
// again ahead of each part that the signal could bear on. No ballot has a value before two sites have spoken, so a
// signal that two stores have is never left out, and one store's is enough once either peer has heard from it.
//
// A break outlives a restart because each of its slots' outcomes repeats it. One that was cancelled is in no outcome, so
// signals are saved too, and a store that tells of a cue is answered with what came after it.

// signalsRecord is the kind of record that has a channel's signals. The number is a released format.
const signalsRecord uint8 = 30

// Signal takes SCTE-35 that this site's encoder has heard. One that does not say when it was sent was sent now.
func (s *Store) Signal(cfg *config.Channel, signal cue.Signal, now timeline.Instant) error {
	s.clock.Advance(now)
	t, err := s.trackOf(cfg, 0)
	if err != nil {
		return err
	}
	if !t.ch.inReach(signal) {
		return fmt.Errorf("%w: a cue is due in %v; the limit is %v either way", ErrOutOfTime, signal.At-t.ch.Now(), cue.Reach)
	}
	signal.Sent = cmp.Or(signal.Sent, t.ch.Now())
	t.ch.hearSignals([]cue.Signal{signal})
	return nil
}

// hearFiredCues takes the breaks that operators have fired, and that an undecided slot may still show. The plan has each
// cue with its recall, and a store's view of the time may change, so they are simply heard again from time to time.
func (ch *channel) hearFiredCues() {
	if len(ch.Cfg.Cues) == 0 {
		return
	}
	undecided := ch.Cfg.Start(min(ch.FirstUnknown(), ch.Slot()))
	for _, fired := range ch.Cfg.Cues {
		if !fired.End.Before(undecided) {
			ch.hearSignals(cue.Fired(ch.Cfg, fired))
		}
	}
}

func (ch *channel) inReach(s cue.Signal) bool {
	return s.At > 0 && (s.At-ch.Now()).Abs() <= cue.Reach
}

func (ch *channel) hearSignals(all []cue.Signal) {
	var news []cue.Signal
	for _, s := range all {
		if ch.inReach(s) && ch.board().Hear(s) {
			news = append(news, s)
			ch.noteLateCue(s)
		}
	}
	if len(news) == 0 {
		return
	}
	ch.s.commits.Records = ch.appendSignals(ch.s.commits.Records)
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		ch.Tell(p, &wire.Signals{All: news})
	}
}

// answerSignals takes a peer's signals, and tells it of later ones that it may have missed.
func (ch *channel) answerSignals(p *health.Peer, theirs []cue.Signal) {
	if ch.hearSignals(theirs); ch.cues == nil {
		return
	}
	if sequel := ch.cues.Sequel(theirs); len(sequel) > 0 {
		ch.Tell(p, &wire.Signals{All: sequel})
	}
}

func (ch *channel) appendSignals(b []byte) []byte {
	if ch.cues == nil {
		return b
	}
	return ch.AppendRecord(b, signalsRecord, ch.cues.Code)
}

func (ch *channel) board() *cue.Board {
	if ch.cues == nil {
		ch.cues = new(cue.Board)
	}
	return ch.cues
}

// learnCues takes the breaks of an outcome.
func (ch *channel) learnCues(cues outcome.Cues) {
	if !cues.IsZero() {
		ch.board().Learn(cues)
	}
}

// tellSignals goes ahead of a part from slot n on: one of the lead track, or one that may end its wait for cues.
func (t *track) tellSignals(p *health.Peer, n timeline.Slot) {
	ch := t.ch
	if ch.cues == nil {
		return
	}
	bears := t.IsLead() || !ch.supply.EncoderReports() && !t.IsText() && ch.lead().Awaits(n)
	if bears && ch.Cfg.Segment.Times(n-ch.Cfg.Slots(outcome.PauseSlots)) <= ch.cues.Quiet() {
		ch.Tell(p, &wire.Signals{All: ch.cues.Signals()})
	}
}

// cuesOf returns the breaks that this store proposes with a range.
func (t *track) cuesOf(sp *slots.Span) outcome.Cues {
	ch := t.ch
	if !t.IsLead() {
		return outcome.Cues{}
	}
	ch.settleLateCues()
	var before outcome.Cues
	var settled timeline.Slot
	if i := t.Ledger().Search(sp.From); i > 0 {
		before, settled = t.Ledger()[i-1].Val.Cues, t.Ledger()[i-1].To
	}
	if ch.learnCues(before); ch.cues == nil { // after a start, the ledger is all that it knows
		return outcome.Cues{}
	}
	at := ch.Cfg.Segment.Times
	return ch.cues.Propose(at(sp.From), at(sp.To), before, at(settled))
}

// tendCues drops a board that has long been quiet, and renews one from before a restart.
func (ch *channel) tendCues() {
	switch {
	case ch.cues == nil:
	case ch.Now() > ch.cues.Quiet()+cue.Reach:
		ch.cues = nil
	default:
		ch.cues.Renew(ch.Now())
	}
}
