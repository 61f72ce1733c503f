package watch

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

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
		idle, all := ticks()
		for before := load.At; before < load.At+1000 && sleep(ctx, step*time.Millisecond); before = w.now() {
			load.Stall = max(load.Stall, w.now()-before-step)
		}
		idleNow, allNow := ticks()
		load.Busy = int32(100 - 100*(idleNow-idle)/max(1, allNow-all))
		w.out.Add(func(r *record.Record) { r.Loads = append(r.Loads, load) })
	}
}

// ticks returns how long this process's cores have been idle, and have existed. Time that the host steals is not idle.
func ticks() (idle, all int64) {
	var mine unix.CPUSet
	_ = unix.SchedGetaffinity(0, &mine) // where the system does not tell, the figures stay 0
	text, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		var core int
		var t [8]int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &t[0], &t[1], &t[2], &t[3], &t[4], &t[5], &t[6], &t[7])
		if err == nil && !strings.HasPrefix(line, "cpu ") && mine.IsSet(core) {
			idle, all = idle+t[3]+t[4], all+t[0]+t[1]+t[2]+t[3]+t[4]+t[5]+t[6]+t[7]
		}
	}
	return idle, all
}
