package drill

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"lockstep/internal/media/timeline"

	"golang.org/x/sys/unix"
)

const (
	// meterEvery is how long a starved process can overdraw before it is stopped.
	meterEvery = 5 * time.Millisecond
	// savedUp is for how long an idle process keeps its unused share, as under a cgroup's quota.
	savedUp = 100 * time.Millisecond
	// spread is how many processors it may run on for each core, so that busy neighbours leave it its share.
	spread = 8

	shortestStall, longestStall = 50 * time.Millisecond, 500 * time.Millisecond
	// In a spell, a node runs and stops once in each round.
	shortestRound, longestRound = 20 * time.Millisecond, 180 * time.Millisecond
)

// starve holds the node to so many cores, by pausing it whenever it has used more than its share.
// That needs no privilege, and unlike busy neighbours it takes nothing from the other nodes.
func (a *actor) starve(cores float64) (undo func()) {
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	// On many processors it would overdraw so far in one go that it saw long pauses, which are easier to notice.
	var all unix.CPUSet
	a.stage.fail(unix.SchedGetaffinity(0, &all))
	confine(a.Pid(), someOf(all, int(math.Ceil(spread*cores))))
	go func() {
		defer close(done)
		var credit time.Duration
		var resume func()
		for at, used := time.Now(), processorTime(a.Pid()); timeline.Sleep(ctx, meterEvery); {
			now, total := time.Now(), processorTime(a.Pid())
			credit += time.Duration(cores*float64(now.Sub(at))) - max(0, total-used) // a restart sets it back
			credit, at, used = min(credit, time.Duration(cores*float64(savedUp))), now, total
			if credit < 0 && resume == nil {
				resume = a.hold(&a.paused)
			} else if credit >= 0 && resume != nil {
				resume()
				resume = nil
			}
		}
		if resume != nil {
			resume()
		}
	}()
	return func() {
		stop()
		<-done
		confine(a.Pid(), all)
	}
}

// timeSlice lets the node run for only a share of each savedUp, as a machine does that loses time to other tenants.
// Unlike a number of cores, that means the same under any load and on any machine.
func (a *actor) timeSlice(share float64) (undo func()) {
	running := time.Duration(share * float64(savedUp))
	return a.interrupt(func() (runs, stops time.Duration) { return running, savedUp - running })
}

// stall takes half of the node's time in irregular stalls. Nodes whose dice are alike stall together, as on one host.
func (a *actor) stall(dice *rand.Rand) (undo func()) {
	draw := func() time.Duration {
		return shortestStall + time.Duration(dice.Int64N(int64(longestStall-shortestStall)))
	}
	return a.interrupt(func() (runs, stops time.Duration) { return draw(), draw() })
}

// spell leaves the node a share of its time, in irregular rounds, on a machine of so many cores. So it both waits, and may have less than it needs.
func (a *actor) spell(share, cores float64, dice *rand.Rand) (undo func()) {
	feed := a.starve(share * cores)
	resume := a.interrupt(func() (runs, stops time.Duration) {
		round := shortestRound + time.Duration(dice.Int64N(int64(longestRound-shortestRound)))
		runs = time.Duration(share * float64(round))
		return runs, round - runs
	})
	return func() {
		resume()
		feed()
	}
}

// interrupt lets the node run and stops it by turns.
func (a *actor) interrupt(next func() (runs, stops time.Duration)) (undo func()) {
	ctx, stop := context.WithCancel(context.Background())
	var slicing sync.WaitGroup
	slicing.Go(func() {
		for runs, stops := next(); timeline.Sleep(ctx, runs); runs, stops = next() {
			resume := a.hold(&a.paused)
			timeline.Sleep(ctx, stops)
			resume()
		}
	})
	return func() {
		stop()
		slicing.Wait()
	}
}

// someOf draws up to so many processors from a set.
func someOf(all unix.CPUSet, count int) (some unix.CPUSet) {
	const mostProcessors = 1024
	for _, cpu := range rand.Perm(mostProcessors) {
		if all.IsSet(cpu) && some.Count() < count {
			some.Set(cpu)
		}
	}
	return some
}

// confine sets the processors of each of a process's threads. Errors mean that one has ended.
func confine(pid int, to unix.CPUSet) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &to)
	}
}

// processorTime returns what all of a process's threads have used, or 0 if it has ended.
func processorTime(pid int) time.Duration {
	const scheduled = 2 // the kind of clock, in the id that clock_getcpuclockid(3) makes
	var t unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|scheduled), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}
