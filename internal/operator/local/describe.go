package local

import (
	"encoding/json"
	"time"

	"github.com/google/renameio/v2"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// Description is the content of cluster.json, from which other programs drive a running cluster.
type Description struct {
	TLS       DescribedTLS       `json:"tls"`
	Console   string             `json:"console,omitempty"`
	API       []string           `json:"api"` // the control members
	Processes []DescribedProcess `json:"processes"`
	Channels  []DescribedChannel `json:"channels"`
}

// DescribedTLS is the paths of the operator's credential.
type DescribedTLS struct {
	CA   string `json:"ca"`
	Cert string `json:"cert"`
	Key  string `json:"key"`
}

// DescribedProcess is one node. Running Argv again restarts it.
type DescribedProcess struct {
	Name  string   `json:"name"`
	Role  string   `json:"role"`
	Place string   `json:"place"`
	Pid   int      `json:"pid"`
	Argv  []string `json:"argv"`
	Data  string   `json:"data"`
	URL   string   `json:"url"`
	Log   string   `json:"log"`
}

// DescribedChannel is a channel's timeline, in exact fractions of seconds.
type DescribedChannel struct {
	Name    string           `json:"name"`
	Epoch   time.Time        `json:"epoch"`
	Segment string           `json:"segment"`
	Part    string           `json:"part,omitempty"`
	First   int64            `json:"first"`
	Tracks  []DescribedTrack `json:"tracks"`
}

// DescribedTrack is a track's grid.
type DescribedTrack struct {
	Name      string      `json:"name"`
	Kind      config.Kind `json:"kind"`
	Rate      string      `json:"rate"`
	Phase     string      `json:"phase"`
	Timescale int64       `json:"timescale"`
}

// Describe returns the cluster as it is now.
func (c *Cluster) Describe() Description {
	operator := pki.NodeFile(c.Config.Credentials, pki.OperatorName)
	d := Description{TLS: DescribedTLS{pki.TrustFile(c.Config.Credentials), operator, operator}, Channels: []DescribedChannel{}}
	for _, site := range c.Config.Sites {
		d.API = append(d.API, "https://"+site.Member().Address)
	}
	for _, p := range c.Processes {
		d.Processes = append(d.Processes, DescribedProcess{p.Name, p.Role, p.Place, p.Pid(), p.Argv, p.Data, p.URL, p.Log})
	}
	for _, slots := range c.Config.Channels {
		ch := slots.Joined()
		described := DescribedChannel{Name: ch.Name, Epoch: ch.Epoch, Segment: ch.Segment.String(), First: ch.First}
		if slots.HasParts() {
			described.Part = slots.Segment.String()
		}
		for _, t := range ch.Tracks {
			described.Tracks = append(described.Tracks, DescribedTrack{t.Name, t.Kind, t.Grid.Rate.String(), t.Grid.Phase.String(), t.Grid.Timescale})
		}
		d.Channels = append(d.Channels, described)
	}
	return d
}

// Write replaces the file at path in one step. It is private, since the console's address is a credential.
func (d Description) Write(path string) error {
	text, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o600)
}
