package transcoder

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

const (
	// keyTicks is the timestamp that ffmpeg sees on a run's first picture. Sound may start before it.
	keyTicks = 60 * timeline.PTSRate
	// soundSettles is how long after the first sound its decoder and encoder have both had a whole overlap.
	soundSettles = 80 * time.Millisecond
	// soundEarly is how long before its keyframe a run encodes sound, so that it has settled in a slot which starts with that picture.
	soundEarly = 2 * soundSettles
)

// Process is a run's ffmpeg. No method blocks, or calls the Run before it returns.
type Process interface {
	// Write queues input, and may keep the slice.
	Write(p []byte)
	// Vet has checks called in order, without the lock. Later input waits for them, and if one fails the process is killed there.
	Vet(check func() error)
	// Finish ends the input after what is queued, and Kill ends the process.
	Finish()
	Kill()
}

// Run is one ffmpeg, which makes a lane's slots [from, until) for as long as its input is unbroken.
// The host calls Init and Samples with what each output gives, and last of all Ended.
type Run struct {
	feed           *feed
	cfg            *config.Channel
	process        Process
	from, until    timeline.Slot
	anchor         anchor.Anchor // that places them
	key            timeline.PTS  // of its first picture
	keyAt          time.Duration
	padded         time.Duration      // by how much it starts before that, if its first slot is concealed
	resumedAt      time.Duration      // when the keyframe is with which it went on after it was held, or 0
	videoFormat    mpegts.VideoFormat // of its first picture, and all that it converts
	lane           lane
	input          *input
	listed         mpegts.Stream // as ffmpeg was told of its input, which may move to another PID
	cutters        []*cutter     // one for each track, until another run takes them over
	outputs        []*output     // likewise, and for life
	muxer          mpegts.Muxer
	vetter         *vetter // if its pictures are HEVC
	meter          *meter  // if it states evidence, and has an output that is not copied
	statesEvidence bool
	firstWritten   *timeline.PTS // of the units that ffmpeg has been given
	unsent         []byte
	doubted        doubtedSound
	leading        bool // the newest picture is shown before the run's keyframe

	tookOver bool          // from another, in mid-slot
	before   *Run          // that one, while it may need more input
	keyframe []mpegts.Unit // which it has not had
	opening  []mpegts.Unit // that wait for its own ffmpeg to start
	decodes  bool          // the newest leading picture is among those

	gaveAt, cutAt time.Duration // when ffmpeg last gave a frame, and when its input ended
	behind        time.Duration // how far it trails the feed
	complaints    complaints

	outlived bool // its time base, having been reached in it
	yields   bool // its later slots to another, since it has fallen behind
	ending   bool // it gets no more input
	exited   bool // its ffmpeg has
	over     bool // it makes no more slots
}

// input is one stream as a run has read it. Frames in [from, to) have come whole, but for the holes; to counts once the run is ending.
type input struct {
	stream   *mpegts.Stream
	stretch  *stretch
	mends    bool // a slot of a copied track; see mend.go
	begun    bool
	from, to time.Duration
	shown    time.Duration // when the newest picture is
	furthest time.Duration // the latest that any picture so far is shown
	holes    []hole
	// If the run has gone on after it was held, its slots before joinedIn are those of anchorsBefore.
	joinedIn      timeline.Slot
	anchorsBefore []anchor.Anchor
	filler        mpegts.Unit // the newest that decodes by itself
	measures
}

// hole is a time in which sound is missing, which ffmpeg fills with silence, or of which no ffmpeg has made pictures.
type hole struct{ from, to time.Duration }

func newRun(f *feed, cfg *config.Channel, source *mpegts.Stream, tracks []int, key mpegts.Unit, at time.Duration, from, until timeline.Slot) *Run {
	r := &Run{feed: f, cfg: cfg, lane: f.laneOf(tracks[0]), input: &input{stream: source, stretch: f.recorder.stretch}, from: from, until: until}
	r.anchor, _ = f.anchorOf(from)
	if r.lane != picturesLane {
		at += f.delayOfSound(at)
	}
	r.startAt(key, at)
	r.padStart()
	for _, i := range tracks {
		c, first := newCutter(r, i)
		r.cutters, r.outputs = append(r.cutters, c), append(r.outputs, newOutput(r, c, first))
	}
	return r
}

