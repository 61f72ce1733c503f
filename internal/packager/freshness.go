package packager

import (
	"maps"
	"math"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// minQuestionGap lets one question serve all the requests that arrive meanwhile.
	minQuestionGap = 20 * time.Millisecond
	// Questions that do not help, as in a pause, slow down to one in maxQuestionGap until the edge moves.
	maxQuestionGap = time.Second
	// For watchedFor after a request had to wait, leases are renewed when renewWithin is left.
	watchedFor  = 10 * time.Second
	renewWithin = 300 * time.Millisecond
	// Blocking reloads alone have them renewed this long before the next slot is due, which leaves their answers room for max-age=1.
	renewBeforeListing = 250 * time.Millisecond
	// relayAfter is longer than any usual round trip.
	relayAfter = 250 * time.Millisecond
	// manyQuestions is how many may wait before it pays not to look at them all.
	manyQuestions = 32
	// maxPending bounds a store's answers that wait for the edge to move.
	maxPending = 16
)

// freshness shows that no region can have a newer edge than this packager's.
//
// A newer edge needs a slot above ours that is decided on every track, and so two sites' votes on
// each. There was none at a given time if, for any one track, two sites had cast no such vote.
// Nor was there while two had left out the very next slot, and one slot of every window above it.
type freshness struct {
	neededAt, askedAt time.Duration
	awaitedAt         time.Duration // the last neededAt that was a blocking reload's
	polledAt          time.Duration // and that was another viewer's, as opposed to a proxy's
	firstPolledAt     time.Duration // of those, with no pause of idleAfter since
	doubtAt           time.Duration // of the first question that has not made this edge fresh
	asking            bool
	sourceSlot        timeline.Slot // by the last answer
	stores            map[deponent]*testimony
}

// deponent is a store as a member of one voter set, which has the slots [from, until) for all that it knows.
type deponent struct {
	store       *peer
	voterSet    uint64
	from, until timeline.Slot
}

// testimony is what one store's answers show.
type testimony struct {
	clearUntil [config.MaxTracks]time.Duration // until then it had no vote above the edge
	latest     *wire.Answer
	pending    []*wire.Answer // these will show more once the edge has moved
}

// deposition is an entry of freshness.stores.
type deposition struct {
	deponent
	*testimony
}

type depositions []deposition

// Ask says that a request, which has arrived by now, is waiting for a fresher View.
func (p *Packager) Ask(channel string, now timeline.Instant) {
	p.advance(now)
	if ch := p.use(channel); ch != nil {
		ch.need()
	}
}

// Await is Ask for a blocking reload, which waits for a later slot too. Its answer and the next reload need a lease only
// just after that slot is listed. So while no other request has had to wait, a channel's leases are renewed once in a slot.
func (p *Packager) Await(channel string, now timeline.Instant) {
	p.advance(now)
	if ch := p.use(channel); ch != nil {
		ch.freshness.awaitedAt = p.now.Mono
		ch.needNow()
	}
}

func (ch *channel) need() {
	f := &ch.freshness
	if ch.p.since(f.polledAt) >= idleAfter {
		f.firstPolledAt = ch.p.now.Mono
	}
	f.polledAt = ch.p.now.Mono
	ch.needNow()
}

func (ch *channel) needNow() {
	if ch.freshness.neededAt = ch.p.now.Mono; ch.view.FreshUntil < ch.p.now.Mono {
		ch.ask()
	}
}

// renewLeases keeps up those that this packager's own viewers need. One visit, as of a viewer on its way to another packager, needs none.
func (ch *channel) renewLeases() {
	p, f := ch.p, &ch.freshness
	reloadIsDue := p.since(f.awaitedAt) < watchedFor && p.since(ch.listedAt.Mono) >= ch.cfg.Duration()-renewBeforeListing
	isPolled := p.since(f.polledAt) < watchedFor && f.polledAt-f.firstPolledAt >= renewWithin
	if reloadIsDue || isPolled {
		ch.renew()
	}
}

// renew asks for a new lease if little of the last is left.
func (ch *channel) renew() {
	p, f := ch.p, &ch.freshness
	refused := ch.view.FreshUntil <= f.askedAt && ch.askedOfThisEdge() // stores that gave no lease for this edge will give none
	if p.leases && !refused && p.since(f.askedAt) >= renewWithin && ch.view.FreshUntil < p.now.Mono+renewWithin {
		ch.ask()
	}
}

