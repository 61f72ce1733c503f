package synthetic

import (
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	// A jump of the source's clock is believed after so many frames, and a part of a segment.
	runLength, runPart = 4, 8
	// Frames that are not yet believed are held for so many segments, and at most so many at a time.
	doubtSegments, maxDoubted = 4, 1024
	// minPatience is how far later frames must have passed a missing one before it counts as lost.
	minPatience = 100 * time.Millisecond
	// gridTolerance covers a source that rounds its 90 kHz timestamps either way.
	gridTolerance = 2 * time.Second / timeline.PTSRate
)

// channel follows one source's clock, and hands each credible frame to the tracks that use it.
type channel struct {
	streams  []stream
	stirred  bool // the next tick may have something to do
	tickedAt time.Duration

	encoder *Encoder
	cfg     *config.Channel
	node    config.Encoder // that its coders were made for
	offset  time.Duration
	tracks  []*track
	out     *uploader.Channel

	clock   timeline.Clock
	current timeline.Slot // by the clock, at the last tick
	doubted []arrival
	// disorder is the furthest that a frame has lately come behind a newer one. It fades.
	disorder time.Duration
}

type stream struct {
	held
	heardAt time.Duration // when its last credible frame came
	newest  time.Duration
	feed.Stream
}

// arrival is a frame with its timestamp unwrapped.
type arrival struct {
	time, at time.Duration // since the epoch, and by the monotonic clock
	token    feed.Token
	stream   uint8
}

func newChannel(e *Encoder, cfg *config.Channel) *channel {
	ch := &channel{encoder: e, offset: feed.Offset(cfg), out: e.uploader.Open(cfg)}
	ch.clock = timeline.Clock{Epoch: cfg.Epoch, Segment: cfg.SegmentDuration(), RunLength: runLength, RunTime: cfg.SegmentDuration() / runPart}
	return ch
}

func (ch *channel) configure(cfg *config.Channel, maxSkew time.Duration, tenures config.Tenures) {
	e := ch.encoder
	ch.handOverAll(0) // held frames send nothing, so the time is of no account
	unchanged := ch.node == e.node && cfg.Equal(ch.cfg)
	ch.cfg, ch.node, ch.clock.MaxSkew = cfg, e.node, maxSkew
	ch.out.Route(cfg, tenures)
	if unchanged {
		return // no frame is read meanwhile, and most changes of plan are to another channel
	}
	ch.fitLadder()
	for i, t := range ch.tracks {
		t.grid, t.coder = cfg.Tracks[i].Grid, NewCoder(cfg, i, e.site, e.node, e.options.Life)
		t.out.SetInit(t.coder.Init())
		if cfg.Tracks[i].Kind == config.Video {
			t.lag = e.node.Habits.VideoLag
		}
	}
}

// fitLadder follows the tracks that have been added to the channel, or withdrawn before they began.
func (ch *channel) fitLadder() {
	streams := feed.Streams(ch.cfg)
	for i, s := range streams {
		if i == len(ch.streams) {
			ch.streams = append(ch.streams, stream{})
		}
		ch.streams[i].Stream = s
	}
	for i := len(ch.tracks); i < len(ch.cfg.Tracks); i++ {
		ch.tracks = append(ch.tracks, &track{channel: ch, index: i, out: ch.out.Track(i)})
	}
	ch.streams, ch.tracks = ch.streams[:len(streams)], ch.tracks[:len(ch.cfg.Tracks)]
}

func (ch *channel) handOverAll(now time.Duration) {
	ch.observeHeld()
	for i := range ch.streams {
		ch.handOver(&ch.streams[i], now)
	}
}

// retire makes no more of the channel.
func (ch *channel) retire() {
	ch.handOverAll(0)
	ch.out.Close()
}

// readClock brings the channel's idea of the current slot up to date, and the uploader's.
func (ch *channel) readClock(now timeline.Instant) (sourceNow time.Duration) {
	ch.observeHeld()
	sourceNow = ch.clock.Now(now)
	ch.current = ch.cfg.Segment.Into(sourceNow)
	ch.out.SetTime(sourceNow, ch.clock.Anchored())
	return sourceNow
}

// arrivalOf returns when a frame is taken to have come. The kernel's stamp is by the wall clock, so a step of that
// clock while the frame waits makes it seem to have come long before it was made. Such a frame came now, unless it is early even so.
func (ch *channel) arrivalOf(f feed.Frame, stamped, now timeline.Instant) timeline.Instant {
	if now.Mono-stamped.Mono <= ch.clock.Segment/2 {
		return stamped
	}
	sourceNow := ch.clock.Now(now)
	made := f.Timestamp.Unwrap(sourceNow-ch.offset) + ch.offset
	if made-ch.clock.Now(stamped) > ch.clock.Segment/2 && made-sourceNow <= ch.clock.Segment {
		return now
	}
	return stamped
}

// receive takes a frame that could not be held.
func (ch *channel) receive(f feed.Frame, stamped, read timeline.Instant) {
	ch.observeHeld()
	ch.stirred = true
	now := ch.arrivalOf(f, stamped, read)
	before := ch.clock.Now(now)
	a := arrival{time: f.Timestamp.Unwrap(before-ch.offset) + ch.offset, at: now.Mono, token: f.Token, stream: f.Stream}
	switch ch.clock.Observe(now, a.time) {
	case timeline.Credible:
		ch.accept(a, now.Mono)
		s := &ch.streams[a.stream]
		ch.holdFrom(s, s.Grid.NearestFrame(s.newest)+1)
	case timeline.StartsRun, timeline.ExtendsRun:
		if gap := a.time - ch.streams[a.stream].newest; a.time < before && gap.Abs() <= ch.patience() {
			// Old, but the next in line: it was held up on its way.
			ch.accept(a, now.Mono)
			return
		}
		if len(ch.doubted) == maxDoubted {
			ch.disbelieve(1, now)
		}
		ch.doubted = append(ch.doubted, a)
	case timeline.BorneOut:
		ch.doubted = append(ch.doubted, a)
		ch.follow(ch.clock.Now(now)-before, now)
	case timeline.Wild:
		ch.raiseWild(1, a.time-before)
	}
}

