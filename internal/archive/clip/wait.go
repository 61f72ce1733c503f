package clip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"lockstep/internal/packager/origin"
)

const (
	// MaxAhead is how far in the future a clip may end.
	MaxAhead = 10 * time.Minute
	// publishedWithin is how long after the clip's end, or after the request if that is later, its last slot must be listed.
	// A source may be late, so the time starts again whenever the channel is seen to list another.
	publishedWithin = 30 * time.Second
	// askEvery adds nothing to a wait, since an origin holds a request for a slot that is about to be listed.
	askEvery = 250 * time.Millisecond
	// edgeEvery is how often an overdue clip looks at how far its channel has come.
	edgeEvery = 5 * time.Second
	// maxLate is over the highest max_source_skew.
	maxLate = 64 * time.Minute
)

// ErrUnpublished says that the wait for a range's end was in vain.
var ErrUnpublished = errors.New("the end of the range has not been published yet")

// awaitTracks is openTracks, once the range has been published to its end or its channel has ended.
func awaitTracks(ctx context.Context, req Request) ([]*track, error) {
	ahead := max(0, time.Until(req.End))
	deadline := time.Now().Add(min(ahead, MaxAhead) + publishedWithin)
	edge, lookAt := "", deadline.Add(edgeEvery-publishedWithin)
	tracks, err := openTracks(ctx, req)
	if isUnpublished(err) && ahead > MaxAhead {
		return nil, refuse("%w, and is over %.0f minutes ahead", ErrUnpublished, MaxAhead.Minutes())
	}
	if isUnpublished(err) && req.Waiting != nil {
		req.Waiting()
	}
	from, folder := req.source()
	folder.RawQuery = rangeQuery(req.End.Add(-time.Nanosecond), req.End)
	ticker := time.NewTicker(askEvery)
	defer ticker.Stop()
	for isUnpublished(err) {
		if time.Now().After(lookAt) {
			newest := cmp.Or(newestSegment(ctx, req), edge)
			if edge != "" && newest != edge {
				deadline = time.Now().Add(publishedWithin)
			}
			edge, lookAt = newest, time.Now().Add(edgeEvery)
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("%w, though it was due over %v ago, and the channel stands still", ErrUnpublished, publishedWithin)
		}
		// Only the last slot is asked for, since a long range's playlists cost the origin far more.
		_, lastSlot := from.getOnce(ctx, folder.JoinPath("master.m3u8"))
		if isLateStart(lastSlot) && time.Until(deadline) < publishedWithin {
			deadline = time.Now().Add(publishedWithin)
		}
		if !isUnpublished(lastSlot) {
			tracks, err = openTracks(ctx, req)
		}
		if isUnpublished(err) {
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	return tracks, err
}

// newestSegment names the last one that the channel has listed before the range's end, or is "" if the origin does not say.
// Recordings have no live playlist, so it asks for ever longer ranges until one has begun.
func newestSegment(ctx context.Context, req Request) (name string) {
	from, folder := req.source()
	text, err := []byte(nil), ErrUnpublished
	for late := time.Minute; late <= maxLate && isUnpublished(err); late *= 2 {
		folder.RawQuery = rangeQuery(req.End.Add(-late), req.End)
		text, err = from.getOnce(ctx, folder.JoinPath("master.m3u8"))
	}
	ladder, _ := readLadder(text) // it has no tracks after any error
	tracks := ladder.choose("", nil)
	if len(tracks) == 0 {
		return ""
	}
	text, _ = from.getOnce(ctx, folder.JoinPath(url.PathEscape(tracks[0].name), "media.m3u8"))
	for line := range strings.Lines(withoutCarried(string(text))) {
		if strings.HasSuffix(line, ".m4s\n") {
			name = line
		}
	}
	return name
}

func isLateStart(err error) bool {
	answer, answered := errors.AsType[*OriginError](err)
	return answered && origin.IsLateStart(answer.Status, answer.Cause)
}

func isUnpublished(err error) bool {
	answer, answered := errors.AsType[*OriginError](err)
	return errors.Is(err, ErrUnpublished) || answered && origin.IsNotYet(answer.Status, answer.Cause)
}
