package source_test

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	ms   = time.Millisecond
	step = 2 * ms
)

var start = time.Date(2031, 5, 4, 12, 0, 0, 0, time.UTC)

// bench is a source of two channels, and what each site got of the first one's video.
type bench struct {
	t *testing.T
	*source.Source
	cluster *config.Cluster
	now     time.Duration
	got     [outcome.Sites][]arrival
}

type arrival struct {
	k     int64
	token feed.Token
	at    time.Duration
}

func clusterOf(channels int, inputs [outcome.Sites]config.Input) *config.Cluster {
	c := &config.Cluster{Source: &config.Source{Seed: 3, Inputs: inputs}}
	for i, name := range local.SiteNames {
		c.Sites[i] = config.Site{Name: name, Encoders: []config.Encoder{{Name: name + "-1"}, {Name: name + "-2"}}}
	}
	for i := range channels {
		c.Channels = append(c.Channels, local.ReferenceChannel(i, 1, start))
	}
	return c
}

func newBench(t *testing.T, inputs [outcome.Sites]config.Input, from time.Duration) *bench {
	b := &bench{t: t, cluster: clusterOf(2, inputs), now: from}
	ch := b.cluster.Channels[0]
	b.Source = source.New(b.cluster, source.Shard{}, func(site outcome.Site, encoder string, frames []feed.Frame) {
		for _, f := range frames {
			if f.Channel != ch.ID() || f.Stream != 0 {
				continue
			}
			if want := b.cluster.EncoderOf(site, ch); encoder != want {
				t.Fatalf("a frame went to %s, want %s", encoder, want)
			}
			k := ch.Tracks[0].Grid.NearestFrame(f.Timestamp.Unwrap(start.Sub(ch.Epoch)))
			b.got[site] = append(b.got[site], arrival{k, f.Token, b.now})
		}
	}, start.Add(from))
	return b
}

func (b *bench) run(until time.Duration) {
	for b.now < until {
		b.now += step
		b.Advance(start.Add(b.now))
	}
}

func (b *bench) inject(f source.Fault) source.Applied {
	applied, err := b.Inject(f, start.Add(b.now))
	if err != nil {
		b.t.Fatal(err)
	}
	return applied
}

func (b *bench) due(k int64) time.Duration {
	ch := b.cluster.Channels[0]
	return ch.Epoch.Add(ch.Tracks[0].Grid.FrameTime(k)).Sub(start)
}

// audit holds the record to its word for every frame, and returns how many met each fate at each site.
func (b *bench) audit() (fates [outcome.Sites]map[source.Fate]int) {
	b.t.Helper()
	ch, record := b.cluster.Channels[0], b.Record(time.Time{})
	for site, in := range b.cluster.Source.Inputs {
		fates[site] = map[source.Fate]int{}
		first, said := map[int64]time.Duration{}, map[int64]source.Range{}
		for _, a := range slices.Backward(b.got[site]) {
			first[a.k] = a.at
		}
		for _, r := range record.Ranges {
			for k := r.From; k < r.To && r.Channel == ch.Name && r.Track == "1080p" && r.Site == local.SiteNames[site]; k++ {
				if said[k].Fate == "" || said[k].Fate == source.Delayed && (r.Fate != source.Delayed || r.By > said[k].By) {
					said[k] = r
				}
			}
		}
		for k := ch.Tracks[0].Grid.FirstFrame(ch.First); b.due(k) < record.Through.Sub(start)-time.Second; k++ {
			at, arrived := first[k]
			r, took := said[k], at-b.due(k)
			for _, h := range record.Holdups {
				if r.Fate == "" && h.Site == local.SiteNames[site] && h.From.Sub(start) <= b.due(k) && b.due(k) < h.To.Sub(start) {
					r = source.Range{Fate: source.Delayed, By: h.By}
				}
			}
			lost := r.Fate == source.Withheld || r.Fate == source.Skipped
			if arrived == lost || arrived && (took < in.Delay || took > in.Delay+in.Jitter+r.By+source.Slack) {
				b.t.Fatalf("site %d, frame %d: arrived %v after %s, and the record says %+v", site, k, arrived, took, r)
			}
			fates[site][r.Fate]++
		}
	}
	return fates
}

