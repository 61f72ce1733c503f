package store

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// A wire.Part is one site's record of a range: what it has offered, promised and voted for. This file sends this site's, and takes the peers'.

// mayLack reports whether p could hear a range's record now, and has had time to answer the last.
func (s *Store) mayLack(p *health.Peer, r *slots.Range) bool {
	return s.repeatAt(p, r) <= s.clock.Running()
}

// repeatAt returns the running time from which that holds.
func (s *Store) repeatAt(p *health.Peer, r *slots.Range) time.Duration {
	if !p.Live() {
		return agenda.NotDue
	}
	wait := max(policy.Repeat, 3*p.RoundTrip) // its link may have a queue
	if s.clock.BacklogTime()+p.BacklogTime > 0 {
		wait = max(wait, policy.RepeatWithBacklog)
	}
	return r.ToldAt[p.Site] + wait
}

// noteUnsent puts the channel in line for each peer that may lack a range's record. It returns when to look again.
func (t *track) noteUnsent(a agenda.Age, sp *slots.Span) time.Duration {
	now, next := t.ch.Clock.Running(), agenda.NotDue
	for _, p := range t.ch.MembershipAt(sp.From).Peers {
		at := t.ch.s.repeatAt(p, &sp.Val)
		if at <= now {
			p.Unsent.Add(t.ch.ID, a)
			at = now + policy.Repeat
		}
		next = min(next, at)
	}
	return next
}

// serveUnsent sends p its next helping of records, if one is due.
func (s *Store) serveUnsent(p *health.Peer) {
	p.Unsent.Serve(s.clock.Running(), p.HeardUs, s.clock.Overloaded() || p.Overloaded, func(id uint64, a agenda.Age) (sent int) {
		ch := s.channels[id]
		sent = ch.askForMissed(p, a)
		ch.inPlay(a, func(t *track, sp *slots.Span) {
			if slices.Contains(ch.MembershipAt(sp.From).Peers[:], p) && s.mayLack(p, &sp.Val) && !ch.asksFirst(p, sp) {
				t.tellPart(p, sp)
				sent++
			}
		})
		return sent
	})
}

// tellPart sends p the site's part in a range. A learner has none, and only asks for the outcome.
func (t *track) tellPart(p *health.Peer, sp *slots.Span) {
	if p == nil {
		return
	}
	r := &sp.Val
	r.ToldAt[p.Site] = t.ch.Clock.Running()
	role, _ := t.ch.voters.RoleAt(sp.From)
	membership := t.ch.MembershipAt(sp.From)
	if membership.LacksForOutgoing(r, r.Supply) {
		t.ch.Tell(p, &wire.Lack{Site: t.ch.s.site, Track: t.Index, From: sp.From, To: sp.To, Disowned: t.supply.Disowned(sp)})
	}
	if r.Records[r.Me].Stage.SaysNoCopy() {
		t.ch.supply.TellStatusFirst(p)
	}
	t.ch.comparison.TellEvidence(p, t.Track, sp.From)
	t.ch.cues.TellSignals(t.Track, p, sp.From)
	for from := sp.From; from < sp.To; {
		part := &t.ch.Scratch.Part
		*part = wire.Part{Track: t.Index, From: from, To: sp.To, VoterSet: membership.VoterSet}
		if role != slots.Learner {
			part.Record, part.Lost = r.Mine(), r.Lost[r.Me]
		} else if membership.Member && !r.HasCopy() && !r.Mine().Binding() {
			part.Record.Stage = r.Mine().Stage // which binds nothing
		}
		if role != slots.Voter || r.Lending {
			part.Lent = r.Copies()[0].Value
		}
		part.Lent = cmp.Or(r.LentAlternative, part.Lent, r.Lent[r.Me])
		t.TellTrust(r, p.Site, part)
		t.ch.comparison.TellFlaws(t.Track, p, r, part)
		t.TellPlan(part)
		t.ch.blackouts.TellEdition(p, part)
		t.formats.TellRecord(p, part)
		t.ch.Tell(p, part)
		from = part.To
	}
}

