package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/worker"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// turnBudget bounds memory: a turn holds one segment, or a run of small ones, and one write buffer.
	// It allows 128 turns on a 16 Mbit/s ladder, enough for 400 such channels from stores that are 80 ms away.
	turnBudget = 512 << 20
	// repairBudget is the same for repairing, which so can never keep recording waiting.
	repairBudget  = 128 << 20
	minTurnWeight = wire.MaxRunBytes

	maxLookEvery = 3 * time.Second
	maxBeat      = 500 * time.Millisecond
	minBackoff   = 500 * time.Millisecond
	maxBackoff   = 5 * time.Second
)

// channelWorker is this packager's care of one channel: one goroutine records, one keeps the rest as the catalog says,
// and one finds out whether the recordings can be read.
type channelWorker struct {
	*session
	channel  atomic.Pointer[config.Channel] // as the plan has it
	first    bool                           // this packager is its first owner
	recorder *record.Recorder
	stop     context.CancelFunc

	worker *worker.Worker

	terms        atomic.Pointer[termsIn]       // the last that were worked out
	key          atomic.Pointer[keyOf]         // see reachKey
	oldMark      atomic.Pointer[timeline.Slot] // see readOldMark
	stalledSince atomic.Int64                  // timeline.Mono since which it has tried to write and not succeeded; else 0
	lateCaughtUp atomic.Uint64                 // the last Serial under which it had every late copy that the other regions could give
	unreadable   atomic.Bool                   // see watchReadable

	mu                 sync.Mutex
	due                time.Duration // as Recorder.Due
	failure            error         // of the last turn at recording
	obstacle           error         // to checking, copying or deleting
	setback            error         // of the scrub's last step
	hole, disagreement error
	written            reconcile.Slots // by the recorder, and not yet in the worker's status
	waitingSince       time.Duration   // timeline.Mono since which deleting has waited for the log; else 0
	lateFailure        error           // of the last try to record the stores' late copies
	lostLate           reconcile.Slots // whose late copies no region has
}

// startChannelWorker starts a channel worker. A first owner waits for the channel's own share of a span before it writes,
// which spreads a region's writes evenly over time. A second waits half a span more.
func (t *session) startChannelWorker(ctx context.Context, running *sync.WaitGroup, ch *config.Channel, first bool) *channelWorker {
	d := &channelWorker{session: t, first: first}
	d.channel.Store(ch)
	wait := time.Duration(config.NameID(t.region.Name+"\x00"+ch.Name) % uint64(d.spanTime()*3/4+1))
	if !first {
		wait += d.spanTime() / 2
	}
	d.recorder = t.writer.NewRecorder(wait, d.wrote)
	archive := &spans.Archive{Repairer: t.repairer}
	d.worker = t.newWorker(budgeted{archive, t, d.recorder}, d)
	ctx, d.stop = context.WithCancel(ctx)
	running.Go(func() { d.record(ctx) })
	running.Go(func() { d.keepUp(ctx, archive) })
	running.Go(func() { d.watchReadable(ctx) })
	return d
}

func (d *channelWorker) spanTime() time.Duration {
	ch := d.channel.Load()
	return ch.Segment.Times(ch.Slots(d.span))
}
func (d *channelWorker) lookEvery() time.Duration { return min(d.spanTime()/10, maxLookEvery) }

// beat is on what all channel workers' pauses end, so that their looks and writes share wakings and syncs.
func (d *channelWorker) beat() time.Duration { return min(d.lookEvery(), maxBeat) }

func (d *channelWorker) untilNextLook() time.Duration {
	return d.pauseOfAtLeast(d.lookEvery() - d.beat() + 1)
}

// pauseOfAtLeast returns one that ends together with other channel workers', and not while live segments are being decided.
func (d *channelWorker) pauseOfAtLeast(least time.Duration) time.Duration {
	pause := timeline.OnBeat(least, d.beat())
	return pause + d.channel.Load().UntilLull(time.Now().Add(pause))
}

func (d *channelWorker) stalledFor() time.Duration {
	if since := d.stalledSince.Load(); since != 0 {
		return timeline.Mono() - time.Duration(since)
	}
	return 0
}

// turn calls work with the channel as it was decided, within a budget of memory.
func (d *channelWorker) turn(ctx context.Context, budget *semaphore.Weighted, work func(*config.Channel)) {
	ch := d.asDecided(d.channel.Load())
	withinBudget(ctx, budget, ch, func() { work(ch) })
}

// withinBudget calls work once there is memory for a channel's largest segment, unless ctx ends first.
func withinBudget(ctx context.Context, budget *semaphore.Weighted, ch *config.Channel, work func()) {
	weight := int64(minTurnWeight)
	for track := range ch.Tracks {
		weight = max(weight, int64(float64(ch.HighestBitrate(track, ch.First, config.Forever))/8*ch.Duration().Seconds()))
	}
	if weight = min(weight, repairBudget); budget.Acquire(ctx, weight) == nil {
		defer budget.Release(weight)
		work()
	}
}

func (d *channelWorker) record(ctx context.Context) {
	defer d.recorder.Close()
	yield := yielding{turns: &d.yieldingTurns}
	for pause, failures := time.Duration(0), 0; timeline.Sleep(ctx, pause); {
		var (
			more, ended bool
			err         error
		)
		overloaded := d.MustYield != nil && d.MustYield(d.channel.Load())
		release, mayGo := yield.try(overloaded, timeline.Mono())
		if !mayGo {
			pause = d.untilNextLook()
			continue
		}
		began := timeline.Mono()
		wasWell := d.stalledSince.CompareAndSwap(0, int64(began))
		d.turn(ctx, d.recording, func(ch *config.Channel) {
			more, err = d.recorder.Turn(ctx, ch)
			if head := d.recorder.Head(); head != nil {
				ended = head.To >= ch.End
				d.NoteDecided(ch.Start(head.To))
			}
		})
		release()
		if ctx.Err() != nil {
			return
		}
		// Finding the work done by the second owner does not show that this packager could do it.
		if isWell := wasWell || more || ended; err == nil && isWell {
			d.stalledSince.Store(0)
		}
		d.noteTurn(err, timeline.Mono()-began)
		switch due := d.recorder.Due() - timeline.Mono(); {
		case err != nil:
			pause, failures = backoff(failures, maxBackoff), failures+1
		case more:
			pause, failures = 0, 0
		case d.recorder.Due() != 0 && due > 0:
			pause, failures = min(d.untilNextLook(), d.pauseOfAtLeast(due)), 0
		default:
			pause, failures = d.untilNextLook(), 0
		}
	}
}

// backoff is partly random, so that channels do not all come back at once.
func backoff(failures int, longest time.Duration) time.Duration {
	pause := min(minBackoff<<min(failures, 16), longest)
	return pause/2 + rand.N(pause/2)
}

func (d *channelWorker) noteTurn(err error, took time.Duration) {
	if err != nil {
		d.counts.failures.Add(1)
		d.complain("recording failed and is retried", fmt.Errorf("%s: %w", d.channel.Load().Name, err))
	}
	if d.first && (err != nil || took > d.spanTime()) {
		d.troubledAt.Store(int64(timeline.Mono()))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.due, d.failure = d.recorder.Due(), err
}
