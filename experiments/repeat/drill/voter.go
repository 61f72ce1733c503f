package drill

import (
	"time"

	"lockstep/experiments/repeat/vote"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// voter is one store's part in a slot. It has all the timing, and leaves what may be voted for to vote.Slot.
type voter struct {
	*slot
	host *host
	unit time.Duration
	view vote.Slot

	holds, awaits vote.Set // copies, by their makers
	unread        bool     // its own encoder's copy is complete, and waits there
	offersOwn     bool     // it has stopped waiting for the sender
	tellsAll      bool     // the standbys too
	sawSplit      bool
	decided       bool
}

func (v *voter) me() vote.Voter { return v.view.Me }

// other returns the other site's primary.
func (v *voter) other() *voter { return v.voters[primaries[2-v.me().Site()]] }

func (v *voter) work(l lane, cost float64, done func()) {
	v.host.work(l, job{cost: time.Duration(cost * float64(v.unit)), done: done})
}

// workIfOpen is for work that the slot's outcome makes needless.
func (v *voter) workIfOpen(l lane, cost float64, done func()) {
	v.host.work(l, job{time.Duration(cost * float64(v.unit)), done, &v.decided})
}

// later is for what follows a sync or a wait. That needs the host too.
func (v *voter) later(d time.Duration, do func()) {
	v.after(d, func() { v.work(prompt, wakeCost, do) })
}

// ifOpen is later for a timer, which costs nothing once the slot is decided.
func (v *voter) ifOpen(d time.Duration, do func()) {
	v.after(d, func() {
		if !v.decided {
			v.workIfOpen(prompt, wakeCost, func() {
				if !v.decided {
					do()
					v.step()
				}
			})
		}
	})
}

func (v *voter) sayNoCopy() {
	v.view.Hear(v.me(), paxos.Record{Stage: paxos.NoCopy})
	v.tell(v.view.Mine())
}

// awaitSender sets how long a receiver that has a copy of its own waits for the sender's.
func (v *voter) awaitSender() {
	switch {
	case v.me() == v.sender:
	case v.Repeats:
		due := v.end + v.Sites.Inputs[v.sender.Site()-1] + inputJitter + v.Sites.RoundTrip/2
		v.ifOpen(due+v.Margin-v.now, func() { v.offersOwn = v.mayHedge() })
	case v.Impatient:
		v.ifOpen(routeWait, func() { v.offersOwn = true })
	}
}

// hold syncs a copy.
func (v *voter) hold(maker vote.Voter) {
	v.later(syncTime, func() {
		v.holds = v.holds.With(maker)
		v.step()
	})
}

func (v *voter) step() {
	if v.decided {
		return
	}
	before := v.view.Mine()
	v.offer()
	for _, peer := range primaries {
		v.view.Promise(peer)
	}
	v.vote()
	mine := v.view.Mine()
	if value, holders, ok := v.view.Decided(); ok {
		v.decided = true
		v.later(syncTime, func() {
			if v.announce(value, holders); v.me().IsStandby() {
				v.tell(mine)
			} else {
				v.sendAll(func(to *voter) { to.decided = true })
			}
		})
	} else if mine != before {
		v.later(syncTime, func() {
			if v.tell(mine); !before.Offered() && mine.Offered() && !v.me().IsStandby() {
				v.followOffer(makerOf(mine.Offer))
			}
		})
	}
	v.watchForSplit()
}

// offer follows a primary's offer if there is one, and otherwise offers its own copy when its turn has come.
func (v *voter) offer() {
	if v.view.Records[v.me()].Offered() {
		return
	}
	heard := false
	for _, peer := range primaries {
		if r := &v.view.Records[peer]; r.Offered() {
			if heard = true; v.obtain(r.Offer) {
				v.view.Offer(r.Offer)
			}
		}
	}
	isItsTurn := v.me() == v.sender || v.offersOwn || v.view.Records[v.sender].Stage.SaysNoCopy()
	switch {
	case heard || !isItsTurn:
	case v.holds.Has(v.me()):
		v.view.Offer(copyOf(v.me()))
	case v.unread:
		v.unread = false
		v.workIfOpen(fetching, chunks*chunkCost+finishCost, func() { v.hold(v.me()) })
	}
}

func (v *voter) vote() {
	if b, value, ok := v.view.Joinable(); ok && v.obtain(value) {
		v.view.Vote(b, value)
	}
	value, bound, ok := v.view.Proposal()
	if !ok {
		return
	}
	if !bound {
		value = v.view.Mine().Offer
		if theirs := v.view.Records[v.other().me()].Offer; !theirs.IsGap() && v.holds.Has(makerOf(theirs)) {
			value = theirs // which both hold
		}
	}
	if v.obtain(value) {
		v.view.Vote(v.view.Mine().Promised, value)
	}
}

// obtain reports whether a copy is on this store's disk, and if not, sees that it comes. A standby at its own site is asked before a primary.
func (v *voter) obtain(value outcome.Decree) bool {
	maker := makerOf(value)
	if v.holds.Has(maker) || v.awaits.Has(maker) {
		return v.holds.Has(maker)
	}
	var holder *voter
	for _, peer := range v.voters {
		if peer != nil && v.view.Records[peer.me()].Holds(value.Value) && (holder == nil || holder.me().Site() != v.me().Site()) {
			holder = peer
		}
	}
	v.awaits = v.awaits.With(maker)
	v.after(v.oneWay(v.me(), holder.me()), func() {
		holder.work(fetching, giveCost, func() { holder.carry(maker, v, v.ch.crossing, takeCost) })
	})
	return false
}

// give sends a whole copy unasked.
func (v *voter) give(maker vote.Voter, to *voter) {
	to.awaits = to.awaits.With(maker)
	v.workIfOpen(fetching, giveCost, func() { v.carry(maker, to, v.ch.crossing, takeCost) })
}

func (v *voter) carry(maker vote.Voter, to *voter, extra time.Duration, cost float64) {
	if v.me().Site() != to.me().Site() {
		v.Crossings++
	}
	v.after(v.oneWay(v.me(), to.me())+extra, func() { to.workIfOpen(fetching, cost, func() { to.hold(maker) }) })
}

// followOffer does what a primary does once its offer has left.
func (v *voter) followOffer(maker vote.Voter) {
	isFirst := maker == v.me()
	if isFirst && v.me() == v.sender { // the rest was streamed as it was made
		v.other().awaits = v.other().awaits.With(maker)
		v.carry(maker, v.other(), 0, tailCost)
	}
	switch {
	case v.Impatient:
		v.repeatRecord(repeatEvery)
		v.ifOpen(between(v.choices, stallWait, 2*stallWait), v.prepare)
	case !v.Repeats:
	case isFirst && (v.Eager || v.offersOwn):
		v.hedge(maker)
	default:
		v.ifOpen(v.Sites.RoundTrip+v.Margin, func() { v.hedge(maker) })
	}
}

// hedge sends the standbys its offer and the bytes, unless the other primary has brought them in.
func (v *voter) hedge(maker vote.Voter) {
	if v.tellsAll || !v.mayHedge() {
		return
	}
	if v.tellsAll = true; !v.hedged {
		v.hedged = true
		v.Hedged++
	}
	v.tell(v.view.Mine())
	for _, standby := range v.voters[vote.StandbyB:] {
		if !standby.awaits.Has(maker) {
			v.give(maker, standby)
		}
	}
}

// mayHedge is false while any of the three that would do the work says that it is behind. A hedge would then only make it later.
func (v *voter) mayHedge() bool {
	return max(v.host.waiting, v.voters[vote.StandbyB].host.waiting, v.voters[vote.StandbyC].host.waiting) < behindBy
}

func (v *voter) repeatRecord(wait time.Duration) {
	v.ifOpen(wait, func() {
		v.tell(v.view.Mine())
		v.repeatRecord(2 * wait)
	})
}

// watchForSplit has a ballot settle primaries' offers that differ. The receiver leads first, since it has both copies.
func (v *voter) watchForSplit() {
	b, c := &v.view.Records[vote.PrimaryB], &v.view.Records[vote.PrimaryC]
	isSplit := b.Offered() && c.Offered() && b.Offer != c.Offer
	if !isSplit || v.sawSplit || v.me().IsStandby() {
		return
	}
	v.sawSplit = true
	switch {
	case v.Repeats && v.me() == v.sender:
		v.lead(2 * splitWait)
	case v.Repeats:
		v.lead(splitWait)
	case v.me() != v.sender:
		v.ifOpen(0, v.prepare)
	}
}

// lead starts a ballot after a wait, and another after each longer one.
func (v *voter) lead(wait time.Duration) {
	v.ifOpen(between(v.choices, wait, wait*3/2), func() {
		v.prepare()
		v.lead(max(2*wait, stallWait))
	})
}

func (v *voter) prepare() {
	v.Ballots++
	v.view.Prepare()
	v.tellsAll = v.tellsAll || v.Repeats && v.mayHedge()
	mine := v.view.Mine()
	v.later(syncTime, func() { v.tell(mine) })
}

func (v *voter) tell(r paxos.Record) {
	from, all := v.me(), v.tellsAll
	v.sendAll(func(to *voter) {
		to.tellsAll = to.tellsAll || all && from.IsStandby()
		to.view.Hear(from, r)
		to.step()
	})
}

// sendAll sends a message to the other primary, and to the standbys once they take part.
func (v *voter) sendAll(hear func(to *voter)) {
	for _, to := range v.voters {
		if to != nil && to != v && (v.tellsAll || !to.me().IsStandby()) {
			v.after(v.oneWay(v.me(), to.me()), func() { to.workIfOpen(prompt, messageCost, func() { hear(to) }) })
		}
	}
}
