// Package watch looks at a running cluster as viewers would, and writes down what it gets as a
// judge.Record. It draws no conclusions.
package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"lockstep/internal/media/timeline"
	"lockstep/internal/verify/judge"
)

const (
	requestTimeout = 15 * time.Second
	retryAfter     = 200 * time.Millisecond
	poolSize       = 128  // connections to each origin, and to each site, besides the viewers' own
	allPools       = 3072 // and to all origins together, or a large cluster's would use up the open files
	writeEvery     = 30 * time.Second
	leastBodies    = 24   // read in each slot by all shards together, so that a small cluster gets a close look
	spareFiles     = 1000 // descriptors left for the rest of the process
)

// Options says what to watch.
type Options struct {
	Sampling judge.Sampling
	Shard    Shard
	Audience Audience
	Seed     uint64
	Probe    bool // note as outages the times when a node does not answer
	// Excuses has, for some stores, the longest that one such outage excuses anything.
	Excuses  map[string]time.Duration
	Lost     map[string]time.Time // when some stores are destroyed
	Patience time.Duration        // how long the reading at the end waits for repairs
}

// DefaultPatience is enough for a store to fetch again what it lost of a short run.
const DefaultPatience = 30 * time.Second

// Watcher is one observer.
type Watcher struct {
	target   *Target
	options  Options
	channels []*channel
	own      []*channel // those of its shard, which it follows
	present  []*channel // those that exist from the start, to any of which its viewers go
	pools    []pool     // by origin
	sites    []*site
	tasks    sync.WaitGroup
	record   judge.Record
	probed   sync.Mutex // guards record.Faults and lasting
	lasting  []int      // the outages in it that had not ended when the watch did
	dead     []bool     // by origin: it was not answering probes when the watch ended
	account  account
	writing  sync.Mutex // guards out
	out      *judge.Writer

	leftBefore sync.Map // by store; see noteLeftBefore
}

type channel struct {
	*judge.Channel
	own       bool
	position  int // in the cluster
	segment   time.Duration
	hls, dash []*log
	origins   []int        // the packager that stands for each region
	hopped    atomic.Int64 // the newest slot seen on any track
	mpd       parsedMPD    // the last one seen; guarded by dash[0].mu
	parts     *channel     // the same, with its parts for slots; nil if it has none
}

// New checks the options and prepares a watch that writes its record to out.
func New(target *Target, o Options, out io.Writer) (*Watcher, error) {
	for _, share := range []float64{o.Sampling.Playlists, o.Sampling.Bodies, o.Sampling.Hops, o.Sampling.Reread} {
		if !(share >= 0 && share <= 1) {
			return nil, fmt.Errorf("a share must be from 0 to 1, not %v", share)
		}
	}
	w := &Watcher{target: target, options: o, out: judge.NewWriter(out), record: judge.Record{Cluster: target.Cluster}}
	w.dead = make([]bool, len(target.Origins))
	for i := range target.Origins {
		w.pools = append(w.pools, newPool(&target.Origins[i], min(poolSize, allPools/len(target.Origins)+1)))
	}
	for i := range target.Cluster.Sites {
		w.sites = append(w.sites, newSite(target, i))
	}
	for i := range target.Cluster.Channels {
		ch := w.newChannel(&target.Cluster.Channels[i], i)
		if w.channels = append(w.channels, ch); ch.own {
			w.own = append(w.own, ch)
		}
	}
	w.present = w.channels[:len(w.channels)-target.toCome]
	if len(w.own) == 0 {
		return nil, errors.New("there is no channel to watch")
	}
	followers := w.choose()
	if o.Sampling.Bodies > 0 {
		w.options.Sampling.Bodies = max(o.Sampling.Bodies, min(1, float64(leastBodies*len(w.channels[0].origins))/float64(followers*max(o.Shard.Of, 1))))
	}
	w.record.Sampling = w.options.Sampling
	return w, w.checkDescriptors(followers)
}

func (w *Watcher) newChannel(described *judge.Channel, position int) *channel {
	ch := &channel{Channel: described, position: position, own: w.options.Shard.has(position)}
	for track := range ch.Tracks {
		ch.hls, ch.dash = append(ch.hls, newLog(described, track, false)), append(ch.dash, newLog(described, track, true))
	}
	ch.segment = ch.hls[0].grid.Segment()
	for _, region := range w.target.regions() {
		ch.origins = append(ch.origins, region[position%len(region)])
	}
	if described.Joined() && described.ListsParts() && !described.Split { // whose parts are not numbered by their segments
		ch.parts = w.newChannel(described.InParts(), position)
	}
	return ch
}

// choose spreads the share of playlists evenly over channels and ladder positions, and returns how
// many followers that takes.
func (w *Watcher) choose() (followers int) {
	count, share := 0.0, w.options.Sampling.Playlists
	for i, ch := range w.own {
		for k := range ch.hls {
			if count++; math.Ceil(count*share-1e-9) > math.Ceil((count-1)*share-1e-9) {
				for _, form := range ch.forms() {
					form.hls[(i+k)%len(ch.hls)].followed = ch.origins
					followers += len(ch.origins)
				}
			}
		}
	}
	return followers
}

func (w *Watcher) checkDescriptors(followers int) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	need := followers + w.options.Shard.part(w.options.Audience.connections()) + cap(w.pools[0])*len(w.pools) + poolSize*len(w.sites) + spareFiles
	if uint64(need) > limit.Cur {
		return fmt.Errorf("this watch needs %d open files and the limit is %d: watch a share of the playlists, or shard it", need, limit.Cur)
	}
	return nil
}

