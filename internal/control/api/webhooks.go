package api

import (
	"maps"
	"slices"
	"time"
)

// Webhook is how far one has been served.
type Webhook struct {
	Name    string    `json:"name"`
	Waiting int       `json:"waiting"`
	Oldest  time.Time `json:"oldest,omitzero"` // of the milestones that wait
	Dropped uint64    `json:"dropped"`
}

func (c *call) listWebhooks() (reply, error) {
	return c.read(func() (reply, error) {
		topology, err := c.state.Topology().Parsed()
		if err != nil {
			return reply{}, err
		}
		all, backlogs := []Webhook{}, c.state.Backlogs()
		for _, name := range slices.Sorted(maps.Keys(topology.Nodes().Webhooks)) {
			b := backlogs[name]
			w := Webhook{Name: name, Waiting: len(b.Waiting), Dropped: b.Dropped}
			if w.Waiting > 0 {
				w.Oldest = b.Waiting[0].Time
			}
			all = append(all, w)
		}
		return reply{body: map[string][]Webhook{"webhooks": all}}, nil
	})
}
