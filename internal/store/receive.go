package store

import (
	"fmt"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// Receive takes an envelope from a store of another site, or from a packager.
func (s *Store) Receive(from string, envelope []byte, now timeline.Instant) error {
	s.advance(now)
	p := s.caller(from)
	if p == nil {
		return fmt.Errorf("%s is neither a packager nor a store that shares a group with this one from another site", from)
	}
	header, items, err := wire.Open(envelope)
	if err != nil {
		return err
	}
	if !s.hearHeader(p, header) {
		return nil
	}
	if !p.isStore {
		s.beat(p, policy.Heartbeat/2)
	}
	for _, item := range items {
		end, _ := item.Message.(*wire.End)
		switch ch := s.channels[item.ID]; {
		case p.isStore && end != nil && end.Stage == wire.EndArchived:
			s.hearRemoved(item.Topic, end.Slot)
		case ch == nil || !ch.active():
		case item.Fingerprint != ch.fingerprint:
			ch.refuse(p)
		case p.isStore:
			ch.hearStore(p, item.Message)
		default:
			ch.hearPackager(p, item.Message)
		}
	}
	return nil
}

func (ch *channel) hearStore(p *peer, message wire.Message) {
	if !ch.agreed {
		ch.agreed = true
		ch.reconsider()
	}
	switch m := message.(type) {
	case *wire.Part:
		if t := ch.track(m.Track); t != nil && t.admitsPart(p, m) {
			t.hearPart(p, m)
		}
		if m.To > ch.cfg.End {
			ch.remindOfEnd(p)
		}
	case *wire.Outcome:
		if t := ch.track(m.Track); t != nil {
			t.hearOutcome(p, m)
		}
	case *wire.Leaving, *wire.Staying, *wire.Archived:
		ch.hearOfDisk(p, message)
	case *wire.Signals:
		ch.answerSignals(p, m.All)
	case *wire.Status:
		ch.hearStatus(p, m)
	case *wire.StatusHeard:
		ch.hearStatusHeard(p, m)
	case *wire.Flawed:
		ch.hearFlawed(p, m)
	case *wire.Delay:
		ch.hearDelay(p, m)
	case *wire.Lack:
		if t := ch.track(m.Track); t != nil {
			t.hearLack(p, m)
		}
	case *wire.Late:
		ch.hearLate(p, m)
	case *wire.Founding:
		ch.hearFounding(p, m)
	case *wire.Join:
		ch.hearJoin(p, m)
	case *wire.Proposal:
		ch.hearProposal(p, m)
	case *wire.VoterSets:
		ch.hearVoterSets(p, m)
	case *wire.End:
		ch.hearEnd(m)
	case *wire.Question:
		ch.answer(p, *m)
	case *wire.Answer:
		if asker := ch.s.peers[m.For]; asker != nil && !asker.isStore && m.Store == p.name {
			ch.tell(asker, m)
		}
	case *wire.Want:
		ch.hearWant(p, m)
	case *wire.WantInit:
		ch.hearWantInit(p, m)
	case *wire.Init:
		ch.hearSitesInit(p, m)
	case *wire.Row:
		ch.hearRow(m.Row)
		ch.noteCompared(m.Row)
	default:
		ch.hearFact(message)
	}
}

func (ch *channel) hearPackager(p *peer, message wire.Message) {
	ch.subscriber(p)
	switch m := message.(type) {
	case *wire.Subscribe:
	case *wire.Question:
		ch.hearQuestion(p, *m)
	case *wire.Want:
		ch.hearWant(p, m)
	case *wire.WantInit:
		ch.hearWantInit(p, m)
	case *wire.Archived:
		ch.hearPackagerArchived(p, m)
		ch.tell(p, &wire.LowWatermark{Bookmark: ch.lowWatermark})
	case *wire.Claimed:
		ch.hearClaimed(p, m)
	default:
		// A packager's word on outcomes counts only when an operator has asked for it.
		if ch.s.recovery.running {
			ch.hearRecalled(message)
		}
	}
}

// hearFact takes what a Want is answered with.
func (ch *channel) hearFact(message wire.Message) {
	switch m := message.(type) {
	case *wire.LowWatermark:
		ch.raiseLowWatermark(m.Bookmark)
	case *wire.Init:
		if t := ch.track(m.Track); t != nil {
			t.hearInit(m)
		}
	case *wire.End:
		if m.Stage == wire.EndDecided {
			ch.learnEnd(m.Slot)
		}
	case *wire.Row:
		ch.hearRow(m.Row)
	}
}

func (ch *channel) refuse(p *peer) {
	ch.mismatched.Note(p.name, ch.s.now.Mono)
	if ch.s.since(p.warnedAt) >= wire.MismatchLasts {
		p.warnedAt = ch.s.now.Mono
		ch.s.log.Warn("refusing a node that has another timeline or ladder for a channel", "peer", p.name, "channel", ch.cfg.Name)
	}
}
