package watch

import (
	"context"
	"fmt"
	"os"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// reachAll fails unless every store and packager answers, so that a wrong address does not waste a run.
func (w *watcher) reachAll(ctx context.Context) error {
	for i, node := range w.cluster.Nodes {
		if node.Role != layout.Store && node.Role != layout.Packager {
			continue
		}
		e := record.Exchange{Node: int32(i)}
		if w.get(ctx, w.others, &e, "/healthz"); e.Status == 0 {
			return fmt.Errorf("%s does not answer:%s", node.Name, e.Problem)
		}
	}
	return nil
}

// probe notes each time that a node answers, with any status, after it did not.
func (w *watcher) probe(ctx context.Context, node int32) {
	for answered := true; sleep(ctx, 100*time.Millisecond); {
		e := record.Exchange{Node: node}
		brief, cancel := context.WithTimeout(ctx, time.Second)
		w.get(brief, w.others, &e, "/healthz")
		cancel()
		if e.Status != 0 && !answered {
			w.out.Add(func(r *record.Record) { r.Returns = append(r.Returns, record.Return{Node: node, At: e.Got()}) })
		}
		answered = e.Status != 0
	}
}

// measureLoad notes how busy this machine is, so that lateness can be read beside it.
func (w *watcher) measureLoad(ctx context.Context) {
	const step = 50
	for ctx.Err() == nil {
		load := record.Load{At: w.now()}
		for before := load.At; before < load.At+1000 && sleep(ctx, step*time.Millisecond); before = w.now() {
			load.Stall = max(load.Stall, w.now()-before-step)
			load.Runnable = max(load.Runnable, runnable())
		}
		w.out.Add(func(r *record.Record) { r.Loads = append(r.Loads, load) })
	}
}

// runnable is 0 where the system does not tell.
func runnable() (threads int32) {
	text, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(text), "%f %f %f %d/", &average, &average, &average, &threads)
	return threads
}
