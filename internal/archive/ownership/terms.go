package ownership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/plan/config"
)

const termsKey = Dir + "/terms.json"

// Terms is what an archive records for a channel that has, or lately had, a retention or holds of its own.
type Terms struct {
	Retention
	Holds []KeptHold `json:"holds,omitempty"`
}

// KeptHold is a hold as an archive records it. One that leaves the cluster file gets the same notice as a
// shorter retention.
type KeptHold struct {
	config.Hold
	Lapses time.Time `json:"lapses,omitzero"`
}

// AllTerms is by channel. One that it lacks has the archive's own Retention and no holds.
type AllTerms map[string]Terms

// Of returns a channel's terms, given the archive's own retention.
func (all AllTerms) Of(channel string, own Retention) Terms {
	if terms, ok := all[channel]; ok {
		return terms
	}
	return Terms{Retention: own}
}

// Equal reports whether two records say the same.
func (all AllTerms) Equal(other AllTerms) bool {
	return maps.EqualFunc(all, other, func(a, b Terms) bool {
		return a.Retention == b.Retention && slices.Equal(a.Holds, b.Holds)
	})
}

// Wanted returns what takes the place of all if a cluster file is obeyed with no notice.
func (all AllTerms) Wanted(cluster *config.Cluster, region config.Region) AllTerms {
	wanted := all.ofRemoved(cluster)
	for _, ch := range cluster.Channels {
		if hasTerms(ch) {
			wanted[ch.Name] = termsInFile(ch, region)
		}
	}
	return wanted
}

// WantedFor is Wanted for some channels alone. The others, and the archive's own retention, keep their notice.
func (all AllTerms) WantedFor(channels []*config.Channel, region config.Region) AllTerms {
	wanted := AllTerms{}
	maps.Copy(wanted, all)
	for _, ch := range channels {
		wanted[ch.Name] = termsInFile(ch, region)
	}
	return wanted
}

func termsInFile(ch *config.Channel, region config.Region) Terms {
	return Terms{Retention{InForce: ch.RetentionIn(region)}, Terms{}.nextHolds(ch.Holds, Outlook{})}
}

// ofRemoved returns the terms of channels that have left the file. They stand, since the recordings stay and
// the channel may be put back.
func (all AllTerms) ofRemoved(cluster *config.Cluster) AllTerms {
	removed := AllTerms{}
	maps.Copy(removed, all)
	for _, ch := range cluster.Channels {
		delete(removed, ch.Name)
	}
	return removed
}

func hasTerms(ch *config.Channel) bool { return ch.ArchiveRetention != 0 || len(ch.Holds) > 0 }

// Next returns what the archive should record in place of all. own is its own retention, and o.Wanted the region's.
func (all AllTerms) Next(own Retention, cluster *config.Cluster, region config.Region, o Outlook) AllTerms {
	if !o.Confirmed {
		return all
	}
	next, ordinary := all.ofRemoved(cluster), own.Next(o)
	for _, ch := range cluster.Channels {
		if _, recorded := all[ch.Name]; !recorded && !hasTerms(ch) {
			continue
		}
		was := all.Of(ch.Name, own)
		o.Wanted = ch.RetentionIn(region)
		if is := (Terms{was.Next(o), was.nextHolds(ch.Holds, o)}); hasTerms(ch) || len(is.Holds) > 0 || is.Retention != ordinary {
			next[ch.Name] = is
		}
	}
	return next
}

func (t Terms) nextHolds(wanted []config.Hold, o Outlook) (next []KeptHold) {
	for _, hold := range wanted {
		next = append(next, KeptHold{Hold: hold})
	}
	for _, kept := range t.Holds {
		switch {
		case slices.ContainsFunc(wanted, kept.Within):
		case kept.Lapses.IsZero():
			next = append(next, KeptHold{kept.Hold, o.due()})
		case o.Present().Before(kept.Lapses):
			next = append(next, kept)
		}
	}
	return next
}

// Waiting reports whether a shorter retention, or the lapse of a hold, is yet to take effect.
func (t Terms) Waiting() bool {
	return t.Pending != 0 || slices.ContainsFunc(t.Holds, func(h KeptHold) bool { return !h.Lapses.IsZero() })
}

// HoldsOn returns all that must be kept of a channel: what the archive records, and what the file asks for.
func (t Terms) HoldsOn(ch *config.Channel) []config.Hold {
	holds := slices.Clone(ch.Holds)
	for _, kept := range t.Holds {
		holds = append(holds, kept.Hold)
	}
	return holds
}

// termsNote has no id: whatever claim an archive gets, keeping its holds is the safe choice.
type termsNote struct {
	Channels AllTerms `json:"channels"`
	Revision Revision `json:"revision,omitzero"`

	Confirmed Confirmations `json:"confirmed,omitempty"`
}

// ReadTerms returns what an archive has recorded. If that is damaged, nothing is known to be free to delete.
func ReadTerms(ctx context.Context, r blob.Reader) (AllTerms, error) {
	note, err := readTerms(ctx, r)
	return note.Channels, err
}

func readTerms(ctx context.Context, r blob.Reader) (note termsNote, err error) {
	switch err = readNote(ctx, r, termsKey, &note); {
	case errors.Is(err, blob.ErrNotFound):
		return termsNote{}, nil
	case errors.Is(err, object.ErrDamaged):
		return termsNote{}, fmt.Errorf("%w; nothing is deleted until lockstep archive confirm --retention", err)
	}
	return note, err
}

// SetTerms writes what a record says of the channels.
func SetTerms(ctx context.Context, store blob.Store, r Record) error {
	return writeNote(ctx, store.Replace, termsKey, termsNote{r.Channels, r.TermsRevision, r.Confirmed})
}
