package transcoder

import (
	"reflect"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	// lead is how long before its first slot a run may start. With a keyframe in that time, it takes over
	// from the run before with no frame missing.
	lead = 10 * time.Second
	// soundAhead is how long after a keyframe a run that starts there is taken to have whole sound.
	soundAhead = 500 * time.Millisecond
	// longestRun keeps the timestamps that ffmpeg sees, which start anew with each run, from wrapping.
	longestRun = 12 * time.Hour
	// launchEvery keeps a feed with many keyframes and many losses from starting an ffmpeg for each.
	launchEvery = 250 * time.Millisecond
)

// lane is the tracks that one ffmpeg makes: an audio track, by its position, or all the video tracks. Each has runs
// of its own, since an ffmpeg that gets nothing of one of its streams makes no track at all.
type lane int

const picturesLane lane = -1

func (f *feed) laneOf(track int) lane {
	if f.cfg.Tracks[track].Kind == config.Video {
		return picturesLane
	}
	return lane(track)
}

// tracksIn returns those of a lane in slot n.
func (f *feed) tracksIn(l lane, n timeline.Slot) (tracks []int) {
	for i, t := range f.cfg.Tracks {
		if t.Kind != config.Text && f.laneOf(i) == l && f.cfg.Carries(i, n) {
			tracks = append(tracks, i)
		}
	}
	return tracks
}

// sourceOf returns the stream that a lane is made from, or nil if there is none.
func (f *feed) sourceOf(l lane) *mpegts.Stream {
	if s := f.streamOf(l); s != nil || l == picturesLane || !f.conceals() {
		return s
	}
	return f.concealed.silence
}

// streamOf returns the feed's own stream for a lane, or nil while that is not there or is silent.
func (f *feed) streamOf(l lane) *mpegts.Stream {
	if l == picturesLane {
		return f.video
	}
	if int(l) < len(f.sounds) && f.sounds[l].stream != nil && f.heard(f.sounds[l].stream) {
		return f.sounds[l].stream
	}
	return nil
}

// cover starts, at a keyframe, the runs that the slots up to the lead lack, and returns them.
func (f *feed) cover(key mpegts.Unit) []*Run {
	running := len(f.runs)
	f.choosePictures()
	f.chooseSounds()
	for _, a := range f.anchorsFor(key.PTS) {
		at := f.place(key.PTS, a)
		horizon := min(f.cfg.Segment.Into(at+lead)+1, a.Until, f.cfg.End)
		for l := picturesLane; int(l) < len(f.cfg.Tracks); l++ {
			for n := f.firstSlotOf(f.cfg.Segment.Into(at), a); n < horizon; {
				n = f.coverSlot(l, n, key, at)
			}
		}
	}
	return f.runs[running:]
}

// coverSlot sees that a run makes a lane's slot n, if one can. It returns the next slot to see to.
func (f *feed) coverSlot(l lane, n timeline.Slot, key mpegts.Unit, at time.Duration) timeline.Slot {
	source, tracks := f.sourceOf(l), f.tracksIn(l, n)
	for _, r := range f.runs {
		if r.lane != l || r.ending || n < r.from || n >= r.until {
			continue
		}
		// A track gets another sound at every site at once, so the run goes on until the next can make a whole slot.
		if r.input.stream != source {
			r.handOver(max(f.cfg.Segment.Into(at+soundAhead)+1, n))
		}
		if !r.ending && n < r.until {
			return r.until
		}
	}
	if !f.wants(tracks) || !f.hasTurn(n) {
		return f.planEnd(n)
	}
	if source == nil {
		f.say("the feed has no sound for a track, which has gaps until it does", "track", f.cfg.Tracks[l].Name, "detail", f.status().Detail)
		return f.planEnd(n)
	}
	r := newRun(f, f.cfg, source, tracks, key, at, n, min(f.planEnd(n), n+f.cfg.Segment.Into(longestRun)))
	if l == picturesLane {
		f.startWithSound(r)
	} else {
		f.startWithPictures(r)
	}
	r.process = f.launch(r)
	f.runs, f.launchAt = append(f.runs, r), f.eventAt+launchEvery
	return r.until
}

// planEnd returns the first slot after n that needs another ffmpeg, since its ladder, input or anchor differs.
func (f *feed) planEnd(n timeline.Slot) timeline.Slot {
	return min(f.decisionEnd(n), f.cfg.NextChange(n), f.cfg.End)
}

// fitsPlan reports whether a run that has not begun is the one that the channel's present file would start. It is then
// kept, since there may be no keyframe left to start another from.
func (r *Run) fitsPlan(current timeline.Slot) bool {
	f, was, is, n := r.feed, r.cfg, r.feed.cfg, r.from
	overlapped := f.planEnd(current) < n && f.planEnd(n-1) > n // by the run of a change that comes sooner
	if overlapped || n < is.First || n >= is.End {
		return false
	}
	// making is what ffmpeg is told of a track.
	making := func(cfg *config.Channel, i int) (t config.Track) {
		if i < len(cfg.Tracks) && cfg.Carries(i, n) {
			of := &cfg.Tracks[i]
			t = config.Track{Name: of.Name, Kind: of.Kind, Grid: of.Grid, Width: of.Width, Height: of.Height, Bitrate: cfg.BitrateAt(i, n), Description: of.Description, Format: cfg.FormatAt(i, n), Encoding: of.Encoding}
		}
		return t
	}
	for i := range max(len(was.Tracks), len(is.Tracks)) {
		if !reflect.DeepEqual(making(was, i), making(is, i)) {
			return false
		}
	}
	return true
}
