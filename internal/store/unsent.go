package store

import (
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// helping is how many records of each age a peer is sent again at a time.
var helping = [ages]int{liveSlots: 1536, oldSlots: 512}

// unsent is the channels with records that a peer may not have.
//
// A record goes out once when it changes, or when a peer comes within reach. It goes again only from here, in helpings, and a helping
// leaves only when the peer has read the last. So a peer that is behind is sent less, not more.
type unsent struct {
	channels [ages][]*channel // in turn; each at most once
	queued   [ages]map[*channel]bool
	servedAt time.Duration // running time; when the last helping was made
}

// mayLack reports whether p could hear a range's record now, and has had time to answer the last.
func (s *Store) mayLack(p *peer, r *openRange) bool {
	if !s.live(p) {
		return false
	}
	wait := max(policy.Repeat, 3*p.roundTrip) // its link may have a queue
	if s.backlogTime()+p.backlogTime > 0 {
		wait = max(wait, policy.RepeatWithBacklog)
	}
	return s.ranSince(r.toldAt[p.site]) >= wait
}

func (t *track) noteUnsent(a age, sp *openSpan) {
	ch := t.ch
	for _, p := range ch.membershipAt(sp.From).peers {
		if ch.s.mayLack(p, &sp.Val) && !p.unsent.queued[a][ch] {
			if p.unsent.queued[a] == nil {
				p.unsent.queued[a] = map[*channel]bool{}
			}
			p.unsent.queued[a][ch], p.unsent.channels[a] = true, append(p.unsent.channels[a], ch)
		}
	}
}

// serveUnsent sends p its next helping, live slots first.
func (s *Store) serveUnsent(p *peer) {
	u, every := &p.unsent, policy.Chores
	if s.overloaded() || p.overloaded {
		every = policy.RepeatWhenOverloaded
	}
	if len(u.channels[liveSlots])+len(u.channels[oldSlots]) == 0 || p.heardUs < u.servedAt || s.ranSince(u.servedAt) < every {
		return
	}
	u.servedAt = s.running()
	for a := range ages {
		for left := helping[a]; left > 0 && len(u.channels[a]) > 0; u.channels[a] = u.channels[a][1:] {
			ch := u.channels[a][0]
			delete(u.queued[a], ch)
			ch.inPlay(a, func(t *track, sp *openSpan) {
				if slices.Contains(ch.membershipAt(sp.From).peers[:], p) && s.mayLack(p, &sp.Val) {
					t.tellPart(p, sp)
					left--
				}
			})
		}
	}
}

// tellPart sends p the site's part in a range. A learner has none, and only asks for the outcome.
func (t *track) tellPart(p *peer, sp *openSpan) {
	if p == nil {
		return
	}
	r := &sp.Val
	r.toldAt[p.site] = t.ch.s.running()
	role, _ := t.ch.roleAt(sp.From)
	membership := t.ch.membershipAt(sp.From)
	if membership.lacksForOutgoing(r, r.supply) {
		t.ch.tell(p, &wire.Lack{Site: t.ch.s.site, Track: t.index, From: sp.From, To: sp.To, Disowned: t.disowned(sp)})
	}
	if r.hasNoCopy(r.Me) {
		t.ch.tellStatusFirst(p)
	}
	t.tellSignals(p, sp.From)
	for from := sp.From; from < sp.To; {
		part := wire.Part{Track: t.index, From: from, To: sp.To, VoterSet: membership.voterSet}
		if role != learner {
			part.Record, part.Lost = r.Mine(), r.Lost[r.Me]
		} else if membership.member && r.copies[0].IsGap() && !r.Mine().Binding() {
			part.Record.Stage = r.Mine().Stage // which binds nothing
		}
		if role != voter || r.lent || t.ch.disputed && membership.voterSet == 0 {
			part.Lent = r.copies[0].Value
		}
		t.tellTrust(r, p.site, &part)
		t.tellFlaws(p, r, &part)
		t.tellPlan(&part)
		t.tellRecord(p, &part)
		t.ch.tell(p, &part)
		from = part.To
	}
}
