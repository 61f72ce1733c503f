package store

import (
	"slices"
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// recoverAfter is how long nobody must have had anything to add before a recovery ends.
const recoverAfter = 3 * time.Second

// recovery is an operator's order to vote again without both peers' word.
type recovery struct {
	running                     bool
	beganAt, learnedAt, askedAt time.Duration
}

// Recover adopts every outcome that a peer or packager in reach knows, and then votes on all the
// rest. An outcome that only a node out of reach knows may then be decided differently.
func (s *Store) Recover(now timeline.Instant) {
	s.advance(now)
	s.recovery = recovery{running: true, beganAt: s.now.Mono, learnedAt: s.now.Mono, askedAt: never}
	s.log.Warn("recovering: adopting what the nodes in reach know")
}

func (s *Store) tickRecovery() {
	r := &s.recovery
	if !r.running {
		return
	}
	done, ask := s.since(max(r.learnedAt, s.resumedAt)) >= recoverAfter, s.since(r.askedAt) >= resendEvery
	for _, ch := range s.channelList {
		switch {
		case !ch.active() || !ch.hasSeat():
		case done:
			ch.voteOnAll()
		case ask:
			ch.recall()
			r.askedAt = s.now.Mono
		}
	}
	if done {
		r.running, s.forgot, s.vouched = false, false, true
		s.saveSelf()
		s.log.Warn("recovered: this store votes again")
	}
}

// recall asks every node in reach about every slot that is undecided here.
func (ch *channel) recall() {
	ask := func(from, to timeline.Slot) {
		for _, p := range ch.s.peerList {
			if ch.s.since(p.heardAt) < echoWithin {
				ch.tell(p, &wire.Want{From: from, To: to, Inits: !ch.initsDecided()})
			}
		}
	}
	ask(ch.top(), ch.top()+wire.MaxRows)
	for i, t := range ch.tracks {
		for _, r := range t.open[:min(len(t.open), wire.MaxRows)] {
			if i == 0 || ch.tracks[0].open.At(r.From) == nil {
				ask(r.From, r.To)
			}
		}
	}
}

// hearRecalled takes a packager's answer. Its floor may rest on one archive alone, so it is kept for
// the end, in case no node knows the outcomes below it.
func (ch *channel) hearRecalled(message wire.Message) {
	if floor, ok := message.(*wire.Floor); !ok {
		ch.hearFact(message)
	} else if floor.Below > ch.recalled.Below {
		ch.recalled = floor.Mark
	}
}

func (ch *channel) voteOnAll() {
	if slices.ContainsFunc(ch.tracks, func(t *track) bool { return len(t.open.Within(0, ch.recalled.Below)) > 0 }) {
		ch.raiseFloor(ch.recalled)
	}
	ch.grants = nil
	for _, seat := range ch.seats {
		if seat.mine {
			ch.grant(seat.from, seat.to, seat.from)
		}
	}
	ch.save()
	for _, t := range ch.tracks {
		for i := range t.open {
			if r := &t.open[i].Val; r.Mine().Stage == agreement.Abstains {
				r.Records[r.Me].Stage = agreement.Waiting
			}
		}
	}
}
