package clip

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/packager/manifest"
)

// onAir returns a request for three slots, of which the last is listed at a given time after the range's end. Like a packager, its
// origin holds a request for that slot only when it is near. The clock must be synctest's.
func onAir(listedAfter time.Duration) Request {
	whole, growing := newRecording("xxx"), newRecording("x")
	growing.Form = manifest.Event
	ch := whole.Channel
	req := Request{Origin: &url.URL{Path: "/"}, Channel: ch.Name, Start: ch.Start(ch.First), End: ch.Start(ch.First + 3)}
	listed := req.End.Add(listedAfter)
	req.Recordings = func(ctx context.Context, from *url.URL) (int, []byte, error) {
		start, _ := time.Parse(time.RFC3339Nano, from.Query().Get("start"))
		if start.After(req.Start) && time.Until(listed) < 4*time.Second {
			time.Sleep(time.Until(listed))
		}
		switch {
		case !time.Now().Before(listed):
			return whole.Get(ctx, from)
		case start.After(req.Start), time.Now().Before(req.Start):
			return http.StatusNotFound, []byte("no region has published that yet\n"), nil
		}
		return growing.Get(ctx, from)
	}
	return req
}

func TestAClipWaitsForItsEndWithinLimits(t *testing.T) {
	const lag = 333 * time.Millisecond
	for name, c := range map[string]struct {
		before, listedAfter time.Duration
		audio               []string
		takes               time.Duration
		want                string
	}{
		"an end of now":         {0, lag, nil, lag, "<nil>"},
		"a start to come":       {9 * time.Minute, lag, nil, 9*time.Minute + lag, "<nil>"},
		"an end too far ahead":  {11 * time.Minute, lag, nil, 0, "over 10 minutes ahead"},
		"a channel that stands": {0, time.Hour, nil, publishedWithin + askEvery, "due over 30s ago"},
		"a mistake":             {5 * time.Second, lag, []string{"latin"}, 0, `no such track "latin"`},
	} {
		synctest.Test(t, func(t *testing.T) {
			req := onAir(c.listedAfter)
			req.Audio = c.audio
			time.Sleep(time.Until(req.End) - c.before)
			asked := time.Now()
			result, err := Export(t.Context(), req, new(memoryFile))
			if !strings.Contains(fmt.Sprint(err), c.want) || time.Since(asked) != c.takes || err == nil && result.End.Before(req.End) {
				t.Errorf("%s: after %v it ends at %v: %v", name, time.Since(asked), result.End, err)
			}
		})
	}
}

func TestAWaitEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		req := onAir(0)
		time.Sleep(time.Until(req.End) - time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := Export(ctx, req, new(memoryFile))
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAClipWaitsForALateSourceWhileThatGoesOn(t *testing.T) {
	const slots, late = 60, 100 * time.Second
	for stopsAt, want := range map[int64]string{slots: "<nil>", slots - 5: "has not been published"} {
		synctest.Test(t, func(t *testing.T) {
			whole := newRecording(strings.Repeat("x", slots))
			ch, rows, form := whole.Channel, whole.Rows, whole.Form
			req := Request{Origin: &url.URL{Path: "/"}, Channel: ch.Name, Start: ch.Start(ch.First + slots - 2), End: ch.Start(ch.First + slots)}
			req.Recordings = func(ctx context.Context, from *url.URL) (int, []byte, error) {
				if !from.Query().Has("start") {
					return whole.Get(ctx, from)
				}
				listed := min(ch.SlotAt(time.Now().Add(-late))-ch.First, stopsAt)
				if start, _ := time.Parse(time.RFC3339Nano, from.Query().Get("start")); ch.SlotAt(start) >= ch.First+listed {
					return http.StatusNotFound, []byte("no region has published that yet\n"), nil
				}
				if whole.Rows, whole.Form = rows[:listed], form; listed < slots {
					whole.Form = manifest.Event
				}
				return whole.Get(ctx, from)
			}
			time.Sleep(time.Until(req.End))
			_, err := Export(t.Context(), req, new(memoryFile))
			stood := time.Since(ch.Start(ch.First + stopsAt).Add(late))
			if !strings.Contains(fmt.Sprint(err), want) || stood < 0 || stood > 40*time.Second {
				t.Errorf("%v after the last of %d slots was listed: %v", stood, stopsAt, err)
			}
		})
	}
}
