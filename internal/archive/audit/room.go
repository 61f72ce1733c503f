package audit

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/plan/config"
)

var errUnconfirmed = errors.New("nothing is deleted to make room until stores at two sites confirm this cluster file")

// putInForce records the cluster file's retentions and holds, of only some channels if any are given, and makes room
// for that if it must and the file is confirmed: a stale one may lack a hold.
// Damaged terms can only be replaced whole, since the other channels' holds are not known.
func putInForce(ctx context.Context, store blob.Store, c ownership.Claim, cluster *config.Cluster, region config.Region, confirmed expire.Leave, only ...*config.Channel) error {
	recorded, err := c.Record(ctx, store)
	if damaged := errors.Is(err, object.ErrDamaged); damaged && len(only) > 0 {
		return fmt.Errorf("%w, with no --channel", err)
	} else if err != nil && !damaged {
		return err
	}
	wanted, channels, now := recorded, cluster.Channels, time.Now()
	if len(only) == 0 {
		wanted.Channels, wanted.TermsRevision = recorded.Channels.Wanted(cluster, region), recorded.TermsRevision.Overruling(now)
		wanted.Confirmed = recorded.Confirmed.Renewed(now, ownership.Everything)
	} else { // the other channels' terms may be a backup's, so the revision stays
		wanted.Channels, channels = recorded.Channels.WantedFor(only, region), only
		for _, ch := range only {
			wanted.Confirmed = wanted.Confirmed.Renewed(now, ch.Name)
		}
	}
	for {
		err := ownership.SetTerms(ctx, store, wanted)
		if err == nil && len(only) == 0 {
			err = c.SetRetention(ctx, store, ownership.Retention{InForce: region.Archive.Retention}, recorded.OwnRevision.Overruling(now))
		}
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		if !confirmed(ctx) {
			return fmt.Errorf("%w, and %w", err, errUnconfirmed)
		}
		if made, failed := makeRoom(ctx, store, cluster, region, channels); !made {
			return errors.Join(fmt.Errorf("%w, and nothing is old enough to delete", err), failed)
		}
	}
}

// makeRoom deletes a batch of each channel that has passed the retention which an operator is confirming, for a disk
// that is too full to record that. It reports whether it deleted anything. Age counts back from the newest
// recording, if that is earlier than the clock.
func makeRoom(ctx context.Context, store blob.Store, cluster *config.Cluster, region config.Region, channels []*config.Channel) (made bool, failed error) {
	own, heads, now := &reader.Reader{Reader: store}, map[*config.Channel]*object.Index{}, ownership.Outlook{Host: time.Now()}
	for _, ch := range channels {
		head, err := own.Newest(ctx, ch)
		if failed = errors.Join(failed, err); head == nil {
			continue
		}
		if heads[ch] = head; ch.Start(head.To).After(now.Newest) {
			now.Newest = ch.Start(head.To)
		}
	}
	for ch, head := range heads {
		cutoff := expire.Reach(ch, cluster.ArchiveSpan, ch.RetentionIn(region), now.Present())
		deleted, err := expire.Below(ctx, store, ch, cutoff, object.HeldBy(ch, cluster.ArchiveSpan, ch.Holds), head, func(context.Context) bool { return true })
		made = made || deleted.Any()
		failed = errors.Join(failed, err)
	}
	return made, failed
}
