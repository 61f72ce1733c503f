package uploadernode

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestAnUploadKeepsItsPlaceWhileTheStoreAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, givenUp := NewClient(t.Context(), new(sync.Mutex), nil, nil), false
		client.Answered = func(*uploader.Upload, int, string) { givenUp = true }
		upload := &uploader.Upload{Channel: &config.Channel{Segment: timeline.NewRatio(2, 1)}}
		queued := newTurn(&request{part: uploader.Part{Upload: upload, Last: true}})
		s := &stream{client: client, open: map[uint32]*turn{1: queued}}
		s.ctx, s.fail = context.WithCancelCause(t.Context())
		answerOthersFor := func(d time.Duration) {
			for range d / sweepEvery {
				time.Sleep(sweepEvery)
				s.hear(nil)
				s.sweep()
			}
		}
		answerOthersFor(3 * queued.patience())
		if givenUp {
			t.Fatal("it was given up in the store's queue")
		}
		answerOthersFor(maxQueued)
		if !givenUp || s.ctx.Err() != nil {
			t.Errorf("long after, given up is %t, and the stream's error is %v", givenUp, s.ctx.Err())
		}
	})
}
