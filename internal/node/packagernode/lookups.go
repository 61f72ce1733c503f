package packagernode

import (
	"context"
	"time"

	"lockstep/internal/control/lookup"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
)

// readEndWithin is how long the archives have to say where an archived channel ended.
const readEndWithin = 2 * time.Second

// newLookups returns the cache of channels outside the packager's share.
func (n *node) newLookups() *lookup.Cache {
	directory := n.options.Control.Directory(n.archive.Own())
	return lookup.New(lookup.Options{
		Ask: directory.Ask, Changed: n.reconfigure, ShareCatalog: n.options.Control.Catalog,
		Read: func(ctx context.Context, record *state.Channel, current bool) (*config.Channel, error) {
			ch, err := directory.Read(record)
			if err != nil {
				return nil, err
			}
			if mayBeArchived(ch, current, timeline.Now().Wall.Add(-n.config.Current().Retention)) {
				n.takeRecordedEnd(ctx, ch)
			}
			return ch, nil
		},
		InUse: func(name string) (inUse bool) {
			n.follower.do(func(core *packager.Packager, _ timeline.Instant) { inUse = core.Follows(name) })
			return inUse
		},
	})
}

// mayBeArchived reports whether a channel is archived, or may have been since an old record of it was made. A current record
// is believed, since the stores keep a channel for as long as the archives lack any of it, though those may have its end.
func mayBeArchived(ch *config.Channel, current bool, freedBefore time.Time) bool {
	return ch.Archived || !current && ch.End <= ch.SlotAt(freedBefore)
}

// takeRecordedEnd gives such a channel the end that its stores decided, if an archive has a note of that. It differs from
// the plan's only if they had missed a change.
func (n *node) takeRecordedEnd(ctx context.Context, ch *config.Channel) {
	ctx, cancel := context.WithTimeout(ctx, readEndWithin)
	defer cancel()
	end, noted := n.archive.DecidedEnd(ctx, ch)
	if noted {
		ch.End, ch.Archived = end, true
	}
}

// withLookups widens a new share by the channels that have been looked up. It needs the core's lock.
func (n *node) withLookups(core *packager.Packager, share *config.Cluster) *config.Cluster {
	if n.lookups == nil {
		return share
	}
	for _, ch := range n.shared {
		if share.Channel(ch.Name) == nil && core.Follows(ch.Name) {
			n.lookups.Keep(ch)
		}
	}
	n.shared = share.Channels
	return share.Also(n.lookups.Channel)
}
