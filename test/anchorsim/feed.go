package anchorsim

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// picture is one frame of a feed. Its number never repeats, whatever its timestamp does.
type picture struct {
	number    int64
	foreign   bool // it is of another programme
	key       bool
	timestamp timeline.PTS
	source    timeline.PTS  // the timestamp that the head end gave it
	takenAt   time.Duration // true time since the epoch
}

// headEnd sends one input to every site.
type headEnd struct {
	on     bool
	shift  timeline.PTS // of its timestamps
	ppm    time.Duration
	number int64
}

// path is the way from a head end to a site. It keeps pictures in order.
type path struct {
	delay, jitter time.Duration
	cut           bool
	foreign       timeline.PTS // unless 0, the site gets another programme, whose timestamps are so far ahead
	restamped     timeline.PTS // is added to the timestamps of the same programme
	freeAt        time.Duration
}

// newHeadEnd returns one that is off. Its timestamps often wrap within the first minutes.
func (w *world) newHeadEnd(input anchor.Input) *headEnd {
	h := &headEnd{shift: timeline.PTSOf(-w.between(0, pick(w, 2*time.Minute, 26*time.Hour))), ppm: w.between(-100, 100)}
	grid, group := w.channel.FinestGrid(), pick[int64](w, 1, 5, 10)
	var emit func()
	emit = func() {
		h.number++
		p := picture{number: h.number, key: h.number%group == 0, timestamp: w.timestampOf(h), takenAt: w.trueTime()}
		p.source = p.timestamp
		for _, s := range w.sites {
			if h.on && !s.paths[input].cut {
				w.carry(p, input, s)
			}
		}
		w.after(grid.FrameTime(1)-grid.FrameTime(1)*h.ppm/1e6, emit)
	}
	w.after(w.between(0, 100*ms), emit)
	return h
}

func (w *world) timestampOf(h *headEnd) timeline.PTS {
	return (timeline.PTSOf(w.channel.FinestGrid().FrameTime(h.number)) + h.shift) & (timeline.PTSWrap - 1)
}

func (w *world) carry(p picture, input anchor.Input, to *site) {
	way := &to.paths[input]
	p.foreign, p.timestamp = way.foreign != 0, (p.timestamp+way.foreign+way.restamped)&(timeline.PTSWrap-1)
	way.freeAt = max(way.freeAt, w.now+way.delay+w.between(0, way.jitter))
	w.after(way.freeAt-w.now, func() { to.encoder.receive(input, p) })
}
