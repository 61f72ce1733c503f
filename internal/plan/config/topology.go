package config

import (
	"fmt"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

// Topology is a cluster without its channels: settings, sites, regions and nodes. Channels are read and checked against it
// a few at a time, by the rules of a whole file, at a cost that does not grow with the cluster. It is never changed once made.
type Topology struct {
	// GivesRetention says that the retention is not the default, which grows to suit any channel.
	GivesRetention bool

	cluster      *Cluster
	storeChanges map[string][]storeChange
}

// ParseTopology reads a cluster file that has no ladders or channels.
func ParseTopology(root *yaml.Node) (*Topology, error) {
	r := newReader("/")
	file := r.value("cluster", root)
	c := readCluster(file)
	if r.failed() {
		return nil, r.err()
	}
	c.Place()
	given := slices.ContainsFunc(file.entries(), func(v value) bool { return v.key == "retention" && v.present() })
	return &Topology{given, c, r.storeChanges}, nil
}

// Nodes returns the topology as a cluster with no channels. It must not be changed.
func (t *Topology) Nodes() *Cluster { return t.cluster }

// HasGroup reports whether the named group can carry channels.
func (t *Topology) HasGroup(name string) bool { return len(t.cluster.Group(name).Packagers) > 0 }

// ReadChannels reads a list of channels and the ladders that they name. It checks the channels against each other too.
func (t *Topology) ReadChannels(channels, ladders *yaml.Node) ([]*Channel, error) {
	r, c := newReader("/"), *t.cluster
	r.storeChanges = t.storeChanges
	readChannels(&c, r.value("channels", channels), readLadders(r.value("ladders", ladders)))
	for _, ch := range c.Channels {
		groups := ch.Groups()
		if ch.Encoders != "" {
			groups = append(groups, GroupNamed(ch.Encoders))
		}
		for _, name := range groups {
			if !t.HasGroup(name) {
				r.groups[name].failf("there is no group %s with stores and packagers", GroupLabel(name))
			}
		}
	}
	if least := c.twoWindows(); t.GivesRetention && c.Retention < least {
		value{r: r, key: "segment"}.failf("the cluster's retention must cover two live windows, which would be %s", least)
	}
	return c.Channels, r.err()
}

// ReadRecorded reads a channel that has ended and left the stores, so that its recording can be served. The nodes that made
// it may have gone since, so it is held to no rule about them. If its group has gone, it falls to another.
func (t *Topology) ReadRecorded(keys, ladders *yaml.Node) (*Channel, error) {
	r, c := newReader("/"), t.cluster.forRecordings()
	r.recorded = true
	list := &yaml.Node{Kind: yaml.SequenceNode, Content: []*yaml.Node{keys}}
	readChannels(c, r.value("channels", list), readLadders(r.value("ladders", ladders)))
	if r.failed() {
		return nil, r.err()
	}
	ch := c.Channels[0]
	ch.Group, ch.Moves, ch.Encoders, ch.Archived = ch.LastGroup(), nil, "", true
	if !t.HasGroup(ch.Group) {
		var names []string
		for _, g := range t.cluster.Groups() {
			if t.HasGroup(g.Name) {
				names = append(names, g.Name)
			}
		}
		ch.Group = Rendezvous(ch.Name, names)
	}
	return ch, nil
}

// forRecordings returns a stand-in for the cluster that has every kind of node which a channel may have needed.
func (c *Cluster) forRecordings() *Cluster {
	other := &Cluster{Source: &Source{}, Window: c.Window}
	for i, site := range c.Sites {
		other.Sites[i] = Site{Name: site.Name, Encoders: []Encoder{{}}}
	}
	return other
}

// With returns a cluster that has only the given channels. It shares the topology's nodes, and is for checks: its groups
// list no channels.
func (t *Topology) With(channels ...*Channel) *Cluster {
	c, nodes := *t.cluster, t.cluster.index
	c.Channels = channels
	c.Retention = max(c.Retention, c.twoWindows())
	c.index = &index{groups: nodes.groups, named: nodes.named, stores: nodes.stores, packagers: nodes.packagers, channels: map[uint64]*Channel{}}
	for _, ch := range channels {
		c.index.channels[ch.ID()] = ch
	}
	return &c
}

// Unplaced returns a cluster with the given channels that shares nothing with the topology, and has no index yet.
// The caller may fill in a host's settings, and then calls Place.
func (t *Topology) Unplaced(channels []*Channel) *Cluster {
	c := *t.cluster
	c.index, c.Channels, c.Regions = nil, nil, slices.Clone(c.Regions)
	for _, ch := range channels {
		own := *ch // Place writes to it
		c.Channels = append(c.Channels, &own)
	}
	c.Retention = max(c.Retention, c.twoWindows())
	if c.Source != nil {
		source := *c.Source
		c.Source = &source
	}
	for i, site := range c.Sites {
		c.Sites[i].Stores, c.Sites[i].Encoders = slices.Clone(site.Stores), slices.Clone(site.Encoders)
	}
	for i, region := range c.Regions {
		c.Regions[i].Packagers = slices.Clone(region.Packagers)
	}
	return &c
}

// CheckChannelChange is CheckChange for one channel, where the nodes stay as they are. A nil was is for a channel that is
// added, and a nil is for one that is removed. Whatever concerns slots that start before now+notice must stay as it was.
func (t *Topology) CheckChannelChange(was, is *Channel, now time.Time, notice time.Duration, removed []Removal) error {
	present := func(ch *Channel) []*Channel {
		if ch == nil {
			return nil
		}
		return []*Channel{ch}
	}
	old, next := t.With(present(was)...), t.With(present(is)...)
	err := newChange(old, next, now, notice, removed).checkChannels()
	if err != nil {
		return err
	}
	return CheckWorkable(old, next, now)
}

// FirstVoters returns the stores that vote on a channel's first slot.
func (t *Topology) FirstVoters(ch *Channel) VoterSet { return t.cluster.linedUp(ch, ch.First) }

// CheckName returns why a text cannot name a channel, a ladder, a node or a user, or nil.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("expected %s, found %.80q", nameForm, name)
	}
	return nil
}
