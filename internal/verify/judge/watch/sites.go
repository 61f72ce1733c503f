package watch

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/verify/judge"
)

const (
	copyTimeout  = 5 * time.Second
	probeEvery   = 250 * time.Millisecond
	probeTimeout = 2 * time.Second
)

// site reads copies from one site's stores.
type site struct {
	target   *Target
	position int
	places   chan struct{} // bounds the requests in flight
}

func newSite(t *Target, position int) *site {
	return &site{target: t, position: position, places: make(chan struct{}, poolSize)}
}

// stores returns the site's, with those that the plan has gained during the watch.
func (s *site) stores() (stores []*Store) {
	s.target.mu.RLock()
	defer s.target.mu.RUnlock()
	for _, list := range [][]Store{s.target.Stores, s.target.gained} {
		for i := range list {
			if list[i].Site == s.position {
				stores = append(stores, &list[i])
			}
		}
	}
	return stores
}

// readCopies asks all sites at once for their own copy of a segment. listed returns the content that a region has served for it, or 0.
func (w *Watcher) readCopies(ctx context.Context, ch *channel, l *log, e judge.Entry, purpose judge.Purpose, listed func() uint64) []judge.Read {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	if e.IsCut() {
		e.Name, e.Until = l.grid.Name(e.Slot), 0
	}
	path := "/copies" + strings.TrimPrefix(l.segmentPath(e), "/live")
	isListed := func(body []byte) bool {
		return judge.Read{Hash: xxh3.Hash(body), Essence: l.essence(e, body)}.Content() == listed()
	}
	reads := make([]judge.Read, len(w.sites))
	var asking sync.WaitGroup
	for position, s := range w.sites {
		asking.Go(func() {
			r := reply{sent: Now(), got: Now()}
			select {
			case s.places <- struct{}{}:
				r = s.read(ctx, ch.Name, path, isListed)
				<-s.places
			case <-ctx.Done():
			}
			reads[position] = readOf(r, e.Slot, position, purpose)
			reads[position].Copy, reads[position].Essence = true, l.essence(e, r.body)
		})
	}
	asking.Wait()
	return reads
}

// read asks every store that has ever voted on the channel, until one has the listed copy. Around a move, another may answer
// first with its own encoder's. It asks all at once, since one that has been replaced may hang.
func (s *site) read(ctx context.Context, channel, path string, isListed func(body []byte) bool) reply {
	best := reply{sent: Now(), status: http.StatusNotFound}
	stores := s.stores()
	replies, asked := make(chan reply, len(stores)), 0
	for _, store := range stores {
		if s.target.votesOn(store.Name, channel) {
			asked++
			go func() {
				var body bytes.Buffer
				status := store.get(ctx, path, &body)
				replies <- reply{status: status, body: body.Bytes()}
			}()
		}
	}
	for ; asked > 0; asked-- {
		r := <-replies
		if r.status == http.StatusOK || r.status != http.StatusNotFound && best.status != http.StatusOK {
			best.status, best.body = r.status, r.body
		}
		if r.status == http.StatusOK && asked > 1 && isListed(r.body) {
			break
		}
	}
	best.got = Now()
	return best
}

// get returns the status, or 0 if no whole answer came.
func (s *Store) get(ctx context.Context, path string, body *bytes.Buffer) int16 {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL+path, nil)
	if err != nil {
		return 0
	}
	response, err := s.Client.Do(request)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	if err := readBody(body, response); err != nil {
		return 0
	}
	return int16(response.StatusCode)
}

// probeAll notes when nodes are out of reach. Any answer counts as reachable: what a node thinks of
// its own health excuses nothing.
func (w *Watcher) probeAll(ctx context.Context) {
	for _, store := range w.target.Stores {
		var body bytes.Buffer
		w.tasks.Go(func() {
			outage := func() judge.Outage { return w.target.StoreOutage(store.Name, judge.Store) }
			w.probe(ctx, store.Name, outage, func() bool {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				return store.get(ctx, "/healthz", &body) != 0
			})
		})
	}
	for i, origin := range w.target.Cluster.Origins {
		c := &client{origin: &w.target.Origins[i]}
		w.tasks.Go(func() {
			outage := func() judge.Outage { return judge.Outage{Part: judge.Packager, Place: origin.Name} }
			w.dead[i] = w.probe(ctx, origin.Name, outage, func() bool { return c.get(ctx, "/healthz", probeTimeout).status != 0 })
		})
	}
}

// probe describes each outage as it begins, since the node's channels change. It reports whether one lasted to the end.
func (w *Watcher) probe(ctx context.Context, node string, describe func() judge.Outage, answers func() bool) bool {
	var outage judge.Outage
	lastUp := time.Unix(0, w.record.Start)
	for down := false; ; timeline.Sleep(ctx, probeEvery) {
		asked := time.Unix(0, Now())
		up, over := answers(), ctx.Err() != nil
		if down && (up || over) {
			lasted := time.Unix(0, Now()).Sub(lastUp)
			outage.From, outage.To = lastUp, lastUp.Add(min(lasted, cmp.Or(w.options.Excuses[node], lasted)))
			w.probed.Lock()
			if !up && w.options.Excuses[node] == 0 {
				w.lasting = append(w.lasting, len(w.record.Faults.Outages))
			}
			w.record.Faults.Outages = append(w.record.Faults.Outages, outage)
			w.probed.Unlock()
		}
		switch {
		case over:
			return down && !up
		case up:
			lastUp = asked
		case !down:
			outage = describe()
		}
		down = !up
	}
}
