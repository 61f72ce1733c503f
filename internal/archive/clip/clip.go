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

// Refusal is an error that lies in what was asked for, so no other origin would do better.
type Refusal struct{ error }

func (r Refusal) Unwrap() error { return r.error }

func refuse(format string, args ...any) error { return Refusal{fmt.Errorf(format, args...)} }

// Request is the range to export. The clip holds the whole slots that overlap [Start, End), and waits for those that are to come.
type Request struct {
	Origin *url.URL // a packager, or a cache before one
	Secret string   // of the output live, if that has any
	// Recordings is the way to the origin's recordings, which are clear and have no blackouts. If it is nil, the clip has what viewers get.
	Recordings Source

	Channel    string
	Start, End time.Time
	Video      string   // a track's name; empty for the best
	Audio      []string // empty for all. Players start with the first.
	// MixedLayouts allows sound whose layouts no one description covers. Browsers stop at the change, and ffmpeg does not.
	MixedLayouts bool
	// Doubted allows late copies from an encoder whose clock seemed slow, for gaps that have no other.
	Doubted bool

	// Archives is called only if the range has a gap. If it is nil, late copies are not used.
	Archives func() (Archives, error)
	Waiting  func()                             // is called if the end is still to come; may be nil
	Progress func(done, slots int, bytes int64) // may be nil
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
	Track string    `json:"track"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Export writes the clip to w, holding only its index and a few slots in memory.
func Export(ctx context.Context, req Request, w io.WriterAt) (Result, error) {
	tracks, result, err := open(ctx, req)
	if err != nil {
		return Result{}, err
	}
	movie := newMovie(tracks)
	head, err := movie.write(ctx, io.NewOffsetWriter(w, movie.end), req.Progress)
	if err != nil {
		return Result{}, err
	}
	result.Bytes = movie.end
	_, err = w.WriteAt(head, 0)
	return result, err
}

// open returns the tracks and slots that the clip will have.
func open(ctx context.Context, req Request) ([]*track, Result, error) {
	if !req.End.After(req.Start) {
		return nil, Result{}, refuse("the end must be after the start")
	}
	tracks, err := awaitTracks(ctx, req)
	if err != nil {
		return nil, Result{}, err
	}
	result := describe(tracks)
	tracks = trim(tracks)
	if len(tracks) == 0 {
		return nil, Result{}, Refusal{errors.Join(ErrOnlyGaps, result.LateUnknown)}
	}
	for _, t := range tracks {
		result.Tracks = append(result.Tracks, t.name)
	}
	return tracks, result, nil
}

// write fetches every slot and writes its samples to w. It returns all that comes before them in the file.
func (m *movie) write(ctx context.Context, w io.Writer, progress func(done, slots int, bytes int64)) (head []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	align(m.tracks)
	slots := len(m.tracks[0].entries)
	var ahead []<-chan slotMedia
	for n := range slots {
		for len(ahead) < min(fetchAhead, slots-n) {
			ahead = append(ahead, fetchSlot(ctx, m.tracks, n+len(ahead)))
		}
		media := <-ahead[0]
		ahead = ahead[1:]
		if media.err != nil {
			return nil, media.err
		}
		for i, t := range m.tracks {
			err := m.add(w, t, t.entries[n], media.segments[i])
			if err != nil {
				return nil, fmt.Errorf("%s at %s: %w", t.name, t.entries[n].start, err)
			}
		}
		if done := n + 1; progress != nil && (done%fetchAhead == 0 || done == slots) {
			progress(done, slots, m.end)
		}
	}
	return m.head()
}

// describe finds the gaps, and the first and last media.
func describe(tracks []*track) (result Result) {
	for _, t := range tracks {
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
func fetchSlot(ctx context.Context, tracks []*table, n int) <-chan slotMedia {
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
