package origin

import (
	"context"
	"sync/atomic"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/web"
)

const (
	// What the archives said of their oldest slot is asked again, in the background, after recheckAfter.
	// After trustFor a request waits for the answer, though not for an archive that hangs.
	recheckAfter = time.Second
	trustFor     = 3 * time.Second
)

var expiryLimits = flight.Limits{Running: 512, Jobs: 4096, Callers: 256 << 10, Queued: 500 * time.Millisecond, Timeout: 500 * time.Millisecond}

// expiry is how far retention has come in a channel. It outranks every manifest and row in memory:
// a range that starts before it is gone whole, and never trimmed, unless that part is held.
// Its slots are the archives': parts, if the channel has them.
type expiry struct {
	oldest  atomic.Int64 // a slot
	askedAt atomic.Int64 // by timeline.Mono; 0 for never
	// deleted is what is gone of an ended channel's last window, and of the slots just before. Their outcomes outlast their media,
	// so that no read of them tells.
	deleted [2]atomic.Pointer[span.Map[struct{}]]
	// era counts the changes to the channel's retentions and holds. Rows and manifests in memory serve only in their own,
	// since a change may reach back to slots that have been deleted since they were read.
	era atomic.Uint64
}

// era adds the archive's eras to the channel's own, since a restored archive may record a longer retention too.
func (c *channel) era() uint64 {
	era := c.expiry.era.Load()
	if archiveEra := c.origin.options.ArchiveEra; archiveEra != nil {
		era += archiveEra()
	}
	return era
}

// unlessExpired responds with answer, or with 410 if any of the slots [from, to) has passed out of retention.
func (c *channel) unlessExpired(s *state, from, to timeline.Slot, later web.Replier, answer func() web.Response) web.Response {
	o, e := c.origin, &c.expiry
	if parts := s.parts; parts != nil {
		s, from, to = parts, parts.Channel.Slots(from), min(parts.Channel.Slots(to), parts.Channel.End)
	}
	decide := func() web.Response {
		if oldest := e.oldest.Load(); from < oldest && (o.options.Held == nil || !o.options.Held(s.Channel, from, min(to, oldest))) {
			return expired
		}
		for i := range e.deleted {
			if deleted := e.deleted[i].Load(); deleted != nil && len(deleted.Within(from, to)) > 0 {
				return expired
			}
		}
		return answer()
	}
	askedAt := time.Duration(e.askedAt.Load())
	age := o.options.Now().Mono - askedAt
	trusted := askedAt != 0 && age < trustFor
	if trusted && age < recheckAfter {
		return decide()
	}
	o.past.expiries.Do(c.name, func(ctx context.Context) (struct{}, error) {
		if oldest, err := o.options.Core.Oldest(ctx, s.Channel); err == nil {
			e.oldest.Store(oldest)
		}
		c.askDeleted(ctx, s)
		e.askedAt.Store(int64(o.options.Now().Mono))
		return struct{}{}, nil
	}, func(struct{}, error) {
		if !trusted {
			reply(later, decide())
		}
	})
	if trusted {
		return decide()
	}
	return web.Later
}

// askDeleted renews what is known to be deleted. If an archive cannot say, the last answer stands.
func (c *channel) askDeleted(ctx context.Context, s *state) {
	o, ch := c.origin, s.Channel
	window := ch.End - 1
	switch {
	case o.options.Deleted == nil || !s.Expired && !s.ended():
		return
	case s.listed():
		window = first(s.Rows)
	}
	renew := func(known *atomic.Pointer[span.Map[struct{}]], from, to timeline.Slot) {
		if deleted, err := o.options.Deleted(ctx, ch, from, to); err == nil {
			known.Store(&deleted)
		}
	}
	renew(&c.expiry.deleted[0], window, ch.End)
	// The stores keep the outcomes of two windows for good, from the start of a span.
	cluster := o.roster.cluster.Load()
	if from := max(o.options.Core.Floor(ch), ch.End-ch.Slots(2*cluster.Window+cluster.ArchiveSpan)); from < window {
		renew(&c.expiry.deleted[1], from, window)
	}
}

// reply sends a response, unless whoever made it has undertaken to.
func reply(later web.Replier, response web.Response) {
	if !response.IsLater() {
		later.Reply(response)
	}
}