var rough = [outcome.Sites]config.Input{
	{Delay: 40 * ms, Jitter: 20 * ms},
	{Delay: 90 * ms, Jitter: 20 * ms, Loss: 0.05, Duplicate: 0.1, Reorder: 0.1},
	{Delay: 180 * ms, Dropout: 300 * ms, DropoutEvery: 10 * time.Second},
}

func TestEachPathDoesWhatItsInputSays(t *testing.T) {
	b := newBench(t, rough, 0)
	b.run(101*time.Second + 182*ms)
	fates := b.audit()
	frames := float64(fates[0][""])
	near := func(what string, got int, want float64) {
		if math.Abs(float64(got)-want) > want/5 {
			t.Errorf("%s: %d of %.0f frames, want about %.0f", what, got, frames, want)
		}
	}
	near("lost", fates[1][source.Withheld], 0.05*frames)
	near("reordered", fates[1][source.Delayed], 0.095*frames)
	near("doubled", len(b.got[1])-len(b.got[0])+fates[1][source.Withheld], 0.095*frames)
	near("in drop-outs", fates[2][source.Withheld], 0.03*frames)
	inOrder := func(got []arrival) bool {
		return slices.IsSortedFunc(got, func(a, b arrival) int { return int(a.k - b.k) })
	}
	if len(fates[0]) != 1 || frames < 5990 || inOrder(b.got[1]) || !inOrder(b.got[2]) {
		t.Errorf("fates %v; in order at the last two sites: %v, %v", fates, inOrder(b.got[1]), inOrder(b.got[2]))
	}
}

func TestARestartedSourceGoesOnTheSame(t *testing.T) {
	old, restarted := newBench(t, rough, 0), newBench(t, rough, 5*time.Second)
	old.run(20 * time.Second)
	restarted.run(20 * time.Second)
	for site, got := range old.got {
		want := slices.DeleteFunc(got, func(a arrival) bool { return old.due(a.k) < 5*time.Second })
		if len(want) == 0 || !slices.Equal(restarted.got[site], want) {
			t.Errorf("site %d got %d frames after a restart, and %d others without", site, len(restarted.got[site]), len(want))
		}
	}
}

func TestADropWithholdsTheSameFramesFromItsSites(t *testing.T) {
	b := newBench(t, local.ReferenceInputs(false), 0)
	b.run(time.Second)
	applied := b.inject(source.Fault{Action: source.Drop, Sites: []string{"ashford", "coralline"}, Channels: []string{"ch001"}, For: 300 * ms})
	b.run(4 * time.Second)
	if fates := b.audit(); fates[0][source.Withheld] != 18 || fates[1][source.Withheld] != 0 || fates[2][source.Withheld] != 18 {
		t.Errorf("fates %v", fates)
	}
	ch, ranges := b.cluster.Channels[0], b.Record(time.Time{}).Ranges
	for _, r := range ranges {
		g := ch.Tracks[ch.Track(r.Track)].Grid
		covered := func(k int64) bool {
			due := ch.Epoch.Add(g.FrameTime(k))
			return !due.Before(applied.From) && due.Before(applied.To)
		}
		if r.Channel != ch.Name || covered(r.From-1) || !covered(r.From) || !covered(r.To-1) || covered(r.To) {
			t.Errorf("%+v is not the frames of %+v", r, applied)
		}
	}
	if later := b.Record(start.Add(2 * time.Second)).Ranges; len(ranges) != 2*len(ch.Tracks) || len(later) > 0 {
		t.Errorf("%d ranges, %d of them changed later", len(ranges), len(later))
	}
}

