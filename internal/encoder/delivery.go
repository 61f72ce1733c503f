package encoder

import (
	"net/http"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

// firstRetry is the wait after a refusal. It doubles, up to a segment.
const firstRetry = 50 * time.Millisecond

// delivery is what a track knows of getting its segments to the site's stores. A live segment's
// first try goes at once. Everything else goes one at a time, newest first.
type delivery struct {
	routes   []*route
	retrying bool
	retryAt  time.Duration
	backoff  time.Duration
}

// route is the store that takes a range of a track's slots.
type route struct {
	track       *track
	from, to    timeline.Slot
	store       *store
	hasInit     bool
	sendingInit bool
	queued      [lanes]bool
}

func (t *track) reroute(tenures config.Tenures) {
	before := t.routes
	t.routes = nil
	for _, tenure := range tenures {
		r := &route{track: t, from: tenure.From, store: t.channel.encoder.storeNamed(tenure.Store)}
		if i := slices.IndexFunc(before, func(old *route) bool { return old.store == r.store && old.from == r.from }); i >= 0 {
			r = before[i]
		}
		r.to = tenure.To
		t.routes = append(t.routes, r)
	}
}

// pump sends whatever may be sent now.
func (t *track) pump(now time.Duration) {
	ch := t.channel
	for _, r := range t.routes {
		over := min(r.to, ch.cfg.End) < ch.current-ch.encoder.keep
		// An init segment is also the probe of a store that is away: it is small, and answered at once.
		if (!r.hasInit || r.store.away) && !over && !r.sendingInit && now >= t.retryAt && r.store.admitInit(r, now) {
			u := t.begin(r, live)
			u.Init, r.sendingInit = true, true
			ch.encoder.send(Part{Upload: u, Last: true})
		}
	}
	for _, c := range slices.Backward(t.cuts) {
		if c.upload == nil && !c.taken && (c.closed || c.ready > 0) {
			t.start(c, now)
		}
		if c.upload != nil {
			t.proceed(c)
		}
	}
}

func (t *track) start(c *cut, now time.Duration) {
	i := slices.IndexFunc(t.routes, func(r *route) bool { return c.slot < r.to })
	// After a jump back, a retry waits for the source to pass its slot again, and so tells the true time.
	if i < 0 || !t.routes[i].hasInit || c.tried && c.slot >= t.channel.current {
		return
	}
	r, lane := t.routes[i], live
	if c.slot < t.channel.current-1 {
		lane = backlog
	}
	again := c.tried || lane == backlog
	if again && (!c.closed || t.retrying || now < t.retryAt) || !c.closed && !r.store.roomToStream() || !r.store.admit(r, lane) {
		return
	}
	u := t.begin(r, lane)
	u.Slot, u.cut, u.frames, u.size, u.again = c.slot, c, len(c.tokens), t.coder.Budget(c.slot), again
	r.store.bytes[lane] += u.size
	c.upload, t.retrying = u, t.retrying || again
}

func (t *track) begin(r *route, lane lane) *Upload {
	r.store.busy[lane]++
	return &Upload{Store: r.store.name, Channel: t.channel.cfg, Track: t.index, coder: t.coder, track: t, route: r, lane: lane}
}

// proceed sends the next part of a cut's upload, if there is one.
func (t *track) proceed(c *cut) {
	u := c.upload
	part := Part{Upload: u, Tokens: c.tokens[:c.ready], From: u.sent, Last: c.closed}
	switch {
	case u.ended || !c.closed && c.ready == u.sent:
		return
	case c.complete():
		part.Tokens, u.whole = c.tokens, true
	case c.closed:
		part.Tokens = slices.Clone(c.tokens) // a late frame may yet fill a hole
	}
	u.sent, u.ended = len(part.Tokens), part.Last
	t.channel.encoder.send(part)
}

// Answered ends an upload with the store's HTTP status and message, or with NoAnswer and the cause.
// A store may answer before the last part, and then no more parts follow.
func (e *Encoder) Answered(u *Upload, status int, message string, now timeline.Instant) {
	t, r, accepted := u.track, u.route, status/100 == 2
	r.store.ended(u, status != NoAnswer, now.Mono)
	t.retrying = t.retrying && !u.again
	if c := u.cut; u.Init {
		r.sendingInit, r.hasInit = false, accepted || r.hasInit && status == NoAnswer
	} else {
		c.upload, c.tried = nil, u.ended && !accepted
		c.taken = u.ended && accepted && u.whole == c.complete()
		c.ready, c.stride = 0, len(c.tokens) // after a broken stream, it goes whole
		r.hasInit = r.hasInit && status != http.StatusPreconditionFailed
		// If the source has jumped back since, it will repeat the slot, and the store's clock needs to see that.
		if ch := t.channel; c.taken && c.slot > ch.cfg.Segment.Into(ch.clock.Now(now)) {
			t.forget(func(other *cut) bool { return other == c })
		}
	}
	if !accepted {
		t.fail(u, status, message, now.Mono)
	} else if !u.Init {
		t.backoff, t.retryAt = 0, 0 // whatever made the store refuse is over
	}
	r.store.drain(now.Mono)
	t.pump(now.Mono)
}

// fail lets a track try again at once, and then less and less often.
func (t *track) fail(u *Upload, status int, message string, now time.Duration) {
	kind := Unreachable
	if status != NoAnswer {
		longest := t.channel.clock.Segment
		if u.Init {
			longest /= 4 // it is small, and live segments wait for it
		}
		kind, t.retryAt = Refused, now+min(t.backoff, longest)
		t.backoff = min(max(firstRetry, 2*t.backoff), longest)
	} else if !u.Init {
		t.retryAt = now + firstRetry
	}
	if alarms := &t.channel.encoder.alarms; alarms.raise(kind, 1) {
		alarms.describe(kind, "store", u.Store, "path", string(u.AppendPath(nil)), "status", status, "cause", message)
	}
}
