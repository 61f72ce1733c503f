// Package recall is a store's side of `lockstep recover`: finding out what was decided, when too much has been forgotten for
// the peers simply to admit it again.
//
// During a [Recovery] the store asks every node in reach about every slot that it has open, and learns their answers as
// outcomes. Once nothing new has come for a while, it may vote again. The package also notes who has not answered, since
// a slot that such a node may know must stay undecided.
//
// A store that a recovery went on without compares its outcomes with its peers' when it returns (givenup.go).
package recall

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Recovery is an operator's order to vote again without both peers' word. The zero Recovery is not running.
type Recovery struct {
	book *slots.Book

	running                     bool
	beganAt, learnedAt, askedAt time.Duration

	without []string             // stores that the operator has given up
	partial map[uint64]bool      // channels of which some packager or archive could not be asked
	asked   map[*health.Peer]int // how often each store was live when it was asked
}

// Begin returns a recovery that goes on without the named stores. That is on disk before any vote that follows from it.
func Begin(book *slots.Book, without []string) Recovery {
	for _, name := range without {
		p := book.Peers.Named(name)
		if p != nil && p.IsStore {
			p.GivingUp.Ours = max(uint64(book.Clock.Now.Wall.UnixNano()), p.GivingUp.Ours+1)
			book.Commits.Records = p.AppendStamp(book.Commits.Records)
		}
	}
	return Recovery{
		book: book, running: true, beganAt: book.Clock.Now.Mono, learnedAt: book.Clock.Running(), askedAt: health.Never,
		without: without, partial: map[uint64]bool{}, asked: map[*health.Peer]int{},
	}
}

// Running reports whether it has begun and not ended.
func (r *Recovery) Running() bool { return r.running }

// NoteLearned prolongs it, for an outcome of a slot that ended so long ago. Slots since it began do not count: the other sites may be publishing.
func (r *Recovery) NoteLearned(late time.Duration) {
	if r.running && late > r.book.Clock.Since(r.beganAt) {
		r.learnedAt = r.book.Clock.Running()
	}
}

// Tick repeats its questions, and reports whether it ends now.
func (r *Recovery) Tick() (ends bool) {
	if !r.running {
		return false
	}
	clock := r.book.Clock
	if clock.RanSince(r.learnedAt) >= policy.RecoverAfter {
		r.running = false
		return true
	}
	if clock.Since(r.askedAt) < policy.Repeat {
		return false
	}
	for _, ch := range r.book.Channels() {
		if ch.Active() && ch.IsMember() {
			askAbout(ch)
			r.askedAt = clock.Now.Mono
		}
	}
	for _, p := range r.book.Peers.All() {
		if p.Live() {
			r.asked[p]++
		}
	}
	return false
}

// askAbout asks every node in reach about every slot that is undecided here, and for the init segments that the
// decided ones name. Only a packager may still have those, and no encoder sends an ended channel's again.
func askAbout(ch *slots.Channel) {
	askAll := func(m wire.Message) {
		for _, p := range ch.Peers.All() {
			if ch.Clock.Since(p.HeardAt) < policy.EchoWithin {
				ch.Tell(p, m)
			}
		}
	}
	for _, t := range ch.Tracks {
		for _, d := range t.LackedInits() {
			askAll(&wire.WantInit{Track: t.Index, Digest: d})
		}
	}
	ask := func(from, to timeline.Slot) { askAll(&wire.Want{From: from, To: to}) }
	var unknown span.Map[bool]
	unknown.Set(ch.Top(), ch.Top()+wire.MaxRows, true)
	for _, t := range ch.Tracks {
		left := wire.MaxRows
		for r := range t.Ranges(slots.BeforeAll, config.Forever) {
			unknown.Set(r.From, r.To, true)
			if left--; left == 0 {
				break
			}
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

// LacksWitness reports whether a node that may know an outcome in those memberships of a channel has had no say.
func (r *Recovery) LacksWitness(channel uint64, held []slots.Membership) bool {
	silent := func(p *health.Peer) bool {
		return p != nil && p.Present && !r.hasHeard(p) && !slices.Contains(r.without, p.Name)
	}
	return slices.ContainsFunc(held, func(s slots.Membership) bool {
		return r.partial[channel] || slices.ContainsFunc(s.Peers[:], silent)
	})
}

// hasHeard reports whether a store has had time to answer, and has not fallen silent since.
func (r *Recovery) hasHeard(p *health.Peer) bool {
	return r.asked[p] >= 2 && r.book.Clock.RanSince(p.PromptAt) < policy.EchoWithin
}
