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
		Ask: directory.Ask, Changed: n.reconfigure,
		Read: func(ctx context.Context, record *state.Channel) (*config.Channel, error) {
			ch, err := directory.Read(record)
			if err != nil || !ch.Archived {
				return ch, err
			}
			ctx, cancel := context.WithTimeout(ctx, readEndWithin)
			defer cancel()
			return ch.EndingAt(n.archive.DecidedEnd(ctx, ch)), nil
		},
		InUse: func(name string) (inUse bool) {
			n.follower.do(func(core *packager.Packager, _ timeline.Instant) { inUse = core.Follows(name) })
			return inUse
		},
	})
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
