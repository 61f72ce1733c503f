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

func (ch *Channel) laneOf(track int) lane {
	if ch.cfg.Tracks[track].Kind == config.Video {
		return picturesLane
	}
	return lane(track)
}

// tracksIn returns those of a lane in slot n.
func (ch *Channel) tracksIn(l lane, n timeline.Slot) (tracks []int) {
	for i, t := range ch.cfg.Tracks {
		if t.Kind != config.Text && ch.laneOf(i) == l && ch.cfg.Carries(i, n) {
			tracks = append(tracks, i)
		}
	}
	return tracks
}

// sourceOf returns the stream that a lane is made from, or nil while that is not there or is silent.
func (ch *Channel) sourceOf(l lane) *mpegts.Stream {
	if l == picturesLane {
		return ch.video
	}
	if int(l) < len(ch.sounds) && ch.sounds[l].stream != nil && ch.heard(ch.sounds[l].stream) {
		return ch.sounds[l].stream
	}
	return nil
}

// cover starts, at a keyframe, the runs that the slots up to the lead lack.
func (ch *Channel) cover(key mpegts.Unit) {
	if ch.now.Mono < ch.launchAt {
		return
	}
	ch.choosePictures()
	ch.chooseSounds()
	for _, a := range ch.anchorsFor(key.PTS) {
		at := ch.place(key.PTS, a)
		horizon := min(ch.cfg.Segment.Into(at+lead)+1, a.Until, ch.cfg.End)
		for l := picturesLane; int(l) < len(ch.cfg.Tracks); l++ {
			for n := max(ch.cfg.Segment.Into(at), a.From, ch.cfg.First); n < horizon; {
				n = ch.coverSlot(l, n, key, at)
			}
		}
	}
}

// coverSlot sees that a run makes a lane's slot n, if one can. It returns the next slot to see to.
func (ch *Channel) coverSlot(l lane, n timeline.Slot, key mpegts.Unit, at time.Duration) timeline.Slot {
	source, tracks := ch.sourceOf(l), ch.tracksIn(l, n)
	for _, r := range ch.runs {
		if r.lane != l || r.ending || n < r.from || n >= r.until {
			continue
		}
		// A track gets another sound at every site at once, so the run goes on until the next can make a whole slot.
		if r.input.stream != source {
			r.handOver(ch.cfg.Segment.Into(at+soundAhead) + 1)
		}
		if !r.ending && n < r.until {
			return r.until
		}
	}
	if len(tracks) == 0 || !ch.hasTurn(n) {
		return ch.planEnd(n)
	}
	if source == nil {
		ch.say("the feed has no sound for a track, which has gaps until it does", "track", ch.cfg.Tracks[l].Name, "detail", ch.status().Detail)
		return ch.planEnd(n)
	}
	r := newRun(ch, source, tracks, key, at, n, min(ch.planEnd(n), n+ch.cfg.Segment.Into(longestRun)))
	r.process = ch.launch(r)
	ch.prime(r)
	ch.runs, ch.launchAt = append(ch.runs, r), ch.now.Mono+launchEvery
	return r.until
}

// planEnd returns the first slot after n that needs another ffmpeg, since its ladder, input or anchor differs.
func (ch *Channel) planEnd(n timeline.Slot) timeline.Slot {
	return min(ch.decisionEnd(n), ch.cfg.NextChange(n), ch.cfg.End)
}

// fitsPlan reports whether a run that has not begun is the one that the channel's present file would start. It is then
// kept, since there may be no keyframe left to start another from.
func (r *Run) fitsPlan(current timeline.Slot) bool {
	ch, was, is, n := r.channel, r.cfg, r.channel.cfg, r.from
	overlapped := ch.planEnd(current) < n && ch.planEnd(n-1) > n // by the run of a change that comes sooner
	if overlapped || n < is.First || n >= is.End {
		return false
	}
	// making is what ffmpeg is told of a track.
	making := func(cfg *config.Channel, i int) (t config.Track) {
		if i < len(cfg.Tracks) && cfg.Carries(i, n) {
			of := &cfg.Tracks[i]
			t = config.Track{Name: of.Name, Kind: of.Kind, Grid: of.Grid, Width: of.Width, Height: of.Height, Bitrate: cfg.BitrateAt(i, n), Description: of.Description, Format: cfg.FormatAt(i, n)}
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
