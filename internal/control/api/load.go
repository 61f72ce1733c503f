package api

import "lockstep/internal/control/load"

// Load is the answer to GET /v1/load.
type Load struct {
	Nodes []NodeLoad `json:"nodes"`
}

// NodeLoad is how busy one store, encoder or packager is. What only its reports give is 0 until it has sent one.
type NodeLoad struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	Place    string `json:"place"`
	OnAir    int    `json:"on_air"`
	Channels int    `json:"channels"` // with those that are to come

	Cores       float64 `json:"cores"`
	BusyCores   float64 `json:"busy_cores"`
	BookedCores float64 `json:"booked_cores"` // at the busiest moment from now on, as is BookedDisk
	Disk        int64   `json:"disk"`
	BookedDisk  int64   `json:"booked_disk"`
	Trouble     string  `json:"trouble,omitempty"`
}

// load needs no quorum, since reports are not in the log.
func (c *call) load() (reply, error) {
	answer := Load{Nodes: []NodeLoad{}}
	c.Loads.Look(c.now(), func(r *load.Room) {
		if r.Nodes == nil {
			return
		}
		for _, node := range r.Nodes.Nodes() {
			h, onward := r.Health(node.Name), load.Onward(r.Now())
			booked, trouble := r.Peak(node.Name, onward), r.Unwell(node.Name)
			n := NodeLoad{
				Name: node.Name, Role: node.Role, Place: node.Place,
				OnAir: len(r.Channels(node.Name, load.Moment(r.Now()))), Channels: len(r.Channels(node.Name, onward)),
				Cores: h.Cores, BusyCores: h.Busy, BookedCores: booked.Cores, Disk: h.Disk, BookedDisk: booked.Disk,
			}
			if trouble != nil {
				n.Trouble = trouble.Error()
			}
			if node.Role != "source" {
				answer.Nodes = append(answer.Nodes, n)
			}
		}
	})
	return reply{body: answer}, nil
}
