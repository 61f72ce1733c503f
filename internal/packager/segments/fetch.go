package segments

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"lockstep/internal/outcome"
)

const (
	// hedgeAfter is how long a holder has to start answering a live read before the next is asked
	// too. One that has started gets slowAfter in all. Low-priority reads wait lowPatience times as long.
	hedgeAfter  = 250 * time.Millisecond
	slowAfter   = time.Second
	lowPatience = 3

	retryAfter = 100 * time.Millisecond // between rounds in which every holder failed
)

// errNotHeld is a store's word that it lacks the copy, as opposed to a failure to deliver it.
var errNotHeld = errors.New("it does not hold the segment")

// fetch gets a choice's bytes from the stores. It tries until ctx ends or all of them lack the copy.
func (s *Shelf) fetch(ctx context.Context, ref Ref, choice outcome.Choice, low bool) ([]byte, error) {
	track := &ref.Channel.Tracks[ref.Track]
	path := fmt.Sprintf("/copies/%s/%s/%d.m4s?digest=%s&size=%d", ref.Channel.Name, track.Name, track.Grid.Name(ref.Slot), choice.Digest, choice.Size)
	for pause := retryAfter; ; pause *= 2 {
		r := race{shelf: s, path: path, want: []outcome.Choice{choice}, low: low}
		bodies, err := r.run(ctx, s.sources.Holders(ref, choice))
		if err == nil {
			return bodies[0], nil
		}
		if r.failures > 0 {
			select {
			case <-time.After(pause):
				continue
			case <-ctx.Done():
			}
		}
		return nil, fmt.Errorf("no store delivered %s: %w", path, err)
	}
}

// race is one round of asking. Each route starts when the one before has failed or proved slow,
// and the first verified copy wins.
type race struct {
	shelf    *Shelf
	path     string
	want     []outcome.Choice // what the answer holds, in order
	low      bool
	routes   []route  // not yet tried
	lacking  []string // stores that have said errNotHeld
	failures int      // other than that
}

type attempt struct {
	route
	answering atomic.Bool // the head of its response has come
	bodies    [][]byte
	err       error
}

func (r *race) run(ctx context.Context, holders []Holder) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.Duration(1)
	if r.low {
		patience = lowPatience
	}
	var (
		finished = make(chan *attempt, len(holders)*len(holders))
		running  []*attempt // oldest first
		slowAt   time.Time
		timer    = time.NewTimer(time.Hour)
		err      = errNotHeld
	)
	defer timer.Stop()
	for _, h := range holders {
		r.routes = append(r.routes, route{h, h.Name})
	}
	askNext := func() {
		if len(r.routes) == 0 {
			return
		}
		i := r.shelf.suspects.best(r.routes, r.low)
		a := &attempt{route: r.routes[i]}
		r.routes, running = slices.Delete(r.routes, i, i+1), append(running, a)
		slowAt = time.Now().Add(patience * slowAfter)
		timer.Reset(patience * hedgeAfter)
		go func() {
			a.bodies, a.err = r.get(ctx, a)
			finished <- a
		}()
	}
	for askNext(); len(running) > 0; {
		select {
		case <-timer.C:
			if left := time.Until(slowAt); left > 0 && running[len(running)-1].answering.Load() {
				timer.Reset(left)
			} else if len(r.routes) > 0 {
				r.shelf.Stats.Hedged.Add(1)
				askNext()
			}
		case a := <-finished:
			i := slices.Index(running, a)
			if a.err == nil {
				for _, overtaken := range running[:i] {
					r.shelf.suspects.add(overtaken.route, r.low)
				}
				r.shelf.Stats.FromStores.Add(int64(len(r.want)))
				r.shelf.Stats.Bytes.Add(r.size())
				return a.bodies, nil
			}
			if running = slices.Delete(running, i, i+1); errors.Is(a.err, errNotHeld) {
				r.noteLack(a.route, holders)
			} else {
				r.failures++
				r.shelf.suspects.add(a.route, r.low)
				err = fmt.Errorf("%s: %w", a.via.Name, a.err)
			}
			askNext()
		}
	}
	return nil, err
}

// noteLack drops the routes to a store that has no copy. If it said so itself it is within reach,
// so it may relay the others' copies, though not as a run.
func (r *race) noteLack(asked route, holders []Holder) {
	r.lacking = append(r.lacking, asked.from)
	if !asked.relayed() && len(r.want) == 1 {
		for _, h := range holders {
			r.routes = append(r.routes, route{asked.via, h.Name})
		}
	}
	r.routes = slices.DeleteFunc(r.routes, func(next route) bool { return slices.Contains(r.lacking, next.from) })
}

func (r *race) size() (bytes int64) {
	for _, choice := range r.want {
		bytes += int64(choice.Size)
	}
	return bytes
}

func (r *race) get(ctx context.Context, a *attempt) ([][]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url(r.path), nil)
	if err != nil {
		return nil, err
	}
	client := a.via.Live
	if r.low {
		client = a.via.Low
		request.Header.Set("Lockstep-Priority", "low")
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() {
		_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // reaching the end keeps the connection
		_ = response.Body.Close()
	}()
	a.answering.Store(true)
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusNotFound, http.StatusGone:
		return nil, errNotHeld
	default:
		return nil, errors.New(response.Status)
	}
	rest, bodies := make([]byte, r.size()), make([][]byte, len(r.want))
	if _, err := io.ReadFull(response.Body, rest); err != nil {
		return nil, err
	}
	for i, choice := range r.want {
		if bodies[i], rest = rest[:choice.Size], rest[choice.Size:]; outcome.Of(bodies[i]) != choice.Value {
			r.shelf.Stats.Corrupt.Add(1)
			return nil, errors.New("its copy does not match the decided digest")
		}
	}
	return bodies, nil
}
