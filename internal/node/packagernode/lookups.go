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
			if err != nil {
				return nil, err
			}
			n.takeRecordedEnd(ctx, ch)
			return ch, nil
		},
		InUse: func(name string) (inUse bool) {
			n.follower.do(func(core *packager.Packager, _ timeline.Instant) { inUse = core.Follows(name) })
			return inUse
		},
	})
}

// takeRecordedEnd gives a channel that is long over the end that its stores decided. That differs from the plan's only if they
// had missed a change. The record may be from before the channel was archived, which the archives' note then shows.
func (n *node) takeRecordedEnd(ctx context.Context, ch *config.Channel) {
	if !ch.Archived && ch.End > ch.SlotAt(time.Now().Add(-n.config.Current().Retention)) {
		return
	}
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
