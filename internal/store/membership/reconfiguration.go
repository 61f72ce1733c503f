package membership

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// A store that wants a membership asks for it, and any two members of the last voter set can give it. So a living
// old owner and one peer move a channel while a site is down, and both peers replace a store that is dead
// or has lost state. Until they have, the voter set goes on as it is, however late the move.
//
// Package voterset has the rules that make this safe. This file says only when to use them.

// joiner is a store that is asking for its site's membership.
type joiner struct {
	voterset.Member
	heardAt time.Duration
}

// dueAt returns the slot whose store at a site, by the plan, should be on the last voter set by now. A mend hastens only
// its own site's. A voter set begins with the latest of its changes, so one that took in another site's move would wait for that.
func (ch *Channel) dueAt(site outcome.Site) timeline.Slot {
	due := max(ch.SlotAt(ch.Now()+policy.MoveLead), ch.voterSets.Last().From, ch.Cfg.AssignedAtOnce(site))
	return min(due, ch.Cfg.End-1)
}

// DueSlot returns the latest slot whose store is due at any site.
func (ch *Channel) DueSlot() timeline.Slot { return max(ch.dueAt(0), ch.dueAt(1), ch.dueAt(2)) }

// AwaitsMembership reports whether the store is not on the last voter set, though that names it, or the
// plan does for slot n, and there may be something left to vote on.
func (ch *Channel) AwaitsMembership(n timeline.Slot) bool {
	last := ch.voterSets.Last()
	called := ch.namedOn(last) || ch.Tenures[ch.Site].At(min(n, ch.Cfg.End-1)).Store == ch.Store
	return called && !last.IsEnd() && !ch.sitsOn(last) && !ch.isOver()
}

// PursueReconfiguration repeats what this store has to say of the next voter set.
func (ch *Channel) PursueReconfiguration() Actions {
	last, mine := ch.voterSets.Last(), &ch.reconfiguration
	if !ch.Self.Started() {
		return Actions{}
	}
	ch.noteRefusal()
	if ch.AwaitsMembership(ch.dueAt(ch.Site)) {
		for _, p := range ch.concerned() {
			ch.Tell(p, &wire.Join{VoterSet: last.Number, Token: ch.token})
		}
	}
	if ch.sitsOn(last) {
		peers, reachable := ch.peersOn(last), func(p *health.Peer) bool { return ch.wayTo(p) != nil }
		if ch.outlastsBallot() && slices.ContainsFunc(peers[:], reachable) {
			ch.prepare(mine.Seal)
		}
		ch.sealForSlowMember()
		ch.tellProposal()
		ch.invite()
	}
	return ch.actions()
}

// invite sends the chain to each store that the plan names and the last voter set does not. It may
// believe that it has the membership: by `recover`, or because it has missed its replacement.
func (ch *Channel) invite() {
	last := ch.voterSets.Last()
	for site, tenures := range ch.Tenures {
		if p := ch.Peers.Named(tenures.At(ch.dueAt(outcome.Site(site))).Store); p.Live() && p.ID != last.Members[site].Store {
			ch.RemindOfVoterSets(p)
		}
	}
}

// outlastsBallot reports whether it is time to start another. A new ballot voids all that is on its way to a slow disk, while the channel
// stays sealed. So a ballot's time begins once this store's promise has left, and a leader gives up only its first; see choose.
func (ch *Channel) outlastsBallot() bool {
	if !ch.Commits.HasEnded(ch.promisedIn) {
		ch.promisedAt = ch.Clock.Running()
	}
	b := ch.reconfiguration.Promised
	staysLeader := b.Leader() == ch.Site && b.Round() > 1
	return ch.reconfiguration.Sealed() && !staysLeader && !ch.isOnlySlow() && ch.Clock.RanSince(ch.promisedAt) >= ch.ballotTime()
}

func (ch *Channel) notePromise() {
	ch.promisedAt, ch.promisedIn = ch.Clock.Running(), ch.Commits.NextWrite()
}

