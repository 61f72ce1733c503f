package watch

import (
	"context"
	"net/http"
	"slices"

	"lockstep/internal/verify/judge"
)

// forms returns the channel, and the one whose slots are its parts if it has any.
func (ch *channel) forms() []*channel {
	if ch.parts == nil {
		return []*channel{ch}
	}
	return []*channel{ch, ch.parts}
}

// readJoined reads a segment part by part, and records the whole as another read of the segment. The
// judge wants the same bytes from every read.
func (w *Watcher) readJoined(ctx context.Context, ch *channel, l *log, e judge.Entry, origin int) {
	if e.Gap || !w.needInit(ctx, l, e, origin, judge.AtListing) {
		return
	}
	parts := ch.parts.hls[l.track]
	whole := reply{sent: Now(), status: http.StatusOK}
	for n := e.Slot * ch.Parts; n < (e.Slot+1)*ch.Parts && whole.status == http.StatusOK; n++ {
		whole.status = 0
		w.pools[origin].get(ctx, parts.segmentPath(judge.Entry{Name: parts.grid.Name(n)}), func(r reply) {
			whole.status, whole.cause, whole.got, whole.body = r.status, r.cause, r.got, slices.Concat(whole.body, r.body)
		})
	}
	if ctx.Err() == nil {
		l.body(e, readOf(whole, e.Slot, origin, judge.AtListing), whole.body)
	}
}
