package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const (
	// keyTicks is the timestamp that ffmpeg sees on a run's first picture. Sound may start before it.
	keyTicks = 60 * timeline.PTSRate
	// MaxBehind is how far ffmpeg may trail the feed, or the end of its input, before it is taken for stuck.
	MaxBehind = 15 * time.Second
	// soundSettles is how long after the first sound its decoder and encoder have both had a whole overlap.
	soundSettles = 80 * time.Millisecond
)

// Process is a run's ffmpeg. No method blocks, or calls the Run before it returns.
type Process interface {
	// Write queues input, and may keep the slice.
	Write(p []byte)
	// Finish ends the input after what is queued, and Kill ends the process.
	Finish()
	Kill()
}

// Run is one ffmpeg, which makes the slots [from, until) for as long as its input is unbroken.
// The host calls Init and Samples with what each output gives, and last of all Ended.
type Run struct {
	channel     *Channel
	cfg         *config.Channel
	process     Process
	from, until timeline.Slot
	key         timeline.PTS // of its first picture
	keyAt       time.Duration
	inputs      []*input
	cutters     []*cutter // one for each output
	muxer       mpegts.Muxer
	unsent      []byte
	ending      bool // it gets no more input
	over        bool
}

// input is one stream as a run has read it. Frames in [from, to) have come whole; to counts once the run is ending.
type input struct {
	stream   *mpegts.Stream
	begun    bool
	from, to time.Duration
	furthest time.Duration // the latest that any picture so far is shown
}

func newRun(ch *Channel, sources []*mpegts.Stream, key mpegts.Unit, at time.Duration, from, until timeline.Slot) *Run {
	r := &Run{channel: ch, cfg: ch.cfg, from: from, until: until, key: key.PTS, keyAt: at}
	var streams []*mpegts.Stream
	for i, s := range sources {
		if s == nil {
			continue
		}
		if !slices.Contains(streams, s) {
			streams, r.inputs = append(streams, s), append(r.inputs, &input{stream: s})
		}
		r.cutters = append(r.cutters, newCutter(r, i, r.inputs[slices.Index(streams, s)]))
	}
	r.unsent = r.muxer.AppendTables(nil, streams)
	return r
}

func (r *Run) inputOf(s *mpegts.Stream) *input {
	if i := slices.IndexFunc(r.inputs, func(in *input) bool { return in.stream == s }); i >= 0 && !r.ending {
		return r.inputs[i]
	}
	return nil
}

func (r *Run) reads(s *mpegts.Stream) bool { return r.inputOf(s) != nil }

func (r *Run) timeOf(t timeline.PTS) time.Duration { return r.keyAt + mpegts.Between(r.key, t) }

func (r *Run) feed(u mpegts.Unit) {
	in, isSound := r.inputOf(u.Stream), u.Stream.Kind == mpegts.Sound
	switch {
	case in == nil, !in.begun && !u.Timed:
		return
	case !u.Timed:
	case !isSound && r.timeOf(u.PTS) < r.keyAt:
		return // it opens an open group, and needs pictures from before the keyframe
	case in.begun:
		// A unit may be two halves joined by a loss that only the next will show, so the newest is never counted.
		in.to = r.timeOf(u.DTS)
	case isSound:
		u, in.begun, in.from = u.FromFrameStart(), true, max(r.keyAt, r.timeOf(u.PTS))+soundSettles
	default:
		in.begun, in.from = true, r.keyAt
	}
	if u.Timed && !isSound {
		r.noteOrder(in, r.timeOf(u.PTS))
	}
	r.process.Write(r.muxer.AppendUnit(r.unsent, u, keyTicks-r.key))
	r.unsent = nil
}

// noteOrder records what a picture may be predicted from: any that is decoded before it.
func (r *Run) noteOrder(in *input, shown time.Duration) {
	in.furthest = max(in.furthest, shown)
	for _, c := range r.cutters {
		if n := r.cfg.Segment.Into(shown + rounding); c.input == in && shown < in.furthest && n >= c.track.Grid.SlotOf(c.next) {
			c.restsOn[n] = in.furthest
		}
	}
}

// cut ends the run's input here. ffmpeg still finishes the slots that came whole.
func (r *Run) cut() {
	if !r.ending {
		r.ending = true
		r.process.Finish()
		for _, c := range r.cutters {
			c.giveUp(func(n timeline.Slot) bool { return !c.whole(n) })
		}
	}
}

// abort ends the run at once.
func (r *Run) abort() {
	r.ending, r.over = true, true
	r.process.Kill()
	for _, c := range r.cutters {
		c.giveUp(func(timeline.Slot) bool { return true })
	}
}

func (r *Run) tick() {
	ch := r.channel
	done := r.until <= r.cfg.Segment.Into(ch.clock.reading-silence)
	if done || slices.ContainsFunc(r.inputs, func(in *input) bool { return !ch.heard(in.stream) }) {
		r.cut()
	}
	stuckBefore := r.cfg.Segment.Into(ch.clock.reading - MaxBehind)
	for _, c := range r.cutters {
		if !r.ending {
			c.owe(ch.current())
		}
		if !r.ending && len(c.owed) > 0 && c.owed[0] < stuckBefore {
			ch.say("ffmpeg cannot keep up with the feed, and is started again", "behind", MaxBehind)
			r.abort()
		}
	}
}

// Outputs returns how many ffmpeg has.
func (r *Run) Outputs() int { return len(r.cutters) }

// Init takes an output's init segment.
func (r *Run) Init(output int, segment []byte, parsed cmaf.Init) {
	if c := r.cutters[output]; !r.over {
		c.init, c.scale = segment, timeline.NewRatio(parsed.Timescale, c.track.Grid.Timescale)
	}
}

// Samples takes an output's next frames.
func (r *Run) Samples(output int, samples []cmaf.Sample, now timeline.Instant) {
	if !r.over {
		r.channel.now = now
		r.cutters[output].take(samples)
	}
}

// Ended says that ffmpeg has, and why. The next keyframe starts another.
func (r *Run) Ended(cause error, now timeline.Instant) {
	if r.channel.now = now; !r.ending {
		r.channel.say("ffmpeg ended, as it does at a damaged frame, and starts again at the next keyframe", "cause", cause)
	}
	r.abort()
}
