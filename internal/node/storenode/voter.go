package storenode

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/base/disk"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/space"
	"lockstep/internal/store/statelog"
)

var (
	errVotesLog  = errors.New("the store cannot write its votes log")
	errSlowVotes = fmt.Errorf("%w: a sync has taken more than %v", errVotesLog, policy.SyncPatience)
	errStopping  = fmt.Errorf("%w: it is stopping", errVotesLog)
)

// voter runs the core: it holds its lock, ticks it, writes its log, and opens it again from the
// disk when a write fails.
type voter struct {
	node      *node
	folder    disk.Folder
	restored  bool // until a write has recorded it
	unflushed chan struct{}
	unheard   *semaphore.Weighted // bytes of the envelopes in an inbox
	batches   atomic.Int32        // that are under way; see inOneFlush

	mu          timedMutex // around every call of a core, and every change of the lineup
	incarnation atomic.Pointer[incarnation]

	writingSince atomic.Int64          // by timeline.Mono; 0 between writes
	lastWrite    atomic.Int64          // how long it took
	lastWriteAt  atomic.Int64          // when it ended
	overworked   atomic.Bool           // at the last tick
	failure      atomic.Pointer[error] // of the last write
}

func newVoter(n *node, folder disk.Folder, restored bool) *voter {
	v := &voter{node: n, folder: folder, restored: restored, unflushed: make(chan struct{}, 1), unheard: semaphore.NewWeighted(maxUnheard)}
	v.mu.observe = func(held time.Duration) { n.metrics.turns.Observe(held.Seconds()) }
	return v
}

func (v *voter) current() *incarnation { return v.incarnation.Load() }

// trouble returns why nothing can be made durable now, or nil.
func (v *voter) trouble() error {
	if err := v.failure.Load(); err != nil {
		return *err
	}
	return v.hung()
}

// hung returns errSlowVotes while a write has taken longer than an upload waits, and otherwise nil.
func (v *voter) hung() error {
	if since := v.writingSince.Load(); since != 0 && timeline.Mono()-time.Duration(since) > policy.SyncPatience {
		return errSlowVotes
	}
	return nil
}

// open starts the first incarnation.
func (v *voter) open() error {
	l, err := v.load()
	if err != nil {
		return err
	}
	v.incarnation.Store(l)
	wake(v.unflushed)
	return nil
}

// load makes an incarnation from what the disk holds. Nothing else knows of it yet, so it needs no lock.
func (v *voter) load() (*incarnation, error) {
	log, saved, err := v.readVotes()
	if err != nil {
		return nil, fmt.Errorf("reading the votes log: %w", err)
	}
	if saved.Damaged {
		v.node.log.Error("the votes log is damaged; this store counts as one that forgot", "damage", log.Damage())
	}
	l := &incarnation{voter: v, disk: log, writes: make(chan store.Write, 1), streams: map[streamKey]*stream{}}
	l.ctx, l.end = context.WithCancelCause(context.Background())
	l.writable, l.endWrites = context.WithCancelCause(l.ctx)
	l.core, err = store.Open(store.Options{
		Cluster: v.node.lineup.Load().cluster, Name: v.node.name, Env: l, Saved: saved,
		Boot: rand.Uint64() | 1, Restored: v.restored, Log: v.node.log, TurnIsOver: v.mu.turnIsOver,
	}, timeline.Now())
	if err != nil {
		l.end(errStopping)
		return nil, err
	}
	return l, nil
}

// replace ends an incarnation whose write has failed, but only once the next has made its first. So loans go on until then.
func (v *voter) replace(failed *incarnation) error {
	l, err := v.load()
	if err != nil {
		return err
	}
	l.core.Flush(timeline.Now())
	err = v.write(l.disk, <-l.writes) // a core begins with a checkpoint
	if err != nil {
		l.end(err)
		_ = l.disk.Close() // nothing was acknowledged
		return err
	}
	v.mu.Lock()
	defer l.leave()
	failed.end(context.Cause(failed.writable))
	now := timeline.Now()
	l.core.Reconfigure(v.node.lineup.Load().cluster, now) // it may have changed meanwhile
	l.core.Synced(now)
	l.core.InheritLoans(failed.core, now)
	v.incarnation.Store(l)
	v.failure.Store(nil)
	return nil
}

