package uploader

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// The plan says when a channel should move, and its voters decide when it does. A new store that is down never takes
// over, so uploads follow what the stores state. The plan names the stores to ask, and stands until one has answered.
//
// For example, the plan moves a channel from a to b at slot 100, and b starts at slot 140. Until then a states
// "a votes on all". Then both state "a below 141, and b from there", under a higher number.

// silentAfter is how many progress reports a store may leave unanswered before another that takes its slots gets them.
const silentAfter = 5

// voters is what the site's stores have stated of a channel, and where its uploads go for that.
type voters struct {
	planned config.Tenures
	stated  map[*store]wire.Voters // the last of each
	routed  config.Tenures
	// sentBelow has, for each store, one past the last slot that it may have been sent, even by an earlier run.
	sentBelow map[string]timeline.Slot
}

func newVoters() voters {
	return voters{stated: map[*store]wire.Voters{}, sentBelow: map[string]timeline.Slot{}}
}

// hearVoters notes what a store has stated. One of an older release states nothing.
func (ch *Channel) hearVoters(from *store, stated wire.Voters) {
	if len(stated.Stores) > 0 {
		ch.voters.stated[from] = stated
	}
}

// newestVoters returns the statement with the highest number. It has no stores if there is none.
func (ch *Channel) newestVoters() (newest wire.Voters) {
	for _, s := range ch.uploader.stores {
		stated, found := ch.voters.stated[s]
		if found && (newest.Stores == nil || stated.Number > newest.Number) {
			newest = stated
		}
	}
	return newest
}

// destinations returns the store for each slot: its voter, unless that is silent and the planned store answers.
// The planned store then keeps the copies, and lends them to the voters.
func (ch *Channel) destinations() (all config.Tenures) {
	stated := ch.newestVoters().Stores
	if stated == nil {
		return ch.voters.planned
	}
	answers := func(name string) bool { return ch.uploader.storeNamed(name).untilSilent > 0 }
	for from := config.Always; from < config.Forever; from = all[len(all)-1].To {
		voter, planned := stated.At(from), ch.voters.planned.At(from)
		next := config.Tenure{From: from, To: min(voter.To, planned.To), Store: voter.Store}
		if voter.Store == "" || !answers(voter.Store) && answers(planned.Store) {
			next.Store = planned.Store
		}
		if last := len(all) - 1; last >= 0 && all[last].Store == next.Store {
			all[last].To = next.To
		} else {
			all = append(all, next)
		}
	}
	return all
}

// followVoters turns the tracks to the stores that should have their slots.
func (ch *Channel) followVoters() {
	if !slices.Equal(ch.destinations(), ch.voters.routed) {
		ch.reroute()
	}
}

func (ch *Channel) reroute() {
	ch.noteSent()
	ch.voters.routed = ch.destinations()
	for _, t := range ch.tracks {
		t.reroute(ch.voters.routed)
	}
}

// noteSent brings sentBelow up to the present routes. A segment may be begun just before its time.
func (ch *Channel) noteSent() {
	v, begunBelow := &ch.voters, ch.current+2
	for _, tenure := range v.routed {
		if tenure.From < begunBelow {
			v.sentBelow[tenure.Store] = max(v.sentBelow[tenure.Store], min(tenure.To, begunBelow))
		}
	}
}

// onlyTo returns the slot from which no other store has been sent anything. It is never 0, which would state nothing.
// A store that still votes can then say "no copy" without a word from the one that is to replace it.
func (ch *Channel) onlyTo(s *store) timeline.Slot {
	ch.noteSent()
	from := timeline.Slot(1)
	for name, below := range ch.voters.sentBelow {
		if name != s.name {
			from = max(from, below)
		}
	}
	return from
}

// reportsTo returns the stores that get the channel's progress reports: all that vote on a slot which may still be sent,
// or are planned to. Until one has stated the voters, any that the plan has ever named may be one.
func (ch *Channel) reportsTo() (stores []*store) {
	stated, oldest := ch.newestVoters().Stores, ch.oldestKept()
	for _, tenure := range slices.Concat(stated, ch.voters.planned) {
		over := ch.cfg.End < oldest || stated != nil && tenure.To < oldest
		if over || tenure.Store == "" {
			continue
		}
		s := ch.uploader.storeNamed(tenure.Store)
		if !slices.Contains(stores, s) {
			stores = append(stores, s)
		}
	}
	return stores
}