func (r *Run) startAt(key mpegts.Unit, at time.Duration) {
	r.key, r.keyAt, r.videoFormat, r.listed = key.PTS, at, r.feed.form.VideoFormat, *r.input.stream
	r.unsent = r.muxer.AppendTables(nil, []*mpegts.Stream{&r.listed})
}

func (r *Run) inputOf(s *mpegts.Stream) *input {
	if r.input.stream == s && !r.ending {
		return r.input
	}
	return nil
}

func (r *Run) reads(s *mpegts.Stream) bool { return r.inputOf(s) != nil }

func (r *Run) timeOf(t timeline.PTS) time.Duration { return r.keyAt + mpegts.Between(r.key, t) }

// soundFrom returns from when a run's sound is whole, by the times of its keyframe and its first sound.
func soundFrom(key, first time.Duration) time.Duration {
	return max(key-soundEarly, first) + soundSettles
}

func (r *Run) take(u mpegts.Unit) {
	in := r.inputOf(u.Stream)
	if in == nil || !in.begun && !u.Timed {
		return
	}
	isSound := u.Stream.Kind == mpegts.Sound
	if u.Timed && (u.Key || isSound) {
		in.filler = u
	}
	if r.notePayload(u); isSound {
		r.takeSound(in, u)
	} else {
		r.takePicture(in, u)
	}
}

func (r *Run) takeSound(in *input, u mpegts.Unit) {
	if !in.begun {
		u, in.begun, in.from = u.FromFrameStart(), true, soundFrom(r.keyAt, r.timeOf(u.PTS))
	} else if u.Timed {
		at := r.timeOf(u.DTS)
		if at < in.to-mostJitter && at < in.from {
			// It steps back to before the run's start, so what came so far went with the pictures before the same step.
			r.markIncomplete(hole{at, in.to + soundPrimes})
		}
		in.to = at
	}
	r.doubted.take(u, &r.feed.soundOf(u.Stream).steadier, r.write)
}

func (r *Run) takePicture(in *input, u mpegts.Unit) {
	if u.Timed {
		r.leading = r.timeOf(u.PTS) < max(r.keyAt, r.resumedAt)
	} else if r.leading && r.feed.form.CountFields(u) >= 2 {
		r.leading = false // another picture, whose time is not known
	}
	if r.before != nil {
		r.feedBefore(u)
	}
	if r.leading && r.before == nil {
		return // it opens an open group, and needs pictures from before the keyframe
	}
	if in.begun && u.Timed {
		r.guardHole(in, u)
	}
	if !in.begun {
		in.begun, in.from = true, r.keyAt
	} else if u.Timed && !r.feed.pace.isInDoubt() {
		// A unit may be two halves joined by a loss that only the next will show, so the newest is never counted.
		in.to = r.timeOf(u.DTS)
	}
	r.notePicture(in, u)
	if r.process == nil && (!r.leading || r.decodes) {
		r.opening = append(r.opening, u)
	} else if !r.leading {
		r.write(u)
	}
}

// write gives ffmpeg a unit.
func (r *Run) write(u mpegts.Unit) {
	if !r.feed.conceals() {
		r.vet(u)
	}
	if r.firstWritten == nil {
		r.firstWritten = new(u.PTS)
	}
	u = u.WithoutShape().WithUsableSEI(r.copies())
	u.Stream = &r.listed
	r.process.Write(r.muxer.AppendUnit(r.unsent, u, keyTicks-r.key))
	r.unsent = nil
}

// notePicture records a picture's captions, and what it may be predicted from: any that is decoded before it.
func (r *Run) notePicture(in *input, u mpegts.Unit) {
	if u.Timed {
		in.shown = r.timeOf(u.PTS)
		in.furthest = max(in.furthest, in.shown)
	}
	constructs := u.Captions()
	for _, c := range r.cutters {
		if n := r.cfg.Segment.Into(in.shown + rounding); in.shown < in.furthest && n >= c.track.Grid.SlotOf(c.next) {
			c.restsOn[n] = in.furthest
		}
		if len(constructs) > 0 && !c.track.Copy {
			c.captions.add(in.shown, constructs)
		}
	}
}

// missSound says that sound is missing before a unit that the run is about to be fed.
func (r *Run) missSound(u mpegts.Unit) {
	if in := r.inputOf(u.Stream); in != nil && in.begun {
		r.markIncomplete(hole{in.to, r.timeOf(u.PTS) + soundSettles})
	}
}

// stop says that a stream brings no more.
func (r *Run) stop(s *mpegts.Stream) {
	if r.reads(s) {
		r.cut()
	}
}

