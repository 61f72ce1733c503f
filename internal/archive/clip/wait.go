package clip

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/packager/origin"
)

const (
	// MaxAhead is how far in the future a clip may end.
	MaxAhead = 10 * time.Minute
	// publishedWithin is how long after the clip's end, or after the request if that is later, its last slot must be listed.
	publishedWithin = 30 * time.Second
	// askEvery adds nothing to a wait, since an origin holds a request for a slot that is about to be listed.
	askEvery = 250 * time.Millisecond
)

// ErrUnpublished says that the wait for a range's end was in vain.
var ErrUnpublished = errors.New("the end of the range has not been published yet")

// awaitTracks is openTracks, once the range has been published to its end or its channel has ended.
func awaitTracks(ctx context.Context, req Request) ([]*track, error) {
	ahead := max(0, time.Until(req.End))
	deadline := time.Now().Add(min(ahead, MaxAhead) + publishedWithin)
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
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("%w, though it was due over %v ago", ErrUnpublished, publishedWithin)
		}
		// Only the last slot is asked for, since a long range's playlists cost the origin far more.
		_, lastSlot := from.getOnce(ctx, folder.JoinPath("master.m3u8"))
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

func isUnpublished(err error) bool {
	answer, answered := errors.AsType[*OriginError](err)
	return errors.Is(err, ErrUnpublished) || answered && origin.IsNotYet(answer.Status, answer.Cause)
}
