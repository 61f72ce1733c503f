package ingest

import (
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	// maxLateFrames is how far after its slot's start an encoder may present every keyframe.
	maxLateFrames = 8
	// rateTolerance is how far a fragment of equal frames may add up from the track's rate. It is above
	// the error of timestamps in milliseconds, and below that of 30 for 29.97 over two seconds.
	rateTolerance = 1500 * time.Microsecond
	farFuture     = 250 * 365 * 24 * time.Hour
)

// frame is a sample, placed on its track's grid. Positions are frame numbers.
type frame struct {
	decoded int64 // where the encoder decodes it; only differences between these matter
	shown   int64 // where it is presented, apart from lag
	lag     int32 // ticks by which sound is presented after shown
	size    uint32
	sync    bool
}

// chunk is the frames of one fragment that lie in one slot.
type chunk struct {
	slot    timeline.Slot
	frames  []frame
	bytes   int64
	reached int64         // the latest frame of the slot that it stands for
	flaws   outcome.Flaws // of a copy that it opens
	opens   bool          // it starts the slot
	keyless bool          // it shows that the slot did not start with a keyframe
}

// placer finds the slot and position of each sample from its times alone, so that sites which never
// talk agree. Presentation times are kept, to the nearest frame of the grid, and so tracks stay in step.
//
// Sound may be cut anywhere, so a frame's time gives its slot. Pictures are cut at the keyframe that is
// presented at the slot's start, whatever its decode time; or, from an encoder that presents all
// pictures a few frames late, at the keyframe that is that late.
type placer struct {
	informed bool          // it has placed sound, or a keyframe that opens a slot
	bias     time.Duration // how far the encoder's sound lies off the grid

	late   int64 // frames from a slot's start to its keyframe
	proven bool  // a complete copy has had that lateness
	passed int64 // a keyframe at a slot's start that was taken for a cut in the scene; 0 once a late one has borne that out

	last    int64         // decoded, of the frame before
	slot    timeline.Slot // of that frame
	opened  bool          // its slot began with a keyframe
	keyless bool          // its slot's first picture was not one
}

// place appends a fragment's samples to frames, and its chunks to chunks. offset is added to all times.
func (p *placer) place(track *config.Track, in *cmaf.Init, offset time.Duration, samples []cmaf.Sample, frames []frame, chunks []chunk) ([]frame, []chunk, error) {
	g, tick := &track.Grid, timeline.Ratio{Num: 1, Den: in.Timescale}
	if tick.Times(samples[0].DecodeTime+max(in.Edit, 0)) > farFuture {
		return frames, chunks, refuse(ErrMisaligned, "tfdt %d is centuries away; expected ticks since the channel's epoch", samples[0].DecodeTime)
	}
	offset += tick.Times(max(in.Edit, 0))
	start := len(frames)
	for i := range samples {
		s := &samples[i]
		decodeAt, lag := tick.Times(s.DecodeTime)+offset, tick.Times(s.Offset+min(in.Edit, 0))
		f := frame{size: s.Size, sync: s.Sync}
		var next chunk
		switch {
		case track.Kind == config.Audio:
			next = p.placeSound(g, &f, decodeAt, lag)
		case snapPicture(g, &f, decodeAt, lag):
			next = p.placePicture(g, f, samples[i:])
		default:
			return frames, chunks, refuse(ErrMisaligned, "the picture decoded at %d is %v from the nearest frame at rate %s and phase %s; expected at most a quarter of a frame",
				s.DecodeTime, decodeAt+lag-g.FrameTime(f.shown), g.Rate, g.Phase)
		}
		if i == 0 || next.opens || next.slot != p.slot || f.decoded != p.last+1 {
			chunks, start = append(chunks, next), len(frames)
		}
		p.last, p.slot = f.decoded, next.slot
		p.informed = p.informed || next.opens || track.Kind == config.Audio
		frames = append(frames, f)
		r := &chunks[len(chunks)-1]
		r.frames, r.bytes = frames[start:], r.bytes+int64(f.size)
		r.reached, r.keyless = max(r.reached, next.reached), r.keyless || next.keyless
	}
	return frames, chunks, nil
}

// checkRate refuses a fragment whose frames all have a length that is not the track's.
func checkRate(g *timeline.Grid, f cmaf.Fragment, timescale int64) error {
	const telling = 8 // frames; an encoder that loses a few may stretch those around them
	length := timeline.Ratio{Num: 1, Den: timescale}.Times(f.Duration)
	if f.Samples < telling || f.SampleDuration == 0 || (length-g.FrameTime(f.Samples)+g.FrameTime(0)).Abs() <= rateTolerance {
		return nil
	}
	return refuse(ErrMisaligned, "frames last %d ticks at timescale %d, which is the rate %s; expected %s",
		f.SampleDuration, timescale, timeline.NewRatio(timescale, f.SampleDuration), g.Rate)
}

