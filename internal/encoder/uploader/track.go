package uploader

import (
	"bytes"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/encoder/spool"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// firstRetry is the wait after a refusal. It doubles, up to a segment.
const firstRetry = 50 * time.Millisecond

// maxUrgent is how many urgent uploads of a track go at once. It is half of what a store admits.
const maxUrgent = 8

// Track delivers one rendition. A live segment's first try goes at once. Everything else goes one at a time.
type Track struct {
	channel    *Channel
	index      int
	init       []byte
	parcels    []*parcel   // by slot
	unmade     spool.Slots // that its maker has input for, and will make later
	late       lateCopies
	kept       kept
	spooled    spooled
	routes     []*route
	incomplete [2]timeline.Slot // one past the newest, by slot number modulo their count

	retrying   bool
	crowdedOut bool // the store had no room, and has taken no live segment since
	retryAt    time.Duration
	backoff    time.Duration
	restsUntil time.Duration // see rest
}

// route is the store that takes a range of a track's slots.
type route struct {
	track       *Track
	from, to    timeline.Slot
	store       *store
	hasInit     bool
	initAfter   int // its store's absences when that last took the init segment
	sendingInit bool
	spurnsInit  bool // the store found fault with it, so no segment can follow
	queued      [classes]bool
	yielded     bool      // it is in its store's overload.waiting
	waitsWith   time.Time // the start of the slot for which it joined that line
	stalled     bool      // that slot was too late for viewers by then
	advice      advice
}

// over reports whether the store's last slot is too old to be sent.
func (r *route) over() bool {
	ch := r.track.channel
	return min(r.to, ch.cfg.End) < ch.oldestKept()
}

// isLeftBehind reports whether the channel has moved on from a store that refuses the init segment, as one does that has
// dropped the channel, and no segment waits for that store.
func (r *route) isLeftBehind() bool {
	t := r.track
	if !r.spurnsInit || r.to > t.channel.current || len(t.late.parcels) > 0 {
		return false
	}
	for from, to := range t.spooled.onlyOnDisk.Ranges() {
		if from < r.to && r.from < to {
			return false
		}
	}
	return !slices.ContainsFunc(t.parcels, func(p *parcel) bool { return t.routeAt(p.slot) == r })
}

// SetInit gives the init segment that a store must have before the track's segments. A store reads each
// upload under the last init that it got, so a maker whose init changes while older segments are
// kept also puts each segment's own init at the front of its Body.
func (t *Track) SetInit(init []byte) {
	if bytes.Equal(init, t.init) {
		return
	}
	t.init, t.channel.settled = init, false
	for _, r := range t.routes {
		r.hasInit = false
	}
}

func (t *Track) reroute(tenures config.Tenures) {
	before := t.routes
	t.routes, t.channel.settled = nil, false
	for _, tenure := range tenures {
		r := &route{track: t, from: tenure.From, store: t.channel.uploader.storeNamed(tenure.Store)}
		if i := slices.IndexFunc(before, func(old *route) bool { return old.store == r.store && old.from == r.from }); i >= 0 {
			r = before[i]
		}
		r.to = tenure.To
		t.routes = append(t.routes, r)
	}
}

func (t *Track) close() {
	t.routes = nil
	t.release(t.kept.slots())
	t.abandonOnDisk(t.spooled.onlyOnDisk)
	t.abandon(func(*parcel) bool { return true })
}

// routeAt returns the route of a slot, or nil.
func (t *Track) routeAt(n timeline.Slot) *route {
	if i := slices.IndexFunc(t.routes, func(r *route) bool { return n < r.to }); i >= 0 {
		return t.routes[i]
	}
	return nil
}

// routeOf returns the route that a parcel could start on now, or nil.
func (t *Track) routeOf(p *parcel) *route {
	r := t.routeAt(p.slot)
	if r == nil || !r.hasInit || p.upload != nil || p.Body == nil {
		return nil
	}
	if p.State != Short && within(r.advice.later, p.slot) && t.classOf(p) != expiring && !t.mustShowEvidence(p) {
		return nil
	}
	return r
}

// pump sends whatever may be sent now.
func (t *Track) pump(now time.Duration) {
	defer func() { t.channel.settled = t.channel.settled && t.isSettled() }()
	for _, r := range t.routes {
		t.sendInit(r, now)
	}
	for i, p := range slices.Backward(t.parcels) {
		t.send(p)
		if t.isStranded(p) {
			t.parcels[i] = &parcel{Segment: p.Segment, slot: p.slot, keptUntil: p.keptUntil, spooled: p.spooled, broken: true}
			t.send(t.parcels[i])
		}
	}
	t.sendUrgent(now)
	defer t.sendLate(now)
	if t.retrying || now < t.retryAt {
		return
	}
	if p := t.nextRetry(); p != nil && t.start(p, true) {
		t.proceed(p)
	}
}

// send begins a parcel's first try if that is due, and goes on with any upload of it.
func (t *Track) send(p *parcel) {
	if p.upload == nil && !t.isRetry(p) && !t.join(p) {
		t.start(p, false)
	}
	if p.upload != nil {
		t.proceed(p)
	}
}

// isStranded reports whether a complete segment waits for the answer of a store whose slot has since gone to another.
// A store that is left for being slow may not answer before the slot is given up, so the segment goes to the other too.
func (t *Track) isStranded(p *parcel) bool {
	u := p.upload
	if len(t.routes) < 2 || u == nil || !u.last.Last || u.class == late || p.State != Complete || p.isFromSpool() {
		return false
	}
	r := t.routeAt(p.slot)
	return r != nil && r.store != u.route.store
}

// isSettled reports whether the track waits only for its maker, or for answers to uploads that are whole.
func (t *Track) isSettled() bool {
	waits := func(p *parcel) bool {
		return p.Body != nil && (p.upload == nil || p.State != Growing && !p.upload.last.Last || t.isStranded(p))
	}
	lacksInit := func(r *route) bool { return !r.hasInit && !r.over() }
	return !t.spooled.inUse && len(t.late.parcels) == 0 && !slices.ContainsFunc(t.parcels, waits) && !slices.ContainsFunc(t.routes, lacksInit)
}

// sendUrgent starts the parcels that a store has called urgent, several at a time unless it is refusing some.
func (t *Track) sendUrgent(now time.Duration) {
	if now < t.retryAt || t.backoff > 0 || !slices.ContainsFunc(t.routes, func(r *route) bool { return len(r.advice.urgent) > 0 }) {
		return
	}
	room := maxUrgent
	for _, p := range t.parcels {
		if p.upload != nil {
			room--
		}
	}
	for _, p := range t.parcels {
		r := t.routeOf(p)
		if room > 0 && r != nil && p.State == Complete && p.faults == 0 && within(r.advice.urgent, p.slot) && t.start(p, false) {
			room--
			t.proceed(p)
		}
	}
}

// sendInit also probes a store that is away, since an init segment is small and is answered at once.
// One that is back may have restarted. It then holds segments until it is sure of their init segment, so that is sent again beside them.
func (t *Track) sendInit(r *route, now time.Duration) {
	mayLack := !r.hasInit || r.store.away || r.initAfter != r.store.absences
	needed := mayLack && t.init != nil && !r.over() && !r.isLeftBehind()
	if !needed || r.sendingInit || now < t.retryAt || !r.store.admitInit(r, now) {
		return
	}
	u := t.begin(r, live)
	u.Init, r.sendingInit = true, true
	r.store.inits++
	u.last = Part{Upload: u, Body: Chunks{t.init}, Last: true}
	t.channel.uploader.Send(u.last)
}

// start reports whether it began an upload of the parcel.
func (t *Track) start(p *parcel, again bool) bool {
	r := t.routeOf(p)
	if r == nil {
		return false
	}
	if t.mustWait(r, p) {
		return false
	}
	class := t.classOn(r, p)
	if p.State == Growing && (p.broken || !r.store.roomToStream()) || !r.store.admit(r, class) {
		return false
	}
	chains := !again && !t.isRetry(p) && !t.yields(r, p) && !p.broken && t.beginChain(r.store)
	u := t.begin(r, class)
	if u.Slot, u.parcels, u.again, u.chains = p.slot, []*parcel{p}, again, chains; class != live {
		u.size = p.Size
		r.store.backlogBytes += u.size
	}
	u.yields = t.yields(r, p)
	if u.yields {
		r.store.overload.yielding++
	}
	p.upload, t.retrying = u, t.retrying || again
	return true
}

func (t *Track) begin(r *route, class class) *Upload {
	r.store.busy[class]++
	return &Upload{Store: r.store.name, Channel: t.channel.cfg, Track: t.index, track: t, route: r, class: class}
}

// proceed sends the next part of a parcel's upload, if there is one.
func (t *Track) proceed(p *parcel) {
	u := p.upload
	if u.last.Last || p != u.newest() {
		return
	}
	pieces, last := u.pieces(), p.State != Growing && !t.awaitsPart(u)
	if !last && pieces <= u.sent {
		return
	}
	plain := last && len(u.parcels) == 1 && p.State == Complete && p.Evidence == nil && !p.isFromSpool()
	u.last, u.state, u.sent = Part{Upload: u, Body: u.body(), From: u.sent, Last: last, Plain: plain}, p.State, pieces
	t.channel.uploader.Send(u.last)
}

// Answered ends an upload with the store's HTTP status and message, or with NoAnswer and the cause.
// A store may answer before the last part, and then no more parts follow.
func (c *Uploader) Answered(u *Upload, status int, message string, now time.Duration) {
	if status/100 == 2 && u.track.noteUnread(u) {
		status, message = http.StatusServiceUnavailable, "the encoder cannot read the segment from its own disk"
	}
	t, r, accepted := u.track, u.route, status/100 == 2
	r.store.ended(u, status, now)
	if u.class == late {
		t.settleLate(u, status, message, now)
		t.pump(now)
		r.store.drain(now)
		return
	}
	t.retrying = t.retrying && !u.again
	if u.Init {
		if r.spurnsInit = findsFault(status); accepted {
			r.initAfter = r.store.absences
		}
		current := bytes.Equal(u.last.Append(nil), t.init)
		r.sendingInit, r.hasInit = false, accepted && current || r.hasInit && status == NoAnswer
	} else {
		r.hasInit = r.hasInit && status != http.StatusPreconditionFailed
		for _, p := range u.parcels {
			t.settle(u, p, status)
		}
	}
	t.crowdedOut = status == http.StatusInsufficientStorage || t.crowdedOut && (!accepted || u.Init || u.class != live)
	if !accepted {
		t.backOff(u, status, now)
		c.Failed(u, status, message)
	} else if !u.Init {
		t.backoff, t.retryAt = 0, 0 // whatever made the store refuse is over
	}
	t.pump(now)
	r.store.drain(now)
}

// settle ends the tries of one of the upload's parcels, if the store now has the best of it.
func (t *Track) settle(u *Upload, p *parcel, status int) {
	accepted, sentAsItIs := status/100 == 2, p != u.newest() || u.state == p.State
	p.upload, p.broken, p.tried = nil, true, u.last.Last && !accepted
	lacksInit := status == http.StatusPreconditionFailed
	if p.faults++; !findsFault(status) || lacksInit {
		p.faults = 0
	}
	switch {
	case accepted && u.last.Last && sentAsItIs:
		t.taken(p)
		if p.isFromSpool() {
			t.recallOldest(u.route)
		}
	case !accepted && !lacksInit && u.last.Last && t.channel.uploader.Terms.NoResends:
		t.abandon(func(other *parcel) bool { return other == p })
	}
}

// backOff lets a track try again at once, and then less and less often.
func (t *Track) backOff(u *Upload, status int, now time.Duration) {
	if status == NoAnswer {
		if !u.Init {
			t.retryAt = now + firstRetry
		}
		return
	}
	longest := t.channel.cfg.Duration()
	if u.Init {
		longest /= 4 // it is small, and live segments wait for it
	}
	t.retryAt = now + min(t.backoff, longest)
	t.backoff = min(max(firstRetry, 2*t.backoff), longest)
}