func (v *voter) reconfigure(next *lineup) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.node.lineup.Store(next)
	if l := v.current(); l.ctx.Err() == nil {
		l.core.Reconfigure(next.cluster, timeline.Now())
	}
}

// hasCurrentPlan reports whether the core has been given all that the control log has for this store.
func (v *voter) hasCurrentPlan() bool {
	live := v.node.config
	return live.Confirmed() && live.Refusal() == nil && live.Current() == v.node.lineup.Load().cluster
}

// keepTime ticks and flushes the core.
func (v *voter) keepTime(ctx context.Context) {
	ticker := time.NewTicker(store.TickEvery)
	defer ticker.Stop()
	processors := newSaturation(timeline.Mono())
	var lastFlush time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			// Ticks measure running time, so one waits its turn behind what has come from the network.
			runtime.Gosched()
			v.tick(processors.look(timeline.Mono()))
			v.node.settleReserves()
			v.node.ticks.announce()
		case <-v.unflushed:
			time.Sleep(lastFlush + policy.FlushSpacing - timeline.Mono())
			v.current().flushNow()
			lastFlush = timeline.Mono()
		}
	}
}

// tick runs the core's timers, in turns. The next tick waits for the last of them, since late ticks are how a store knows that it is overloaded.
func (v *voter) tick(saturated time.Duration) {
	l, room := v.current(), space.RoomOf(v.node.media.Space())
	var more bool
	err := l.do(func(core *store.Store, now timeline.Instant) error {
		core.SetRoom(room)
		core.SetCurrent(v.hasCurrentPlan())
		v.node.tellArrivals(core, now)
		core.SetSaturated(saturated)
		more = core.Tick(now)
		core.Ticked(timeline.Now())
		v.overworked.Store(core.Overworked(now))
		return nil
	})
	for more && err == nil {
		l.mu.makeWay()
		err = l.do(func(core *store.Store, now timeline.Instant) error {
			more = core.TickOn(now)
			core.Ticked(timeline.Now())
			return nil
		})
	}
}

// keepWriting does the writes of one incarnation after another.
func (v *voter) keepWriting(ctx context.Context) {
	defer v.stop()
	for {
		l := v.current()
		err := v.writeFor(ctx, l)
		l.endWrites(err)
		_ = l.disk.Close() // all that was acknowledged is synced
		if ctx.Err() != nil {
			return
		}
		l.tell(func(core *store.Store, now timeline.Instant) { core.WriteFailed(now) })

		for err != nil {
			failure := err
			v.failure.Store(&failure)
			v.node.metrics.votesFailures.Inc()
			v.node.complaints.Add("not voting until the votes log can be written", "error", err)
			select {
			case <-ctx.Done():
				return
			case <-time.After(policy.ReopenAfter):
			}
			err = v.replace(l)
			if err != nil {
				err = fmt.Errorf("%w: %w", errVotesLog, err)
			}
		}
		v.node.log.Info("the votes log can be written again")
	}
}

func (v *voter) stop() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.current().end(errStopping)
}

func (v *voter) writeFor(ctx context.Context, l *incarnation) error {
	var lastSync time.Duration
	for {
		select {
		case <-ctx.Done():
			return errStopping
		case w := <-l.writes:
			if err := v.write(l.disk, w); err != nil {
				return fmt.Errorf("%w: %w", errVotesLog, err)
			}
			l.workAside(w)
		}
		time.Sleep(lastSync + policy.SyncSpacing - timeline.Mono())
		lastSync = timeline.Mono()
		_ = l.do(func(core *store.Store, now timeline.Instant) error { core.Synced(now); return nil })
	}
}

func (v *voter) write(log *statelog.Log, w store.Write) error {
	began, before := timeline.Mono(), log.Written()
	v.writingSince.Store(int64(began))
	defer v.writingSince.Store(0)
	err := log.Write(w)
	v.restored = v.restored && err != nil
	v.lastWriteAt.Store(int64(timeline.Mono()))
	v.lastWrite.Store(int64(timeline.Mono() - began))
	v.node.metrics.votesSync.Observe((timeline.Mono() - began).Seconds())
	v.node.metrics.votesWritten.Add(float64(log.Written() - before))
	return err
}
