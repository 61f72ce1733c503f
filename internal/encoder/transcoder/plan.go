package transcoder

import (
	"reflect"
	"time"

	"golang.org/x/text/language"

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

// cover starts, at a keyframe, the runs that the slots up to the lead lack.
func (ch *Channel) cover(key mpegts.Unit) {
	if ch.now.Mono < ch.launchAt {
		return
	}
	for _, offset := range ch.offsets(key.PTS) {
		at, _ := ch.place(key.PTS, offset)
		_, until := ch.cfg.Feed.OffsetAt(offset.From)
		horizon := min(ch.cfg.Segment.Into(at+lead)+1, until, ch.cfg.End)
		for n := max(ch.cfg.Segment.Into(at), offset.From, ch.cfg.First); n < horizon; {
			n = ch.runFor(n, key, at).until
		}
	}
}

// runFor returns the run that makes slot n, and starts it if there is none.
func (ch *Channel) runFor(n timeline.Slot, key mpegts.Unit, at time.Duration) *Run {
	sources := ch.sources(n)
	for _, r := range ch.runs {
		if r.ending || n < r.from || n >= r.until {
			continue
		}
		// Sound comes and goes, and pictures change their look, at every site at once, so the run goes on until the next can make a whole slot.
		if r.outdated {
			r.handOver(ch.firstWhole(sources, key, at))
		} else if !r.makes(sources) {
			r.handOver(ch.cfg.Segment.Into(at+soundAhead) + 1)
		}
		if !r.ending && n < r.until {
			return r
		}
	}
	r := newRun(ch, sources, key, at, n, min(ch.planEnd(n), n+ch.cfg.Segment.Into(longestRun)))
	r.process = ch.launch(r)
	ch.prime(r)
	ch.runs, ch.launchAt = append(ch.runs, r), ch.now.Mono+launchEvery
	return r
}

// firstWhole returns the first slot that a run which starts at a keyframe can make in every track.
func (ch *Channel) firstWhole(sources []*mpegts.Stream, key mpegts.Unit, at time.Duration) timeline.Slot {
	n := ch.cfg.Segment.Into(at)
	for i, s := range sources {
		from := at
		switch heard := ch.heardOf[s]; {
		case s == nil:
			continue
		case heard.primes(0):
			from = soundFrom(at, at+mpegts.Between(key.PTS, heard.recent[0].PTS))
		case s.Kind == mpegts.Sound:
			from = at + soundAhead
		}
		for g := &ch.cfg.Tracks[i].Grid; g.FrameTime(g.FirstFrame(n))+rounding < from; {
			n++
		}
	}
	return n
}

// planEnd returns the first slot after n that needs another ffmpeg, since its ladder or offset differs.
func (ch *Channel) planEnd(n timeline.Slot) timeline.Slot {
	_, until := ch.cfg.Feed.OffsetAt(n)
	return min(until, ch.cfg.NextChange(n), ch.cfg.End)
}

// fitsPlan reports whether a run that has not begun is the one that the channel's present file would start. It is then
// kept, since there may be no keyframe left to start another from.
func (r *Run) fitsPlan(current timeline.Slot) bool {
	ch, was, is, n := r.channel, r.cfg, r.channel.cfg, r.from
	before, _ := was.Feed.OffsetAt(n)
	after, _ := is.Feed.OffsetAt(n)
	overlapped := ch.planEnd(current) < n && ch.planEnd(n-1) > n // by the run of a change that comes sooner
	if before != after || overlapped || n < is.First || n >= is.End {
		return false
	}
	// making is what ffmpeg is told of a track.
	making := func(cfg *config.Channel, i int) (t config.Track) {
		if i < len(cfg.Tracks) && cfg.Carries(i, n) {
			of := &cfg.Tracks[i]
			t = config.Track{Name: of.Name, Kind: of.Kind, Grid: of.Grid, Width: of.Width, Height: of.Height, Bitrate: cfg.BitrateAt(i, n), Description: of.Description}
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

// sources returns the stream that each track is made from in slot n, or nil for a track that is not made.
func (ch *Channel) sources(n timeline.Slot) []*mpegts.Stream {
	sources := make([]*mpegts.Stream, len(ch.cfg.Tracks))
	for i, t := range ch.cfg.Tracks {
		switch {
		case !ch.cfg.Carries(i, n):
		case t.Kind == config.Video:
			sources[i] = ch.video
		case t.Kind == config.Audio:
			if s := SoundIn(ch.sounds, t.Language); s != nil && ch.usable(s) {
				sources[i] = s
			} else {
				ch.say("the feed has no sound for a track, which has gaps until it does", "track", t.Name)
			}
		}
	}
	return sources
}

// SoundIn returns the first sound in that language, or else the first of all, or nil.
func SoundIn(sounds []*mpegts.Stream, tag string) *mpegts.Stream {
	// Raw, since Base guesses English for a language that is not stated.
	wanted, _, _ := language.All.Make(tag).Raw()
	for _, s := range sounds {
		if stated, _, _ := language.All.Make(s.Language).Raw(); stated == wanted && wanted != (language.Base{}) {
			return s
		}
	}
	if len(sounds) == 0 {
		return nil
	}
	return sounds[0]
}
