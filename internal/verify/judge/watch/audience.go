package watch

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/verify/judge"
)

// Audience is the load of viewers, each with a connection of its own. What they get is judged too.
// Its numbers are for all shards together.
type Audience struct {
	Count    int           `yaml:"count"`
	Zipf     float64       `yaml:"zipf"`     // the exponent of the channels' popularity; 0 is even
	Blocking float64       `yaml:"blocking"` // share that use blocking reloads, by part if there are parts; the rest poll
	Poll     time.Duration `yaml:"poll"`     // between polls; a segment's length if 0
	Rate     float64       `yaml:"rate"`     // manifest requests a second, to which Poll is fitted
	DASH     float64       `yaml:"dash"`     // share that poll the MPD
	Hopping  float64       `yaml:"hopping"`  // share that change region on every reload
	Rewind   float64       `yaml:"rewind"`   // share that play from up to Depth ago
	Depth    time.Duration `yaml:"depth"`
	Segments float64       `yaml:"segments"` // share of the segments listed to them that they download
	Stalled  int           `yaml:"stalled"`  // further viewers that ask for segments and never read them
	Match    *Match        `yaml:"match"`
	Storms   []Storm       `yaml:"storms"`
}

// Match doubles the audience of the most popular channel.
type Match struct {
	At   time.Duration `yaml:"at"`
	Over time.Duration `yaml:"over"`
}

// Storm is a crowd that downloads segments as fast as it can: the newest, or any up to Depth old.
type Storm struct {
	At      time.Duration `yaml:"at"`
	For     time.Duration `yaml:"for"`
	Readers int           `yaml:"readers"`
	Depth   time.Duration `yaml:"depth"`
}

// connections is about how many the viewers hold at once.
func (a Audience) connections() int {
	n := a.Count + a.Stalled
	if a.Match != nil {
		n += a.Count / 4 // the most popular channel's share, for a Zipf of 1.1 and 100 channels or more
	}
	for _, storm := range a.Storms {
		n += storm.Readers
	}
	return n
}

// deepest returns how far back any viewer goes.
func (a Audience) deepest() time.Duration {
	depth := a.Depth
	for _, storm := range a.Storms {
		depth = max(depth, storm.Depth)
	}
	return depth
}

// viewer is one member of the audience.
type viewer struct {
	*Watcher
	random *rand.Rand
	ch     *channel
	log    *log
	origin int
	client *client
}

func (w *Watcher) seatAudience(ctx context.Context) {
	a := w.options.Audience
	popularity, total := make([]float64, len(w.present)), 0.0
	for i := range popularity {
		total += math.Pow(float64(i+1), -a.Zipf)
		popularity[i] = total
	}
	seats := rand.New(rand.NewPCG(w.options.Seed, uint64(w.options.Shard.Index)))
	anyChannel := func() *channel {
		i, _ := slices.BinarySearch(popularity, seats.Float64()*total)
		return w.present[i]
	}
	seat := func(ch *channel, after time.Duration, act func(*viewer, context.Context)) {
		v := &viewer{Watcher: w, random: rand.New(rand.NewPCG(seats.Uint64(), 0)), ch: ch, client: new(client)}
		v.log = ch.hls[v.random.IntN(len(ch.hls))]
		v.move(v.random.IntN(len(w.pools)))
		w.tasks.Go(func() {
			if timeline.Sleep(ctx, after+v.upTo(ch.segment)) {
				act(v, ctx)
			}
			v.client.close()
		})
	}
	for range w.options.Shard.part(a.Count) {
		ch := anyChannel()
		seat(ch, 0, (*viewer).play)
		if a.Match != nil && ch == w.present[0] {
			seat(ch, a.Match.At+time.Duration(seats.Float64()*float64(a.Match.Over)), (*viewer).play)
		}
	}
	for range w.options.Shard.part(a.Stalled) {
		seat(anyChannel(), 0, (*viewer).stall)
	}
	for _, storm := range a.Storms {
		for range w.options.Shard.part(storm.Readers) {
			seat(anyChannel(), storm.At, func(v *viewer, ctx context.Context) { v.storm(ctx, storm) })
		}
	}
}

func (v *viewer) upTo(d time.Duration) time.Duration {
	return time.Duration(v.random.Float64() * float64(d))
}
func (v *viewer) chance(share float64) bool { return v.random.Float64() < share }

func (v *viewer) move(origin int) {
	v.client.close()
	v.origin, v.client.origin = origin, &v.target.Origins[origin]
}

// play reloads a manifest for ever. Like a player, it moves to another region after a failure.
func (v *viewer) play(ctx context.Context) {
	a := v.options.Audience
	hops, blocks := v.chance(a.Hopping), v.chance(a.Blocking)
	reload := v.live(blocks)
	if v.chance(a.Rewind) {
		reload = v.rewinding()
	} else if v.chance(a.DASH) {
		reload = v.pollMPD
	} else if blocks && v.ch.parts != nil {
		v.ch, v.log = v.ch.parts, v.ch.parts.hls[v.log.track]
	}
	for ctx.Err() == nil {
		wait, ok := reload(ctx)
		if !ok {
			wait = retryAfter
		}
		if !ok || hops {
			v.move(v.otherOrigin(v.origin))
		}
		v.client.shrink()
		timeline.Sleep(ctx, wait)
	}
}

