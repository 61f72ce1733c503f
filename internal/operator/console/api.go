package console

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/operator/status"
	"lockstep/internal/plan/config"
)

const (
	reportLife    = 500 * time.Millisecond // however many pages are open, nodes are asked no more often
	incidentsLife = 2 * time.Second
	stripSlots    = 30
	maxDrop       = time.Minute
)

// shared is an answer that all open pages get.
type shared[T any] struct {
	mu     sync.Mutex
	made   time.Time
	answer T
}

func (s *shared[T]) get(ctx context.Context, life time.Duration, ask func(context.Context) T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.made) > life {
		// Other pages get this answer too, so it is finished even if this one goes away.
		s.answer = ask(context.WithoutCancel(ctx))
		s.made = time.Now()
	}
	return s.answer
}

func (c *Console) client() status.Client {
	return status.Client{Cluster: c.Config.Current(), HTTP: c.Credentials.Client}
}

func (c *Console) report(ctx context.Context) status.Report {
	return c.latest.get(ctx, reportLife, c.client().Report)
}

func (c *Console) serveIncidents(w http.ResponseWriter, r *http.Request) {
	reply(w, c.incidents.get(r.Context(), incidentsLife, func(ctx context.Context) status.Incidents { return c.client().Incidents(ctx, nil) }))
}

func (c *Console) serveChannelIncidents(w http.ResponseWriter, r *http.Request) {
	if ch := c.channel(w, r); ch != nil {
		reply(w, c.client().Incidents(r.Context(), ch))
	}
}

func (c *Console) serveReport(w http.ResponseWriter, r *http.Request) {
	answer := struct {
		status.Report
		Running map[string]bool `json:"running,omitempty"` // by site, if the console controls them
	}{c.report(r.Context()), map[string]bool{}}
	if c.Sites != nil {
		for _, site := range answer.Sites {
			answer.Running[site.Name] = c.Sites.Running(site.Name)
		}
	}
	reply(w, answer)
}

func (c *Console) serveHistory(w http.ResponseWriter, r *http.Request) {
	ch := c.channel(w, r)
	if ch == nil {
		return
	}
	from, to := c.report(r.Context()).Recent(ch, stripSlots)
	if text := cmp.Or(r.FormValue("slot"), r.FormValue("around")); text != "" {
		n, err := status.ParseSlot(ch, text)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		if r.FormValue("slot") != "" {
			from, to = n, n+1
		} else {
			to = max(n+1, min(to, n+stripSlots*2/3))
			from = to - stripSlots
		}
	}
	reply(w, c.client().History(r.Context(), ch, from, to))
}

func (c *Console) onSite(act func(site string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		site := r.PathValue("site")
		if _, ok := c.Config.Current().SiteNamed(site); !ok {
			http.Error(w, fmt.Sprintf("there is no site %q", site), http.StatusNotFound)
		} else if err := act(site); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}
}

func (c *Console) serveDrop(w http.ResponseWriter, r *http.Request) {
	ch, cluster := c.channel(w, r), c.Config.Current()
	if ch == nil {
		return
	}
	length, err := time.ParseDuration(r.PostFormValue("length"))
	sites := r.PostForm["site"]
	unknown := func(site string) bool { _, ok := cluster.SiteNamed(site); return !ok }
	switch {
	case err != nil || length <= 0 || length > maxDrop:
		http.Error(w, fmt.Sprintf("length must be a time such as 300ms, up to %v", maxDrop), http.StatusBadRequest)
	case len(sites) == 0 || slices.ContainsFunc(sites, unknown):
		http.Error(w, "choose one or more of the cluster's sites", http.StatusBadRequest)
	case cluster.Source == nil || !ch.FromSource():
		http.Error(w, "other encoders feed this channel, so its input cannot be dropped here", http.StatusConflict)
	default:
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout/2)
		defer cancel()
		client := source.Client{HTTP: c.Credentials.Client(cluster.Source.Name), Address: cluster.Source.Address}
		if _, err := client.Inject(ctx, source.Fault{Action: source.Drop, Sites: sites, Channels: []string{ch.Name}, For: length}); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	}
}

// channel returns the channel in the path, or answers 404 and returns nil.
func (c *Console) channel(w http.ResponseWriter, r *http.Request) *config.Channel {
	ch := c.Config.Current().Channel(r.PathValue("channel"))
	if ch == nil {
		http.Error(w, fmt.Sprintf("there is no channel %q", r.PathValue("channel")), http.StatusNotFound)
	}
	return ch
}

func reply(w http.ResponseWriter, answer any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // the page may have gone
}