func (r *Run) markIncomplete(h hole) {
	in := r.input
	in.holes = append(slices.DeleteFunc(in.holes, func(old hole) bool { return old.to < h.from-r.longestPending() }), h)
	for _, c := range r.cutters {
		c.giveUpBroken()
	}
}

// handOver ends the run before slot n, or as soon after it as it has made no frame. The next run owes the rest in its place.
func (r *Run) handOver(n timeline.Slot) {
	if n <= r.from {
		r.abort()
		return
	}
	for _, c := range r.cutters {
		n = max(n, c.track.Grid.SlotOf(c.next-1)+1)
	}
	r.endBefore(n)
}

// endBefore gives up the slots from n on.
func (r *Run) endBefore(n timeline.Slot) {
	r.until = min(r.until, n)
	for _, c := range r.cutters {
		c.giveUpBroken()
	}
}

// cut ends the run's input here. ffmpeg still finishes the slots that came whole.
func (r *Run) cut() {
	if !r.ending {
		for _, c := range r.cutters {
			c.owe(r.cfg.Segment.Into(r.input.to)) // no tick has, if it was fed from the past
			c.mendRest()
		}
		r.ending, r.cutAt = true, r.feed.now.Mono
		r.doubted.release(r.write)
		r.finishBefore()
		r.process.Finish()
		for _, c := range r.cutters {
			c.giveUpBroken()
		}
	}
}

// abort ends the run at once.
func (r *Run) abort() {
	r.ending, r.over = true, true
	r.finishBefore()
	for _, c := range r.cutters {
		for _, o := range c.outputs {
			o.run.over = true
			o.run.process.Kill()
		}
		c.giveUp(func(timeline.Slot) bool { return true })
	}
}

func (r *Run) tick() {
	f := r.feed
	reached := f.clock.reading
	if own := r.timeOf(f.clock.lastDTS); r.cfg.Segment.Into(own) >= r.until {
		reached = own // the clock may have leapt to the next anchor, while sound and late pictures are still to come
	}
	if r.until <= r.cfg.Segment.Into(reached-silence) || r.isDoneMending() {
		r.cut()
	}
	if !f.heard(r.input.stream) && !r.fallsSilent() {
		r.stall()
	}
	for _, c := range r.cutters {
		if !r.ending {
			c.owe(f.current())
		}
	}
	r.giveUpUndecodable()
	r.watchPace(reached)
}

// Outputs returns how many ffmpeg has.
func (r *Run) Outputs() int { return len(r.outputs) }

// Init takes an output's init segment.
func (r *Run) Init(output int, segment []byte, parsed cmaf.Init) {
	o := r.outputs[output]
	o.parsed = parsed
	o.init, o.scale = cmaf.AsHVC1(segment), timeline.NewRatio(parsed.Timescale, o.cutter.track.Grid.Timescale)
}

// Samples takes an output's next frames.
func (r *Run) Samples(output int, samples []cmaf.Sample, now timeline.Instant) {
	o := r.outputs[output]
	if !r.over && slices.Contains(o.cutter.outputs, o) {
		r.feed.now, o.cutter.run.gaveAt = now, now.Mono
		o.receive(samples)
		o.cutter.drain()
		if r.lane == picturesLane && r.feed.isCovered {
			r.feed.releaseHeld()
		}
	}
}

// Ended says that ffmpeg has, and why. The next keyframe starts another.
func (r *Run) Ended(cause error, now timeline.Instant) {
	r.feed.now, r.exited = now, true
	if !r.ending {
		r.feed.say("ffmpeg ended, as it does at a damaged frame, and starts again at the next keyframe", "cause", cause)
		r.feed.failures[r.lane] = fmt.Sprint(cause)
		r.feed.noteLoss(r.input.stream)
		if r.lane == picturesLane && r.feed.isCovered && r.feed.isActiveIn(r.firstUnmade()) {
			r.feed.cutRunsBefore(r.firstUnmade())
			r.feed.launchAt = now.Mono + launchEvery // the fill opens at a tick that finds no run
		}
		r.cut()
	}
	// The slots are over once every ffmpeg that makes them has ended.
	newest, running := r.outputs[0].cutter.run, false
	if newest.over {
		return
	}
	for _, c := range newest.cutters {
		c.drain()
		running = running || !c.outputs[0].run.exited
	}
	if !running {
		newest.putOff(newest.firstUnmade() + 1) // it may have ended at damage in the first
	}
}
