package health

import (
	"time"

	"lockstep/internal/store/policy"
)

// A sick site talks promptly and delivers nothing. Slots that are on time find that out and eject it. Late ones come
// in crowds and blame nobody, so each would wait for it anew, and a short window takes three of them in a row.
// So they go by how the last fetch from that store ended, whatever its channel.

// yield is how the last fetch from a peer for a live window ended, and whether its bytes are coming. Its times are running time.
type yield struct {
	failed bool // through the peer's fault
	began  time.Duration
	since  time.Duration // when the first of an unbroken run of failures ended
	took   time.Duration
	slow   int // how many in a row have taken over policy.SlowFetch

	bytesAt, flowsUntil time.Duration
}

// NoteFetch takes the end of a fetch for a live window, which began at that running time. failed is only for the peer's own fault.
func (p *Peer) NoteFetch(failed bool, began time.Duration) {
	y := &p.yield
	if !y.failed {
		y.since = p.clock.Running()
	}
	y.failed, y.began, y.took = failed, began, p.clock.RanSince(began)
	if y.slow++; y.took <= policy.SlowFetch {
		y.slow = 0
	}
	if failed && p.Live() && began >= p.LiveSince {
		p.Ejection.Note(p.clock.Now.Mono, policy.FirstSuspicion, false)
	}
}

// FetchesFailing reports whether the peer's bytes do not come, and since what running time.
// A failure is forgotten with the ejection that it brings, and at once if the peer's going explains it.
func (p *Peer) FetchesFailing() (since time.Duration, failing bool) {
	if !p.Live() {
		return 0, false
	}
	y := &p.yield
	return max(y.since, p.LiveSince), y.failed && y.began >= p.LiveSince && p.Ejection.Applies(p.clock.Now.Mono)
}

// FetchesTrail reports whether the peer's bytes have just been coming slowly, and several times more so than another's.
func (p *Peer) FetchesTrail(other *Peer) bool {
	const several = 3
	y := &p.yield
	recent := y.began >= p.LiveSince && p.clock.RanSince(y.began+y.took) < policy.FirstSuspicion
	return recent && y.slow >= several && y.took > several*other.yield.took
}

// NoteBytes says that so many more bytes of media have come from the peer.
func (p *Peer) NoteBytes(bytes int64) {
	p.endSilence()
	now := p.clock.Running()
	earned := max(p.yield.flowsUntil, now) + policy.TimeAtMinRate(bytes)
	p.yield.bytesAt, p.yield.flowsUntil = now, min(earned, now+policy.LiveSilence)
}

// FlowsUntil returns the running time until which the bytes so far make up for policy.MinRate.
func (p *Peer) FlowsUntil() time.Duration { return p.yield.flowsUntil }
