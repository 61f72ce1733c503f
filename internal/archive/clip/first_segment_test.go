package clip

import (
	"context"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"
)

func TestAClipWaitsForALateSourcesFirstSegment(t *testing.T) {
	const late = 50 * time.Second
	synctest.Test(t, func(t *testing.T) {
		whole := newRecording("xx")
		ch := whole.Channel
		req := Request{Origin: &url.URL{Path: "/"}, Channel: ch.Name, Start: ch.Start(ch.First), End: ch.Start(ch.First + 2)}
		req.Recordings = func(ctx context.Context, from *url.URL) (int, []byte, error) {
			if time.Since(req.End) < late {
				return http.StatusNotFound, []byte("the channel is not on air yet, since its source is late\n"), nil
			}
			return whole.Get(ctx, from)
		}
		time.Sleep(time.Until(req.End))
		_, err := Export(t.Context(), req, new(memoryFile))
		if err != nil {
			t.Error(err)
		}
	})
}
