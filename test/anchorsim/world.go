// Package anchorsim runs real stores and the encoders' anchor.Follower under seeded faults of feeds, hosts and links, and
// judges where pictures land. It stands in for ffmpeg with numbered pictures, and uploads nothing: test/sim has the media's path.
package anchorsim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"lockstep/internal/base/minheap"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

const ms, second = time.Millisecond, time.Second

// world is one run: a channel, its two head ends and three sites.
type world struct {
	dice *rand.Rand
	// chance is for links and disks, so that a seed's story does not depend on how much the stores send and write.
	chance *rand.Rand
	trace  func(format string, args ...any)
	began  time.Time
	now    time.Duration // true time since then
	events minheap.Heap[event]
	serial int

	cluster  *config.Cluster
	channel  *config.Channel
	headEnds [anchor.Inputs]*headEnd
	sites    [outcome.Sites]*site
	stores   map[string]*storeNode

	loss    float64       // of envelopes between sites
	latency time.Duration // the most
	sync    time.Duration // the longest
	cut     [outcome.Sites][outcome.Sites]bool

	judge
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

func (e event) Before(o event) bool { return e.at < o.at || e.at == o.at && e.serial < o.serial }

type site struct {
	index   outcome.Site
	clock   time.Duration // by which its hosts' clocks are ahead
	encoder *encoder
	stores  []*storeNode
	paths   [anchor.Inputs]path
}

func newWorld(seed uint64, trace func(string, ...any)) *world {
	w := &world{dice: rand.New(rand.NewPCG(seed, 0)), chance: rand.New(rand.NewPCG(seed, 1)), trace: trace, stores: map[string]*storeNode{}, judge: newJudge()}
	w.began = time.Unix(1_700_000_000, 0).Add(w.between(0, 1000*time.Hour))
	w.loss, w.latency, w.sync = pick(w, 0, 0, 0.03), pick(w, 2*ms, 40*ms), pick(w, ms, 30*ms)
	w.drawCluster()
	for i := range w.sites {
		s := &site{index: outcome.Site(i)}
		w.sites[i] = s
		for input := range s.paths {
			s.paths[input] = path{delay: w.between(0, 200*ms), jitter: pick(w, ms, 80*ms)}
		}
		w.addStore(s, w.cluster.Sites[i].Stores[0].Name)
		s.encoder = w.newEncoder(s)
	}
	for input := range anchor.Inputs {
		w.headEnds[input] = w.newHeadEnd(input)
	}
	return w
}

// drawCluster picks slow frame rates with the arithmetic of real ones, which keeps a run cheap.
func (w *world) drawCluster() {
	parts := pick[int64](w, 0, 0, 4)
	slot := timeline.NewRatio(2, max(parts, 1))
	grid, err := timeline.NewGrid(slot, pick(w, timeline.NewRatio(10, 1), timeline.NewRatio(12000, 1001)), timeline.Ratio{}, 0)
	if err != nil {
		panic(err)
	}
	w.channel = &config.Channel{
		Name: "match", Epoch: time.Unix(0, 0), Segment: slot, Parts: parts, End: config.Forever, External: true,
		Tracks: []config.Track{{Name: "v", Kind: config.Video, Grid: grid}},
		Feed:   &config.Feed{FindOffset: true, Offsets: []config.FeedOffset{{}}},
	}
	w.channel.First = w.channel.SegmentStart(w.channel.SlotAt(w.began.Add(4 * second)))
	w.cluster = &config.Cluster{
		Channels: []*config.Channel{w.channel}, Window: 3, MaxSourceSkew: config.DefaultMaxSourceSkew,
		RepairAfter: config.DefaultRepairAfter, WaitForSite: config.DefaultWaitForSite, Retention: time.Minute, ArchiveSpan: 5,
		Regions: []config.Region{{Name: "north", Packagers: []config.Packager{{Name: "packager", Region: "north"}}}},
	}
	for i := range w.cluster.Sites {
		name := string(rune('a' + i))
		w.cluster.Sites[i] = config.Site{Name: name, Stores: []config.Store{{Name: name + "1", Site: outcome.Site(i)}}}
	}
}

// edit changes the plan, and hands it to every store.
func (w *world) edit(change func(*config.Cluster, *config.Feed)) {
	cluster, channel, feed := *w.cluster, *w.channel, *w.channel.Feed
	channel.Feed, cluster.Channels, cluster.Edition = &feed, []*config.Channel{&channel}, cluster.Edition+1
	change(&cluster, &feed)
	w.cluster, w.channel = &cluster, &channel
	for _, s := range w.sites {
		for _, node := range s.stores {
			node.reconfigure()
		}
	}
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	w.events.Push(event{w.now + d, w.serial, do})
}

func (w *world) every(period time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		w.after(period, again)
	}
	w.after(w.between(0, period), again)
}

// run lets time pass, unless the judge has found something.
func (w *world) run(d time.Duration) {
	end := w.now + d
	for w.violation == nil && w.events[0].at <= end {
		next := w.events.Pop()
		w.now = next.at
		next.do()
	}
	w.now = end
}

// trueTime returns the time since the channel's epoch, by a right clock.
func (w *world) trueTime() time.Duration { return w.began.Sub(w.channel.Epoch) + w.now }

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		w.trace("%9v slot %d: %s", w.now.Round(ms), w.channel.Segment.Into(w.trueTime()), fmt.Sprintf(format, args...))
	}
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.dice.Int64N(int64(most-least)+1))
}

func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.chance.Int64N(int64(most)))
}

func pick[T any](w *world, all ...T) T { return all[w.dice.IntN(len(all))] }
