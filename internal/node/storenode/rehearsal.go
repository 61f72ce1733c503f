package storenode

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/transport/mtls"
)

// RehearsalPath is where a store tries whether its links would carry the media without the site that the query's `without` names.
const RehearsalPath = "/rehearsal"

// rehearsesAhead is how soon a channel must start for a rehearsal to count it.
const rehearsesAhead = 2 * time.Minute

// Rehearsed is what a rehearsal has found of the link from one store, in bytes a second.
type Rehearsed struct {
	From    string `json:"from"`
	Needed  int64  `json:"needed"`
	Carried int64  `json:"carried"`
}

func (n *node) serveRehearsal(w http.ResponseWriter, r *http.Request) {
	l := n.lineup.Load()
	without, known := l.cluster.SiteNamed(r.URL.Query().Get("without"))
	if !known || without == l.self.Site {
		fail(w, r, refuse(http.StatusBadRequest, "expected ?without=SITE, with the name of another site"))
		return
	}
	found, err := n.rehearsals[without].Do(r.Context(), func(ctx context.Context) ([]Rehearsed, error) { return n.rehearse(ctx, l, without), nil })
	if err != nil {
		fail(w, r, err)
		return
	}
	mtls.Reply(w, found)
}

// rehearse tries all links at once, since they may share a line.
func (n *node) rehearse(ctx context.Context, l *lineup, without outcome.Site) []Rehearsed {
	rates := l.ratesWithout(without, time.Now())
	found := make([]Rehearsed, len(rates))
	var all sync.WaitGroup
	for i, from := range slices.Sorted(maps.Keys(rates)) {
		all.Go(func() { found[i] = Rehearsed{from, rates[from], n.trunks.Rehearse(ctx, l.peers[from], rates[from])} })
	}
	all.Wait()
	return found
}

// ratesWithout returns the bytes a second that each store would send this one, were a site stopped.
func (l *lineup) ratesWithout(stopped outcome.Site, now time.Time) map[string]int64 {
	rates := map[string]int64{}
	for _, ch := range l.channels {
		n := max(ch.Present(now), ch.First)
		if n >= ch.End || ch.First > ch.Present(now.Add(rehearsesAhead)) {
			continue
		}
		order := l.cluster.Preference(ch.Channel, n)
		pair := slices.DeleteFunc(order[:], func(site outcome.Site) bool { return site == stopped })
		storeAt := func(site outcome.Site) string { return l.cluster.Tenures(site, ch.Channel).At(n).Store }
		if storeAt(pair[1]) == l.self.Name {
			rates[storeAt(pair[0])] += ch.BitrateIn(n) / 8
		}
	}
	return rates
}
