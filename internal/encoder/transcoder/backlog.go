package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// After a long wait for an anchor, the delay line holds more than one ffmpeg could catch up on. It is then divided among
// short runs. The newest starts at once and goes on with the live slots, and the others follow each other beside it.

// backlogRunLasts is from when on a keyframe starts the next of them.
const backlogRunLasts = 6 * time.Second

// divideBacklog empties the delay line. No run starts before the event at index start.
func (f *feed) divideBacklog(start int) {
	f.inBacklog = true
	defer func() { f.inBacklog = false }()
	live := start
	for i, e := range f.kept.events {
		if f.isKeyframe(e) && f.segmentAfter(e) <= f.cfg.Segment.Into(f.clock.reading-silence) {
			live = max(live, i)
		}
	}
	dividedAt := f.kept.events[start].at
	for i := range len(f.kept.events) {
		e := f.kept.pop()
		if start < i && f.isKeyframe(e) && (i == live || i < live && e.at-dividedAt >= backlogRunLasts) {
			dividedAt, f.launchAt = e.at, min(f.launchAt, e.at)
			for _, r := range f.runs {
				r.endBefore(f.segmentAfter(e))
			}
		}
		f.defersRuns = i < live
		f.handle(e, i >= start)
		for _, r := range f.runs {
			r.followInput()
		}
	}
}

func (f *feed) isKeyframe(e event) bool { return e.unit.Key && e.unit.Stream == f.video }

// segmentAfter returns the first slot of the first segment that runs which start at a keyframe can make whole.
func (f *feed) segmentAfter(key event) timeline.Slot {
	return f.cfg.Slots(f.cfg.SegmentFrom(f.cfg.Segment.Into(f.place(key.unit.PTS, f.clock.anchor)+soundAhead) + 1))
}

// followInput does for a run that is fed from the past what ticks do for a live one.
func (r *Run) followInput() {
	if r.ending {
		return
	}
	for _, c := range r.cutters {
		c.owe(r.cfg.Segment.Into(r.input.to))
	}
	if r.until <= r.cfg.Segment.Into(r.input.to-silence) {
		r.cut()
	}
}

// start launches a run's ffmpeg, unless it is to wait its turn.
func (f *feed) start(r *Run) Process {
	if f.defersRuns {
		return new(deferred)
	}
	return f.launch(r)
}

// launchDeferred starts each lane's next run, once all before it are over.
func (f *feed) launchDeferred() {
	for i, r := range f.runs {
		if slices.ContainsFunc(f.runs[:i], func(before *Run) bool { return before.lane == r.lane }) {
			if _, waits := r.process.(*deferred); waits {
				r.cutAt = f.now.Mono // its time to finish has not begun
			}
			continue
		}
		for _, o := range r.cutters[0].outputs { // it may have taken over from others
			if calls, waits := o.run.process.(*deferred); waits {
				o.run.process = f.launch(o.run)
				for _, call := range *calls {
					call(o.run.process)
				}
			}
		}
	}
}

// deferred is a Process that has not been launched. It keeps the calls for the one that will be.
type deferred []func(Process)

func (d *deferred) Write(b []byte)         { *d = append(*d, func(p Process) { p.Write(b) }) }
func (d *deferred) Vet(check func() error) { *d = append(*d, func(p Process) { p.Vet(check) }) }
func (d *deferred) Finish()                { *d = append(*d, Process.Finish) }
func (d *deferred) Kill()                  { *d = append(*d, Process.Kill) }
