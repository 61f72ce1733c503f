package config

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// maxRemovals bounds the list that travels with a cluster file.
const maxRemovals = 10_000

// Removal is what is remembered of a channel that has left the cluster file. Stores still know the channel, so it
// may come back only in ways that they can tell: a file that was cut short can be put right, and no other does harm.
type Removal struct {
	Name        string    `json:"name"`
	Fingerprint uint64    `json:"fingerprint"`
	Start       time.Time `json:"start"`
	// End is 0 if the channel had not started.
	End timeline.Slot `json:"end,omitempty"`
	// Carried is a digest of its tracks, slate, changes and kind of encoder, on which its recording's entries depend.
	Carried uint64 `json:"carried"`
	// Stores are those of its last slot or, if it had not started, its first voters.
	Stores VoterSet `json:"stores"`
}

// Removals returns those that count once old has given way to next: some of the earlier ones, and then the new.
func Removals(old, next *Cluster, now time.Time, earlier []Removal) []Removal {
	old, next = old.placedCopy(), next.placedCopy()
	all := slices.DeleteFunc(slices.Clone(earlier), func(r Removal) bool { return r.isVoid(next, now) })
	for _, was := range old.Channels {
		if is := next.Channel(was.Name); is != nil && is.Fingerprint() == was.Fingerprint() {
			continue
		}
		r := Removal{Name: was.Name, Fingerprint: was.Fingerprint(), Start: was.Start(was.First), Carried: was.carried()}
		r.Stores = old.FirstVoters(was)
		if was.First < was.SlotFrom(now.Add(MinNotice)) {
			r.End, r.Stores = was.End, old.linedUp(was, was.End-1)
		}
		all = append(all, r)
	}
	return all[max(0, len(all)-maxRemovals):]
}

// isVoid reports whether the channel is back in the file, or never started and no longer can.
func (r Removal) isVoid(c *Cluster, now time.Time) bool {
	is := c.Channel(r.Name)
	return is != nil && is.Fingerprint() == r.Fingerprint || r.End == 0 && r.Start.Before(now)
}

// JoinRemovals returns those of some lists that count under a file, each once. Of two words on one channel, that it had
// started stands, and otherwise the later list's.
func JoinRemovals(c *Cluster, now time.Time, lists ...[]Removal) (all []Removal) {
	at := map[uint64]int{} // a fingerprint covers the name
	for _, r := range slices.Concat(lists...) {
		switch i, listed := at[r.Fingerprint]; {
		case r.isVoid(c, now):
		case !listed:
			at[r.Fingerprint], all = len(all), append(all, r)
		case r.End != 0 || all[i].End == 0:
			all[i] = r
		}
	}
	return all[max(0, len(all)-maxRemovals):]
}

// carried is kept on disk, so its input is a released format. Fields that tracks have gained since are no part of it.
func (ch *Channel) carried() uint64 {
	var tracks, changes []string
	for _, t := range ch.Tracks {
		tracks = append(tracks, fmt.Sprintf("{%s %s %v %d %d %d %s %d %d {%s %s %s %d}}",
			t.Name, t.Kind, t.Grid, t.Bitrate, t.Width, t.Height, t.Codec, t.From, t.Until, t.Language, t.Role, t.Captions, t.PeakBitrate))
	}
	for _, c := range ch.Changes {
		changes = append(changes, fmt.Sprintf("{%d %t %v}", c.From, c.Slate, c.Bitrates))
	}
	return xxh3.HashString(fmt.Sprint(tracks, ch.Slate, changes, ch.External))
}

// linedUp returns the stores that have a channel in slot n, or would have had it.
func (c *Cluster) linedUp(ch *Channel, n timeline.Slot) (b VoterSet) {
	for site := range outcome.Site(outcome.Sites) {
		b[site] = c.Lineage(site, ch).At(n).Store
	}
	return b
}

// checkAdded judges a channel that the old file lacks, or has with another timeline.
func (c change) checkAdded(is *Channel) error {
	for _, r := range c.removed[is.Name] {
		switch same := r.Fingerprint == is.Fingerprint(); {
		case r.End != 0 && (!same || r.End != is.End || r.Carried != is.carried()):
			return errors.New("a channel of that name has ended and been removed, and stores and archives still know it; choose a new name, or put it back as it was")
		case r.End != 0 && r.Stores != c.next.linedUp(is, is.End-1):
			return errors.New("it cannot be put back, since its stores have changed")
		case r.End != 0:
			return nil
		case same && r.Stores != c.next.linedUp(is, is.First):
			// Its earlier voters may not have heard that it was removed, and would decide the same slots.
			return errors.New("it has been in the file before, and its stores have changed; give it another `start` or name")
		}
	}
	if other := c.recordedAlike(is.Name); other != "" {
		return fmt.Errorf("archives still have channel %s, whose name differs only in letter case and may name the same folder; choose a new name", other)
	}
	if is.First < is.SlotFrom(c.horizon) {
		return c.tooSoon("start")
	}
	return nil
}

// recordedAlike returns a channel that has started, and whose name differs from the given one only in letter case, or "".
func (c change) recordedAlike(name string) string {
	alike := func(other string) bool {
		return len(other) == len(name) && other != name && strings.EqualFold(other, name)
	}
	for _, was := range c.old.Channels {
		if alike(was.Name) && was.First < was.SlotFrom(c.horizon) {
			return was.Name
		}
	}
	for other, removals := range c.removed {
		if alike(other) && slices.ContainsFunc(removals, func(r Removal) bool { return r.End != 0 }) {
			return other
		}
	}
	return ""
}