func TestTheRecordOwnsUpToAStall(t *testing.T) {
	b := newBench(t, local.ReferenceInputs(false), 0)
	b.run(time.Second)
	b.now += 300 * ms
	b.run(3 * time.Second)
	b.now += 3 * time.Second
	b.run(8 * time.Second)
	b.inject(source.Fault{Action: source.Late, For: 200 * ms, By: 500 * ms})
	b.run(10 * time.Second)
	if fates := b.audit()[0]; fates[source.Skipped] < 100 || fates[source.Delayed] < 70 || fates[""] < 250 {
		t.Errorf("fates %v", fates)
	}
}

func TestAShortStallIsRecordedOnceForAllChannels(t *testing.T) {
	b := newBench(t, local.ReferenceInputs(false), 0)
	b.run(time.Second)
	b.now += 300 * ms
	b.run(3 * time.Second)
	b.audit()
	record := b.Record(time.Time{})
	if len(record.Ranges) > 0 || len(record.Holdups) != outcome.Sites || record.Holdups[0].To.Sub(record.Holdups[0].From) > 300*ms {
		t.Errorf("got %+v", record)
	}
}

func TestTheRecordGivesEachChannelsClock(t *testing.T) {
	b := newBench(t, [outcome.Sites]config.Input{}, 0)
	for _, f := range []source.Fault{{Action: source.Drift, PPM: 50_000}, {Action: source.Jump, By: time.Minute}, {Action: source.Jump, By: -10 * time.Second}, {Action: source.Drift, PPM: -1000}} {
		f.Channels, b.got[0] = []string{"ch001"}, nil
		b.inject(f)
		b.run(b.now + 5*time.Second)
		clocks := b.Record(time.Time{}).Clocks
		c := clocks[len(clocks)-1]
		for _, a := range b.got[0][1:] {
			reading := a.at + c.Ahead + (a.at-c.At.Sub(start))*time.Duration(c.PPM)/1_000_000
			if late := reading - b.due(a.k); late < 0 || late > 2*step {
				t.Fatalf("after %+v, frame %d left %s late by the clock %+v", f, a.k, late, c)
			}
		}
	}
}

func TestOneWildFrame(t *testing.T) {
	b := newBench(t, [outcome.Sites]config.Input{}, 0)
	b.inject(source.Fault{Action: source.Wild, By: time.Hour, Kind: config.Video})
	b.run(3 * time.Second)
	if wild := slices.DeleteFunc(b.got[0], func(a arrival) bool { return b.due(a.k) < time.Minute }); len(wild) != 1 {
		t.Errorf("%d wild frames", len(wild))
	}
}

func TestABadFaultIsRefusedByName(t *testing.T) {
	b := newBench(t, rough, 0)
	for want, f := range map[string]source.Fault{
		`no action "melt"`: {Action: "melt", For: ms},
		`no site "paris"`:  {Action: source.Drop, For: ms, Sites: []string{"paris"}},
		`no channel "ch9"`: {Action: source.Drop, For: ms, Channels: []string{"ch9"}},
		`no kind "smell"`:  {Action: source.Drop, For: ms, Kind: "smell"},
		"must last":        {Action: source.Drop},
		"can hold a frame": {Action: source.Late, For: ms, By: -ms},
		"half a frame":     {Action: source.Shift, For: ms, By: 9 * ms},
		"takes no sites":   {Action: source.Jump, By: ms, Sites: []string{"ashford"}},
		"must move time":   {Action: source.Jump, By: math.MinInt64},
		"a drift is":       {Action: source.Drift, PPM: -1_000_000},
	} {
		if _, err := b.Inject(f, start); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%+v: got %v, want %q", f, err, want)
		}
	}
}

