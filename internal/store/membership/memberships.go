package membership

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// drawMemberships brings the memberships into line with the voter sets and the plan.
func (ch *Channel) drawMemberships() {
	ch.voterSets, ch.Memberships = ch.voterSets.Above(ch.LowWatermark.Below), nil
	from, inherits := slots.BeforeAll, ch.inherits()
	for i, b := range ch.voterSets {
		to := config.Forever
		if i+1 < len(ch.voterSets) && !ch.voterSets[i+1].IsEnd() {
			to = ch.voterSets[i+1].From
		}
		for from < to {
			tenure := ch.Tenures[ch.Site].At(from)
			next := slots.Membership{From: from, To: min(to, tenure.To), VoterSet: b.Number, Turned: b.Ladder.Marks(), Member: ch.sitsOn(b), Named: ch.namedOn(b), Peers: ch.peersOn(b)}
			next.Mine = next.Named || tenure.Store == ch.Store
			next.Inherited = !next.Named && inherits
			ch.Memberships, from = append(ch.Memberships, next), next.To
		}
	}
	ch.pending.Reopen, ch.ladder.planned = true, ch.plannedTurn()
	ch.earlier.known, ch.stated = nil, statedVoters{}
	ch.Reconsider()
}

func (ch *Channel) namedOn(b voterset.Set) bool { return b.Members[ch.Site].Store == ch.self.id }

func (ch *Channel) sitsOn(b voterset.Set) bool {
	token := b.Members[ch.Site].Token
	return ch.namedOn(b) && (token == ch.token || token == ch.seized)
}

func (ch *Channel) peersOn(b voterset.Set) (peers [outcome.Sites]*health.Peer) {
	for _, p := range ch.Peers.All() {
		if p.IsStore && p.ID == b.Members[p.Site].Store {
			peers[p.Site] = p
		}
	}
	return peers
}

// RoleAt returns the store's role in slot n, and the slot at which that, or what it would propose, may change.
func (ch *Channel) RoleAt(n timeline.Slot) (slots.Role, timeline.Slot) {
	closed := ch.ClosedFrom()
	if n >= closed {
		return slots.Learner, config.Forever
	}
	membership := ch.MembershipAt(n)
	end := min(membership.To, closed, ch.Cfg.NextChange(n))
	switch {
	case !ch.Self.Started() || !ch.Agreed || ch.Self.Starting() && ch.HasReadyPair(n):
	case membership.Member && n < ch.abstainsBelow:
		return slots.Abstainer, min(end, ch.abstainsBelow)
	case membership.Member:
		return slots.Voter, end
	case membership.Named && membership.VoterSet < ch.voterSets.Last().Number:
		return slots.Abstainer, end
	}
	return slots.Learner, end
}

// ClosedFrom returns the slot from which this store may not vote, for its seal, a change of tracks or the channel's end.
func (ch *Channel) ClosedFrom() timeline.Slot {
	closed := ch.turnFrom()
	if ch.reconfiguration.Sealed() {
		closed = min(closed, ch.reconfiguration.Seal)
	}
	if ch.ending.decided != 0 {
		closed = min(closed, ch.ending.decided)
	}
	return closed
}