// ballotTime is how long a ballot has before this store starts another. It grows, for slow links and disks.
func (ch *Channel) ballotTime() time.Duration {
	return time.Duration(min(ch.reconfiguration.Promised.Round(), 8)+1) * (policy.Repeat + time.Duration(ch.Site)*policy.Chores)
}

func (ch *Channel) prepare(from timeline.Slot) {
	ch.reconfiguration.Prepare(ch.Site, from, ch.ownReach())
	ch.notePromise()
	ch.pending.Save = true
}

func (ch *Channel) ownReach() voterset.Reach {
	return voterset.Reach{Voted: ch.VotedBelow(), Bound: ch.BoundBelow()}
}

func (ch *Channel) wish() (w voterset.Wish) {
	w.End, w.Turn, w.TurnDue = ch.dueEnd(), ch.nextTurn(), ch.turnDue()
	// A late store leaves the slots under way to the old one, and has time to wait out its leases.
	ahead := min(max(ch.Slot()+1, ch.SlotAt(ch.Now()+policy.MaxLease+policy.Repeat)), ch.Cfg.End)
	for site, j := range ch.joiners {
		tenure := ch.Tenures[site].At(ch.dueAt(outcome.Site(site)))
		w.Sites[site] = voterset.SiteWish{Store: config.NameID(tenure.Store), From: max(tenure.From, ahead)}
		if tenure.From == ch.Cfg.AssignedAtOnce(outcome.Site(site)) {
			w.Sites[site].From = ahead // the source may be well short of the plan's time
		}
		if mine := &ch.reconfiguration; mine.Sealed() && ch.slowMemberAt(outcome.Site(site)) != nil {
			w.Sites[site].From = min(w.Sites[site].From, mine.Seal) // it has backlog enough
		}
		if ch.asks(j) {
			w.Sites[site].Joiner = j.Member
		}
	}
	return w
}

func (ch *Channel) asks(j joiner) bool {
	return j.Store != 0 && ch.Clock.Since(j.heardAt) < policy.EchoWithin
}

// Steady reports whether the store votes, holds nothing back, and has no next voter set and no end coming up.
func (ch *Channel) Steady() bool {
	endsSoon := ch.Cfg.End <= ch.SlotAt(ch.Now()+policy.MoveLead)
	return ch.OnLastSet() && ch.abstainsBelow == 0 && !endsSoon && ch.proposesNothing()
}

func (ch *Channel) proposesNothing() bool {
	return !ch.reconfiguration.Sealed() && ch.joiners == [len(ch.joiners)]joiner{} && ch.dueEnd() == 0 && !ch.turnDue()
}

func (ch *Channel) tellProposal() {
	if ch.proposesNothing() {
		return
	}
	last := ch.voterSets.Last()
	wish := ch.wish()
	if !ch.reconfiguration.Sealed() && !wish.Urges() {
		return
	}
	for _, p := range ch.peersOn(last) {
		m := wire.Proposal{VoterSet: last.Number, Record: ch.reconfiguration, Wish: wish, Blackouts: ch.Blackouts}
		way := ch.wayTo(p)
		if p.Live() || p.IsHeard() || p == ch.ally {
			ch.Tell(p, &m)
		}
		if way != nil && way != p {
			m.For = p.ID
			ch.Tell(way, &m)
		}
	}
}

// wayTo returns the store through which a member can be reached: itself, or one that asks for the third membership.
func (ch *Channel) wayTo(member *health.Peer) *health.Peer {
	if member == nil || member.Live() {
		return member
	}
	if j := ch.joiners[ch.Site.Third(member.Site)]; ch.asks(j) {
		return ch.Peers.StoreByID(j.Store)
	}
	return nil
}

func (ch *Channel) hearJoin(p *health.Peer, m *wire.Join) {
	last := ch.voterSets.Last()
	if m.VoterSet != last.Number {
		ch.RemindOfVoterSets(p)
		return
	}
	ch.noteStandoff()
	j, asker := &ch.joiners[p.Site], voterset.Member{Store: p.ID, Token: m.Token}
	// The store that the plan names comes before one that is only returning.
	planned := ch.Tenures[p.Site].At(ch.dueAt(p.Site)).Store == p.Name
	returns := p.ID == last.Members[p.Site].Store && (!ch.asks(*j) || j.Store == p.ID)
	if !planned && !returns {
		return
	}
	news := j.Member != asker
	if *j = (joiner{asker, ch.Clock.Now.Mono}); news && ch.Self.Started() && ch.sitsOn(last) {
		ch.sealForSlowMember()
		ch.tellProposal()
	}
}

