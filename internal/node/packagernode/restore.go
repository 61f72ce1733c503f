package packagernode

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/origin"
	"lockstep/internal/plan/config"
)

const (
	restoreEvery   = time.Second
	restoreWithin  = time.Minute
	restoredAtOnce = 16
	// lastPeriodWithin lets a read pass a hung archive and a silent region.
	lastPeriodWithin = 1500 * time.Millisecond
	// restoreSlots is how far back the start of an ended channel's last DASH Period is looked for, if no archive has a note of it.
	restoreSlots = 10_000
)

// keepRestoring lists ended channels from the archives when the stores no longer can.
func (n *node) keepRestoring(ctx context.Context) {
	var underWay sync.Map // by name
	var restoring errgroup.Group
	restoring.SetLimit(restoredAtOnce)
	ticker := time.NewTicker(restoreEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		var unlisted, overdue []*config.Channel
		n.follower.do(func(core *packager.Packager, now timeline.Instant) {
			unlisted, overdue = core.Unlisted(), core.EndsOverdue(now)
		})
		for i, ch := range slices.Concat(unlisted, overdue) {
			_, begun := underWay.LoadOrStore(ch.Name, nil)
			if begun {
				continue
			}
			restoring.Go(func() error {
				defer underWay.Delete(ch.Name)
				if i >= len(unlisted) {
					n.askArchivesForEnd(ctx, ch)
					return nil
				}
				err := n.restore(ctx, ch)
				if err != nil {
					n.follower.complaints.Add("an ended channel cannot be listed from the archives", "channel", ch.Name, "error", err)
				}
				return nil
			})
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-n.restoreNow:
		}
	}
	_ = restoring.Wait() // none returns an error
}

func (n *node) askArchivesForEnd(ctx context.Context, ch *config.Channel) {
	ctx, cancel := context.WithTimeout(ctx, readEndWithin)
	defer cancel()
	end, noted := n.archive.DecidedEnd(ctx, ch)
	if noted {
		n.follower.do(func(core *packager.Packager, _ timeline.Instant) { core.RecordedEnd(ch, end) })
	}
}

// restoreSoon is for a channel that a viewer is waiting for.
func (n *node) restoreSoon() {
	select {
	case n.restoreNow <- struct{}{}:
	default:
	}
}

func (n *node) restore(ctx context.Context, ch *config.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, restoreWithin)
	defer cancel()
	history, window := forOrigin{n}, ch.Slots(n.config.Current().Window)
	needed := max(ch.First, ch.End-window-ch.LeadIn())
	from := max(ch.First, ch.End-ch.Slots(restoreSlots), n.archive.KeptFrom(ch))
	noted := n.lastPeriod(ctx, ch)
	from = max(from, ch.SegmentStart(noted.Below-1))
	rows, err := history.Rows(ctx, ch, min(from, needed), ch.End)
	if err != nil && from < needed {
		rows, err = history.Rows(ctx, ch, needed, ch.End) // older ones may be lost
	}
	if errors.Is(err, origin.ErrExpired) {
		n.follower.do(func(core *packager.Packager, _ timeline.Instant) { core.Expire(ch) })
		return nil
	}
	if errors.Is(err, reader.ErrNotArchived) {
		n.follower.do(func(core *packager.Packager, now timeline.Instant) {
			core.MissEnd(ch)
			core.Flush(now)
		})
	}
	if err != nil {
		return err
	}
	var inits outcome.Inits
	last := rows[max(0, len(rows)-int(window)):]
	for name, lacks := inits.Lacks(last...); lacks; name, lacks = inits.Lacks(last...) {
		segment, err := history.ArchivedInit(ctx, ch, name)
		if err != nil || len(segment) == 0 {
			return err
		}
		inits = inits.With(name, segment)
	}
	inits, err = withRecordsOfPeriod(inits, rows[:min(len(rows)-len(last)+1, len(rows))], func(name outcome.InitName) ([]byte, error) {
		return history.ArchivedInit(ctx, ch, name)
	})
	if err != nil {
		return err
	}
	for track := range ch.Tracks {
		if ch.External && ch.Tracks[track].Kind != config.Text && len(rows) > 0 && !rows[len(rows)-1].Tracks[track].Marks.Has(outcome.Unfed) {
			_ = n.restoreFirstInit(ctx, ch, outcome.InitName{Track: track}) // keepFirstInits tries again
		}
	}
	n.follower.do(func(core *packager.Packager, now timeline.Instant) {
		core.Restore(ch, rows, inits, noted)
		core.Flush(now)
	})
	return nil
}

// lastPeriod returns the archives' note of a channel's last Period, or zero. Releases before 0.6.0 wrote none, so it waits
// for no silent region for long.
func (n *node) lastPeriod(ctx context.Context, ch *config.Channel) outcome.Bookmark {
	ctx, cancel := context.WithTimeout(ctx, lastPeriodWithin)
	defer cancel()
	noted, err := n.archive.LastPeriod(ctx, ch)
	if err != nil {
		return outcome.Bookmark{}
	}
	return noted
}

// withRecordsOfPeriod adds the presentation records that tell where the last row's DASH Period starts.
func withRecordsOfPeriod(inits outcome.Inits, rows []outcome.Row, read func(outcome.InitName) ([]byte, error)) (outcome.Inits, error) {
	for i := len(rows) - 2; i >= 0 && !rows[i].HasGap(); i-- {
		name := rows[i].RecordName()
		if !name.Digest.IsZero() && inits[name] == nil {
			coded, err := read(name)
			if errors.Is(err, origin.ErrNoInit) || errors.Is(err, origin.ErrExpired) {
				break
			}
			if err != nil {
				return nil, err
			}
			inits = inits.With(name, coded)
		}
		if !manifest.SameSetup(rows[i], rows[i+1], inits, manifest.AsRecorded) {
			break
		}
	}
	return inits, nil
}

// keepFirstInits reads from the archives the init segments that slates and gaps are modelled on, so that
// every region describes them alike, and none waits for an archive to serve one.
func (n *node) keepFirstInits(ctx context.Context) {
	failedAt := map[string]time.Duration{} // by channel
	timeline.Every(ctx, restoreEvery, func() {
		var lacking map[*config.Channel][]outcome.InitName
		n.follower.do(func(core *packager.Packager, _ timeline.Instant) { lacking = core.ArchivedFirstInits() })
		maps.DeleteFunc(failedAt, func(_ string, at time.Duration) bool { return timeline.Mono()-at > restoreWithin })
		for ch, names := range lacking {
			if _, failed := failedAt[ch.Name]; failed {
				continue
			}
			for _, name := range names {
				if err := n.restoreFirstInit(ctx, ch, name); err != nil {
					failedAt[ch.Name] = timeline.Mono()
				}
			}
		}
	})
}

func (n *node) restoreFirstInit(ctx context.Context, ch *config.Channel, name outcome.InitName) error {
	ctx, cancel := context.WithTimeout(ctx, restoreWithin)
	defer cancel()
	segment, err := n.archive.Init(ctx, ch, name)
	if err == nil {
		n.follower.do(func(core *packager.Packager, _ timeline.Instant) { core.RestoreFirstInit(ch, name, segment) })
	}
	return err
}