// follow adjusts to a jump of the clock.
func (ch *channel) follow(jump time.Duration, now timeline.Instant) {
	if alarms := &ch.encoder.alarms; alarms.raise(Jumped, 1) {
		alarms.describe(Jumped, "channel", ch.cfg.Name, "by", jump, "ahead_of_host", ch.clock.Offset)
	}
	ch.handOverAll(now.Mono)
	ch.readClock(now)
	if jump < 0 {
		// The source repeats itself, and the store's clock can follow only if the encoder does too.
		for _, t := range ch.tracks {
			t.forget(func(c *cut) bool { return c.closed && c.slot > ch.current || c.complete() && c.slot == ch.current }, now.Mono)
		}
		for i := range ch.streams {
			ch.streams[i].newest = 0
		}
	}
	ch.believe(now)
}

// believe takes in the doubted frames that agree with the clock.
func (ch *channel) believe(now timeline.Instant) {
	sourceNow := ch.clock.Now(now)
	ch.doubted = slices.DeleteFunc(ch.doubted, func(a arrival) bool {
		agrees := (a.time - a.at - (sourceNow - now.Mono)).Abs() <= ch.clock.Segment/2
		if agrees {
			ch.accept(a, now.Mono)
		}
		return agrees
	})
}

// disbelieve drops the oldest doubted frames.
func (ch *channel) disbelieve(count int, now timeline.Instant) {
	first := ch.doubted[0]
	ch.raiseWild(count, first.time+(now.Mono-first.at)-ch.clock.Now(now))
	if ch.doubted = ch.doubted[count:]; len(ch.doubted) == 0 {
		ch.doubted = nil
	}
}

func (ch *channel) raiseWild(count int, ahead time.Duration) {
	if alarms := &ch.encoder.alarms; alarms.raise(Wild, count) {
		alarms.describe(Wild, "channel", ch.cfg.Name, "ahead_by", ahead, "max_source_skew", ch.clock.MaxSkew)
	}
}

func (ch *channel) accept(a arrival, now time.Duration) {
	s := &ch.streams[a.stream]
	ch.handOver(s, now)
	k := s.Grid.NearestFrame(a.time)
	if k < 0 {
		return
	}
	onGrid := s.Grid.FrameTime(k)
	s.heardAt = now
	if off := a.time - onGrid; off.Abs() > gridTolerance && ch.encoder.alarms.raise(OffGrid, 1) {
		ch.encoder.alarms.describe(OffGrid, "channel", ch.cfg.Name, "kind", s.Kind, "off_by", off,
			"phase", s.Grid.Phase, "phase_that_fits", fittingPhase(s.Grid, off))
	}
	s.newest = max(s.newest, onGrid)
	for _, tap := range s.Taps {
		t := ch.tracks[tap.Track]
		if j, exact := tap.TrackFrame(k); exact && t.add(j, a.token, now) {
			ch.disorder = max(ch.disorder, s.newest-onGrid)
		}
		t.closePassed(s.newest, ch.patience(), now)
	}
}

// fittingPhase returns the phase, to a 90 kHz tick, of the grid that lies off by so much from g.
func fittingPhase(g timeline.Grid, off time.Duration) timeline.Ratio {
	phase := g.FrameTime(0) + off
	frame := g.FrameTime(1) - g.FrameTime(0)
	return timeline.NewRatio(int64(timeline.PTSOf((phase+frame)%frame)), timeline.PTSRate)
}

// patience grows on a path that reorders more, so that it does not make every copy short.
func (ch *channel) patience() time.Duration {
	return min(max(minPatience, 2*ch.disorder), ch.clock.Segment/2)
}

func (ch *channel) tick(now timeline.Instant, awake bool) {
	const fade = 1024 // ticks; a half-life of 35 s
	ticks := min(now.Mono-ch.tickedAt+TickEvery/2, longestTick) / TickEvery
	ch.disorder -= ch.disorder * ticks / fade
	ch.tickedAt, ch.stirred = now.Mono, len(ch.doubted) > 0

	ch.observeHeld()
	ch.believe(now) // a credible frame may have moved the clock by almost a segment, with no jump
	stale := 0
	for stale < len(ch.doubted) && now.Mono-ch.doubted[stale].at > doubtSegments*ch.clock.Segment {
		stale++
	}
	if stale > 0 {
		ch.disbelieve(stale, now)
	}
	sourceNow := ch.readClock(now)
	for i := range ch.streams {
		if s := &ch.streams[i]; (sourceNow - s.newest).Abs() > ch.clock.Segment/2 {
			ch.handOver(s, now.Mono)
		} else if awake {
			ch.foretell(s, now.Mono)
		}
	}
	for _, t := range ch.tracks {
		t.catchUp(now.Mono)
		ch.stirred = ch.stirred || len(t.lagging) > 0
		if awake {
			// Silence is no sign of loss: a source that stalls may catch up. After a segment, though,
			// its frames would not be credible.
			t.closePassed(sourceNow-ch.clock.Segment, 0, now.Mono)
			t.forget(t.expired, now.Mono)
		}
	}
}
