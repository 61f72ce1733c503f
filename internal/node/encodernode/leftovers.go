package encodernode

// This file sends what the spool still has of channels that have left the plan. A channel is archived without waiting for an
// encoder that is away, whose segments may be the only media of its gaps. Any store of the site takes those as late copies.

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/spool"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	sendLeftoversEvery = 2 * time.Second
	sendLeftoverWithin = time.Minute
	// leftoverRun keeps a spooled segment's init segment apart from that of any other upload.
	leftoverRun = "leftovers"
)

// leftovers sends one segment at a time, since nobody waits for them.
type leftovers struct {
	spool  *spool.Spool
	site   outcome.Site
	client func(store string) *http.Client
	log    *slog.Logger

	failures int // which choose the store
}

func (l *leftovers) keepSending(ctx context.Context, live *config.Live) {
	timeline.Every(ctx, sendLeftoversEvery, func() {
		if live.Confirmed() { // an old plan may lack a channel that is on air
			l.send(ctx, live.Current())
		}
	})
}

// send goes through each track until a segment fails. The next try is at another store.
func (l *leftovers) send(ctx context.Context, plan *config.Cluster) {
	stores := plan.Sites[l.site].Stores
	for _, key := range l.spool.Tracks() {
		if plan.Channel(key.Channel) == nil && len(stores) > 0 && !l.sendTrack(ctx, stores[l.failures%len(stores)], key) {
			l.failures++
		}
	}
}

func (l *leftovers) sendTrack(ctx context.Context, to config.Store, key spool.Key) (done bool) {
	saved, _ := l.spool.Saved(key)
	for from, end := range saved.Ranges() {
		for n := from; n < end; n++ {
			switch status := l.put(ctx, to, key, n); {
			case status == http.StatusNotFound: // the channel is deleted
				l.spool.Drop(key, saved)
				return true
			case status == http.StatusBadRequest:
				l.log.Warn("a spooled segment of an archived channel is refused, and dropped", "channel", key.Channel, "track", key.Track, "slot", n, "store", to.Name)
			case status/100 != 2:
				return false
			}
			l.spool.Drop(key, span.Range(n, n+1))
		}
	}
	return true
}

// put returns the store's status, or 0 if there is none.
func (l *leftovers) put(ctx context.Context, to config.Store, key spool.Key, n timeline.Slot) int {
	segment := l.spool.Read(key, n)
	if len(segment.Media) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, sendLeftoverWithin)
	defer cancel()
	url := fmt.Sprintf("https://%s/ingest/%s/%s/%d.m4s", to.Address, key.Channel, key.Track, n)
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(slices.Concat(segment.Init, segment.Media)))
	if err != nil {
		return 0
	}
	request.Header.Set(wire.RunHeader, leftoverRun)
	response, err := l.client(to.Name).Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}
