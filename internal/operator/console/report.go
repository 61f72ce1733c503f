package console

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"lockstep/internal/operator/status"
	"lockstep/internal/plan/config"
)

const (
	// A report costs the nodes and the console in proportion to the channels. It lasts 0.6 s with 400, and 2.5 s with 10,000.
	reportLife, reportLifePerChannel = 500 * time.Millisecond, 200 * time.Microsecond

	stripSlots = 30
)

// snapshot is one round of questions to the nodes, with the plan that they were asked about.
type snapshot struct {
	status.Report
	plan  *config.Cluster
	tiles []tile // worst first
}

func (c *Console) client() status.Client {
	return status.Client{Cluster: c.Config.Current(), HTTP: c.nodes}
}

func (c *Console) snapshot() *snapshot {
	client := c.client()
	return c.latest.get(reportLife+reportLifePerChannel*time.Duration(len(client.Cluster.Channels)), func() *snapshot {
		report := client.Report(context.Background()) // each question has its own time limit
		return &snapshot{report, client.Cluster, tilesOf(report, client.Cluster)}
	})
}

// down names the stores and packagers that did not answer for the last report, so that a user's call need not wait for them.
func (c *Console) down() (names []string) {
	s := c.latest.last()
	if s == nil {
		return nil
	}
	for _, place := range slices.Concat(s.Sites, s.Regions) {
		for _, node := range place.Nodes {
			if node.State == status.Down {
				names = append(names, node.Name)
			}
		}
	}
	return names
}

// view is what a page draws each second. Its size does not grow with the number of channels.
type view struct {
	status.Health
	At       time.Time      `json:"at"`  // when the nodes were asked
	Now      time.Time      `json:"now"` // pages go by this, and not by their own clocks
	Repair   string         `json:"mend,omitempty"`
	Revision uint64         `json:"revision"` // of the plan
	Sites    []status.Place `json:"sites"`
	Regions  []status.Place `json:"regions"`
	Wall     wall           `json:"wall"`
	Selected *selected      `json:"selected,omitempty"`

	User       *user             `json:"user"`
	Outputs    []string          `json:"outputs"`
	KeyServers []string          `json:"key_servers,omitempty"`
	HasSource  bool              `json:"has_source"`
	Offers     map[string]string `json:"offers,omitempty"` // by site, if the console controls them; see offerFor
}

// serveReport answers with one ?page of the tiles that match ?find, and with the ?channel, or else the worst.
func (c *Console) serveReport(w http.ResponseWriter, r *http.Request, u *user) {
	s := c.snapshot()
	page, _ := strconv.Atoi(r.FormValue("page")) // anything else is the first
	v := view{
		Health: s.Health, At: s.At, Now: time.Now().UTC(), Repair: s.Repair, Revision: s.Control.Revision, Sites: s.Sites, Regions: s.Regions,
		Wall: wallOf(s.tiles, c.search(s.tiles, r.FormValue("find")), page), Selected: s.selected(r.FormValue("channel"), c.Config.Current()),
		User: u, Outputs: []string{config.LiveOutput}, KeyServers: slices.Sorted(maps.Keys(s.plan.KeyServers)), HasSource: s.plan.Source != nil,
	}
	for _, output := range s.plan.Outputs {
		if output.Name != config.LiveOutput {
			v.Outputs = append(v.Outputs, output.Name)
		}
	}
	if c.Sites != nil {
		v.Offers = map[string]string{}
		for _, site := range s.Sites {
			v.Offers[site.Name] = c.offerFor(site)
		}
	}
	reply(w, v)
}

// serveSlots answers with one ?slot, with those ?around one, or else with the recent ones.
func (c *Console) serveSlots(w http.ResponseWriter, r *http.Request, _ *user) {
	ch := c.channel(w, r)
	if ch == nil {
		return
	}
	client := c.client()
	client.Recent = &c.snapshot().Report
	from, to := client.Recent.Recent(ch, stripSlots)
	text := cmp.Or(r.FormValue("slot"), r.FormValue("around"))
	if text != "" {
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
	reply(w, client.History(r.Context(), ch, from, to))
}