func TestTheRecordIsBounded(t *testing.T) {
	lossy := config.Input{Loss: 0.5}
	s := source.New(clusterOf(50, [outcome.Sites]config.Input{lossy, lossy, lossy}), source.Shard{}, func(outcome.Site, string, []feed.Frame) {}, start)
	for now := time.Duration(0); now < 100*time.Second; now += 20 * ms {
		s.Advance(start.Add(now))
	}
	if record := s.Record(start.Add(99 * time.Second)); !record.Forgotten.After(start) || len(record.Ranges) == 0 {
		t.Errorf("forgot up to %s, and has %d new ranges", record.Forgotten, len(record.Ranges))
	}
}

func TestEachChangeOfThePlanReachesAChannelThatStays(t *testing.T) {
	encoders := func(names ...string) (all []config.Encoder) {
		for _, name := range names {
			all = append(all, config.Encoder{Name: name})
		}
		return all
	}
	for want, change := range map[string]func(*config.Cluster){
		"old":      func(*config.Cluster) {},
		"assigned": func(c *config.Cluster) { c.Channels[0].Assigned.Encoders[0] = "assigned" },
		"new":      func(c *config.Cluster) { c.Sites[0].Encoders = encoders("new") },
		"none":     func(c *config.Cluster) { c.Channels[0].End = c.Channels[0].First },
	} {
		before, after := clusterOf(1, [outcome.Sites]config.Input{}), clusterOf(1, [outcome.Sites]config.Input{})
		before.Sites[0].Encoders, after.Sites[0].Encoders = encoders("old"), encoders("old")
		change(after)
		got := "none"
		s := source.New(before, source.Shard{}, func(site outcome.Site, encoder string, _ []feed.Frame) {
			if site == 0 {
				got = encoder
			}
		}, start)
		s.Reconfigure(after, start)
		s.Advance(start.Add(100 * ms))
		if got != want {
			t.Errorf("frames went to %s, not %s", got, want)
		}
	}
}

// BenchmarkSecond is one second of 10,000 channels.
func BenchmarkSecond(b *testing.B) {
	s := source.New(clusterOf(10_000, local.ReferenceInputs(true)), source.Shard{}, func(outcome.Site, string, []feed.Frame) {}, start)
	for now := start; b.Loop(); {
		for range time.Second / step {
			now = now.Add(step)
			s.Advance(now)
		}
	}
}

func BenchmarkReconfigure(b *testing.B) {
	c := clusterOf(10_000, local.ReferenceInputs(true))
	s := source.New(c, source.Shard{}, func(outcome.Site, string, []feed.Frame) {}, start)
	for b.Loop() {
		s.Reconfigure(c, start)
	}
}

// FuzzInject gives the source whatever the control endpoint can decode.
func FuzzInject(f *testing.F) {
	f.Add(`{"action":"late","sites":["ashford"],"channels":["ch001"],"kind":"video","for":300000000,"by":600000000000}`)
	f.Add(`{"action":"jump","by":-2592000000000000}`)
	f.Add(`{"action":"wild","by":2592000000000000}`)
	f.Add(`{"action":"drift","ppm":500000}`)
	f.Fuzz(func(t *testing.T, body string) {
		var fault source.Fault
		if json.Unmarshal([]byte(body), &fault) != nil {
			return
		}
		b := newBench(t, [outcome.Sites]config.Input{}, 0)
		_, err := b.Inject(fault, start)
		b.run(100 * ms)
		// Six frames are due. A fault can hasten them by half and double them, and a refused one does nothing.
		if got := len(b.got[0]); got > 20 || err != nil && got != 6 {
			t.Errorf("%d frames after %+v, %v", got, fault, err)
		}
	})
}

func TestALateInputShowsItsTimeBeforeTheChannelIsDue(t *testing.T) {
	late := config.Input{Delay: 10 * time.Second}
	b := newBench(t, [outcome.Sites]config.Input{late, late, late}, -30*time.Second)
	ch := b.cluster.Channels[0]
	b.run(ch.Start(ch.First).Sub(start))
	for site, got := range b.got {
		if int64(len(got)) < ch.Tracks[0].Grid.Frames(ch.First) {
			t.Errorf("site %d has had %d frames, so it goes by its host's clock", site, len(got))
		}
	}
}
