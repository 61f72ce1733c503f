package api

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/transport/pki"
)

// Relief is how a member with a slow disk has another answer in its place.
type Relief interface {
	raftlog.Relief
	// Forward has a store answer a user's request, by ServeFor.
	Forward(w http.ResponseWriter, r *http.Request, user pki.Identity, store string)
}

// noRelief is that of a member that does all by itself.
type noRelief struct{ Relief }

func (noRelief) StandIn() string { return "" }

func (noRelief) UntilRelieved(ctx context.Context) (context.Context, context.CancelFunc) {
	return ctx, func() {}
}

// relieved ends a call that has changed nothing, and that a stand-in is to answer.
type relieved struct{ standIn string }

func (r relieved) Error() string { return r.standIn + " stands in for this member" }

type forwardedKey struct{}

// ServeFor answers a request that another member has had from a user. It does not pass that on again.
func (s *Server) ServeFor(w http.ResponseWriter, r *http.Request, user pki.Identity) {
	s.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), forwardedKey{}, user)))
}

func newCall(s *Server, request *http.Request, r route) *call {
	c := &call{Server: s, ctx: request.Context(), request: request, route: r, user: pki.Peer(request), relief: s.Relief}
	if user, isForwarded := c.ctx.Value(forwardedKey{}).(pki.Identity); isForwarded {
		c.user, c.relief = user, noRelief{}
	}
	return c
}

func (c *call) checkNotRelieved() error {
	if standIn := c.relief.StandIn(); standIn != "" {
		return relieved{standIn}
	}
	return nil
}

// forwardIfRelieved reports whether a call that has ended in err was passed on.
func (c *call) forwardIfRelieved(w http.ResponseWriter, err error) bool {
	to, isRelieved := errors.AsType[relieved](err)
	if isRelieved {
		c.request.Body, c.request.ContentLength = io.NopCloser(bytes.NewReader(c.body)), int64(len(c.body))
		c.relief.Forward(w, c.request, c.user, to.standIn)
	}
	return isRelieved
}

// untilRelieved waits for the log, unless the member has or gets a stand-in. wait must be safe to repeat.
func (c *call) untilRelieved(ctx context.Context, wait func(context.Context) error) error {
	for {
		if err := c.checkNotRelieved(); err != nil {
			return err
		}
		quick, cancel := c.relief.UntilRelieved(ctx)
		err := wait(quick)
		isCutShort := quick.Err() != nil && ctx.Err() == nil
		if cancel(); !isCutShort {
			return err
		}
	}
}

// awaitOwnState returns nil once this member has a change that its stand-in has committed, if the answer depends on that.
// The earlier state would show nothing to wait for.
func (c *call) awaitOwnState(a *attempt) error {
	changesNodes := a.change != nil && a.change.Topology != nil
	readsState := changesNodes || len(a.extensions) > 0 || len(a.prolonged) > 0
	if !readsState || c.state.Revision() >= a.reply.revision {
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	if err := c.log.Barrier(ctx); err != nil {
		return failure{http.StatusServiceUnavailable, "the plan has the change, but this member's disk is too slow to tell whether the stores have taken it; the call is safe to repeat"}
	}
	return nil
}

// commitEntry has the stand-in finish a proposal if the disk turns slow under it. It has the same ID there, so it is made once.
func (c *call) commitEntry(ctx context.Context, entry []byte) (result raftlog.Result, err error) {
	p := raftlog.Proposal{ID: rand.Text(), Data: entry}
	err = c.untilRelieved(ctx, func(ctx context.Context) (err error) {
		result, err = c.log.Propose(ctx, p)
		return err
	})
	if to, isRelieved := errors.AsType[relieved](err); isRelieved {
		return c.relief.ProposeAt(ctx, to.standIn, p)
	}
	return result, err
}
