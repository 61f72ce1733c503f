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

	oldestWithin = 500 * time.Millisecond
)

var expiryLimits = flight.Limits{Running: 512, Jobs: 4096, Callers: 256 << 10, Queued: 500 * time.Millisecond, Timeout: 3 * time.Second}

// expiry is how far retention has come in a channel. It outranks every manifest and row in memory:
// a range that starts before it is gone whole, and never trimmed, unless that part is held.
// Its slots are the archives': parts, if the channel has them.
type expiry struct {
	oldest  atomic.Int64 // a slot
	askedAt atomic.Int64 // by timeline.Mono; 0 for never
	// ending is what is gone of an ended channel's last window, and of the slots just before. Their outcomes outlast their media,
	// so that no read of them tells.
	ending atomic.Pointer[deletions]
}

// deletions is an answer of Options.Deleted.
type deletions struct{ deleted, doubted span.Set[timeline.Slot] }

// era is the archives'. Rows and manifests in memory serve only in their own, since a longer retention or a new hold may reach back
// to slots that have been deleted since they were read.
func (c *channel) era() uint64 {
	if c.origin.options.ArchiveEra == nil {
		return 0
	}
	return c.origin.options.ArchiveEra(c.name)
}

// unlessExpired responds with answer, or with 410 if any of the slots [from, to) has passed out of retention, or 503 if one may have.
func (c *channel) unlessExpired(s *state, from, to timeline.Slot, later web.Replier, answer func() web.Response) web.Response {
	o, e := c.origin, &c.expiry
	if parts := s.parts; parts != nil {
		s, from, to = parts, parts.Channel.Slots(from), min(parts.Channel.Slots(to), parts.Channel.End)
	}
	decide := func() web.Response {
		if oldest := e.oldest.Load(); from < oldest && (o.options.Held == nil || !o.options.Held(s.Channel, from, min(to, oldest))) {
			return expired
		}
		switch ending := e.ending.Load(); {
		case ending == nil:
		case ending.deleted.Overlaps(from, to):
			return expired
		case ending.doubted.Overlaps(from, to):
			return unreadable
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
		asking, cancel := context.WithTimeout(ctx, oldestWithin)
		defer cancel()
		if oldest, err := o.options.Core.Oldest(asking, s.Channel); err == nil {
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

// askDeleted renews what is known to be deleted. What was deleted stays so while an archive cannot say.
func (c *channel) askDeleted(ctx context.Context, s *state) {
	o, ch := c.origin, s.Channel
	window := ch.End - 1
	switch {
	case o.options.Deleted == nil || !s.Expired && !s.ended():
		return
	case s.listed():
		window = first(s.Rows)
	}
	// The stores keep the outcomes of two windows for good, from the start of a span.
	cluster := o.roster.cluster.Load()
	from := max(o.options.Core.LowWatermark(ch), ch.End-ch.Slots(2*cluster.Window+cluster.ArchiveSpan))
	deleted, doubted := o.options.Deleted(ctx, ch, min(from, window), ch.End)
	if last := c.expiry.ending.Load(); last != nil {
		deleted = deleted.Union(last.deleted.Intersect(doubted))
	}
	c.expiry.ending.Store(&deletions{deleted, doubted})
}

// reply sends a response, unless whoever made it has undertaken to.
func reply(later web.Replier, response web.Response) {
	if !response.IsLater() {
		later.Reply(response)
	}
}