func (ch *Channel) hearProposal(sender *health.Peer, m *wire.Proposal) {
	last, mine, p := ch.voterSets.Last(), &ch.reconfiguration, sender
	if m.For != 0 && m.VoterSet >= last.Number {
		ch.Tell(ch.Peers.StoreByID(m.For), &wire.Proposal{VoterSet: m.VoterSet, Record: m.Record, Wish: m.Wish, Author: sender.ID, Blackouts: ch.Blackouts})
		return
	}
	if m.Author != 0 {
		p = ch.Peers.StoreByID(m.Author)
	}
	if p == nil || m.VoterSet != last.Number || last.Members[p.Site].Store != p.ID {
		ch.RemindOfVoterSets(sender)
		return
	}
	if !ch.Self.Started() || !ch.sitsOn(last) {
		return
	}
	if m.Wish.End != 0 {
		ch.hearDueEnd(p, m.Wish.End)
	}
	outdated := ch.hearTurn(m.Wish.Turn)
	before, wish := *mine, ch.wish()
	if outdated && sender == p {
		ch.Tell(p, &wire.Proposal{VoterSet: last.Number, Record: *mine, Wish: wish, Blackouts: ch.Blackouts})
	}
	if !mine.Sealed() && m.Record.Sealed() && m.Record.Promised.Leader() == ch.Site {
		wish.Sites[ch.Site] = m.Wish.Sites[ch.Site] // see sealForSlowMember
	}
	wished, changes := last.Agree(&wish, &m.Wish)
	if ch.ally = nil; changes && !wished.IsEnd() && wished.Members != last.Members {
		ch.ally = p
	}
	if mine.Follow(m.Record, ch.ownReach()); mine.Promised != before.Promised {
		ch.notePromise()
	} else if changes && !mine.Sealed() {
		ch.prepare(wished.From)
	}
	if next, ok := ch.choose(m.Record, wished, changes); ok && (!next.IsEnd() || ch.mayEndAt(next.From)) {
		mine.Cast(next)
	}
	if mine.Decided(m.Record) {
		ch.learnVoterSets(mine.Vote)
	} else if *mine != before {
		ch.pending.Save = true
		ch.tellProposal()
	}
}

// choose returns what to vote for beside a peer. A voter set that has sealed for a change which two members no
// longer agree on is succeeded by one like it, but not at once: the other peer's promise may be on its way.
func (ch *Channel) choose(peer voterset.Record, wished voterset.Set, changes bool) (voterset.Set, bool) {
	mine := &ch.reconfiguration
	next, free, ok := mine.Choice(ch.Site, peer)
	if !ok || !free {
		return next, ok
	}
	if changes && wished.Members == ch.voterSets.Last().Members {
		return mine.FitTurn(wished, peer), true
	}
	if next, fits := mine.Fit(wished, peer); changes && fits {
		return next, true
	}
	same := ch.voterSets.Last()
	same.Number++
	next, _ = mine.Fit(same, peer)
	return next, mine.Promised.Round() > 1
}

// Stays reports whether the store is on the last voter set, and has promised nothing about its successor, or knows that there is none.
func (ch *Channel) Stays() bool {
	return ch.OnLastSet() && !ch.reconfiguration.Sealed() || ch.ending.decided != 0
}

// HandsOnLater reports whether the store knows of a voter set that begins after the first slot that it keeps, or has sealed for one.
func (ch *Channel) HandsOnLater() bool {
	first := ch.LowWatermark.Below
	return len(ch.voterSets) > 0 && ch.voterSets.Last().From > first || ch.reconfiguration.Sealed() && ch.reconfiguration.Seal > first
}
