package apply

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// checkOutgoing refuses to take a channel from a store that went on voting after its time, because its
// successor came late or has not come. It refuses too if too few archives have the store's slots. The files
// cannot show either, so the store is asked. One that does not answer may go: a dead store must be removable.
func (c *Change) checkOutgoing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, spreadWithin)
	defer cancel()
	running, next := c.Running.Cluster(), c.Next.Cluster()
	var asking errgroup.Group
	for _, s := range running.Stores() {
		lost := lostChannels(running, next, s)
		if len(lost) == 0 {
			continue
		}
		asking.Go(func() error {
			status, _ := storenode.NewClient(c.creds, s).Status(ctx) // empty if it does not answer
			return cmp.Or(refuseOutgoing(status.Status, lost), refuseUnarchived(running, s, status.Status, lost))
		})
	}
	return asking.Wait()
}

// lostChannels returns those that stay in the file, and in which a store no longer has any tenure.
func lostChannels(running, next *config.Cluster, s config.Store) (names []string) {
	serves := func(c *config.Cluster, ch *config.Channel) bool {
		return ch != nil && slices.ContainsFunc(c.Lineage(s.Site, ch), func(t config.Tenure) bool { return t.Store == s.Name })
	}
	for _, was := range running.ShareOf(s.Name).Channels {
		if is := next.Channel(was.Name); is != nil && serves(running, was) && !serves(next, is) {
			names = append(names, was.Name)
		}
	}
	return names
}

func refuseOutgoing(status store.Status, lost []string) error {
	for _, ch := range status.Channels {
		if ch.Outgoing && slices.Contains(lost, ch.Name) {
			return fmt.Errorf("store %s has been voting on channel %s in place of its successor; start that one, and leave the move in the file for the retention after it takes over", status.Name, ch.Name)
		}
	}
	return nil
}

func refuseUnarchived(running *config.Cluster, s config.Store, status store.Status, lost []string) error {
	for _, ch := range status.Channels {
		if !slices.Contains(lost, ch.Name) {
			continue
		}
		for _, t := range running.Tenures(s.Site, running.Channel(ch.Name)) {
			if from, to := max(t.From, ch.Archived-ch.ArchiveLead), min(t.To, ch.Top); t.Store == s.Name && from < to {
				return fmt.Errorf("store %s has the slots %d to %d of channel %s, which too few archives have yet; let the archives catch up first", s.Name, from, to-1, ch.Name)
			}
		}
	}
	return nil
}
