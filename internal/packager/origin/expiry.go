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
	// What the archives said of an ended channel's last slots is asked again, in the background, after recheckAfter.
	// After trustFor a request waits for the answer, though not for an archive that hangs.
	recheckAfter = time.Second
	trustFor     = 3 * time.Second
)

var expiryLimits = flight.Limits{Running: 512, Jobs: 4096, Callers: 256 << 10, Queued: 500 * time.Millisecond, Timeout: 3 * time.Second}

// expiry is how far retention has come in a channel. It outranks every manifest and row in memory:
// a range that starts before it is gone whole, and never trimmed, unless that part is held.
// Its slots are the archives': parts, if the channel has them.
type expiry struct {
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

// asArchived returns the state whose slots the archives have, and its slots that make up [from, to) of s.
func (s *state) asArchived(from, to timeline.Slot) (_ *state, _, _ timeline.Slot) {
	if parts := s.parts; parts != nil {
		return parts, parts.Channel.Slots(from), min(parts.Channel.Slots(to), parts.Channel.End)
	}
	return s, from, to
}

// isPastRetention reports whether any of the slots [from, to) is kept by no retention and no hold.
func (c *channel) isPastRetention(s *state, from, to timeline.Slot) bool {
	s, from, to = s.asArchived(from, to)
	options := &c.origin.options
	oldest := options.Core.Oldest(s.Channel)
	return from < oldest && (options.Held == nil || !options.Held(s.Channel, from, min(to, oldest)))
}

// unlessExpired responds with answer, or with 410 if any of the slots [from, to) has passed out of retention, or 503 if one may have.
func (c *channel) unlessExpired(s *state, from, to timeline.Slot, later web.Replier, answer func() web.Response) web.Response {
	if c.isPastRetention(s, from, to) {
		return expired
	}
	o, e := c.origin, &c.expiry
	s, from, to = s.asArchived(from, to)
	decide := func() web.Response {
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
