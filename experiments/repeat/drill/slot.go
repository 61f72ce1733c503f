package drill

import (
	"time"

	"lockstep/experiments/repeat/vote"
	"lockstep/internal/outcome"
)

// slot is one channel's slot: its copies, its voters, and the packager that lists it.
type slot struct {
	*world
	ch      *channel
	end     time.Duration
	quorums vote.Quorums
	voters  [vote.Voters]*voter
	sender  vote.Voter
	hedged  bool

	outcome   outcome.Decree
	announced bool
	answered  vote.Set
}

var primaries = [2]vote.Voter{vote.PrimaryB, vote.PrimaryC}

// copyOf names the copy that a primary's encoder makes. The two always differ.
func copyOf(v vote.Voter) outcome.Decree {
	return outcome.Decree{Value: outcome.Value{Digest: outcome.Digest{byte(v)}, Size: 1}}
}

func makerOf(v outcome.Decree) vote.Voter { return vote.Voter(v.Digest[0]) }

func (w *world) beginSlot(ch *channel) {
	s := &slot{world: w, ch: ch, end: w.now + segment, quorums: vote.Today, sender: primaries[ch.sender]}
	if w.Repeats {
		s.quorums = vote.StandingBy
	}
	w.slots++
	ch.unlisted = append(ch.unlisted, s)
	if s.savesWork(ch.primary[ch.sender], s.Turns) && !s.savesWork(ch.primary[1-ch.sender], s.Turns) {
		s.sender = primaries[1-ch.sender]
	}
	dropOut := int(ch.dice.Float64() / dropOuts) // the site that has it, if below 2
	for site, seat := range primaries {
		s.seat(seat, ch.primary[site])
		s.upload(site, dropOut != site)
	}
	if w.Repeats {
		for site, seat := range [2]vote.Voter{vote.StandbyB, vote.StandbyC} {
			s.seat(seat, ch.standby[site])
			w.after(segment/2, func() { s.voters[seat].work(uploading, standbyCost, nil) })
		}
	}
	w.at(s.end-50*ms, s.ask) // 250 ms before the listing is due
}

// savesWork reports whether a store is overloaded, or if it acts early, has been slow for long enough to know.
func (s *slot) savesWork(h *host, early bool) bool {
	return s.now < h.overloadedUntil || early && h.isKnownSlow(s.end, noticeTime, 0)
}

func (s *slot) seat(seat vote.Voter, h *host) {
	v := &voter{slot: s, host: h, view: vote.Slot{Me: seat, Quorums: s.quorums}, unit: s.unit, tellsAll: seat.IsStandby()}
	if s.MovesCost && h.group != s.ch.home[0].group {
		v.unit *= guestCosts
	}
	s.voters[seat] = v
}

// upload has a site's encoder send its copy as it makes it.
func (s *slot) upload(site int, complete bool) {
	v, encoder := s.voters[primaries[site]], s.ch.primary[site]
	if s.EncoderStays {
		encoder = s.ch.home[site]
	}
	made := s.end + s.Sites.Inputs[site] + between(s.ch.dice, 0, inputJitter)
	unread := v.me() != s.sender && s.savesWork(v.host, s.Skips)
	for range chunks {
		if at := made - between(s.ch.dice, 0, segment); !unread {
			s.at(at, func() { v.workIfOpen(uploading, chunkCost, nil) })
		}
	}
	s.at(made+between(s.ch.dice, segment/4, segment), func() {
		if !s.Sheds || v.host.waiting < behindBy {
			v.work(uploading, choreCost, nil)
		} else {
			v.other().work(uploading, choreCost, nil)
		}
	})
	s.at(encoder.finishes(made, encoding), func() {
		switch {
		case !complete:
			v.work(prompt, messageCost, v.sayNoCopy)
		case unread:
			v.workIfOpen(prompt, wakeCost, func() {
				v.unread = true
				v.awaitSender()
				v.step()
			})
		default:
			v.workIfOpen(uploading, finishCost, func() {
				v.hold(v.me())
				v.awaitSender()
			})
		}
	})
}

// ask renews the packager's leases. A slot is served only once a quorum has answered, so the standbys are asked if the primaries are late.
func (s *slot) ask() {
	askOf := func(seats ...vote.Voter) {
		for _, seat := range seats {
			s.after(toRegion, func() {
				s.voters[seat].work(prompt, answerCost, func() {
					s.after(toRegion, func() {
						s.answered = s.answered.With(seat)
						s.list()
					})
				})
			})
		}
	}
	askOf(primaries[:]...)
	if s.Repeats {
		s.after(2*toRegion+s.Margin, func() {
			if !s.quorums.Has(s.answered) {
				askOf(vote.StandbyB, vote.StandbyC)
			}
		})
	}
}

func (s *slot) announce(v outcome.Decree, holders vote.Set) {
	if !s.outcome.IsGap() && s.outcome != v || holders.Sites() < 2 {
		panic("drill: a slot has two outcomes, or is at one site")
	}
	s.outcome = v
	s.after(toRegion, func() {
		s.announced = true
		s.list()
	})
}

// list moves the channel's edge, which passes no slot that is undecided.
func (s *slot) list() {
	for ch := s.ch; len(ch.unlisted) > 0; ch.unlisted = ch.unlisted[1:] {
		first := ch.unlisted[0]
		if !first.announced || !first.quorums.Has(first.answered) {
			return
		}
		s.Lags = append(s.Lags, s.now-first.end)
		ch.unlisted[0] = nil
	}
}

func (s *slot) oneWay(from, to vote.Voter) time.Duration {
	if from.Site() == to.Site() {
		return withinSite
	}
	return s.Sites.RoundTrip / 2
}
