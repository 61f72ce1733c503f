package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// CheckChange returns why a cluster that runs on old may not move to next at the time now, or nil.
// Whatever concerns slots that start before now+MinNotice must stay as it was. It takes old's Removals, if they are known.
func CheckChange(old, next *Cluster, now time.Time, removed ...Removal) error {
	switch {
	case next.Window != old.Window:
		return errors.New("window cannot change while the cluster runs: regions would list different slots")
	case next.ArchiveSpan != old.ArchiveSpan:
		return errors.New("archive_span cannot change: it names the archive's objects")
	}
	if err := cmp.Or(checkRevoked(old, next), checkOutputs(old, next)); err != nil {
		return err
	}
	c := newChange(old, next, now, MinNotice, removed)
	for site := range outcome.Site(outcome.Sites) {
		if err := c.checkSite(site); err != nil {
			return fmt.Errorf("site %s: %w", old.Sites[site].Name, err)
		}
	}
	if err := c.checkChannels(); err != nil {
		return err
	}
	return CheckWorkable(old, next, now)
}

// CheckWorkable refuses channels that could not be made or played. It is no part of parsing, since a file that is in force must
// still load. For that reason it spares a fault that a channel had in old, which may be nil.
func CheckWorkable(old, next *Cluster, now time.Time) error {
	checkSize := func(_ *Cluster, ch *Channel) error { return ch.checkSize(now) }
	for _, ch := range next.Channels {
		for _, check := range [...]func(*Cluster, *Channel) error{checkSize, (*Cluster).checkLicences} {
			if err := check(next, ch); err != nil && (old == nil || old.Channel(ch.Name) == nil || check(old, old.Channel(ch.Name)) == nil) {
				return fmt.Errorf("channel %s: %w", ch.Name, err)
			}
		}
	}
	return nil
}

func newChange(old, next *Cluster, now time.Time, notice time.Duration, removed []Removal) change {
	c := change{old.placedCopy(), next.placedCopy(), now.Add(-old.Retention), now, now.Add(notice), map[string][]Removal{}}
	for _, r := range removed {
		c.removed[r.Name] = append(c.removed[r.Name], r)
	}
	return c
}

func (c change) checkChannels() error {
	for _, was := range c.old.Channels {
		if err := c.checkChannel(was, c.next.Channel(was.Name)); err != nil {
			return fmt.Errorf("channel %s: %w", was.Name, err)
		}
	}
	for _, is := range c.next.Channels {
		if was := c.old.Channel(is.Name); was != nil && was.Fingerprint() == is.Fingerprint() {
			continue
		}
		if err := cmp.Or(c.checkAdded(is), c.checkBookedBlackouts(is)); err != nil {
			return fmt.Errorf("channel %s: %w", is.Name, err)
		}
	}
	return nil
}

// change compares two files over the slots that start in [kept, horizon). Stores have freed the
// slots before those, so what the file said of them may be tidied away.
type change struct {
	old, next          *Cluster
	kept, now, horizon time.Time
	removed            map[string][]Removal
}

// inTimeOf returns the change as it is judged for one channel. An early source frees nothing sooner.
func (c change) inTimeOf(ch *Channel) change {
	ahead := ch.TimeAt(c.now).Sub(c.now)
	c.kept, c.now, c.horizon = c.kept.Add(min(ahead, 0)), c.now.Add(ahead), c.horizon.Add(ahead)
	return c
}

func (c change) tooSoon(what string) error {
	return fmt.Errorf("a change of %s must take effect at least %s ahead, so at %s or later", what, MinNotice, roundUp(c.horizon))
}

func roundUp(t time.Time) string { return t.Add(time.Second).UTC().Format(time.RFC3339) }

