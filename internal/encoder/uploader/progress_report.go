package uploader

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/encoder/spool"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// stateEvery lets a store miss several progress reports before it takes the encoder for silent.
const stateEvery = 200 * time.Millisecond

// farewell is how long a store that is sent nothing more gets empty progress reports. It would take silence on
// an open connection for an encoder that is starved, and wait for it.
const farewell = time.Minute

// Report tells each store the source's time and what it has still to get, if that is due. Call it after
// a Tick, but only when every segment that the input so far has begun has been Put: a store takes a
// slot that has ended and is not pending as one that will never come.
func (c *Uploader) Report(now time.Duration) {
	if c.State == nil || !c.IsReportDue(now) {
		return
	}
	c.stateAt = max(c.stateAt, now-stateEvery/2) + stateEvery
	progressReports := map[*store][]wire.ProgressReport{}
	for _, ch := range c.channels {
		s := wire.ProgressReport{Channel: ch.topic.ID, Fingerprint: ch.topic.Fingerprint, Timed: ch.timed, Now: ch.sourceNow, Input: ch.input}
		s.Former, s.Asks, s.Kept = ch.former != nil, ch.asks, ch.keptSlots()
		s.Pending, s.Incomplete = make([][]wire.Pending, len(ch.tracks)), ch.incomplete()
		s.Signals, s.Standby = ch.dueSignals()
		for i, t := range ch.tracks {
			s.Pending[i] = t.pending()
		}
		if ch.Observe != nil {
			s.Feeds = ch.Observe(now)
		}
		stores := ch.reportsTo()
		if len(stores) == 0 {
			ch.keepTellingLastStore(now)
		}
		for _, to := range stores {
			s.OnlyHereFrom, s.Held = ch.onlyTo(to), ch.heldEvidence(to)
			progressReports[to] = append(progressReports[to], s)
		}
	}
	for _, name := range c.greets {
		c.storeNamed(name).stateUntil = now + farewell
	}
	for _, s := range c.stores {
		s.untilSilent = max(s.untilSilent-1, 0)
		if len(progressReports[s]) > 0 {
			s.stateUntil = now + farewell
		}
		if now < s.stateUntil {
			c.State(s.name, progressReports[s])
		}
	}
}

// IsReportDue reports whether Report would say anything now.
func (c *Uploader) IsReportDue(now time.Duration) bool { return now >= c.stateAt }

// keepTellingLastStore keeps empty progress reports going to the store of a channel that is over. One that
// restarts with slots undecided would otherwise wait for the spool of an encoder that it has not heard.
func (ch *Channel) keepTellingLastStore(now time.Duration) {
	for _, tenure := range ch.voters.routed {
		if tenure.Store != "" && tenure.From < ch.cfg.End && ch.cfg.End <= tenure.To {
			ch.uploader.storeNamed(tenure.Store).stateUntil = now + farewell
		}
	}
}

// Replied takes a store's answer to its progress reports, which replaces its last.
func (c *Uploader) Replied(store string, all []wire.Reply) {
	byID := map[uint64]wire.Reply{}
	for _, reply := range all {
		byID[reply.Channel] = reply
	}
	from := c.storeNamed(store)
	from.untilSilent, from.replied = silentAfter, true
	for _, ch := range c.channels {
		reply := byID[ch.topic.ID]
		ch.hearVoters(from, reply.Voters)
		ch.followVoters()
		for i, f := range reply.Published {
			ch.published[i] = cmp.Or(f, ch.published[i])
		}
		for i, t := range ch.tracks {
			for _, r := range t.routes {
				if r.store.name == store {
					r.advise(advice{ofTrack(reply.Later, i), ofTrack(reply.Urgent, i)})
				}
			}
			t.hearCustody(from, ofTrack(reply.Safe, i), ofTrack(reply.Lacked, i))
			t.setAside(ofTrack(reply.Gaps, i))
			if done := ofTrack(reply.Done, i); len(done) > 0 {
				t.discardOnDisk(wire.SetOf(done))
				t.discard(&t.parcels, func(p *parcel) bool { return p.State != Growing && p.upload == nil && within(done, p.slot) })
			}
		}
		if ch.Hear != nil {
			ch.Hear(store, reply)
		}
	}
}

