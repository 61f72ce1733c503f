package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/repair"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const heldUp = "mending is held up and is retried"

// fill sees to all that keeps the chain from counting as a copy, as fast as the pace allows.
func (d *channelWorker) fill(ctx context.Context) {
	chain, repairer := &d.recorder.Chain, d.repairer
	repairer.Wanted = d.wantedFrom
	filler := &repair.Filler{Repairer: repairer, Chain: chain}
	for pause, failures := d.untilNextLook(), 0; sleep(ctx, pause); {
		var (
			more bool
			err  error
		)
		if extent, known := chain.Extent(); known && min(extent.Unchecked, extent.Filled) != config.Forever {
			d.turn(ctx, d.repairing, func(ch *config.Channel) {
				if more, err = repairer.Check(ctx, ch, chain); more || extent.Filled == config.Forever {
					return
				}
				unwanted, _ := d.cutoff(ch) // but for what is held
				var obstacle error
				more, obstacle = filler.Step(ctx, ch, unwanted)
				err = errors.Join(err, obstacle)
			})
		}
		if ctx.Err() != nil {
			return
		}
		if pause = 0; more {
			continue
		}
		d.grumble(heldUp, err)
		d.mu.Lock()
		d.obstacle = err
		d.mu.Unlock()
		if err != nil {
			pause, failures = backoff(failures, d.spanTime()), failures+1
		} else {
			pause, failures = d.untilNextLook(), 0
		}
	}
}

// follow checks what is recorded beyond the holes, so that full stores need not wait for those to be filled. Live
// depends on it, so it does not queue behind repairing.
func (d *channelWorker) follow(ctx context.Context) {
	repairer := d.repairer
	repairer.Wanted = d.wantedFrom
	follower := &repair.Follower{Repairer: repairer}
	for pause := d.untilNextLook(); sleep(ctx, pause); {
		var more bool
		if extent, known := d.recorder.Extent(); known && extent.Filled != config.Forever {
			d.turn(ctx, d.recording, func(ch *config.Channel) { more = follower.Step(ctx, ch, extent) })
		} else {
			follower.Run = repair.Run{}
		}
		d.mu.Lock()
		d.recent = follower.Run
		d.mu.Unlock()
		if pause = 0; !more {
			pause = d.untilNextLook()
		}
	}
}

func (d *channelWorker) recentRun() repair.Run {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.recent
}

// scrub takes a step a span over what lies before the holes, however long those take to fill.
func (d *channelWorker) scrub(ctx context.Context) {
	scrub, warden, gleaner := &repair.Scrub{Repairer: d.repairer}, &repair.Warden{Repairer: d.repairer}, &repair.Gleaner{Repairer: d.repairer}
	onlooker := &repair.Onlooker{Repairer: d.repairer}
	for stepAt := timeline.Mono() + rand.N(d.spanTime()); sleep(ctx, timeline.OnBeat(max(stepAt-timeline.Mono(), 1), d.beat())); {
		stepAt = max(stepAt, timeline.Mono()-d.lookEvery()) + d.spanTime()
		extent, known := d.recorder.Extent()
		if !known {
			continue
		}
		var err error
		d.turn(ctx, d.repairing, func(ch *config.Channel) {
			err = errors.Join(
				scrub.Step(ctx, ch, min(extent.End, extent.Filled, ch.End)),
				warden.Step(ctx, ch),
				gleaner.Step(ctx, ch, d.wantedFrom(ch), scrub.Oldest()),
			)
		})
		// It may wait for a silent region, so it takes none of the budget.
		err = errors.Join(err, onlooker.Step(ctx, d.channel.Load(), d.config.Current().Regions))
		if ctx.Err() != nil {
			return
		}
		findings := scrub.Findings()
		findings.Hole = cmp.Or(warden.Hole(), findings.Hole)
		d.grumble(heldUp, err)
		d.grumble("recordings are missing", findings.Hole)
		d.grumble("archives disagree", findings.Disagreement)
		d.mu.Lock()
		d.setback, d.findings = err, findings
		d.mu.Unlock()
	}
}

// wantedFrom returns the oldest slot that is worth copying. It is never below cutoff, so nothing is copied
// only to be deleted.
func (d *channelWorker) wantedFrom(ch *config.Channel) timeline.Slot {
	return expire.Reach(ch, d.span, d.vouchesFor, time.Now())
}

func (d *channelWorker) grumble(message string, err error) {
	if err != nil {
		d.complain(message, fmt.Errorf("%s: %w", d.channel.Load().Name, err))
	}
}