func (ch *channel) askedOfThisEdge() bool { return ch.listedAt.Mono <= ch.freshness.askedAt }

func (ch *channel) ask() {
	if f := &ch.freshness; !f.asking && !ch.cfg.Archived {
		f.asking, ch.p.asking = true, append(ch.p.asking, ch)
	}
}

// mayAsk reports whether the last question is long enough ago, and if so takes the next as asked now.
func (ch *channel) mayAsk() bool {
	p, f := ch.p, &ch.freshness
	doubted := ch.view.FreshUntil < f.doubtAt && ch.listedAt.Mono <= f.doubtAt && p.since(f.askedAt) < 2*maxQuestionGap
	gap := minQuestionGap
	if doubted {
		gap = max(gap, (f.askedAt-f.doubtAt-relayAfter)/2)
	}
	// An edge that trails gets no leases, so each request needs an answer of its own. A viewer
	// loses little by waiting a part of the time that it trails by, and stores that are late gain much.
	if trails := f.sourceSlot - ch.view.Edge - ch.cfg.Slots(2); trails > 0 && ch.askedOfThisEdge() {
		gap = max(gap, ch.cfg.Segment.Times(trails)/4)
	}
	if p.since(f.askedAt) < min(gap, maxQuestionGap) {
		return false
	}
	if p.since(f.askedAt) < maxQuestionGap/2 && ch.askedOfThisEdge() && ch.storesWithBacklog() {
		return false
	}
	if !doubted {
		f.doubtAt = p.now.Mono
	}
	return true
}

// askQuestions sends those that are due. When stores are late, most channels have one that must wait. It looks
// at those only once in minQuestionGap, or every request and message would cost as much as there are channels.
func (p *Packager) askQuestions() {
	if p.putOff < manyQuestions || p.putOff > len(p.asking) || p.since(p.reviewedAt) >= minQuestionGap {
		p.putOff, p.reviewedAt = 0, p.now.Mono
	}
	waiting := slices.DeleteFunc(p.asking[p.putOff:], func(ch *channel) bool {
		if !ch.mayAsk() {
			return false
		}
		// A store may be in reach and still give no answer, so after a failure one site out of reach is enough for a relay.
		last := ch.freshness.askedAt
		failed := ch.view.FreshUntil < last && p.since(last) >= relayAfter && p.since(last) < watchedFor
		ch.freshness.asking, ch.freshness.askedAt = false, p.now.Mono
		voters := ch.voters(ch.view.Edge + 1)
		alone, isAlone := ch.soleDeponent(min(last, ch.freshness.doubtAt))
		var lacking outcome.SiteSet
		for _, s := range voters {
			if deaf := isAlone && s.site != alone && !s.hasBacklog; !p.live(s) || s.starting || deaf {
				lacking = lacking.With(s.site)
			}
		}
		twoLacking := lacking&(lacking-1) != 0
		question := wire.Question{Boot: p.boot, Asked: p.now.Mono, Next: ch.view.Edge + 1, Lease: p.leases}
		if twoLacking || failed {
			question.Relay = lacking
		}
		for _, s := range ch.respondents() {
			ch.tell(s, &question)
		}
		ch.visit.noteQuestion(p.now.Mono)
		p.questions++
		return true
	})
	p.putOff += len(waiting)
	p.asking = p.asking[:p.putOff]
}

// soleDeponent returns the site that has answered the questions asked from a time on, if just one has, and the others
// have had time to. A store that has stopped hearing this packager still counts as live for most of a viewer's wait.
func (ch *channel) soleDeponent(asked time.Duration) (site outcome.Site, ok bool) {
	if ch.view.FreshUntil >= asked || ch.p.since(asked) < relayAfter {
		return 0, false
	}
	for d, t := range ch.freshness.stores {
		if t.latest.Asked < asked {
			continue
		}
		if ok && d.store.site != site {
			return 0, false
		}
		site, ok = d.store.site, true
	}
	return site, ok
}