// SetUnmade gives, by track, the slots that the maker has input for and will make later, which are pending. It also gives those
// of which stores are to say what became of them. Each call replaces the last.
func (ch *Channel) SetUnmade(owed []spool.Slots, asks spool.Slots) {
	for i, t := range ch.tracks {
		if t.unmade = nil; i < len(owed) {
			t.unmade = owed[i]
		}
	}
	ch.asks = wire.RangesOf(asks)
}

// Greet has the site's stores hear from the encoder for a while, though it may have no channel for them.
func (c *Uploader) Greet(now time.Duration) {
	for _, s := range c.plan.Sites[c.site].Stores {
		c.storeNamed(s.Name).stateUntil = now + farewell
	}
}

// ReportSoon makes the next Report due at once.
func (ch *Channel) ReportSoon() { ch.uploader.stateAt = 0 }

// Published returns the colour and shape of a video track's newest media, or nothing if no store has stated them.
func (ch *Channel) Published(track int) config.Format { return ch.published[track] }

func ofTrack(lists [][]wire.Pending, i int) []wire.Pending {
	if i >= len(lists) {
		return nil
	}
	return lists[i]
}

// advice is what a store's last reply said of a track.
type advice struct{ later, urgent []wire.Pending }

// advise ends the back-off if a full store asks for other slots than before. It refuses each one that it takes for lending,
// so they would otherwise come only one to a segment, while live waits for them.
func (r *route) advise(next advice) {
	if r.track.channel.uploader.Terms.NoResends {
		next.later = nil // a segment would be given up while it waited
	}
	if r.track.crowdedOut && len(next.urgent) > 0 && !slices.Equal(next.urgent, r.advice.urgent) {
		r.track.retryAt = 0
	}
	if !slices.Equal(next.later, r.advice.later) || !slices.Equal(next.urgent, r.advice.urgent) {
		r.track.restsUntil = 0
	}
	r.advice = next
}

// classOn returns how urgent a parcel is to a route's store.
func (t *Track) classOn(r *route, p *parcel) class {
	if within(r.advice.urgent, p.slot) {
		return live
	}
	return t.classOf(p)
}

func within(ranges []wire.Pending, n timeline.Slot) bool {
	return slices.ContainsFunc(ranges, func(r wire.Pending) bool { return r.From <= n && n < r.To })
}

// pending returns the slots of which a complete copy may still come. If they make too many ranges, the
// oldest are joined, which at worst makes a store wait for a slot that will not come.
func (t *Track) pending() (ranges []wire.Pending) {
	for _, p := range t.parcels {
		switch last := len(ranges) - 1; {
		case p.State == Short || p.spurned() || t.spurnsInit(p.slot):
		case last >= 0 && ranges[last].To == p.slot:
			ranges[last].To++
		default:
			ranges = append(ranges, wire.Pending{From: p.slot, To: p.slot + 1})
		}
	}
	if len(t.spooled.onlyOnDisk) > 0 || len(t.unmade) > 0 {
		all := wire.SetOf(ranges).Union(t.spooled.onlyOnDisk).Union(t.unmade)
		ranges = ranges[:0]
		for from, to := range all.Ranges() {
			ranges = append(ranges, wire.Pending{From: from, To: to})
		}
	}
	if extra := len(ranges) - wire.MaxPending; extra > 0 {
		ranges[extra].From = ranges[0].From
		return ranges[extra:]
	}
	return ranges
}

func (t *Track) spurnsInit(n timeline.Slot) bool {
	return slices.ContainsFunc(t.routes, func(r *route) bool { return r.spurnsInit && r.from <= n && n < r.to })
}
