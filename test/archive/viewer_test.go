//go:build system

package archive_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

var client = &http.Client{Timeout: 15 * time.Second}

// listing is the segments of one track by slot, as a viewer got them; nil for a gap.
type listing map[timeline.Slot][]byte

// trackURL is a track's folder at an origin.
func trackURL(origin string, ch *config.Channel, track int) string {
	return fmt.Sprintf("%s/live/%s/%s/", origin, ch.Name, ch.Tracks[track].Name)
}

func get(t *testing.T, url string, want int) ([]byte, error) {
	status, body, err := rig.Get(t, client, url)
	if err == nil && status != want {
		err = fmt.Errorf("%s: status %d, not %d: %.200s", url, status, want, body)
	}
	return body, err
}

// read adds the slots of a playlist that are new to the listing.
func (l listing) read(t *testing.T, folder, query string) error {
	text, err := get(t, folder+"media.m3u8"+query, http.StatusOK)
	if err != nil {
		return err
	}
	var media playlist.Media
	if err := media.Unmarshal(text); err != nil {
		return err
	}
	for i, segment := range media.Segments {
		n := timeline.Slot(media.MediaSequence + i)
		if _, seen := l[n]; seen {
			continue
		}
		var body []byte
		if segment.Gap {
			_, err = get(t, folder+segment.URI, http.StatusGone)
		} else {
			body, err = get(t, folder+segment.URI, http.StatusOK)
		}
		if err != nil {
			return err
		}
		l[n] = body
	}
	return nil
}

func rangeQuery(ch *config.Channel, from, to timeline.Slot) string {
	return "?" + url.Values{"start": {timeOf(ch, from)}, "end": {timeOf(ch, to)}}.Encode()
}

func timeOf(ch *config.Channel, n timeline.Slot) string {
	return ch.Start(n).UTC().Format(time.RFC3339Nano)
}

func (l listing) equal(live listing) error {
	for n, want := range live {
		if got, ok := l[n]; !ok || !bytes.Equal(got, want) {
			return fmt.Errorf("slot %d: %d bytes (listed: %t), and %d live", n, len(got), ok, len(want))
		}
	}
	if len(l) != len(live) {
		return fmt.Errorf("%d slots, and %d live", len(l), len(live))
	}
	return nil
}

// viewers follow every track's live playlist in one region, and keep all that they are given.
type viewers struct {
	mu   sync.Mutex
	seen map[string]listing // by the track's folder
	base string
}

func watch(t *testing.T, c *rig.Cluster, region int) *viewers {
	v := &viewers{seen: map[string]listing{}, base: c.Viewers(region)}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	for _, ch := range c.Config.Channels {
		for track := range ch.Tracks {
			v.seen[trackURL(v.base, ch, track)] = listing{}
		}
	}
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			v.mu.Lock()
			for folder, l := range v.seen {
				_ = l.read(t, folder, "") // a slot that is missed for good fails live
			}
			v.mu.Unlock()
		}
	})
	return v
}

// live returns what was listed of a track whose channel has ended, which must be every slot.
func (v *viewers) live(t *testing.T, ch *config.Channel, track int) listing {
	t.Helper()
	v.mu.Lock()
	defer v.mu.Unlock()
	l := v.seen[trackURL(v.base, ch, track)]
	if int64(len(l)) != ch.End-ch.First {
		t.Fatalf("viewers of %s got %d of its %d slots", ch.Name, len(l), ch.End-ch.First)
	}
	return l
}
