package config

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// MaxHolds is the most holds on one channel.
const MaxHolds = 64

// Hold keeps a channel's recordings from From to Until, whatever the retention. A zero Until is no end.
type Hold struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until,omitzero"`
}

// Within reports whether another hold keeps all that this one does.
func (h Hold) Within(o Hold) bool {
	return !h.From.Before(o.From) && (o.Until.IsZero() || !h.Until.IsZero() && !h.Until.After(o.Until))
}

// Slots returns the slots that overlap the hold.
func (h Hold) Slots(ch *Channel) (from, to timeline.Slot) {
	if from, to = max(ch.SlotAt(h.From), ch.First), ch.End; !h.Until.IsZero() {
		to = min(to, ch.SlotFrom(h.Until))
	}
	return from, to
}

// RetentionIn returns how long a region's archive is to keep the channel. Zero is for ever.
func (ch *Channel) RetentionIn(region Region) time.Duration {
	return cmp.Or(ch.ArchiveRetention, region.Archive.Retention)
}

// LongestRetention returns how long some region is to keep a channel. Zero is for ever.
func (c *Cluster) LongestRetention(ch *Channel) (longest time.Duration) {
	for _, region := range c.Regions {
		if ch.RetentionIn(region) == 0 {
			return 0
		}
		longest = max(longest, ch.RetentionIn(region))
	}
	return longest
}

// HeldBackTo returns the first slot from which holds keep all that are below n. That is n if none keeps the slot before it.
func (ch *Channel) HeldBackTo(n timeline.Slot) timeline.Slot {
	for _, h := range ch.Holds {
		if from, to := h.Slots(ch); from < n && n <= to {
			return ch.HeldBackTo(from)
		}
	}
	return n
}

// KeepsAll reports whether one file keeps every recording that another does, for at least as long.
func KeepsAll(c, other *Cluster) bool {
	shorter := func(a, b time.Duration) bool { return a != 0 && (b == 0 || a < b) }
	for _, theirs := range other.Regions {
		i := slices.IndexFunc(c.Regions, func(r Region) bool { return r.Name == theirs.Name })
		if i < 0 || shorter(c.Regions[i].Archive.Retention, theirs.Archive.Retention) {
			return false
		}
		for _, kept := range other.Channels {
			ch := c.Channel(kept.Name)
			if ch == nil || shorter(ch.RetentionIn(c.Regions[i]), kept.RetentionIn(theirs)) ||
				slices.ContainsFunc(kept.Holds, func(h Hold) bool { return !slices.ContainsFunc(ch.Holds, h.Within) }) {
				return false
			}
		}
	}
	return true
}

// HoldsID tells one list of holds from another. It is 0 for none.
func (ch *Channel) HoldsID() uint64 {
	if len(ch.Holds) == 0 {
		return 0
	}
	var times []byte
	for _, h := range ch.Holds {
		times = fmt.Appendln(times, h.From.UnixMilli(), h.Until.UnixMilli())
	}
	return NameID(string(times))
}

func readRights(ch *Channel, retention, holds value) {
	if ch.ArchiveRetention = retention.duration(0, 0, longest); retention.present() && ch.ArchiveRetention == 0 && !retention.r.failed() {
		retention.failf("must be above 0; to keep the channel for ever, give it a hold with no `until`")
	}
	for _, item := range holds.list(0, MaxHolds) {
		field := item.fields("from", "until")
		h := Hold{From: field("from").required().time(time.Time{}).UTC(), Until: field("until").time(time.Time{}).UTC()}
		if field("until").present() && !h.Until.After(h.From) {
			field("until").failf("must be after from")
		}
		ch.Holds = append(ch.Holds, h)
	}
}

func marshalRights(m mapping, ch *Channel) {
	var holds []mapping
	for _, h := range ch.Holds {
		holds = append(holds, line().set("from", h.From).set("until", h.Until))
	}
	m.set("archive_retention", ch.ArchiveRetention).set("holds", holds)
}

// Takedown withdraws the segments [From, To) of a channel for good. It is in no cluster file: the stores
// decide it (see package takedown), and nodes then follow it through Live.
type Takedown struct {
	Channel string `json:"channel"`
	From    int64  `json:"from"`
	To      int64  `json:"to"`
}

// Slots returns the takedown's slots, whether ch's are segments or parts.
func (t Takedown) Slots(ch *Channel) (from, to timeline.Slot) {
	return ch.Slots(t.From), ch.Slots(t.To)
}

// Compare orders takedowns by channel, and then by time.
func (t Takedown) Compare(o Takedown) int {
	return cmp.Or(cmp.Compare(t.Channel, o.Channel), cmp.Compare(t.From, o.From), cmp.Compare(t.To, o.To))
}

// Takedowns is a sorted set. It is never changed once made.
type Takedowns []Takedown

// With returns the union of the set and more.
func (ts Takedowns) With(more ...Takedown) Takedowns {
	all := slices.Concat(ts, more)
	slices.SortFunc(all, Takedown.Compare)
	return slices.Compact(all)
}

// Has reports whether the set has exactly this takedown.
func (ts Takedowns) Has(t Takedown) bool {
	_, found := slices.BinarySearchFunc(ts, t, Takedown.Compare)
	return found
}

// Of returns one channel's takedowns.
func (ts Takedowns) Of(channel string) Takedowns {
	first, _ := slices.BinarySearchFunc(ts, channel, func(t Takedown, name string) int { return cmp.Compare(t.Channel, name) })
	end := first
	for end < len(ts) && ts[end].Channel == channel {
		end++
	}
	return ts[first:end]
}

// Touch reports whether any of the slots [from, to) is taken down.
func (ts Takedowns) Touch(ch *Channel, from, to timeline.Slot) bool {
	for _, t := range ts.Of(ch.Name) {
		if first, end := t.Slots(ch); max(first, from) < min(end, to) {
			return true
		}
	}
	return false
}

// Takedowns returns those that the node knows to be decided.
func (l *Live) Takedowns() Takedowns {
	if known := l.takedowns.Load(); known != nil {
		return *known
	}
	return nil
}

// TakeDown adds to them. Nothing takes one away.
func (l *Live) TakeDown(decided ...Takedown) {
	for done := len(decided) == 0; !done; {
		before, after := l.takedowns.Load(), Takedowns(nil)
		if before != nil {
			after = *before
		}
		after = after.With(decided...)
		done = l.takedowns.CompareAndSwap(before, &after)
	}
}
