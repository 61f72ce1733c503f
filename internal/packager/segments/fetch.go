package segments

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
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

	suspectFor = 5 * time.Second        // a holder that failed or was overtaken is asked last
	retryAfter = 100 * time.Millisecond // between rounds in which every holder failed
)

// errNotHeld is a store's word that it lacks the copy, as opposed to a failure to deliver it.
var errNotHeld = errors.New("it does not hold the segment")

// Holder is a store that may have a segment. Its two clients must not share connections, so that
// no live read queues behind a low-priority one.
type Holder struct {
	Name      string
	URL       string // scheme and address
	Live, Low *http.Client
}

// fetch gets a choice's bytes from the stores. It tries until ctx ends or all of them lack the copy.
func (s *Shelf) fetch(ctx context.Context, ref Ref, choice outcome.Choice, low bool) ([]byte, error) {
	path := fmt.Sprintf("/copies/%s/%s/%d.m4s?digest=%s", ref.Channel.Name, ref.Channel.Tracks[ref.Track].Name,
		ref.Channel.Tracks[ref.Track].Grid.Name(ref.Slot), choice.Digest)
	for pause := retryAfter; ; pause *= 2 {
		r := race{shelf: s, path: path, want: choice.Value, low: low}
		body, err := r.run(ctx, s.suspects.last(s.sources.Holders(ref, choice), low))
		if err == nil {
			s.Stats.FromStores.Add(1)
			s.Stats.Bytes.Add(int64(len(body)))
			return body, nil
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

// race is one round of asking. Each holder starts when the one before has failed or proved slow,
// and the first verified copy wins.
type race struct {
	shelf    *Shelf
	path     string
	want     outcome.Value
	low      bool
	failures int // other than errNotHeld
}

type attempt struct {
	holder    Holder
	answering atomic.Bool // the head of its response has come
	body      []byte
	err       error
}

func (r *race) run(ctx context.Context, holders []Holder) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.Duration(1)
	if r.low {
		patience = lowPatience
	}
	var (
		finished = make(chan *attempt, len(holders))
		running  []*attempt // oldest first
		slowAt   time.Time
		timer    = time.NewTimer(time.Hour)
		err      = errNotHeld
	)
	defer timer.Stop()
	askNext := func() {
		if len(holders) == 0 {
			return
		}
		a := &attempt{holder: holders[0]}
		holders, running = holders[1:], append(running, a)
		slowAt = time.Now().Add(patience * slowAfter)
		timer.Reset(patience * hedgeAfter)
		go func() {
			a.body, a.err = r.get(ctx, a)
			finished <- a
		}()
	}
	for askNext(); len(running) > 0; {
		select {
		case <-timer.C:
			if left := time.Until(slowAt); left > 0 && running[len(running)-1].answering.Load() {
				timer.Reset(left)
			} else if len(holders) > 0 {
				r.shelf.Stats.Hedged.Add(1)
				askNext()
			}
		case a := <-finished:
			i := slices.Index(running, a)
			if a.err == nil {
				for _, overtaken := range running[:i] {
					r.shelf.suspects.add(overtaken.holder.Name, r.low)
				}
				return a.body, nil
			}
			if running = slices.Delete(running, i, i+1); !errors.Is(a.err, errNotHeld) {
				r.failures++
				r.shelf.suspects.add(a.holder.Name, r.low)
				err = fmt.Errorf("%s: %w", a.holder.Name, a.err)
			}
			askNext()
		}
	}
	return nil, err
}

func (r *race) get(ctx context.Context, a *attempt) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.holder.URL+r.path, nil)
	if err != nil {
		return nil, err
	}
	client := a.holder.Live
	if r.low {
		client = a.holder.Low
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
	body := make([]byte, r.want.Size)
	if _, err := io.ReadFull(response.Body, body); err != nil {
		return nil, err
	}
	if outcome.Of(body) != r.want {
		r.shelf.Stats.Corrupt.Add(1)
		return nil, errors.New("its copy does not match the decided digest")
	}
	return body, nil
}

// suspects remembers which stores have just let a read down, so that one dead or paused store costs
// a hedge every few seconds instead of one for each segment.
type suspects struct {
	mu    sync.Mutex
	until map[suspicion]time.Time
}

// suspicion keeps the priorities apart: a store that sheds rewinds still serves live reads.
type suspicion struct {
	store string
	low   bool
}

func (s *suspects) add(store string, low bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = map[suspicion]time.Time{}
	}
	s.until[suspicion{store, low}] = time.Now().Add(suspectFor)
}

// last returns holders with the suspects moved to the end.
func (s *suspects) last(holders []Holder, low bool) []Holder {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	var trusted, suspect []Holder
	for _, h := range holders {
		if now.Before(s.until[suspicion{h.Name, false}]) || now.Before(s.until[suspicion{h.Name, low}]) {
			suspect = append(suspect, h)
		} else {
			trusted = append(trusted, h)
		}
	}
	return append(trusted, suspect...)
}