func (c change) checkSite(site outcome.Site) error {
	was, is := c.old.Sites[site], c.next.Sites[site]
	if is.Name != was.Name {
		return fmt.Errorf("cannot become %s: sites keep their names and their order", is.Name)
	}
	if !is.DrainFrom.IsZero() && !is.DrainFrom.Equal(was.DrainFrom) && is.DrainFrom.Before(c.horizon) {
		return c.tooSoon("drain_from")
	}
	for _, s := range slices.Concat(was.Stores, is.Stores) {
		if len(c.old.Group(s.Group).Channels) == 0 || len(c.next.Group(s.Group).Channels) == 0 {
			continue // the group is new or is going, and checkVoters sees to its channels
		}
		if c.service(c.old.Group(s.Group).Stores[site], s.Name) == c.service(c.next.Group(s.Group).Stores[site], s.Name) {
			continue
		}
		if !slices.ContainsFunc(is.Stores, func(other Store) bool { return other.Name == s.Name }) {
			return fmt.Errorf("store %s still holds slots: give it an `until`, and remove it once retention (%s) has passed", s.Name, c.old.Retention)
		}
		return fmt.Errorf("store %s would change its share of slots that have begun; with `from` and `until`, %w", s.Name, c.tooSoon("stores"))
	}
	return nil
}

// service returns the part of [kept, horizon) in which the named store votes.
func (c change) service(stores []Store, name string) (span [2]int64) {
	i := slices.IndexFunc(stores, func(s Store) bool { return s.Name == name })
	if i < 0 {
		return span
	}
	from, until := c.kept, c.horizon
	if stores[i].From.After(from) {
		from = stores[i].From
	}
	if !stores[i].Until.IsZero() && stores[i].Until.Before(until) {
		until = stores[i].Until
	}
	if from.Before(until) {
		span = [2]int64{from.UnixNano(), until.UnixNano()}
	}
	return span
}

// checkChannel takes a nil is for a channel that was removed.
func (c change) checkChannel(was, is *Channel) error {
	c = c.inTimeOf(was)
	kept, horizon := was.SlotFrom(c.kept), was.SlotFrom(c.horizon)
	switch {
	case is == nil && was.First < horizon && was.End > kept:
		return fmt.Errorf("stores still hold it: give it an `end`, and remove it once retention (%s) has passed", c.old.Retention)
	case is == nil:
		return nil
	case is.Protect != was.Protect:
		return errors.New("`protect` is fixed when a channel is created; add a channel with a new name")
	case was.First >= horizon && is.First < is.SlotFrom(c.horizon):
		return c.tooSoon("start")
	case is.Fingerprint() == was.Fingerprint() && !keepsTracks(was, is) && (was.First < horizon || !keepsTracks(is, was)):
		return errors.New("a track that `changes` has added keeps its form and its place among those added; put it off, or end it with a later change")
	case was.First >= horizon && !c.sameStartingStores(was, is):
		return errors.New("its stores have taken it on already, so its group cannot change; give it `moves`")
	case was.First >= horizon:
		return checkBlackoutsOverlap(was, is) // nothing of it has happened yet
	case is.Fingerprint() != was.Fingerprint():
		return errors.New("it has started, so its timeline (epoch, segment, offset, start) and its opening ladder cannot change; to add or end a track, give it `changes`")
	case was.External != is.External:
		return errors.New("it has started, so it cannot change between the stand-in and real encoders (`external` or a `feed`): its slate and its segments' names depend on that; add a channel with a new name")
	case !keepsEncodings(was, is):
		return errors.New("it has started, so no track's `copy` or `preset` can change, and it cannot begin to copy pictures; with `changes`, give a track with another preset a new name")
	case !samePlanBelow(was, is, horizon):
		return fmt.Errorf("its ladder or slate would differ in slots that have begun; with `changes`, %w", c.tooSoon("ladder or slate"))
	case !sameOffsets(was.Feed, is.Feed, max(kept, was.First), horizon):
		return fmt.Errorf("its feed's offset would differ in slots that have begun; with `new_offsets`, %w", c.tooSoon("offset"))
	case is.End != was.End && was.End < horizon && was.Start(was.End).After(c.now):
		return fmt.Errorf("its end is less than %s away, and so can no longer change; add a channel with a new name to follow it", MinNotice)
	case min(is.End, horizon) != min(was.End, horizon) && was.End < horizon:
		return errors.New("it has ended, and cannot start again; add a channel with a new name")
	case min(is.End, horizon) != min(was.End, horizon):
		return c.tooSoon("end")
	}
	// Trust can differ only from a slot at which one of the entries starts or ends.
	for _, d := range slices.Concat(was.Distrust, is.Distrust) {
		for _, n := range []timeline.Slot{max(d.From, kept), max(d.To, kept)} {
			if n < horizon && was.Trusts(d.Site, n) != is.Trusts(d.Site, n) {
				return c.tooSoon("distrust")
			}
		}
	}
	if was.Archived && is.Archived { // no node runs it, so it may name any group
		return cmp.Or(c.checkBlackouts(was, is), checkBlackoutsOverlap(was, is))
	}
	return cmp.Or(c.checkVoters(was, is, max(kept, was.First), min(horizon, was.End)), c.checkHeirs(was, is, horizon), c.checkEncoders(was, is), c.checkBlackouts(was, is), checkBlackoutsOverlap(was, is))
}

