package store

import (
	"fmt"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// Envelope is what is left to hear of one from a store of another site, or from a packager.
type Envelope struct {
	from   string
	header wire.Header
	items  []wire.Item
	size   int
}

// Size returns how many bytes it came in.
func (e *Envelope) Size() int { return e.size }

// OpenEnvelope reads one. It needs no store, and so no lock.
func OpenEnvelope(from string, sealed []byte) (*Envelope, error) {
	header, items, err := wire.Open(sealed)
	return &Envelope{from, header, items, len(sealed)}, err
}

// Receive opens an envelope, and hears all of it.
func (s *Store) Receive(from string, sealed []byte, now timeline.Instant) error {
	e, err := OpenEnvelope(from, sealed)
	for more := err == nil; more; {
		more, err = s.Hear(e, now)
	}
	return err
}

// Hear takes a turn's worth of an envelope, and reports whether any is left. Each part counts as an envelope
// with the same header, as if its sender had cut it there.
func (s *Store) Hear(e *Envelope, now timeline.Instant) (more bool, err error) {
	s.clock.Advance(now)
	p := s.peers.Caller(s.cluster, e.from)
	if p == nil {
		return false, fmt.Errorf("%s is neither a packager nor a store that shares a group or a channel with this one from another site", e.from)
	}
	if !s.hearHeader(p, e.header) {
		return false, nil
	}
	if !p.IsStore {
		s.beat(p, policy.Heartbeat/2)
	}
	for i, item := range e.items {
		if i > 0 && item.ID != e.items[i-1].ID && s.turnIsOver() {
			e.items = e.items[i:]
			return true, nil
		}
		s.hearItem(p, item)
	}
	return false, nil
}

// HearAhead takes the proposals of voter sets out of an envelope that waits behind others, and hears them now. They are what relieves
// a store that is behind. It leaves them in if the header has news of either store's history, which only Hear may act on.
func (s *Store) HearAhead(e *Envelope, now timeline.Instant) {
	s.clock.Advance(now)
	p, h := s.peers.Named(e.from), &e.header
	if p == nil || !p.Present || !p.IsStore || !s.history.Contains(h.Yours) || h.Mine.Boot != p.Stamp.Boot || h.Mine.Incarnation != p.Stamp.Incarnation {
		return
	}
	e.items = slices.DeleteFunc(e.items, func(item wire.Item) bool {
		_, goesAhead := item.Message.(*wire.Proposal)
		if goesAhead {
			p.Stamp.Follow(h.Mine, h.Checked)
			s.hearItem(p, item)
		}
		return goesAhead
	})
}

func (s *Store) hearItem(p *health.Peer, item wire.Item) {
	offer, isLate := item.Message.(*wire.LateOffer)
	switch ch := s.channels[item.ID]; {
	case isLate && p.IsStore:
		s.hearLateOffer(p, item.Topic, offer)
	case ch == nil || !ch.Active():
	case item.Fingerprint != ch.Fingerprint:
		ch.refuse(p)
	case p.IsStore:
		ch.hearStore(p, item.Message)
	default:
		ch.hearPackager(p, item.Message)
	}
}

func (ch *channel) hearStore(p *health.Peer, message wire.Message) {
	if !ch.voters.Agreed {
		ch.voters.Agreed = true
		ch.Reconsider()
	}
	switch m := message.(type) {
	case *wire.Part:
		if t := ch.track(m.Track); t != nil && ch.blackouts.AdmitsPart(p, m) && t.formats.AdmitsPart(p, m) {
			t.hearPart(p, m)
		}
		if m.To > ch.Cfg.End {
			ch.voters.RemindOfEnd(p)
		}
	case *wire.Outcome:
		if t := ch.track(m.Track); t != nil {
			t.hearOutcome(p, m)
		}
	case *wire.Leaving, *wire.Staying, *wire.Archived:
		ch.hearOfDisk(p, message)
	case *wire.Signals:
		ch.cues.AnswerSignals(p, m.All)
	case *wire.Recalled:
		ch.cues.Vouch(p, m.All)
	case *wire.Status:
		if ch.supply.HearStatus(p, m) {
			ch.routes.HearHints(&m.Hints)
		}
	case *wire.StatusHeard:
		ch.supply.HearStatusHeard(p, m)
	case *wire.Flawed:
		if t := ch.track(m.Track); t != nil {
			ch.comparison.HearFlawed(p, t.Track, m)
		}
	case *wire.Evidence:
		ch.hearEvidence(p, m)
	case *wire.Lack:
		if t := ch.track(m.Track); t != nil {
			t.supply.HearLack(p, m)
		}
	case *wire.Anchors:
		ch.hearAnchors(p, m)
	case *wire.Keys:
		ch.keys.Hear(p, m)
	case *wire.Blackouts:
		ch.blackouts.Hear(p, m)
	case *wire.VoterSets:
		ch.blackouts.Hear(p, &m.Blackouts)
		if ch.voters.IsNews(m) {
			ch.raiseLowWatermark(m.LowWatermark)
		}
		ch.applyVoters(ch.voters.Hear(p, m))
	case *wire.Proposal:
		ch.blackouts.Hear(p, &m.Blackouts)
		ch.applyVoters(ch.voters.Hear(p, m))
	case *wire.Join, *wire.End:
		ch.applyVoters(ch.voters.Hear(p, m))
	case *wire.Question:
		ch.voters.Answer(p, *m)
	case *wire.Answer:
		if asker := ch.s.peers.Named(m.For); asker != nil && !asker.IsStore && m.Store == p.Name {
			ch.Tell(asker, m)
		}
	case *wire.Want:
		ch.hearWant(p, m)
	case *wire.WantInit:
		if t := ch.track(m.Track); t != nil {
			t.formats.SendInit(p, m.Digest)
		}
	case *wire.Init:
		if t := ch.track(m.Track); t != nil {
			t.formats.HearSitesInit(p, m)
		}
	case *wire.Row:
		ch.hearRow(m.Row)
		ch.recall.NoteCompared(m.Row)
	default:
		ch.hearFact(message)
	}
}

func (ch *channel) hearPackager(p *health.Peer, message wire.Message) {
	ch.Subscribe(p)
	switch m := message.(type) {
	case *wire.Subscribe:
	case *wire.Question:
		ch.NoteBoot(p, m.Boot)
		q := *m
		q.For = ""
		ch.voters.Answer(p, q)
		ch.leases.Relay(p, q)
	case *wire.Want:
		ch.hearWant(p, m)
	case *wire.WantInit:
		if t := ch.track(m.Track); t != nil {
			t.formats.SendInit(p, m.Digest)
		}
	case *wire.Archived:
		ch.hearArchived(p, m)
		ch.retention.TellLowWatermark(p)
	case *wire.Claimed:
		ch.retention.HearClaimed(p, m)
	default:
		// A packager's word on outcomes counts only when an operator has asked for it.
		if ch.s.recovery.Running() {
			ch.hearRecalled(message)
		}
	}
}

// hearFact takes what a Want is answered with.
func (ch *channel) hearFact(message wire.Message) {
	switch m := message.(type) {
	case *wire.OldGaps:
		if t := ch.track(m.Track); t != nil {
			t.hearOldGaps(m)
		}
	case *wire.LowWatermark:
		ch.hearLowWatermark(m.Bookmark)
	case *wire.Init:
		if t := ch.track(m.Track); t != nil {
			t.formats.HearInit(m)
		}
	case *wire.End:
		if m.Stage == wire.EndDecided {
			ch.applyVoters(ch.voters.LearnEnd(m.Slot))
		}
	case *wire.Row:
		ch.hearRow(m.Row)
	}
}

func (ch *channel) refuse(p *health.Peer) {
	ch.report.NoteMismatch(p)
	if ch.Clock.Since(p.WarnedAt) >= wire.MismatchLasts {
		p.WarnedAt = ch.Clock.Now.Mono
		ch.s.log.Warn("refusing a node that has another timeline or ladder for a channel", "peer", p.Name, "channel", ch.Cfg.Name)
	}
}
