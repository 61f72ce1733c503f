package archive

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	eraseEvery = time.Second
	// settleTime is how long after a takedown a write that began before it may still land: see record.Withholding.
	// Twice the bound allows for the region's other packagers, which may have heard later.
	settleTime = 2 * record.StallTimeout
)

// erasure is how far this session has come with one takedown.
type erasure struct {
	began, next time.Duration // by timeline.Mono
	done        bool
}

// Erased returns the takedowns of this packager's channels of which its region's archive has nothing left.
func (a *Archive) Erased() config.Takedowns {
	t := a.session.Load()
	if t == nil {
		return nil
	}
	return *t.erased.Load()
}

// erase carries out the takedowns of the channels that this packager looks after. Each is marked, erased at once, and
// gone over again after settleTime. Only a pass that then finds nothing is noted in the archive as the last.
func (t *session) erase(ctx context.Context) {
	erasures := map[config.Takedown]*erasure{}
	for timeline.Sleep(ctx, eraseEvery) {
		for _, takedown := range t.config.Takedowns() {
			d, e := (*t.channelWorkers.Load())[takedown.Channel], erasures[takedown]
			if e != nil && (e.done || timeline.Mono() < e.next) || d == nil && !t.archived.Has(takedown.Channel) {
				continue
			}
			if e == nil {
				e = &erasure{began: timeline.Mono()}
				erasures[takedown] = e
			}
			ch, err := t.channelOf(ctx, takedown.Channel, d)
			if err == nil {
				withinBudget(ctx, t.repairing, ch, func() { err = t.erasePass(ctx, ch, takedown, e) })
			}
			if e.done {
				t.erased.Store(new(t.erased.Load().With(takedown)))
			}
			if err != nil && ctx.Err() == nil {
				e.next = timeline.Mono() + maxBackoff
				t.counts.failedDeletes.Add(1)
				t.complain("deleting failed and is retried", fmt.Errorf("a takedown of %s: %w", takedown.Channel, err))
			}
		}
	}
}

// channelOf returns a worker's channel, or with no worker an archived one.
func (t *session) channelOf(ctx context.Context, name string, d *channelWorker) (*config.Channel, error) {
	if d != nil {
		return d.asDecided(d.channel.Load()), nil
	}
	ch, _, err := t.findArchived(ctx, name)
	return ch, err
}

func (t *session) erasePass(ctx context.Context, ch *config.Channel, takedown config.Takedown, e *erasure) (err error) {
	c, store := t.writer.Claim, t.writer.Store
	noting, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	if err := ownership.MarkTakedown(noting, store, takedown); err != nil {
		return err
	}
	if err := t.eraseLate(ctx, ch, takedown); err != nil {
		return err
	}
	if !t.rolledBack.Load() { // a backup that is copied in brings the bytes back, and leaves the note
		if e.done, err = c.Erased(noting, store, takedown); e.done || err != nil {
			return err
		}
	}
	settled := timeline.Mono()-e.began >= settleTime
	objects, err := t.repairer.Erase(ctx, ch, takedown)
	if from, to := takedown.Slots(ch); objects > 0 {
		t.log.Info("archive: erased recordings that were taken down", "channel", ch.Name, "from", ch.Start(from).UTC(), "to", ch.Start(to).UTC(), "objects", objects)
	}
	if e.next = e.began + settleTime; err != nil || !settled || objects > 0 {
		return err
	}
	err = c.SetErased(ctx, store, takedown)
	e.done = err == nil
	return err
}
