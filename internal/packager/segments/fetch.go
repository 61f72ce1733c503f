package segments

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"lockstep/internal/base/hedge"
	"lockstep/internal/base/socket"
	"lockstep/internal/protocol/wire"
)

const (
	// hedgeAfter is how long a holder has to start answering a live read before the next is asked
	// too. One that has started gets slowAfter in all. Low-priority reads wait lowPatience times as long.
	hedgeAfter  = 250 * time.Millisecond
	slowAfter   = time.Second
	lowPatience = 3

	retryAfter = 100 * time.Millisecond // between rounds in which every holder failed
)

// ErrNotHeld is a store's word that it lacks the copy, as opposed to a failure to deliver it.
var ErrNotHeld = errors.New("it does not hold the segment")

// terms is how a fetch goes about it.
type terms struct {
	priority   wire.Priority
	viaOwners  bool
	alone      bool     // bundles have been tried
	takesStart bool     // the first segments of a run will do
	doubt      func()   // if set, it is called when another source should be asked too
	scratch    *Scratch // if set, it owns the bytes
}

// fetch gets a segment's bytes from the stores, or first from its owners. It tries until ctx ends or all
// the stores lack the copy.
func (s *Cache) fetch(ctx context.Context, d Decided, how terms) (body []byte, fromStore bool, err error) {
	choice := d.Choice
	var owners []Holder
	if how.viaOwners {
		owners = s.sources.Owners(d.Ref)
	}
	holders := s.holdersOf(d, how.priority)
	mayBundle := how.priority == wire.Live && choice.Size <= maxBundled && !how.alone
	if mayBundle && len(owners) == 0 {
		var bodies [][]byte
		bodies, holders = s.fetchBundled(ctx, []Decided{d}, holders)
		if bodies != nil {
			return bodies[0], true, nil
		}
	}
	path := d.copyPath()
	for pause := retryAfter; ; pause, owners, holders = 2*pause, nil, s.holdersOf(d, how.priority) {
		r := race{cache: s, path: path, want: []Decided{d}, terms: how}
		if len(owners) > 0 {
			r.ownerPath = proxyPath(d.Ref, choice)
		}
		bodies, err := r.run(ctx, owners, holders)
		if err == nil {
			return bodies[0], r.fromStore.Load(), nil
		}
		if r.failures > 0 {
			select {
			case <-time.After(pause):
				continue
			case <-ctx.Done():
			}
		}
		return nil, false, fmt.Errorf("no store delivered %s: %w", path, err)
	}
}

// copyPath is where a store serves the segment.
func (d Decided) copyPath() string {
	track := &d.Channel.Tracks[d.Track]
	return fmt.Sprintf("/copies/%s/%s/%d.m4s?digest=%s&size=%d", d.Channel.Name, track.Name, track.Grid.Name(d.Slot), d.Choice.Digest, d.Choice.Size)
}

// race is one round of asking the stores, which the first verified copy wins.
type race struct {
	cache     *Cache
	path      string // at a store
	ownerPath string
	want      []Decided // what the answer holds, in order
	terms
	routes   []route  // not yet tried
	lacking  []string // stores that have said ErrNotHeld
	failures int      // other than that

	fromStore atomic.Bool // a store has delivered
}

func (r *race) low() bool { return r.priority != wire.Live }

