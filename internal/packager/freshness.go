package packager

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

const (
	// minQuestionGap lets one question serve all the requests that arrive meanwhile.
	minQuestionGap = 20 * time.Millisecond
	// Questions that do not help, as in a pause, slow down to one in maxQuestionGap until the edge moves.
	maxQuestionGap = time.Second
	// For watchedFor after a request had to wait, leases are renewed when renewWithin is left.
	watchedFor  = 10 * time.Second
	renewWithin = 300 * time.Millisecond
	// relayAfter is longer than any usual round trip.
	relayAfter = 250 * time.Millisecond
	// maxPending bounds a store's answers that wait for the edge to move.
	maxPending = 16
)

// freshness shows that no region can have a newer edge than this packager's.
//
// A newer edge needs a slot above ours that is decided on every track, and so two sites' votes on
// each. There was none at a given time if, for any one track, two sites had cast no such vote.
// Nor was there while two had left out the very next slot, which every newer window would need.
type freshness struct {
	neededAt, askedAt time.Duration
	doubtAt           time.Duration // of the first question that has not made this edge fresh
	asking            bool
	stores            map[deponent]*testimony
}

// deponent is a store before or after its peers have admitted it.
type deponent struct {
	name       string
	unadmitted bool
}

// testimony is what one store's answers show.
type testimony struct {
	clearUntil [config.MaxTracks]time.Duration // until then it had no vote above the edge
	latest     *wire.Answer
	pending    []*wire.Answer // these will show more once the edge has moved
}

// Ask says that a request, which has arrived by now, is waiting for a fresher View.
func (p *Packager) Ask(channel string, now timeline.Instant) {
	p.advance(now)
	if ch := p.channels[config.NameID(channel)]; ch != nil {
		if ch.freshness.neededAt = p.now.Mono; ch.view.FreshUntil < p.now.Mono {
			ch.ask()
		}
	}
}

func (ch *channel) renewLeases() {
	p, f := ch.p, &ch.freshness
	if p.leases && p.since(f.neededAt) < watchedFor && p.since(f.askedAt) >= renewWithin && ch.view.FreshUntil < p.now.Mono+renewWithin {
		ch.ask()
	}
}

func (ch *channel) ask() {
	if f := &ch.freshness; !f.asking {
		f.asking, ch.p.asking = true, append(ch.p.asking, ch)
	}
}

// mayAsk reports whether the last question is long enough ago, and if so takes the next as asked now.
func (ch *channel) mayAsk() bool {
	p, f := ch.p, &ch.freshness
	doubted := ch.view.FreshUntil < f.doubtAt && ch.listedAt.Mono <= f.doubtAt && p.since(f.askedAt) < 2*maxQuestionGap
	gap := minQuestionGap
	if doubted {
		gap = min(max(gap, (f.askedAt-f.doubtAt-relayAfter)/2), maxQuestionGap)
	}
	if p.since(f.askedAt) < gap {
		return false
	}
	if !doubted {
		f.doubtAt = p.now.Mono
	}
	return true
}

func (p *Packager) askQuestions() {
	p.asking = slices.DeleteFunc(p.asking, func(ch *channel) bool {
		if !ch.mayAsk() {
			return false
		}
		// A store may be in reach and still give no answer, so a question that failed is relayed too.
		last := ch.freshness.askedAt
		failed := ch.view.FreshUntil < last && p.since(last) >= relayAfter && p.since(last) < watchedFor
		ch.freshness.asking, ch.freshness.askedAt = false, p.now.Mono
		voters := ch.voters(ch.view.Edge + 1)
		var lacking outcome.SiteSet
		for _, s := range voters {
			if !p.live(s) || s.starting {
				lacking = lacking.With(s.site)
			}
		}
		twoLacking := lacking&(lacking-1) != 0
		question := wire.Question{Boot: p.boot, Asked: p.now.Mono, Next: ch.view.Edge + 1, Lease: p.leases, Relay: twoLacking || failed}
		for _, s := range voters {
			ch.tell(s, &question)
		}
		p.questions++
		return true
	})
}

func (ch *channel) hearAnswer(a *wire.Answer) {
	s, f := ch.p.stores[a.Store], &ch.freshness
	if a.Boot != ch.p.boot || s == nil || len(a.Clear) != len(ch.cfg.Tracks) {
		return
	}
	// A store that knows of a move which this cluster file lacks says nothing of its successor's votes.
	if a.Slot+int64(len(a.Leases)) >= a.Until && a.Until != config.Forever && ch.tenures[s.site].At(a.Until).Store == s.name {
		return
	}
	t := f.stores[deponent{s.name, a.Unadmitted}]
	if t == nil {
		t = new(testimony)
		for i := range t.clearUntil {
			t.clearUntil[i] = never
		}
		if f.stores == nil {
			f.stores = map[deponent]*testimony{}
		}
		f.stores[deponent{s.name, a.Unadmitted}] = t
	}
	t.pending = slices.DeleteFunc(t.pending, func(old *wire.Answer) bool {
		return old.Asked <= a.Asked && old.Slot == a.Slot && slices.Equal(old.Clear, a.Clear) && (a.Leases[1] > 0 || old.Leases[1] == 0)
	})
	t.pending = append(t.pending[max(0, len(t.pending)-maxPending+1):], a)
	t.latest = a
	ch.wants.hinted = max(ch.wants.hinted, slices.Min(a.Clear))
	ch.touch()
}

// freshUntil returns the last time at which no region can have had an edge above this one.
func (ch *channel) freshUntil() time.Duration {
	next := ch.view.Edge + 1
	if next >= ch.cfg.End && len(ch.view.Rows) > 0 {
		return math.MaxInt64
	}
	var sites [config.MaxTracks][outcome.Sites]time.Duration
	for site, tenures := range ch.tenures {
		for i := range ch.cfg.Tracks {
			sites[i][site] = math.MaxInt64
		}
		for _, tenure := range tenures {
			if tenure.To <= next {
				continue
			}
			t := ch.freshness.stores[deponent{name: tenure.Store}]
			var early *testimony // counts only beside that of the store before it
			if tenure.From > next {
				early = ch.freshness.stores[deponent{tenure.Store, true}]
			}
			t.apply(next)
			early.apply(next)
			for i := range ch.cfg.Tracks {
				sites[i][site] = min(sites[i][site], max(t.until(i, next), early.until(i, next)))
			}
		}
	}
	best := never
	for _, times := range sites[:len(ch.cfg.Tracks)] {
		slices.Sort(times[:])
		best = max(best, times[outcome.Sites-2])
	}
	return best
}

func (t *testimony) until(track int, next timeline.Slot) time.Duration {
	if t == nil {
		return never
	}
	if a := t.latest; a.Next == next && a.Holes&(1<<track) != 0 {
		return max(t.clearUntil[track], a.Asked)
	}
	return t.clearUntil[track]
}

// apply takes from the pending answers what they show about the slots from next on.
func (t *testimony) apply(next timeline.Slot) {
	if t == nil {
		return
	}
	t.pending = slices.DeleteFunc(t.pending, func(a *wire.Answer) bool {
		until := a.Asked
		for i, d := range a.Leases {
			if a.Slot+int64(i) <= next {
				until = max(until, a.Asked+d-d/100-5*time.Millisecond) // clocks run at slightly different rates
			}
		}
		for i, clearFrom := range a.Clear {
			if clearFrom <= next {
				t.clearUntil[i] = max(t.clearUntil[i], until)
			}
		}
		return max(slices.Max(a.Clear), a.Slot+1) <= next
	})
}
