package sim

import (
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/timeline"
)

// source is the clock that every channel's frames are stamped by.
type source struct {
	ppm     time.Duration // how much too fast it runs
	shift   time.Duration // the sum of its jumps
	silent  int
	highest time.Duration // the furthest that it had run before a jump

	records bool
	sent    []sentFrame

	steady   spell // since its last jump
	flawless spell // steady, and sending
}

// sourceTime is the source's clock, as time since the run began.
func (w *world) sourceTime() time.Duration {
	return w.now + w.now/1e6*w.source.ppm + w.source.shift
}

// live is the source's time since a channel's epoch.
func (w *world) live(ch *channel) time.Duration { return ch.lead + w.sourceTime() }

// input is the path from the source to one site. Faults stack, as on a route.
type input struct {
	delay      time.Duration
	late       time.Duration // a steady extra
	jitter     time.Duration
	loss       int // percent
	double     int // percent
	dropped    [2]int
	dropsText  int
	dropsFirst int // of the first channel alone
}

func (in *input) sound() bool { return *in == input{delay: in.delay, double: in.double} }

// emit sends one stream's frames for the rest of the run. After a jump it goes on from the new time.
func (w *world) emit(ch *channel, index int) {
	grid := ch.streams[index].Grid
	var k int64
	var next func()
	next = func() {
		live := w.live(ch)
		if (grid.FrameTime(k) - live).Abs() > ms {
			k = grid.NearestFrame(live)
		} else if w.source.silent == 0 {
			w.send(ch.frame(index, k))
		}
		k++
		w.after(grid.FrameTime(k)-live, next)
	}
	w.after(0, next)
}

func (ch *channel) frame(stream int, k int64) feed.Frame {
	return feed.Frame{
		Channel: ch.id, Stream: uint8(stream), Token: feed.TokenOf(feed.StreamSeed(0, ch.Channel, stream), k),
		Timestamp: timeline.PTSOf(ch.streams[stream].Grid.FrameTime(k) - feed.Offset(ch.Channel)),
	}
}

// sentFrame is one that the source has sent, for a test that replays it.
type sentFrame struct {
	feed.Frame
	at time.Duration
}

func (w *world) send(f feed.Frame) {
	if w.source.records {
		w.source.sent = append(w.source.sent, sentFrame{f, w.now})
	}
	frames := []feed.Frame{f}
	for _, s := range w.sites {
		in, e := &s.input, s.encoder
		if !e.up || in.drops(w.channel(f.Channel), f.Stream) || in.dropsFirst > 0 && f.Channel == w.channels[0].id || w.dice.chance(float64(in.loss)/100) {
			continue
		}
		if in.late > 0 {
			s.lateUntil = w.now + in.late
		}
		deliver := func(d time.Duration) {
			arrives := w.now + d
			e.later(d, func() { e.core.Receive(frames, e.mono()-e.monoAt(arrives), e.instant()) }) // a host slews both its clocks
		}
		deliver(in.delay + in.late + w.dice.between(0, 20*ms+in.jitter))
		if w.dice.chance(float64(in.double) / 100) {
			deliver(in.delay + w.dice.between(0, 500*ms))
		}
	}
}
