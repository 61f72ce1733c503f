package console

import (
	"context"
	"net/http"
	"strings"
	"time"

	"lockstep/internal/operator/status"
	"lockstep/internal/packager/incident"
)

const (
	incidentsLife = 2 * time.Second
	// openIncidents is of how many incidents the console keeps the channels.
	openIncidents = 32
)

func (c *Console) clusterIncidents() status.Incidents {
	return c.incidents.get(incidentsLife, func() status.Incidents { return c.client().Incidents(context.Background(), nil) })
}

func (c *Console) serveIncidents(w http.ResponseWriter, _ *http.Request, _ *user) {
	reply(w, c.clusterIncidents())
}

func (c *Console) serveChannelIncidents(w http.ResponseWriter, r *http.Request, _ *user) {
	ch := c.channel(w, r)
	if ch != nil {
		reply(w, c.client().Incidents(r.Context(), ch))
	}
}

// search returns the tiles that match a text. One such as gap@2027-01-06T11:08:32Z stands for that incident's channels.
func (c *Console) search(all []tile, find string) []tile {
	kind, text, _ := strings.Cut(find, "@")
	began, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return matching(all, find)
	}
	matches := []tile{}
	period, exists := c.clusterIncidents().PeriodOf(incident.Kind(kind), began)
	if !exists {
		return matches
	}
	known, isOpen := c.touched.Get(find)
	if !isOpen {
		known = new(shared[incident.Starts])
		c.touched.Add(find, known)
	}
	starts := known.get(incidentsLife, func() incident.Starts { return c.client().Starts(context.Background(), period) })
	for _, t := range all {
		t.At = starts[t.Name]
		if !t.At.IsZero() {
			matches = append(matches, t)
		}
	}
	return matches
}