// A reloader makes one reload, and says how long to wait before the next and whether it worked.
type reloader func(context.Context) (time.Duration, bool)

// poll returns the time from one of a viewer's polls to the next.
func (a Audience) poll(segment time.Duration) time.Duration {
	if a.Rate == 0 {
		return cmp.Or(a.Poll, segment)
	}
	// The others reload once a segment, whatever is asked of them.
	pollers := float64(a.Count) * (1 - a.Rewind) * (1 - (1-a.DASH)*a.Blocking)
	left := a.Rate - (float64(a.Count)-pollers)/segment.Seconds()
	if left <= 0 {
		return segment
	}
	return time.Duration(pollers / left * float64(time.Second))
}

// nextPoll returns the wait after a poll that was sent then. A slow answer does not lower the load.
func (v *viewer) nextPoll(sent judge.Time) time.Duration {
	return v.options.Audience.poll(v.ch.segment) - time.Duration(Now()-sent)
}

func (v *viewer) pollMPD(ctx context.Context) (time.Duration, bool) {
	r := v.client.get(ctx, v.ch.mpdPath(), v.ch.reloadTimeout())
	v.ch.heardMPD(r, v.origin)
	return v.nextPoll(r.sent), r.status == http.StatusOK
}

func (v *viewer) live(blocks bool) reloader {
	var played, next int64
	return func(ctx context.Context) (time.Duration, bool) {
		a := v.heard(ctx, v.ch, v.log, v.client.get(ctx, v.log.playlistPath(next), v.ch.reloadTimeout()), v.origin, false)
		if next = 0; a.Status != http.StatusOK {
			return 0, false
		}
		advanced := a.Last > played
		if advanced && v.chance(v.options.Audience.Segments) {
			v.download(ctx, a.Last, judge.ByViewer)
		}
		played = a.Last
		switch {
		case blocks && advanced:
			next = a.Last + 1
			return 0, true
		case blocks:
			return v.ch.segment, true
		}
		return v.nextPoll(a.Sent), true
	}
}

// rewinding plays the append-only form from some time ago, and after a while picks another time.
func (v *viewer) rewinding() reloader {
	const slotsPlayed = 10
	var from, playing int64
	return func(ctx context.Context) (time.Duration, bool) {
		if from < v.oldest(v.ch, v.log) || playing >= from+slotsPlayed {
			from = v.pastSlot(v.options.Audience.Depth)
			playing = from
		}
		r := v.client.get(ctx, v.log.path+"media.m3u8?start="+date(v.log.grid.Middle(from)), v.ch.reloadTimeout())
		a := v.log.rewind(r, v.origin, from, judge.Endless, false)
		if a.Status == http.StatusOK && playing <= a.Last {
			v.download(ctx, playing, judge.ByViewer)
			playing++
		}
		return v.ch.segment, a.Status == http.StatusOK
	}
}

// pastSlot picks a slot up to depth before the newest that is known.
func (v *viewer) pastSlot(depth time.Duration) int64 {
	edge := v.log.edge().Last
	if edge == 0 {
		edge = v.log.grid.SlotAt(Now()) - 2
	}
	return max(edge-int64(v.upTo(depth)/v.ch.segment), v.oldest(v.ch, v.log))
}

// download reports whether it got a segment.
func (v *viewer) download(ctx context.Context, slot int64, purpose judge.Purpose) bool {
	e, listed := v.log.entry(slot)
	if !listed || e.Gap || !v.needInit(ctx, v.log, e, v.origin, purpose) {
		return false
	}
	r := v.client.get(ctx, v.log.segmentPath(e), requestTimeout)
	if ctx.Err() == nil {
		v.log.body(e, readOf(r, slot, v.origin, purpose), r.body)
	}
	return r.status == http.StatusOK
}

func (v *viewer) storm(ctx context.Context, storm Storm) {
	for end := time.Now().Add(storm.For); ctx.Err() == nil && time.Now().Before(end); {
		if storm.Depth > 0 { // spread out, so that caches miss
			v.ch = v.present[v.random.IntN(len(v.present))]
		}
		v.log = v.ch.hls[v.random.IntN(len(v.ch.hls))]
		if !v.download(ctx, v.pastSlot(storm.Depth), judge.InStorm) {
			timeline.Sleep(ctx, retryAfter/4)
		}
	}
}

// stall asks for more than a socket holds and reads none of it, on a new connection each time.
func (v *viewer) stall(ctx context.Context) {
	const requests, lasts = 1000, 15
	for ; ctx.Err() == nil; timeline.Sleep(ctx, lasts*v.ch.segment) {
		v.client.close()
		e, listed := v.log.entry(v.log.edge().Last)
		if listed && v.client.dial(ctx, time.Now().Add(requestTimeout)) == nil {
			_ = v.client.conn.SetDeadline(time.Now().Add(v.ch.segment))
			for sent := 0; sent < requests && v.client.send(v.log.segmentPath(e)) == nil; sent++ {
			}
		}
	}
}
