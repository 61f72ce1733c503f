package store

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// recovery is an operator's order to vote again without both peers' word.
type recovery struct {
	running                     bool
	beganAt, learnedAt, askedAt time.Duration

	without []string             // stores that the operator has given up
	partial map[uint64]bool      // channels of which some packager or archive could not be asked
	asked   map[*health.Peer]int // how often each store was live when it was asked
}

// hasHeard reports whether a store has had time to answer, and has not fallen silent since.
func (r *recovery) hasHeard(s *Store, p *health.Peer) bool {
	return r.asked[p] >= 2 && s.clock.RanSince(p.PromptAt) < policy.EchoWithin
}

// Recover adopts every outcome that a peer or packager in reach knows, and then votes on the rest, but
// for those that a node out of reach may know. An outcome that only the stores in without know may be decided differently.
func (s *Store) Recover(now timeline.Instant, without ...string) {
	s.clock.Advance(now)
	s.recovery = recovery{
		running: true, beganAt: s.clock.Now.Mono, learnedAt: s.clock.Running(), askedAt: health.Never,
		without: without, partial: map[uint64]bool{}, asked: map[*health.Peer]int{},
	}
	s.giveUp(without)
	s.log.Warn("recovering: adopting what the nodes in reach know")
}

func (s *Store) tickRecovery() {
	r := &s.recovery
	if !r.running {
		return
	}
	done, ask := s.clock.RanSince(r.learnedAt) >= policy.RecoverAfter, s.clock.Since(r.askedAt) >= policy.Repeat
	for _, ch := range s.channelList {
		switch {
		case !ch.Active() || !ch.IsMember():
		case done:
			ch.voteAgain()
		case ask:
			ch.recall()
			r.askedAt = s.clock.Now.Mono
		}
	}
	for _, p := range s.peers.All() {
		if ask && !done && p.Live() {
			r.asked[p]++
		}
	}
	if done {
		r.running, s.lostState, s.self.Vouched = false, false, true
		s.saveSelf()
		s.log.Warn("recovered: this store votes again")
	}
}

// recall asks every node in reach about every slot that is undecided here, and for the init segments that the
// decided ones name. Only a packager may still have those, and no encoder sends an ended channel's again.
func (ch *channel) recall() {
	askAll := func(m wire.Message) {
		for _, p := range ch.s.peers.All() {
			if ch.Clock.Since(p.HeardAt) < policy.EchoWithin {
				ch.Tell(p, m)
			}
		}
	}
	for _, t := range ch.tracks {
		for _, d := range t.LackedInits() {
			askAll(&wire.WantInit{Track: t.Index, Digest: d})
		}
	}
	ask := func(from, to timeline.Slot) { askAll(&wire.Want{From: from, To: to}) }
	var unknown span.Map[bool]
	unknown.Set(ch.Top(), ch.Top()+wire.MaxRows, true)
	for _, t := range ch.tracks {
		for _, r := range t.Open()[:min(len(t.Open()), wire.MaxRows)] {
			unknown.Set(r.From, r.To, true)
		}
	}
	// Ranges that touch are one question, so that a longer pause makes no more work.
	from := unknown[0].From
	for i, r := range unknown {
		if i > 0 && unknown[i-1].To < r.From {
			from = r.From
		}
		if i+1 == len(unknown) || r.To < unknown[i+1].From {
			ask(from, r.To)
		}
	}
}

// hearRecalled takes a packager's answer. Its low watermark may rest on one archive alone, so it is kept for
// the end, in case no node knows the outcomes below it.
func (ch *channel) hearRecalled(message wire.Message) {
	if lowWatermark, ok := message.(*wire.LowWatermark); !ok {
		ch.hearFact(message)
	} else if lowWatermark.Below > ch.recalled.Below {
		ch.recalled = lowWatermark.Bookmark
	}
}

func (ch *channel) voteAgain() {
	if slices.ContainsFunc(ch.tracks, func(t *track) bool { return len(t.Open().Within(0, ch.recalled.Below)) > 0 }) {
		ch.raiseLowWatermark(ch.recalled)
	}
	ch.voters.Agreed = true
	ch.applyVoters(ch.voters.Seize(ch.s.lostStateAt))
	ch.abstainFromLate()
	if ch.lacksWitness() {
		ch.s.log.Warn("older slots stay undecided, since a node that may know them is out of reach", "channel", ch.Cfg.Name, "below", ch.voters.HeldBelow())
	} else {
		ch.voters.EndHold()
	}
	ch.save()
	ch.StopAbstaining()
}

// lacksWitness reports whether a node that may know the outcome of a held slot has had no say in the recovery.
func (ch *channel) lacksWitness() bool {
	r := &ch.s.recovery
	silent := func(p *health.Peer) bool {
		return p != nil && p.Present && !r.hasHeard(ch.s, p) && !slices.Contains(r.without, p.Name)
	}
	return slices.ContainsFunc(ch.voters.HeldMemberships(), func(s slots.Membership) bool {
		return r.partial[ch.ID] || slices.ContainsFunc(s.Peers[:], silent)
	})
}
