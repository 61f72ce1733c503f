package config

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// CheckChange returns why a cluster that runs on old may not move to next at the time now, or nil.
// Whatever concerns slots that start before now+MinNotice must stay as it was.
func CheckChange(old, next *Cluster, now time.Time) error {
	switch {
	case next.Window != old.Window:
		return errors.New("window cannot change while the cluster runs: regions would list different slots")
	case next.ArchiveSpan != old.ArchiveSpan:
		return errors.New("archive_span cannot change: it names the archive's objects")
	}
	c := change{old, next, now.Add(-old.Retention), now.Add(MinNotice)}
	for site := range outcome.Site(outcome.Sites) {
		if err := c.checkSite(site); err != nil {
			return fmt.Errorf("site %s: %w", old.Sites[site].Name, err)
		}
	}
	added := make(map[string]*Channel, len(next.Channels))
	for _, ch := range next.Channels {
		added[ch.Name] = ch
	}
	for _, was := range old.Channels {
		if err := c.checkChannel(was, added[was.Name]); err != nil {
			return fmt.Errorf("channel %s: %w", was.Name, err)
		}
		delete(added, was.Name)
	}
	for _, ch := range next.Channels {
		if added[ch.Name] != nil && ch.First < ch.SlotFrom(c.horizon) {
			return fmt.Errorf("channel %s: %w", ch.Name, c.tooSoon("start"))
		}
	}
	return nil
}

// change compares two files over the slots that start in [kept, horizon). Stores have freed the
// slots before those, so what the file said of them may be tidied away.
type change struct {
	old, next     *Cluster
	kept, horizon time.Time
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
		if c.service(was.Stores, s.Name) == c.service(is.Stores, s.Name) {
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
	kept, horizon := was.SlotFrom(c.kept), was.SlotFrom(c.horizon)
	switch {
	case is == nil && was.First < horizon && was.End > kept:
		return fmt.Errorf("stores still hold it: give it an `end`, and remove it once retention (%s) has passed", c.old.Retention)
	case is == nil:
		return nil
	case is.Fingerprint() != was.Fingerprint() || !slices.Equal(is.Tracks, was.Tracks):
		return errors.New("its timeline and ladder (epoch, segment, offset, start, tracks) cannot change; end it and add a channel with a new name")
	case is.Slate != was.Slate && was.First < horizon:
		return errors.New("slate cannot change once it has started: that would rewrite published gaps")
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
	return nil
}
