// Package layout reads a cluster file, and works out slots and frames in exact arithmetic.
package layout

import (
	"cmp"
	"fmt"
	"math/big"
	"net"
	"time"

	"go.yaml.in/yaml/v3"
)

// Roles of nodes.
const (
	Source   = "source"
	Encoder  = "encoder"
	Store    = "store"
	Packager = "packager"
)

// Node is one process. Viewers is set for packagers only.
type Node struct {
	Name, Address, Viewers string
	Differ                 bool
	Role, Place            string `yaml:"-"`
}

// Cluster is what the audit needs of a cluster file.
type Cluster struct {
	Credentials    string
	Window         int64
	Retention      time.Duration
	Sites, Regions []string
	Nodes          []Node
	Channels       []*Channel
	Outputs        map[string]Output
}

// Output is a named view of every channel.
type Output struct {
	Filter        string
	Window, Delay time.Duration
	SecretsFile   string `yaml:"secrets_file"`
}

// Has reports whether a track passes the output's filter. The audit sets only filters of height.
func (o Output) Has(t *Track) bool {
	var low, high int
	_, err := fmt.Sscanf(o.Filter, "video_height:%d-%d", &low, &high)
	return err != nil || t.Kind != "video" || low <= t.Height && t.Height <= high
}

type place struct {
	Name                        string
	Encoders, Stores, Packagers []Node
}

type trackFile struct {
	Name, Kind, Rate, Phase string
	Timescale               int64
	Height                  int
}

type channelFile struct {
	Name, Ladder, Start, Epoch, Segment, Part string
	External                                  bool
	Feed, Protect                             map[string]any
}

// Parse reads the text of a cluster file.
func Parse(text []byte) (*Cluster, error) {
	var file struct {
		Credentials    string
		Window         int64
		Retention      time.Duration
		Source         *Node
		Sites, Regions []place
		Ladders        map[string][]trackFile
		Channels       []channelFile
		Outputs        map[string]Output
	}
	if err := yaml.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	delete(file.Outputs, "live") // which every other viewer watches
	c := &Cluster{
		Credentials: cmp.Or(file.Credentials, "certs"),
		Window:      cmp.Or(file.Window, 10),
		Retention:   cmp.Or(file.Retention, 10*time.Minute),
		Outputs:     file.Outputs,
	}
	for _, site := range file.Sites {
		c.Sites = append(c.Sites, site.Name)
		c.add(Store, site.Name, site.Stores...)
		c.add(Encoder, site.Name, site.Encoders...)
	}
	for _, region := range file.Regions {
		c.Regions = append(c.Regions, region.Name)
		c.add(Packager, region.Name, region.Packagers...)
	}
	if file.Source != nil {
		c.add(Source, "", *file.Source)
	}
	for _, f := range file.Channels {
		ch, err := newChannel(f, file.Ladders[f.Ladder])
		if err != nil {
			return nil, fmt.Errorf("channel %s: %w", f.Name, err)
		}
		c.Channels = append(c.Channels, ch)
	}
	if len(c.Sites) != 3 || len(c.Regions) == 0 || len(c.Channels) == 0 {
		return nil, fmt.Errorf("want three sites, a region and a channel; have %d, %d and %d", len(c.Sites), len(c.Regions), len(c.Channels))
	}
	return c, nil
}

func (c *Cluster) add(role, place string, nodes ...Node) {
	for _, n := range nodes {
		n.Role, n.Place = role, place
		if host, port, err := net.SplitHostPort(n.Viewers); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
			host, _, _ = net.SplitHostPort(n.Address)
			n.Viewers = net.JoinHostPort(host, port)
		}
		c.Nodes = append(c.Nodes, n)
	}
}

// At lists the indexes of a place's nodes of one role.
func (c *Cluster) At(place, role string) (found []int) {
	for i, n := range c.Nodes {
		if n.Place == place && n.Role == role {
			found = append(found, i)
		}
	}
	return found
}

// Named lists the indexes of the nodes that a node's name, a place, a host or "everything" stands for.
func (c *Cluster) Named(name string) (found []int) {
	for i, n := range c.Nodes {
		host, _, _ := net.SplitHostPort(n.Address)
		if name == n.Name || name == n.Place || name == host || name == "everything" {
			found = append(found, i)
		}
	}
	return found
}

func newChannel(f channelFile, ladder []trackFile) (*Channel, error) {
	epoch, err := time.Parse(time.RFC3339Nano, cmp.Or(f.Epoch, "1970-01-01T00:00:00Z"))
	if err != nil {
		return nil, err
	}
	start, err := time.Parse(time.RFC3339Nano, f.Start)
	if err != nil {
		return nil, err
	}
	segment, ok := new(big.Rat).SetString(cmp.Or(f.Segment, "2"))
	if !ok || segment.Sign() <= 0 || len(ladder) == 0 {
		return nil, fmt.Errorf("bad segment %q or ladder %q", f.Segment, f.Ladder)
	}
	ch := &Channel{Name: f.Name, Ladder: f.Ladder, External: f.External, Feed: f.Feed != nil, Pushed: f.Feed["input"] == "push", Protected: f.Protect != nil, Epoch: epoch, segment: segment}
	ch.First = ch.SlotAt(start.Add(-1)) + 1
	for _, t := range ladder {
		rate, rateOK := new(big.Rat).SetString(cmp.Or(t.Rate, "375/8"))
		phase, phaseOK := new(big.Rat).SetString(cmp.Or(t.Phase, "0"))
		if !rateOK || !phaseOK || rate.Sign() <= 0 || t.Timescale <= 0 {
			return nil, fmt.Errorf("track %s needs a rate and a timescale, as `lockstep validate --print` gives them", t.Name)
		}
		ch.Tracks = append(ch.Tracks, &Track{Name: t.Name, Kind: t.Kind, Timescale: t.Timescale, Height: t.Height, channel: ch, rate: rate, phase: phase})
	}
	if f.Part != "" {
		part, ok := new(big.Rat).SetString(f.Part)
		if !ok || part.Sign() <= 0 {
			return nil, fmt.Errorf("bad part %q", f.Part)
		}
		ch.divide(part)
	}
	return ch, nil
}