// checkHeirs demands that an ended channel falls only to stores that have had it in their share, and so know
// how it ended. Any others would take it for a new one, and decide it again.
func (c change) checkHeirs(was, is *Channel, horizon timeline.Slot) error {
	if was.End > horizon {
		return nil
	}
	for site := range outcome.Site(outcome.Sites) {
		for _, t := range c.next.Lineage(site, is) {
			if heir := c.old.Store(t.Store); t.Store != "" && (heir == nil || !slices.Contains(was.Groups(), heir.Group)) {
				return fmt.Errorf("it has ended, and store %s knows nothing of it; to change its group, first give it `moves`, and fold those later", t.Store)
			}
		}
	}
	return nil
}

// sameStartingStores reports whether a channel starts in the same group, though perhaps under a new name.
func (c change) sameStartingStores(was, is *Channel) bool {
	return was.Group == is.Group || c.checkVoters(was, is, is.First, is.First+1) == nil
}

// checkVoters demands the same voters for the slots [from, to).
func (c change) checkVoters(was, is *Channel, from, to timeline.Slot) error {
	for site := range outcome.Site(outcome.Sites) {
		old, next := c.old.tenures(site, was), c.next.tenures(site, is)
		for n := from; n < to; n = min(old.At(n).To, next.At(n).To) {
			if old.At(n).Store != next.At(n).Store {
				return fmt.Errorf("slots that have begun would go from store %s to %s; a past move stays in the file for the retention (%s), and with `moves`, %w",
					old.At(n).Store, next.At(n).Store, c.old.Retention, c.tooSoon("group"))
			}
		}
	}
	return nil
}

// keepsTracks reports whether every track keeps its position, which is all that names it between nodes.
func keepsTracks(was, is *Channel) bool {
	return len(is.Tracks) >= len(was.Tracks) && slices.EqualFunc(was.Tracks, is.Tracks[:len(was.Tracks)], func(a, b Track) bool {
		return a.Name == b.Name && a.Kind == b.Kind && a.Codec == b.Codec && a.Grid == b.Grid && a.Width == b.Width && a.Height == b.Height
	})
}

// PositionsAgree reports whether two plans for a channel have the same track in each position that both have.
func PositionsAgree(a, b *Channel) bool { return keepsTracks(a, b) || keepsTracks(b, a) }

// samePlanBelow reports whether two plans for a channel agree on every slot below the horizon.
func samePlanBelow(was, is *Channel, horizon timeline.Slot) bool {
	for n := was.First; n < horizon; n = min(was.NextChange(n), is.NextChange(n)) {
		before, after := was.PlanAt(n), is.PlanAt(n)
		if before.Slate != after.Slate || before.Bitrates != after.Bitrates || !slices.EqualFunc(was.ladderAt(n), is.ladderAt(n), Track.equalButForPID) {
			return false
		}
	}
	return true
}