// hearPart answers for the slots that are decided, and takes the peer's record for the rest.
func (t *track) hearPart(p *health.Peer, m *wire.Part) {
	ch := t.ch
	from, to := max(m.From, ch.LowWatermark.Below), min(m.To, t.Horizon())
	if m.Record.Voted {
		to = min(m.To, ch.Cfg.End)
	} else if to < m.To && m.Record.Stage.SaysNoCopy() {
		// The peer's clock is ahead, and it may remember a stage from when this one's was too.
		ch.Tell(p, &wire.Part{Track: t.Index, From: max(m.From, to), To: m.To, VoterSet: m.VoterSet})
		ch.catchup.NoteLackedAhead(max(m.From, to), m.To)
	}
	if m.From < ch.LowWatermark.Below {
		ch.retention.TellLowWatermark(p)
	}
	// Outcomes alone would never tell a store that it has been replaced.
	if m.To > ch.LowWatermark.Below && ch.MembershipAt(m.To-1).VoterSet != m.VoterSet {
		ch.voters.RemindOfVoterSets(p)
	}
	live := ch.LiveFrom()
	old := from < live
	for budget := wire.MaxRows; from < to && budget > 0 && ch.Active(); {
		if e := t.Decided(from); e == nil {
			if from = t.hearRecord(p, from, to, m); from <= live {
				budget -= wire.MaxRows / policy.OldRanges
			}
		} else if crossed := e.Val.LearnedAt() > max(p.HeardUs, p.LiveSince); crossed {
			from = e.To // the outcome is on its way there
		} else if old && p.Next.Crowded() {
			return
		} else {
			end := min(e.To, to)
			ch.Tell(p, &wire.Outcome{Track: t.Index, From: from, To: end, Choice: e.Val.Choice})
			from, budget = end, budget-1
		}
	}
}

// hearRecord takes a peer's record for some undecided slots from n on, and returns where it stopped.
func (t *track) hearRecord(p *health.Peer, n, limit timeline.Slot, m *wire.Part) timeline.Slot {
	ch, record := t.ch, m.Record
	membership := ch.MembershipAt(n)
	seated := membership.Peers[p.Site] == p && membership.VoterSet == m.VoterSet
	blank, open := record.IsBlank(), t.Open().At(n)
	if membership.VoterSet != m.VoterSet || !seated && !blank {
		ch.voters.RemindOfVoterSets(p)
	}
	wasWaiting := open == nil || open.Val.Records[p.Site].Stage == paxos.Waiting
	saysNothing := !seated || blank && wasWaiting
	if !membership.Mine || saysNothing && m.Lent.IsGap() {
		_, end := t.Ledger().Hole(n, min(limit, membership.To))
		return end
	}
	r := t.rangeAt(n, limit)
	end, before, lentBefore, wasDistrusted := r.To, r.Val.Records[p.Site], r.Val.Lent[p.Site], t.Distrusted(&r.Val, n)
	r.Val.DropForgotten(membership)
	heard := t.Screen(&r.Val, p.Site, *m)
	if r.Val.HearLoan(p, heard.Lent); !seated {
		t.step(r)
		return end
	}
	if record = heard.Record; !blank { // a mere question may say nothing of the sender's file
		r.Val.HearTrust(p.Site, m.Distrusts)
		r.Val.HearPlan(m.Plan)
	}
	if record.Offered() {
		t.Compare(r.Val.OwnValue(), record.Offer.Value, r.Val.Mine().Offered())
	}
	if record.Offered() && !before.Offered() {
		t.formats.WantInit(n, record.Offer.Value) // so that it is here before the bytes are
	}
	wasWithheld := !blank && ch.presumesDecided(p, r) // an ask counts as telling, so the repeat may be seconds away
	r.Val.Hear(p.Site, record)
	t.ch.comparison.NoteOfferedFlaws(t.Track, p.Site, r)
	// A stage can go back, with the peer's clock or after a recovery. It binds no vote.
	r.Val.Records[p.Site].Stage, r.Val.Lost[p.Site] = record.Stage, m.Lost
	// Repeats may be seconds apart, which is too slow for a peer that is heading for a gap. An answer
	// may be lost, so while both peers are, and could agree on one, each is answered every time.
	atRisk := record.Stage > before.Stage && !record.Offered() || r.Val.PeersEmpty()
	isOwed := atRisk && r.Val.Mine().Offered() && ch.Clock.RanSince(r.Val.ToldAt[p.Site]) >= policy.Repeat
	if isOwed || wasWithheld && !r.Val.Mine().IsBlank() {
		t.tellPart(p, r)
	}
	// After an outage most messages are repeats. An old range may be out of play here, and in play there.
	news := r.Val.Records[p.Site] != before || heard.Lent != lentBefore || t.Distrusted(&r.Val, n) != wasDistrusted
	isOld := n < ch.LiveFrom()
	if mayBeUntold := isOld && !r.Val.Mine().IsBlank() && ch.s.mayLack(p, &r.Val); mayBeUntold && !p.Next.Crowded() {
		t.tellPart(p, r)
	}
	if news || isOld {
		t.step(r)
	}
	return end
}
