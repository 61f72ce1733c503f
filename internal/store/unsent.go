package store

import (
	"cmp"
	"slices"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// mayLack reports whether p could hear a range's record now, and has had time to answer the last.
func (s *Store) mayLack(p *health.Peer, r *slots.Range) bool {
	if !p.Live() {
		return false
	}
	wait := max(policy.Repeat, 3*p.RoundTrip) // its link may have a queue
	if s.clock.BacklogTime()+p.BacklogTime > 0 {
		wait = max(wait, policy.RepeatWithBacklog)
	}
	return s.clock.RanSince(r.ToldAt[p.Site]) >= wait
}

func (t *track) noteUnsent(a agenda.Age, sp *slots.Span) {
	for _, p := range t.ch.MembershipAt(sp.From).Peers {
		if t.ch.s.mayLack(p, &sp.Val) {
			p.Unsent.Add(t.ch.ID, a)
		}
	}
}

// serveUnsent sends p its next helping of records, if one is due.
func (s *Store) serveUnsent(p *health.Peer) {
	p.Unsent.Serve(s.clock.Running(), p.HeardUs, s.clock.Overloaded() || p.Overloaded, func(id uint64, a agenda.Age) (sent int) {
		ch := s.channels[id]
		ch.inPlay(a, func(t *track, sp *slots.Span) {
			if slices.Contains(ch.MembershipAt(sp.From).Peers[:], p) && s.mayLack(p, &sp.Val) {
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
	if r.HasNoCopy(r.Me) {
		t.ch.supply.TellStatusFirst(p)
	}
	t.ch.comparison.TellEvidence(p, t.Track, sp.From)
	t.ch.cues.TellSignals(t.Track, p, sp.From)
	for from := sp.From; from < sp.To; {
		part := wire.Part{Track: t.Index, From: from, To: sp.To, VoterSet: membership.VoterSet}
		if role != slots.Learner {
			part.Record, part.Lost = r.Mine(), r.Lost[r.Me]
		} else if membership.Member && !r.HasCopy() && !r.Mine().Binding() {
			part.Record.Stage = r.Mine().Stage // which binds nothing
		}
		if role != slots.Voter || r.Lending {
			part.Lent = r.Copies()[0].Value
		}
		part.Lent = cmp.Or(part.Lent, r.Lent[r.Me])
		t.TellTrust(r, p.Site, &part)
		t.ch.comparison.TellFlaws(t.Track, p, r, &part)
		t.TellPlan(&part)
		t.formats.TellRecord(p, &part)
		t.ch.Tell(p, &part)
		from = part.To
	}
}
