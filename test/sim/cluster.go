package sim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// wrap is the time between two wraps of the timestamps, to a nanosecond.
const wrap = time.Duration(timeline.PTSWrap) * time.Second / timeline.PTSRate

// habits are how the hosts of one run behave when nothing is wrong.
type habits struct {
	sync    time.Duration // the longest that a sync takes
	tick    time.Duration // how often stores and packagers get to run their timers
	minPart int
	chunks  int // see streamChunks
	leases  bool
	ordered bool          // links are connections; otherwise they lose, repeat and reorder single envelopes
	asking  time.Duration // the longest that a viewer waits between requests
	cunning float64       // the share of faults that wait for a bad moment
}

func (w *world) drawCluster() *config.Cluster {
	d := w.dice
	w.habits = habits{
		sync: pick(d, ms, 5*ms, 30*ms), tick: pick(d, 20*ms, 40*ms, 50*ms), minPart: pick(d, 400, 1<<20),
		leases: d.chance(0.8), asking: pick(d, 300*ms, 2*time.Second, 6*time.Second), cunning: pick(d, 0, 0.5, 1),
		ordered: d.chance(0.6),
	}
	// Any date up to 2100, and often just before the timestamps wrap.
	since := d.between(0, 130*365*24*time.Hour)
	if d.chance(0.3) {
		since = since/wrap*wrap - d.between(0, 30*time.Second)
	}
	w.began = time.Unix(0, 0).Add(max(since, time.Hour))

	c := &config.Cluster{
		Window: pick[int64](d, 3, 6, 10), MaxSourceSkew: config.DefaultMaxSourceSkew,
		WaitForSite: config.DefaultWaitForSite,
		RepairAfter: pick(d, 100*ms, config.DefaultRepairAfter, config.DefaultRepairAfter), ArchiveSpan: pick[int64](d, 2, 5),
	}
	c.Standby = newDice(w.seed, 1).chance(0.25)
	differ := pick(d, 0, 0.3, 1, 1, 1)
	for i := range c.Sites {
		name := string(rune('a' + i))
		c.Sites[i] = config.Site{
			Name:     name,
			Encoders: []config.Encoder{{Name: name + "-encoder", Differ: d.chance(differ)}},
			Stores:   []config.Store{{Name: name + "1", Site: outcome.Site(i)}},
		}
		if d.chance(0.05) {
			c.Sites[i].Stores = append(c.Sites[i].Stores, config.Store{Name: name + "2", Site: outcome.Site(i)})
		}
	}
	for i := range pick(d, 1, 2, 2, 2, 3) {
		name := fmt.Sprint("r", i)
		c.Regions = append(c.Regions, config.Region{Name: name, Packagers: []config.Packager{{Name: name + "p", Region: name}}})
	}
	if first := &c.Regions[0]; len(c.Regions) == 1 { // each channel has two owners and a proxy
		first.Packagers = append(first.Packagers, config.Packager{Name: "r0q", Region: first.Name}, config.Packager{Name: "r0s", Region: first.Name})
	}
	segment := pick(d, ratio(2, 1), ratio(2, 1), ratio(1, 1), ratio(48, 25), ratio(1001, 500))
	for range w.drawCrowd() {
		// A channel that began before its cluster ran has a backlog of gaps.
		start := w.began.Add(pick(d, 2*time.Second, 2*time.Second, 0, -30*time.Second, -time.Hour))
		c.Channels = append(c.Channels, w.drawChannel(len(c.Channels), segment, start))
	}
	w.drawHabits(c)
	if focus == waitingFocus {
		waitsForEncoders(w, c)
	}
	c.Retention = segment.Times(2*c.Window) + pick(d, 0, 0, time.Minute)
	return c
}

func ratio(num, den int64) timeline.Ratio { return timeline.NewRatio(num, den) }

// drawChannel picks slow frame rates with the arithmetic of real ones, which keeps a run cheap.
func (w *world) drawChannel(number int, segment timeline.Ratio, start time.Time) *config.Channel {
	d := w.dice
	ch := &config.Channel{
		Name: fmt.Sprint("ch", number), Epoch: time.Unix(0, 0), Segment: segment, Offset: pick(d, ratio(0, 1), ratio(0, 1), ratio(37, 1)),
		End: config.Forever, Order: pick(d, [...]outcome.Site{0, 1, 2}, [...]outcome.Site{2, 0, 1}),
	}
	if number%2 == 1 {
		clear(ch.Order[:]) // the stores then pass over a site whose input lags
	}
	if d.chance(0.6) {
		ch.Epoch = w.began.Add(-time.Hour - d.between(0, 1000*time.Second))
	}
	ch.First = ch.SlotFrom(start)
	rate, phase := pick(d, ratio(10000, 1001), ratio(10, 1), ratio(25, 2)), pick(d, ratio(0, 1), ratio(1, 100))
	ch.Tracks = []config.Track{video("v", segment, rate, phase)}
	switch d.IntN(4) {
	case 0:
		ch.Tracks = append(ch.Tracks, video("half", segment, ratio(rate.Num, 2*rate.Den), phase))
	case 1:
		ch.Tracks = append(ch.Tracks, audio(segment, 8000))
	}
	return ch
}