func (r *race) run(ctx context.Context, owners, holders []Holder) ([][]byte, error) {
	patience, err, asked := time.Duration(1), ErrNotHeld, 0
	if r.low() {
		patience = lowPatience
	}
	silent, slow := hedgeAfter, slowAfter
	if areOverloaded(holders) {
		silent, slow = overloadedHedgeAfter, overloadedHedgeAfter
	}
	for _, h := range slices.Concat(owners, holders) {
		r.routes = append(r.routes, route{h, h.Name})
	}
	bodies, ok := hedge.Race[route, [][]byte]{
		Silent: patience * silent, Slow: patience * slow, Try: r.get,
		Next: func() (next route, ok bool) {
			// An old slot is probably archived, so one letdown is reason enough. A live one seldom is.
			if wasLetDown := r.low() && asked > 0 || len(r.routes) == 0; wasLetDown && r.doubt != nil {
				r.doubt()
			}
			if len(r.routes) == 0 {
				return next, false
			}
			i := r.cache.best(r.routes, r.low())
			next, asked = r.routes[i], asked+1
			r.routes = slices.Delete(r.routes, i, i+1)
			return next, true
		},
		Failed: func(failed route, why error) {
			if errors.Is(why, ErrNotHeld) {
				r.noteLack(failed, holders)
				return
			}
			r.failures++
			r.cache.suspects.Add(failed.suspicion(r.low()))
			err = fmt.Errorf("%s: %w", failed.via.Name, why)
		},
		Overtaken: func(slow route) { r.cache.suspects.Add(slow.suspicion(r.low())) },
		Hedged:    func() { r.cache.Stats.Hedged.Add(1) },
	}.Run(ctx)
	if !ok {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return bodies, nil
}

// noteLack drops the routes to a store that has no copy. If it said so itself it is within reach,
// so it may relay the others' copies, though not as a run.
func (r *race) noteLack(asked route, holders []Holder) {
	r.lacking = append(r.lacking, asked.from)
	if !asked.relayed() {
		r.cache.misses.note(asked.via, r.want, r.priority)
	}
	if !asked.relayed() && len(r.want) == 1 {
		for _, h := range holders {
			r.routes = append(r.routes, route{asked.via, h.Name})
		}
	}
	r.routes = slices.DeleteFunc(r.routes, func(next route) bool { return slices.Contains(r.lacking, next.from) })
}

func (r *race) size() (bytes int64) {
	for _, d := range r.want {
		bytes += int64(d.Choice.Size)
	}
	return bytes
}

func (r *race) get(ctx context.Context, a route) ([][]byte, error) {
	path := r.path
	if a.via.IsOwner {
		path = r.ownerPath
		hedge.Answering(ctx) // it may have to fetch the segment first, so its silence says nothing
	}
	var conn net.Conn
	reading := ctx
	if !a.via.IsOwner && r.size() <= maxLingering {
		var stop func()
		reading, stop = outlast(ctx)
		defer stop()
	}
	traced := httptrace.WithClientTrace(reading, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }})
	method := http.MethodGet
	request, err := http.NewRequestWithContext(traced, method, a.url(path), nil)
	if err != nil {
		return nil, err
	}
	client := a.via.Live
	if r.low() {
		client = a.via.Low
	}
	r.priority.Mark(request)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() {
		_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // reaching the end keeps the connection
		_ = response.Body.Close()
	}()
	hedge.Answering(ctx)
	switch status := response.StatusCode; {
	case status == http.StatusOK && method == http.MethodHead:
		return nil, nil
	case status == http.StatusOK:
	case !a.via.IsOwner && (status == http.StatusNotFound || status == http.StatusGone):
		return nil, ErrNotHeld
	default:
		return nil, errors.New(response.Status)
	}
	expectBody(conn, response)
	var bodies [][]byte
	err = r.scratch.fill(r.size(), func(rest []byte) error {
		n, err := io.ReadFull(response.Body, rest)
		if !a.via.IsOwner {
			r.cache.Stats.Bytes.Add(int64(n)) // the losers of a race have crossed too
		}
		if endsEarly := r.takesStart && errors.Is(err, io.ErrUnexpectedEOF); err == nil || endsEarly {
			bodies, err = r.split(rest, n)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if a.via.IsOwner {
		r.cache.Stats.FromOwners.Add(1)
	} else {
		r.cache.Stats.FromStores.Add(int64(len(bodies)))
		r.fromStore.Store(true)
	}
	return bodies, nil
}

// split checks an answer that fills so much of some memory, and returns its segments. It must end with one of them.
func (r *race) split(memory []byte, filled int) ([][]byte, error) {
	bodies := make([][]byte, 0, len(r.want))
	for at := 0; at < filled; {
		choice := r.want[len(bodies)].Choice
		body := memory[at:][:choice.Size]
		if at += len(body); at > filled {
			return nil, io.ErrUnexpectedEOF
		}
		if !choice.Matches(body) {
			r.cache.Stats.Corrupt.Add(1)
			return nil, errors.New("its copy does not match the decided digest")
		}
		bodies = append(bodies, body)
	}
	return bodies, nil
}

// expectBody spares a wake-up for every few packets, on a connection that carries nothing else.
func expectBody(conn net.Conn, response *http.Response) {
	if secure, ok := conn.(*tls.Conn); ok && response.ProtoMajor == 1 && response.ContentLength > 0 {
		if plain, ok := secure.NetConn().(*socket.Conn); ok {
			plain.Expect(response.ContentLength)
		}
	}
}
