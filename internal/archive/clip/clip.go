// Package clip exports a range of a channel as one MP4 file. It reads a packager's playlists, so it
// works on live and archived slots alike. Given the archives too, it fills gaps from their late copies.
// Nothing is re-encoded.
package clip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/media/timeline"
)

// fetchAhead is how many slots are downloaded at once.
const fetchAhead = 8

// ErrOnlyGaps refuses a range with no media.
var ErrOnlyGaps = errors.New("the whole range is a gap")

// Request is the range to export. The clip holds the whole slots that overlap [Start, End).
type Request struct {
	Origin       *url.URL // a packager, or a cache before one
	Secret       string   // of the output live, if that has any
	Channel      string
	Start, End   time.Time
	Video, Audio string // track names; empty for the best video and the first audio

	// Archives is called only if the range has a gap. If it is nil, late copies are not used.
	Archives func() (Archives, error)
	Progress func(done, slots int, bytes int64) // may be nil

	operator *http.Client // see UseRecordings
}

// Result describes a finished clip.
type Result struct {
	Tracks     []string
	Start, End time.Time // of its first and last media
	Bytes      int64
	Gaps       []Gap
	// Late is the stretches that were gaps for viewers, and have media in the clip.
	Late []Gap
	// LateUnknown is why some of Gaps may have late copies that were not found, or nil.
	LateUnknown error
}

// Gap is a stretch of the range in which a track has no media. There the clip is silent, or holds
// its last picture, so what follows stays in step and at its true distance.
type Gap struct {
	Track      string
	Start, End time.Time
}

// Export writes the clip to w, holding only its index and a few slots in memory.
func Export(ctx context.Context, req Request, w io.WriterAt) (Result, error) {
	if !req.End.After(req.Start) {
		return Result{}, errors.New("the end must be after the start")
	}
	tracks, err := openTracks(ctx, req)
	if err != nil {
		return Result{}, err
	}
	result := describe(tracks)
	if tracks = trim(tracks); len(tracks) == 0 {
		return Result{}, errors.Join(ErrOnlyGaps, result.LateUnknown)
	}
	movie := newMovie(w, tracks)
	align(movie.tracks)
	slots := len(tracks[0].entries)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []<-chan slotMedia
	for n := range slots {
		for len(ahead) < min(fetchAhead, slots-n) {
			ahead = append(ahead, fetchSlot(ctx, tracks, n+len(ahead)))
		}
		media := <-ahead[0]
		if ahead = ahead[1:]; media.err != nil {
			return Result{}, media.err
		}
		for i, t := range movie.tracks {
			if err := movie.add(t, t.entries[n], media.segments[i]); err != nil {
				return Result{}, fmt.Errorf("%s at %s: %w", t.name, t.entries[n].start, err)
			}
		}
		if done := n + 1; req.Progress != nil && (done%fetchAhead == 0 || done == slots) {
			req.Progress(done, slots, movie.end)
		}
	}
	result.Bytes = movie.end
	return result, movie.finish()
}

// describe finds the gaps, and the first and last media.
func describe(tracks []*track) (result Result) {
	for _, t := range tracks {
		result.Tracks = append(result.Tracks, t.name)
		result.LateUnknown = cmp.Or(result.LateUnknown, t.lateUnknown)
		for i, e := range t.entries {
			if e.late != nil && i > 0 && t.entries[i-1].late != nil {
				result.Late[len(result.Late)-1].End = e.end
			} else if e.late != nil {
				result.Late = append(result.Late, Gap{t.name, e.start, e.end})
			}
			switch {
			case !e.gap:
				if result.Start.IsZero() || e.start.Before(result.Start) {
					result.Start = e.start
				}
				if e.end.After(result.End) {
					result.End = e.end
				}
			case i > 0 && t.entries[i-1].gap:
				result.Gaps[len(result.Gaps)-1].End = e.end
			default:
				result.Gaps = append(result.Gaps, Gap{t.name, e.start, e.end})
			}
		}
	}
	return result
}

// trim drops the tracks that have no media, and the slots at either end in which none has any.
func trim(tracks []*track) []*track {
	tracks = slices.DeleteFunc(tracks, func(t *track) bool { return len(t.inits) == 0 })
	from, to := math.MaxInt, 0
	for _, t := range tracks {
		for i, e := range t.entries {
			if !e.gap {
				from, to = min(from, i), max(to, i+1)
			}
		}
	}
	for _, t := range tracks {
		t.entries = t.entries[from:to]
	}
	return tracks
}

// align gives each track its distance from the one that is presented first.
func align(tracks []*table) {
	zero := time.Duration(math.MaxInt64)
	for _, t := range tracks {
		first := t.entries[slices.IndexFunc(t.entries, func(e entry) bool { return !e.gap || t.isSound() })]
		t.start = timeline.NewRatio(1, t.timescale).Times(first.decodeTime + t.inits[0].Delay)
		zero = min(zero, t.start)
	}
	for _, t := range tracks {
		t.start -= zero
	}
}

// slotMedia is one slot's segment of each track; nil for a gap.
type slotMedia struct {
	segments [][]byte
	err      error
}

// fetchSlot downloads a slot in the background, while earlier ones are written.
func fetchSlot(ctx context.Context, tracks []*track, n int) <-chan slotMedia {
	segments, done := make([][]byte, len(tracks)), make(chan slotMedia, 1)
	fetches, ctx := errgroup.WithContext(ctx)
	for i, t := range tracks {
		if e := t.entries[n]; !e.gap {
			fetches.Go(func() (err error) {
				segments[i], err = t.getSegment(ctx, e)
				return err
			})
		}
	}
	go func() { done <- slotMedia{segments, fetches.Wait()} }()
	return done
}