func video(name string, segment, rate, phase timeline.Ratio) config.Track {
	return config.Track{Name: name, Kind: config.Video, Grid: must(timeline.NewGrid(segment, rate, phase, 0)), Bitrate: 8000, Width: 16, Height: 16}
}

func audio(segment timeline.Ratio, clock int64) config.Track {
	return config.Track{Name: "audio", Kind: config.Audio, Grid: must(timeline.NewGrid(segment, ratio(clock, 1024), ratio(0, 1), clock)), Bitrate: 4000}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// build makes every node of a new cluster, and starts each within a moment.
func (w *world) build(c *config.Cluster) {
	w.cutIntoParts(c)
	w.addSubtitles(c)
	w.commit(c)
	w.drawLoad(c)
	w.tracef("%+v %+v window %d repair %v retention %v span %d", w.habits, w.load, c.Window, c.RepairAfter, c.Retention, c.ArchiveSpan)
	w.net = newNetwork(outcome.Sites+len(c.Regions), pick(w.dice, 40*ms, 40*ms, 40*ms, c.Channels[0].SegmentDuration()/16), w.dice)
	for range w.net {
		w.links = append(w.links, make([]spell, len(w.net)))
		w.delayedUntil = append(w.delayedUntil, make([]time.Duration, len(w.net)))
		w.linkFree = append(w.linkFree, make([]time.Duration, len(w.net)))
	}
	for i := range w.sites {
		w.markHabits(c.Sites[i].Encoders[0].Habits)
		w.tracef("site %d: %+v", i, c.Sites[i].Encoders[0])
		w.sites[i] = &site{index: outcome.Site(i), habits: c.Sites[i].Encoders[0].Habits, input: input{delay: w.dice.between(0, 200*ms)}}
		w.sites[i].planned, w.sites[i].encoder = c.Sites[i].Encoders[0], w.newEncoder(w.sites[i], c.Sites[i].Encoders[0].Name)
		if c.Sites[i].Tiebreaker {
			w.sites[i].retireEncoder(c)
		}
	}
	for _, s := range c.Stores() {
		w.addStore(s)
	}
	for i, r := range c.Regions {
		w.regions = append(w.regions, &region{place: outcome.Sites + i, id: w.dice.Uint64() | 1, archived: map[*channel]timeline.Slot{}})
		var colleagues []*process
		for _, p := range r.Packagers {
			w.newPackager(w.regions[i], p.Name)
			w.connect(w.processes[p.Name], slices.Concat(w.storeProcesses(), colleagues))
			colleagues = append(colleagues, w.processes[p.Name])
		}
	}
	for _, ch := range c.Channels {
		w.addChannel(ch)
	}
	w.source.ppm = pick[time.Duration](w.dice, 0, 0, 300, -300)
	if w.dice.chance(0.1) {
		w.mark("clocks slew throughout")
		faultNamed("clocks slew everywhere").begin(w, 0)
	}
	w.watch()
}

// addStore makes a store, and connects it to the other stores and the packagers.
func (w *world) addStore(c config.Store) *storeNode {
	peers := w.everyProcess()[outcome.Sites:]
	s := w.newStore(c)
	w.connect(s.process, peers)
	return s
}

// newProcess adds a host, whose process starts once its node is built.
func (w *world) newProcess(name string, place int) *process {
	p := &process{world: w, name: name, place: place, file: w.cluster, connections: map[*process]*connection{}}
	p.clock = oscillator{{ppm: w.dice.between(-100, 100)}}
	w.processes[name] = p
	w.after(w.dice.between(0, 300*ms), p.start)
	return p
}

// everyProcess lists the processes in an order that replays.
func (w *world) everyProcess() (all []*process) {
	for _, s := range w.sites {
		all = append(all, s.encoder.process)
	}
	for _, s := range w.stores {
		all = append(all, s.process)
	}
	for _, p := range w.packagers {
		all = append(all, p.process)
	}
	return all
}

// edited returns a copy of a cluster file that shares nothing which an operator may change.
func edited(old *config.Cluster, change func(*config.Cluster)) *config.Cluster {
	c := *old
	c.Channels = nil
	for _, ch := range old.Channels {
		clone := *ch
		clone.Distrust = slices.Clone(ch.Distrust)
		c.Channels = append(c.Channels, &clone)
	}
	for i := range c.Sites {
		c.Sites[i].Stores, c.Sites[i].Encoders = slices.Clone(c.Sites[i].Stores), slices.Clone(c.Sites[i].Encoders)
	}
	change(&c)
	return &c
}

// publishFile spreads a change of the plan, unless the product would refuse it or the control log is down.
func (w *world) publishFile(c *config.Cluster) bool {
	if w.control.outages > 0 || config.CheckChange(w.cluster, c, w.began.Add(w.now)) != nil {
		return false
	}
	w.spread(c)
	return true
}

// segment is the length of a slot, which is the same on every channel of a run.
func (w *world) segment() time.Duration { return w.channels[0].SegmentDuration() }
