package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/store"
)

// shownAnchors is how many of an input's newest anchors a terminal gets. The JSON has all that the voters keep.
const shownAnchors = 3

// Feeds is what a channel's voters have decided of its inputs, and how those stand at each site.
type Feeds struct {
	anchor.Decided
	Sites []FeedSite `json:"sites"`
}

// FeedSite is one site's word on them.
type FeedSite struct {
	Site string `json:"site"`
	anchor.Local
}

// feedsOf returns nil for a channel whose stores say nothing of feeds.
func feedsOf(votes []vote) (f *Feeds) {
	for _, v := range votes {
		if v.Feeds == nil {
			continue
		}
		f = cmp.Or(f, &Feeds{})
		if v.Feeds.Decisions >= f.Decisions {
			f.Decided = v.Feeds.Decided
		}
		f.Sites = append(f.Sites, FeedSite{v.site, v.Feeds.Local})
	}
	return f
}

// votesOn picks a channel from what a site's store has said.
func votesOn(channel, site string, said store.Status) []vote {
	i := slices.IndexFunc(said.Channels, func(ch store.ChannelStatus) bool { return ch.Name == channel })
	if i < 0 {
		return nil
	}
	return []vote{{site, said.Name, said.Channels[i]}}
}

// troubles words what an operator should put right.
func (f *Feeds) troubles() (all []string) {
	if f.HasFailedOver() {
		all = append(all, "the backup input is on air")
	}
	if other, isDead := f.pinnedIsDead(); isDead {
		all = append(all, fmt.Sprintf("the %s input is pinned and reaches no site, while the %s does", f.Pinned, other))
	}
	if sites := f.lackingBackup(); len(sites) > 0 {
		all = append(all, "the backup input does not reach "+list(sites))
	}
	for _, s := range f.Sites {
		for _, in := range s.Standings {
			if trouble := inputTrouble(in, s.Site); trouble != "" {
				all = append(all, fmt.Sprintf("the %s input at %s %s", in.Input, s.Site, trouble))
			}
		}
		switch off := s.ClockOff.Round(time.Second); {
		case off > 0:
			all = append(all, fmt.Sprintf("the clock at %s is %v ahead of the others'", s.Site, off))
		case off < 0:
			all = append(all, fmt.Sprintf("the clock at %s is %v behind the others'", s.Site, -off))
		}
	}
	return all
}

func inputTrouble(in anchor.LocalInput, site string) string {
	switch {
	case in.Declare != nil:
		key := "delay"
		if in.Input == anchor.Backup.String() {
			key = "backup_delay"
		}
		return fmt.Sprintf("differs from the other sites' in timing, and is not used (if it is another encoding with the same timestamps, set feed.%s.%s=%v)", key, site, *in.Declare)
	case in.Differs:
		return "differs from the other sites'"
	case in.Behind > 0:
		return fmt.Sprintf("arrives too slowly, and is %v behind", in.Behind.Round(time.Second))
	}
	return ""
}

// pinnedIsDead reports whether only the pin keeps the channel from failing over to the other input.
// It goes by the sites that speak of both.
func (f *Feeds) pinnedIsDead() (other anchor.Input, isDead bool) {
	arrives := func(i anchor.Input) bool {
		return slices.ContainsFunc(f.Sites, func(s FeedSite) bool { return len(s.Standings) > 1 && s.Gets(i) })
	}
	for i := range anchor.Inputs {
		if f.Pinned == i.String() {
			return i.Other(), !arrives(i) && arrives(i.Other())
		}
	}
	return other, false
}

func (f *Feeds) lackingBackup() (sites []string) {
	for _, s := range f.Sites {
		if s.LacksBackup(f.Decided) && !slices.Contains(sites, s.Site) {
			sites = append(sites, s.Site)
		}
	}
	return sites
}

// hasOnlyBackup reports whether a site gets the backup input, and no other does.
func (f *Feeds) hasOnlyBackup(site string) bool {
	if f == nil || f.Pinned != "" {
		return false
	}
	getting := slices.DeleteFunc(slices.Clone(f.Sites), func(s FeedSite) bool { return !s.Gets(anchor.Backup) })
	return len(getting) > 0 && !slices.ContainsFunc(getting, func(s FeedSite) bool { return s.Site != site })
}

func (c *Channel) explainFeeds() {
	if c.Feeds == nil {
		return
	}
	for _, why := range c.Feeds.troubles() {
		switch c.State {
		case OK, Starting:
			c.worsen(Degraded, "%s", why)
		case Degraded, Gap, OffAir:
			c.Reason += "; " + why
		}
	}
}

// text is the part of a channel's history that is about its anchors.
func (f *Feeds) text() string {
	if f == nil {
		return ""
	}
	heading := fmt.Sprintf("The %s input is active", f.Active)
	if f.Since != 0 {
		heading += fmt.Sprint(", since slot ", f.Since)
	}
	if f.Pinned != "" {
		heading += fmt.Sprintf(". The %s is pinned", f.Pinned)
	}
	lines := [][]any{{""}, {heading}}
	for _, in := range f.Inputs {
		for _, a := range in.Anchors[max(len(in.Anchors)-shownAnchors, 0):] {
			lines = append(lines, []any{fmt.Sprintf("  %s: offset %d from %s", in.Input, a.Offset, slotOrStart(a.From))})
		}
	}
	for _, s := range f.Sites {
		for _, in := range s.Standings {
			line := fmt.Sprintf("  %s at %s: %s", in.Input, s.Site, in.Standing)
			if in.Delay >= time.Second/2 {
				line += fmt.Sprintf(", %v behind the others", in.Delay.Round(time.Second/10))
			}
			lines = append(lines, []any{line})
		}
	}
	return table(lines)
}

func slotOrStart(n timeline.Slot) string {
	if n == 0 {
		return "the start"
	}
	return fmt.Sprint("slot ", n)
}
