// Package clip exports a range of a channel as one MP4 file. It reads what a viewer would, so it
// needs no credential and works on live and archived slots alike. Nothing is re-encoded.
package clip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"
)

// fetchAhead is how many slots are downloaded at once.
const fetchAhead = 8

// Request is the range to export. The clip holds the whole slots that overlap [Start, End).
type Request struct {
	Origin       *url.URL // a packager, or a cache before one
	Channel      string
	Start, End   time.Time
	Video, Audio string // track names; empty for the best video and the first audio

	Progress func(done, slots int, bytes int64) // may be nil
}

// Result describes a finished clip.
type Result struct {
	Tracks     []string
	Start, End time.Time // of its first and last media
	Bytes      int64
	Gaps       []Gap
}

// Gap is a stretch of the range in which a track has no media. The clip's timestamps jump over it,
// so what follows stays in step and at its true distance.
type Gap struct {
	Track      string
	Start, End time.Time
}

// Export writes the clip to w as a fragmented MP4, holding only a few slots in memory.
func Export(ctx context.Context, req Request, w io.Writer) (Result, error) {
	if !req.End.After(req.Start) {
		return Result{}, errors.New("the end must be after the start")
	}
	tracks, err := openTracks(ctx, req)
	if err != nil {
		return Result{}, err
	}
	result, zero := describe(tracks)
	if zero == nil {
		return Result{}, errors.New("the whole range is a gap")
	}
	movie := &movie{w: w}
	if err := movie.start(tracks, zero, result.End.Sub(result.Start)); err != nil {
		return Result{}, err
	}
	slots := len(tracks[0].entries)
	for from := 0; from < slots; from += fetchAhead {
		to := min(from+fetchAhead, slots)
		segments, err := fetchSlots(ctx, tracks, from, to)
		if err != nil {
			return Result{}, err
		}
		for i, segment := range segments {
			if err := movie.add(i%len(tracks), segment); err != nil {
				return Result{}, fmt.Errorf("%s at %s: %w", tracks[i%len(tracks)].name, tracks[0].entries[from+i/len(tracks)].start, err)
			}
		}
		if req.Progress != nil {
			req.Progress(to, slots, movie.bytes)
		}
	}
	result.Bytes = movie.bytes
	return result, nil
}

// describe finds the gaps, and the media time in seconds that becomes the clip's zero.
func describe(tracks []*track) (result Result, zero *big.Rat) {
	for _, t := range tracks {
		result.Tracks = append(result.Tracks, t.name)
		for i, e := range t.entries {
			switch {
			case !e.gap:
				if at := big.NewRat(e.decodeTime, t.timescale); zero == nil || at.Cmp(zero) < 0 {
					zero, result.Start = at, e.start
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
	return result, zero
}

// fetchSlots returns the segments of the slots [from, to), slot by slot; nil for a gap.
func fetchSlots(ctx context.Context, tracks []*track, from, to int) ([][]byte, error) {
	segments := make([][]byte, (to-from)*len(tracks))
	fetches, ctx := errgroup.WithContext(ctx)
	for i := range segments {
		if e := tracks[i%len(tracks)].entries[from+i/len(tracks)]; !e.gap {
			fetches.Go(func() (err error) {
				segments[i], err = get(ctx, e.url)
				return err
			})
		}
	}
	return segments, fetches.Wait()
}
