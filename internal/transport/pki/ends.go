package pki

// This file says when credentials stop working: a node's own, and those of callers that have no metrics to say it with.

import (
	"cmp"
	"crypto/x509"
	"slices"
	"sync"
	"time"
)

// callerKeptFor is how long a caller's end counts after it was last shown. Open connections are verified far more often.
const callerKeptFor = 10 * time.Minute

// Never is the end of a certificate that has none (RFC 5280, 4.1.2.5). Metrics give it where there is no certificate.
var Never = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// Expires returns when this node's certificate stops being valid, or one of its intermediates, or the authority that it trusts.
func (c *Credentials) Expires() time.Time { return c.current().until }

func firstEnd(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// End is when a holder's credential stops working.
type End struct {
	Holder string    `json:"holder"`
	At     time.Time `json:"at"`
}

// callerEnds has the earliest end that each caller has lately shown, since a site's own encoders share one name. Only the
// authority can add names.
type callerEnds struct {
	mu     sync.Mutex
	byName map[string]shownEnd
}

type shownEnd struct{ at, shown time.Time }

// NoteEnd takes when a peer's credential ends, by its certificate or by its own word. Stores and packagers report theirs themselves.
func (c *Credentials) NoteEnd(peer Identity, at time.Time) {
	if peer.Role != Store && peer.Role != Packager && !at.IsZero() {
		c.callers.note(peer.Name, at, time.Now())
	}
}

// FirstCallerEnd returns the earliest end among the encoders and users that have called lately. It is zero if none has.
func (c *Credentials) FirstCallerEnd() End { return c.callers.first(time.Now()) }

func (e *callerEnds) note(name string, at, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byName == nil {
		e.byName = map[string]shownEnd{}
	}
	if known := e.byName[name]; !at.After(known.at) || now.Sub(known.shown) > callerKeptFor {
		e.byName[name] = shownEnd{at, now}
	}
}

func (e *callerEnds) first(now time.Time) (first End) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for name, end := range e.byName {
		if now.Sub(end.shown) > callerKeptFor {
			delete(e.byName, name)
		} else if first.Holder == "" || cmp.Or(end.at.Compare(first.At), cmp.Compare(name, first.Holder)) < 0 {
			first = End{name, end.at}
		}
	}
	return first
}