// Watch follows the cluster until the context ends.
func (w *Watcher) Watch(until context.Context) {
	// A dial fails at a deadline a moment before its context says that it is over, and the origin would be blamed.
	ctx, stop := context.WithCancel(context.WithoutCancel(until))
	defer stop()
	context.AfterFunc(until, stop)
	w.record.Ahead = w.target.clockAhead(ctx)
	w.record.Start = Now()
	w.noteLeftBefore(ctx)
	w.tasks.Go(func() { w.keepWriting(ctx) })
	w.tasks.Go(func() { w.followSource(ctx) })
	for _, ch := range w.own {
		for _, form := range ch.forms() {
			w.followAll(ctx, form)
		}
	}
	w.seatAudience(ctx)
	if w.options.Probe {
		w.probeAll(ctx)
	}
	<-ctx.Done()
	w.record.End = Now()
	w.tasks.Wait()
}

func (w *Watcher) followAll(ctx context.Context, ch *channel) {
	for _, l := range ch.hls {
		for _, origin := range l.followed {
			w.tasks.Go(func() { w.follow(ctx, ch, l, origin) })
		}
	}
}

// keepWriting moves what has been seen from memory to the record, one channel at a time.
func (w *Watcher) keepWriting(ctx context.Context) {
	for i := 0; timeline.Sleep(ctx, writeEvery/time.Duration(len(w.channels))); i++ {
		w.writeOut(w.channels[i%len(w.channels)])
	}
}

func (w *Watcher) writeOut(ch *channel) {
	keep := 2*max(w.target.Cluster.Window, ch.Window) + int64(w.options.Audience.deepest()/ch.segment)
	w.writing.Lock()
	defer w.writing.Unlock()
	var playlists []*judge.Playlist
	for _, form := range ch.forms() {
		for _, l := range slices.Concat(form.hls, form.dash) {
			if p := l.drain(form.Slots(keep)); p != nil {
				playlists = append(playlists, p)
			}
		}
	}
	if len(playlists) > 0 {
		w.out.Add(ch.position, playlists)
	}
}

// Replan has the record judged by the starts and ends that the cluster has now, since an operator may have
// changed them during the watch. Call it after Watch.
func (w *Watcher) Replan(now *Target) {
	later := judge.Cluster{Channels: append(w.target.endedBy(time.Now()), now.Cluster.Channels...)} // of two with one name, the last counts
	w.record.Cluster = w.record.Cluster.Replanned(&later)
}

// Finish ends the record, with the faults and machines that the caller knows of. Call it after Watch and Reread.
func (w *Watcher) Finish(known judge.Faults, machines ...judge.Machine) error {
	for _, ch := range w.channels {
		w.writeOut(ch)
	}
	known.Outages = append(known.Outages, w.record.Faults.Outages...)
	w.record.Faults, w.record.Source = known, w.account.source(w.channels, w.target.Cluster.Sites)
	w.record.Machines, w.record.Duties = machines, w.target.dutiesSoFar()
	return w.out.Finish(&w.record)
}

// follow is the viewer that times one playlist in one region: it always has a request waiting for the
// next slot.
func (w *Watcher) follow(ctx context.Context, ch *channel, l *log, origin int) {
	c := &client{origin: &w.target.Origins[origin]}
	defer c.close()
	if ch.position >= len(w.present) {
		timeline.Sleep(ctx, time.Duration(l.grid.Middle(ch.First)-Now()))
	}
	timeline.Sleep(ctx, rand.N(retryAfter)) // or the origin's listen queue overflows
	// The channel's end may be put off meanwhile, so the playlist must say when it has come.
	for next := int64(0); ctx.Err() == nil && next < cmp.Or(ch.Tracks[l.track].End, judge.Endless); {
		r := c.get(ctx, l.playlistPath(next), ch.reloadTimeout())
		a := w.heard(ctx, ch, l, r, origin, true)
		if a.Status != http.StatusOK {
			if next == 0 {
				timeline.Sleep(ctx, retryAfter)
			}
			next = 0
			continue
		}
		if hasEnded(r.body) {
			return
		}
		if a.Last < next {
			timeline.Sleep(ctx, retryAfter/4)
		}
		next = a.Last + 1
	}
}

// reloadTimeout is how long a viewer waits for a blocking reload before it connects again.
func (ch *channel) reloadTimeout() time.Duration { return max(2*ch.segment, 3*time.Second) }

// heard records an answer and, if it is the first to list a slot, starts the checks that must follow at once.
func (w *Watcher) heard(ctx context.Context, ch *channel, l *log, r reply, origin int, follower bool) judge.Answer {
	a, fresh := l.live(r, origin, follower)
	if !ch.own {
		return a
	}
	for _, e := range fresh {
		// Each gap is looked into, unless the channel has nothing but gaps.
		before, _ := l.entry(e.Slot - 1)
		if e.Gap && !before.Gap || w.sampled(l.path, e.Slot, w.options.Sampling.Bodies) {
			w.inspect(ctx, ch, l, e)
		}
	}
	if seen := ch.hopped.Load(); len(fresh) > 0 && a.Last > seen && ch.hopped.CompareAndSwap(seen, a.Last) &&
		w.sampled(ch.Name, a.Last, w.options.Sampling.Hops) {
		w.hop(ctx, ch, l, origin)
	}
	return a
}

// sampled picks the same share of slots in every region and every observer.
func (w *Watcher) sampled(name string, slot int64, share float64) bool {
	return float64(xxh3.HashStringSeed(name, w.options.Seed+uint64(slot))>>11) < share*(1<<53)
}
