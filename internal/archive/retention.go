package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// expireAtLeastEvery is how long retention leaves a channel alone.
const expireAtLeastEvery = time.Hour

// Witness says that a slot which ends at this time has been decided, on any channel.
func (a *Archive) Witness(end time.Time) {
	for known := a.newest.Load(); end.Unix() > known && !a.newest.CompareAndSwap(known, end.Unix()); {
		known = a.newest.Load()
	}
}

// keepTime serves a packager that follows nothing on air. Its region's other packagers record what is, so the newest
// index of such a channel shows a slot to be decided.
func (t *session) keepTime(ctx context.Context) {
	const idleSpans = 3
	for turn := 0; sleep(ctx, t.shortestSpan(t.config.Current())); turn++ {
		outlook, cluster, _ := t.outlook()
		if outlook.Host.Sub(outlook.Newest) < idleSpans*t.shortestSpan(cluster) {
			continue
		}
		later := slices.DeleteFunc(slices.Clone(cluster.Channels), func(ch *config.Channel) bool {
			return ch.Start(ch.First).After(outlook.Host) || ch.End != config.Forever && !ch.Start(ch.End).After(outlook.Newest)
		})
		if len(later) == 0 {
			continue
		}
		// The one that ends last tells most. Every other turn goes to the rest, in case it is not being fed.
		ch := slices.MaxFunc(later, func(a, b *config.Channel) int { return cmp.Compare(a.End, b.End) })
		if turn%2 == 1 {
			ch = later[turn/2%len(later)]
		}
		reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
		from, found, _ := t.writer.Own.Last(reading, object.Indexes(ch), object.MaxSlot) // a later turn tries again
		if cancel(); found {
			t.Witness(ch.Start(from))
		}
	}
}

// outlook also returns the cluster file that it speaks of, and the packager's region in it.
func (a *Archive) outlook() (ownership.Outlook, *config.Cluster, config.Region) {
	confirmed := a.confirmed() // before the file is read, or it might confirm a later one
	cluster := a.config.Current()
	region, _ := regionOf(cluster, a.packager)
	return ownership.Outlook{Wanted: region.Archive.Retention, Confirmed: confirmed, Host: time.Now(), Newest: time.Unix(a.newest.Load(), 0)}, cluster, region
}

// recorded is what an archive says about how long it keeps things.
type recorded struct {
	own      ownership.Retention
	channels ownership.AllTerms
}

func recordedIn(r ownership.Record) *recorded { return &recorded{r.Own, r.Channels} }

// obeys reports whether the record is just what a cluster file wants of a region, with nothing waiting.
func (r *recorded) obeys(cluster *config.Cluster, region config.Region) bool {
	return r != nil && r.own == (ownership.Retention{InForce: region.Archive.Retention}) && r.channels.Equal(r.channels.Wanted(cluster, region))
}

// keeps returns how long a region's archive keeps a channel, which is never less than this node's file says.
// Zero is for ever, and so is the answer for a record that has not been read.
func (r *recorded) keeps(cluster *config.Cluster, region config.Region, ch *config.Channel) time.Duration {
	if r == nil {
		return 0
	}
	return ownership.Longer(r.of(ch).InForce, inFile(cluster, ch).RetentionIn(region))
}

// keepsMore reports whether the record keeps anything that another does not.
func (r *recorded) keepsMore(other *recorded) bool {
	for _, named := range []ownership.AllTerms{r.channels, other.channels} {
		for name := range named {
			if r.channels.Of(name, r.own).KeepMore(other.channels.Of(name, other.own)) {
				return true
			}
		}
	}
	return ownership.Terms{Retention: r.own}.KeepMore(ownership.Terms{Retention: other.own})
}

func (r *recorded) of(ch *config.Channel) ownership.Terms { return r.channels.Of(ch.Name, r.own) }