func quarterFrame(g *timeline.Grid) time.Duration {
	return time.Duration(g.FrameTicks) * time.Second / time.Duration(4*g.Timescale)
}

// placeSound moves a frame to the nearest on the grid. It remembers how far that was, so that jitter
// cannot send sound that lies midway now one way and now the other.
func (p *placer) placeSound(g *timeline.Grid, f *frame, at, lag time.Duration) chunk {
	if isPriming, isFar := lag < 0, lag > 0 && lag >= g.Segment.Times(1)/4; isPriming || isFar {
		at, lag = at+lag, 0
	}
	k := g.NearestFrame(at - p.bias)
	if (at - p.bias - g.FrameTime(k)).Abs() > quarterFrame(g) {
		k = g.NearestFrame(at)
		p.bias = at - g.FrameTime(k)
	}
	f.decoded, f.shown = k, k
	f.lag = int32((lag*time.Duration(g.Timescale) + time.Second/2) / time.Second)
	slot := g.SlotOf(k)
	return chunk{slot: slot, reached: k, opens: k == g.FirstFrame(slot)}
}

// snapPicture reports whether the picture is decoded or presented near enough to a frame of the grid.
func snapPicture(g *timeline.Grid, f *frame, at, lag time.Duration) bool {
	f.decoded = g.NearestFrame(at)
	if f.shown = f.decoded; lag != 0 {
		f.shown = g.NearestFrame(at + lag)
	}
	tolerance := quarterFrame(g)
	return (at-g.FrameTime(f.decoded)).Abs() <= tolerance || (at+lag-g.FrameTime(f.shown)).Abs() <= tolerance
}

// placePicture takes a frame, and its fragment's samples from that frame on.
func (p *placer) placePicture(g *timeline.Grid, f frame, rest []cmaf.Sample) chunk {
	continues := p.opened && f.decoded == p.last+1
	opens := f.sync && !p.isSceneCut(g, f, rest) && p.opensSlot(g, f, continues)
	r := chunk{reached: f.shown - p.late, opens: opens}
	r.slot = g.SlotOf(r.reached)
	switch {
	case opens:
		p.opened, p.keyless = true, false
	case continues && r.slot <= p.slot:
		r.slot = p.slot // a picture may be presented before its keyframe
	case r.slot != p.slot:
		p.opened, p.keyless = false, false
	}
	if !p.opened {
		// The keyframe may yet come, from an encoder whose lateness is not known.
		first := g.FirstFrame(r.slot)
		p.keyless = p.keyless || r.reached == first
		r.keyless = p.keyless && r.reached > first+latest(g)
	}
	return r
}

// latest returns the most frames that a slot's keyframe may be late: less than a quarter of the slot.
func latest(g *timeline.Grid) int64 { return min(maxLateFrames, (g.Frames(0)-2)/4) }

// isSceneCut reports whether a keyframe at a slot's very start is only a late encoder's cut in the scene: its fragment
// has another, or ends, just where the late one is due. If that one then fails to come, the next is not passed over.
// For a fragment that ends sooner, see lookahead.go.
func (p *placer) isSceneCut(g *timeline.Grid, key frame, rest []cmaf.Sample) bool {
	due := int(p.late)
	if due == 0 || key.shown != g.FirstFrame(g.SlotOf(key.shown)) {
		return false
	}
	if p.passed != 0 {
		return p.passed == key.shown
	}
	if guessed := !p.proven && key.shown-key.decoded != p.late; guessed || due > len(rest) || due < len(rest) && !rest[due].Sync {
		return false
	}
	p.passed = key.shown
	return true
}

// opensSlot reports whether a keyframe starts a slot, and learns the encoder's lateness from it.
//
// A keyframe that is late may also follow a loss, or a cut in the scene. So a lateness that is proven
// gives way only to one that is plain from a single frame, and only where the pictures break off.
func (p *placer) opensSlot(g *timeline.Grid, key frame, continues bool) bool {
	first := g.FirstFrame(g.SlotOf(key.shown))
	late := key.shown - first
	switch plain := late == 0 || key.decoded == first; {
	case late == p.late:
		p.passed = 0
		return true
	case late > latest(g), p.proven && (continues || !plain), continues && late != 0:
		return false
	}
	p.late, p.proven, p.passed = late, false, 0
	return true
}