func (ch *channel) hearAnswer(a *wire.Answer) {
	s, f := ch.p.stores[a.Store], &ch.freshness
	if a.Boot != ch.p.boot || s == nil || len(a.Clear) == 0 {
		return
	}
	a.Clear = a.Clear[:min(len(a.Clear), len(ch.cfg.Tracks))] // of tracks that it lacks, it says nothing
	// What was said of earlier voter sets is kept until the leases in it have run out.
	maps.DeleteFunc(f.stores, func(d deponent, t *testimony) bool {
		return d.voterSet < a.VoterSet && a.From <= ch.view.Edge && ch.p.since(t.latest.Asked) > watchedFor
	})
	who := deponent{s, a.VoterSet, a.From, a.Until}
	t := f.stores[who]
	if t == nil {
		t = new(testimony)
		for i := range t.clearUntil {
			t.clearUntil[i] = never
		}
		if f.stores == nil {
			f.stores = map[deponent]*testimony{}
		}
		f.stores[who] = t
	}
	t.pending = slices.DeleteFunc(t.pending, func(old *wire.Answer) bool {
		return old.Asked <= a.Asked && old.Slot == a.Slot && slices.Equal(old.Clear, a.Clear) && (a.Leases[1] > 0 || old.Leases[1] == 0)
	})
	t.pending = append(t.pending[max(0, len(t.pending)-maxPending+1):], a)
	t.latest, f.sourceSlot = a, a.Slot
	ch.wants.hinted = max(ch.wants.hinted, slices.Min(a.Clear))
	ch.touchFreshness()
}

// freshUntil returns the last time at which no region can have had an edge above this one.
func (ch *channel) freshUntil() time.Duration {
	next := ch.view.Edge + 1
	if next >= ch.cfg.End && len(ch.view.Rows) > 0 {
		return math.MaxInt64
	}
	all := make(depositions, 0, 2*outcome.Sites) // each pair is looked at for each track, which is slow in a map
	for d, t := range ch.freshness.stores {
		t.apply(next)
		all = append(all, deposition{d, t})
	}
	best := ch.shownUntil(all, next, 0)
	for _, t := range all {
		if a := t.latest; a.Next == next && a.Shift != 0 {
			best = max(best, ch.shownUntil(all, next, a.Shift))
		}
	}
	return best
}

// shownUntil is freshUntil, by the holes of one shift. Two sites must have left out the same slots.
func (ch *channel) shownUntil(all depositions, next, shift timeline.Slot) time.Duration {
	best := never
	for track := range ch.cfg.Tracks {
		best = max(best, all.shownFrom(0, next, func(t *testimony) time.Duration { return t.until(track, next, shift) }))
	}
	return best
}

// shownFrom returns until when the voter sets from a number on had decided nothing from slot n on. That takes two
// members of each voter set, up to one of which two had voted for no successor.
func (all depositions) shownFrom(first uint64, n timeline.Slot, shown func(*testimony) time.Duration) time.Duration {
	best := never
	for _, a := range all {
		for _, b := range all {
			if a.voterSet != b.voterSet || a.store.site >= b.store.site || a.voterSet < first || a.from > n {
				continue
			}
			pair := min(shown(a.testimony), shown(b.testimony))
			if until := min(a.deponent.until, b.deponent.until); until != config.Forever && pair > best {
				pair = min(pair, all.shownFrom(a.voterSet+1, max(n, until), shown))
			}
			best = max(best, pair)
		}
	}
	return best
}

func (t *testimony) until(track int, next, shift timeline.Slot) time.Duration {
	if a := t.latest; a.Next == next && a.Shift == shift && next < a.End && a.Holes&(1<<track) != 0 {
		return max(t.clearUntil[track], a.Asked)
	}
	return t.clearUntil[track]
}

// relied returns how much of a lease may be counted on here. A host that corrects its time slews its
// monotonic clock too, by up to a tenth on Linux. The store's may run that fast while this one runs that slow.
func relied(lease time.Duration) time.Duration { return lease - lease/5 - 5*time.Millisecond }

// apply takes from the pending answers what they show about the slots from next on.
func (t *testimony) apply(next timeline.Slot) {
	t.pending = slices.DeleteFunc(t.pending, func(a *wire.Answer) bool {
		if next >= a.End {
			return true // another region may be showing that the channel has ended
		}
		until := a.Asked
		for i, d := range a.Leases {
			if a.Slot+int64(i) <= next {
				until = max(until, a.Asked+relied(d))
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
