package drill

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill/scenario"
)

// needsOwnFiles are the faults of nodes that work on the folder of a drill's own cluster.
var needsOwnFiles = []scenario.Action{scenario.FullDisk, scenario.Misconfigure, scenario.OldDisk}

// BreakOwn does the steps that hit one machine's nodes, each at its time after start. Every machine works from the same
// timetable, so nobody need reach any of them during a drill. It returns when the last step is undone, which is at once if ctx ends.
func BreakOwn(ctx context.Context, c *config.Cluster, own local.Processes, steps []scenario.Step, start time.Time, log *slog.Logger) {
	st := &stage{fail: func(err error) {
		if err != nil {
			log.Error("the drill did not go as written", "cause", err)
		}
	}}
	d := &director{stage: st, harm: harm{cluster: c}, start: start}
	var all sync.WaitGroup
	for _, p := range own {
		a := &actor{Process: p, stage: st}
		for _, step := range steps {
			switch {
			case !step.Hits(p.Name) || isRemote(step):
			case slices.Contains(needsOwnFiles, step.Do):
				log.Warn("a fault is left to you", "fault", step.String(), "at", start.Add(step.At))
			default:
				all.Go(func() { d.breakOnTime(ctx, step, a, log) })
			}
		}
	}
	all.Wait()
}

func (d *director) breakOnTime(ctx context.Context, step scenario.Step, a *actor, log *slog.Logger) {
	if !d.await(ctx, step.At) {
		return
	}
	log.Info("started a fault", "node", a.Name, "fault", step.String())
	undo := d.breakNode(step, a, "")
	d.await(ctx, step.At+step.For)
	undo()
}
