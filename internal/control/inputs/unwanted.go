package inputs

import (
	"cmp"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// Unwanted says what of some channels' kept input is to be erased. It expires when no region wants a recording of its time,
// so it goes by the same holds, notices and proven time as the archives.
func Unwanted(plan *state.State, takedowns config.Takedowns, names []string) map[string]wire.Unwanted {
	all, read := map[string]wire.Unwanted{}, bookings{plan, map[string]*config.Channel{}}
	for _, name := range names {
		var terms catalog.Terms
		plan.ReadCatalog(func(c *catalog.State) { terms = c.Terms(name) })
		u := unwanted(read.of(name), terms)
		if ch := read.of(name); ch != nil {
			u.TakenDown = takenDownElsewhere(ch, takedowns, read.of)
		}
		all[name] = u
	}
	return all
}

// unwanted takes a nil channel if the plan no longer describes it.
func unwanted(ch *config.Channel, terms catalog.Terms) (u wire.Unwanted) {
	if ch != nil {
		u.Fingerprint, u.IsActive = ch.Fingerprint(), !ch.Archived
	}
	for from, to := range expired(terms).Ranges() {
		u.ExpiredTimes = u.ExpiredTimes.Union(span.Range(int64(from), int64(to)))
		if ch != nil {
			u.Expired = u.Expired.Union(span.Range(ch.SlotFrom(from.UTC()), ch.SlotAt(to.UTC())))
		}
	}
	return u
}

func expired(terms catalog.Terms) catalog.Set {
	isStopped := func(d catalog.Duty) bool { return !d.MayDelete && !d.Left }
	if len(terms.Duties) == 0 || slices.ContainsFunc(terms.Duties, isStopped) {
		return nil
	}
	times := catalog.Range(0, terms.Mark)
	for _, d := range terms.Duties {
		times = times.Minus(d.Wanted)
	}
	return times
}

// takenDownElsewhere returns a channel's slots in which another that reads its feed is taken down. Its own holds outrank those.
func takenDownElsewhere(ch *config.Channel, takedowns config.Takedowns, bookingOf func(string) *config.Channel) (slots span.Set[timeline.Slot]) {
	for _, t := range takedowns {
		if other := bookingOf(t.Channel); t.Channel != ch.Name && other != nil && ch.SharesFeed(other) {
			from, to := t.Slots(other)
			slots = slots.Union(span.Range(ch.SlotAt(other.Start(from)), ch.SlotFrom(other.Start(to))))
		}
	}
	for _, h := range ch.Holds {
		slots = slots.Minus(span.Range(h.Slots(ch)))
	}
	return slots
}

// bookings reads each channel's record once.
type bookings struct {
	plan  *state.State
	known map[string]*config.Channel
}

// of returns nil if the plan does not describe the channel, or this release cannot read it.
func (b bookings) of(name string) *config.Channel {
	record := b.plan.Channel(name)
	if _, isKnown := b.known[name]; !isKnown && record != nil {
		if nodes, err := b.plan.Topology().Parsed(); err == nil {
			b.known[name], _ = cmp.Or(record.Recorded, record).Read(nodes)
		}
	}
	return b.known[name]
}