// releasing returns the channels of which more may be deleted once a notice has run out.
func (r *recorded) releasing(cluster *config.Cluster) (names []string) {
	for name, terms := range r.channels {
		if terms.Waiting() && cluster.Channel(name) != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// loadRetention reads what the archive records, unless that is known. Without it the stores would be told that the
// cluster file's retention is in force, so it returns why it cannot if that would let them free more. Otherwise keepRetention complains.
func (t *session) loadRetention(ctx context.Context, cluster *config.Cluster) error {
	if t.retention.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	_, inForce, err := t.recall(ctx)
	if err == nil {
		t.retention.Store(recordedIn(inForce))
		return nil
	}
	for _, ch := range cluster.Channels {
		if keeps := t.owes(cluster, ch); keeps != 0 && keeps < wire.Lasting {
			return fmt.Errorf("its retention is not known: %w", err)
		}
	}
	return nil
}

// keepRetention reads the retention and holds that the archive records, and moves them towards what the cluster file
// wants. Once the two agree there is nothing to read until the next file, even if that wants the same:
// another packager may have recorded one that this one missed. But a blind claim waits for an operator's word.
func (t *session) keepRetention(ctx context.Context) error {
	file := t.config.Standing().Number
	if _, cluster, region := t.outlook(); t.retentionOf != nil && *t.retentionOf == file && t.retention.Load().obeys(cluster, region) && !t.sparesAny(cluster) {
		return nil
	}
	c, store := t.writer.Claim, t.writer.Store
	found, inForce, err := t.recall(ctx)
	if err != nil {
		return err
	}
	own, channels := inForce.Own, inForce.Channels
	outlook, cluster, region := t.outlook()
	next := &recorded{own.Next(outlook), channels.Next(own, cluster, region, outlook)}
	t.retention.Store(&recorded{own, channels}) // which stays in force if the disk is too full to take another
	if !next.channels.Equal(found.Channels) || found.TermsRevision < inForce.TermsRevision || !maps.Equal(found.Confirmed, inForce.Confirmed) {
		inForce.Channels, inForce.TermsRevision = next.channels, inForce.TermsRevision+1
		if err := ownership.SetTerms(ctx, store, inForce); err != nil {
			return err
		}
		t.remember(inForce)
		if waiting := next.releasing(cluster); len(waiting) > 0 {
			t.log.Warn("archive: the cluster file shortens a channel's retention or drops a hold; that waits for a day, or for lockstep archive confirm --retention", "channels", waiting)
		} else {
			t.log.Info("archive: channels' retention or holds have changed")
		}
	}
	if next.own != found.Own || found.OwnRevision < inForce.OwnRevision {
		inForce.Own, inForce.OwnRevision = next.own, inForce.OwnRevision+1
		if err := c.SetRetention(ctx, store, inForce.Own, inForce.OwnRevision); err != nil {
			return err
		}
		t.remember(inForce)
		if next.own.Pending != 0 {
			t.log.Warn("archive: the cluster file shortens the retention; that waits for a day, or for lockstep archive confirm --retention",
				"in_force", lasting(next.own.InForce), "pending", next.own.Pending, "due", next.own.Due)
		} else {
			t.log.Info("archive: the retention has changed", "in_force", lasting(next.own.InForce))
		}
	}
	t.retention.Store(next)
	t.retentionOf = &file
	return nil
}

func lasting(retention time.Duration) string {
	if retention == 0 {
		return "for ever"
	}
	return retention.String()
}

// inFile returns a cluster file's own entry for a channel, which may have newer terms than ch.
func inFile(cluster *config.Cluster, ch *config.Channel) *config.Channel {
	return cmp.Or(cluster.Channel(ch.Name), ch)
}

// keeps is recorded.keeps for this region.
func (t *session) keeps(cluster *config.Cluster, ch *config.Channel) time.Duration {
	region, _ := regionOf(cluster, t.packager)
	return t.retention.Load().keeps(cluster, region, ch)
}

// owes returns the retention that a channel is recorded, repaired and reported for. While a shorter one waits it is the old
// one, so that the stores free nothing that a change of mind would want. Until the record is read, it is the file's.
func (t *session) owes(cluster *config.Cluster, ch *config.Channel) time.Duration {
	if region, _ := regionOf(cluster, t.packager); t.retention.Load() == nil {
		return ch.RetentionIn(region)
	}
	return t.keeps(cluster, ch)
}

// before returns the start of the span that a retention reaches back to.
func (a *Archive) before(ch *config.Channel, retention time.Duration) timeline.Slot {
	outlook, _, _ := a.outlook()
	return expire.Reach(ch, a.span, retention, outlook.Present())
}

// cutoff returns the slot below which a channel's recordings may be deleted now, but for those that are
// held. Every rule on what must be kept belongs here.
func (t *session) cutoff(ch *config.Channel) (timeline.Slot, object.Held) {
	recorded := t.retention.Load()
	outlook, cluster, region := t.outlook()
	wanted := cluster.Channel(ch.Name)
	if recorded == nil || t.trouble.Load() != nil || wanted == nil {
		return ch.First, nil
	}
	terms := recorded.of(ch)
	outlook.Wanted = wanted.RetentionIn(region)
	held := object.HeldBy(ch, t.span, terms.HoldsOn(wanted))
	if spared := t.sparedBelow(ch, terms.Keeps(outlook)); spared > ch.First {
		held.Set(ch.First, spared, struct{}{})
	}
	return t.before(ch, terms.Keeps(outlook)), held
}

// Held reports whether holds, here or in another region, keep all the slots [from, to), which may be a channel's segments
// or its parts. It never waits.
func (a *Archive) Held(ch *config.Channel, from, to timeline.Slot) bool {
	cluster, abroad := a.config.Current(), a.recordedAbroad()
	var terms ownership.Terms
	add := func(r *recorded) {
		if r != nil {
			terms.Holds = append(terms.Holds, r.of(ch).Holds...)
		}
	}
	if t := a.session.Load(); t != nil {
		add(t.retention.Load())
	}
	for _, region := range cluster.Regions {
		add(abroad[region.Name])
	}
	return object.AllHeld(object.HeldBy(ch, a.span, terms.HoldsOn(inFile(cluster, ch))), from, to)
}

// KeptFrom returns the slot below which this region has let a channel go, or is about to, and no other
// keeps it longer, even under notice. Holds apart, that is. It never waits.
func (a *Archive) KeptFrom(ch *config.Channel) timeline.Slot {
	t, cluster := a.session.Load(), a.config.Current()
	if t == nil {
		return ch.First
	}
	longest, abroad := t.keeps(cluster, ch), a.recordedAbroad()
	for _, region := range cluster.Regions {
		if region.Name != t.region.Name {
			longest = ownership.Longer(longest, abroad[region.Name].keeps(cluster, region, ch))
		}
	}
	return a.before(ch, longest)
}

// expire applies the retention to the channel, when that is due.
func (d *channelWorker) expire(ctx context.Context, ch *config.Channel, head *object.Index) {
	now, retention := timeline.Mono(), d.keeps(d.config.Current(), ch)
	if d.expiredAt != 0 && now-d.expiredAt < min(max(retention/16, d.spanTime()), expireAtLeastEvery) {
		return
	}
	file := d.config.Current() // before the cutoff, which so comes from no earlier one
	cutoff, held := d.cutoff(ch)
	if !slices.Equal(held, d.expiredPast) || now-d.expiredAt >= expireAtLeastEvery {
		d.expiredBelow, d.expiredPast = 0, held // a hold may have lapsed, or a restore brought something back
	}
	// A channel worker deletes nothing that it vouches for. Under a shorter retention, that is for the next one.
	if cutoff = min(cutoff, d.before(ch, d.vouchesFor)); cutoff <= max(d.expiredBelow, ch.First) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	deleted, err := expire.Below(ctx, d.writer.Store, ch, cutoff, held, head, func(ctx context.Context) bool { return d.config.Reconfirm(ctx, file) })
	if err == nil && !deleted.More {
		err = d.expireLate(ctx, ch, cutoff, held, file)
	}
	if deleted.Any() {
		d.counts.expiredIndexes.Add(uint64(deleted.Indexes))
		d.log.Info("archive: deleted recordings", "channel", ch.Name, "from", ch.Start(deleted.From).UTC(), "to", ch.Start(deleted.To).UTC(), "retention", retention)
	}
	switch {
	case errors.Is(err, expire.ErrNoLeave): // the next turn goes by what is known then
	case err != nil:
		d.expiredAt = now
		d.counts.failedDeletes.Add(1)
		d.complain("deleting failed and is retried", fmt.Errorf("%s: %w", ch.Name, err))
	case !deleted.More:
		d.expiredAt, d.expiredBelow = now, min(cutoff, head.To-1)
		if head.To >= ch.End {
			d.expiredBelow = cutoff
		}
	}
}
