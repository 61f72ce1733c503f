// Package local lays out a cluster with the reference load's channels, and runs nodes as child
// processes. It is what `lockstep up`, `lockstep init`, drills and system tests share.
package local

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const loopback = config.TrialHost

// StartLead is how far ahead a new cluster on one machine should start its channels, so that its
// nodes are up for the first frame and it does not begin with a gap. A second of it is for the control log's first election.
const StartLead = 4 * time.Second

// StartOf returns when so many new channels should start. Many take longer: each node reads them
// all, and every track's init segment is decided before its first slot.
func StartOf(channels int) time.Time {
	return time.Now().Add(StartLead + time.Duration(channels)*3*time.Millisecond)
}

// Plan is the few choices from which Generate makes a whole cluster.
type Plan struct {
	Layout
	Dir  string // gets certs/, data/<node>/ and archive/<region>/
	Port int    // on each host, nodes take the ports after this one, which is left for a console

	Channels     int
	BitrateScale float64
	Start        time.Time
	Part         timeline.Ratio // seconds in a low-latency part; zero for none
	Mix          Mix            // if empty, all channels have one size and segment length

	Seed     uint64
	Dropouts bool // the reference load's drop-outs of input, on top of its delays
	Differ   bool // each site's encoders make different bytes
	Pushes   bool // the first encoder of each site on each host takes pushes

	SpreadEpochs bool // the caller calls DealEpochs once it has added its own channels

	// Zero is the cluster file's default for each of these.
	Retention, ArchiveRetention time.Duration
	MaxDisk, Cache              int64
}

// Generate returns the plan's cluster, unchecked and with its defaults left at zero. The caller may
// alter it; Save checks it and fills them in.
func Generate(p Plan) (*config.Cluster, error) {
	switch {
	case p.Channels < 0 || p.Channels > config.MaxChannels:
		return nil, fmt.Errorf("the number of channels must be from 0 to %d", config.MaxChannels)
	case p.Channels > 0 && !(p.BitrateScale > 0 && p.BitrateScale <= 10):
		return nil, errors.New("the bitrate scale must be above 0 and at most 10")
	case p.Cores < 0 || config.StoresFor(p.Cores) >= Ports:
		return nil, fmt.Errorf("a host's cores must be from 1 to %d", Ports*config.CoresPerStore-1)
	case p.Groups < 0 || p.Groups > max(p.MostGroups(1), 1):
		return nil, fmt.Errorf("each group needs a store at every site and a packager in every region, so these nodes make from 1 to %d groups", p.MostGroups(1))
	}
	if err := p.Mix.check(); err != nil {
		return nil, err
	}
	g := generator{p, map[string]int{}}
	c := &config.Cluster{Credentials: filepath.Join(p.Dir, "certs"), RepairAfter: config.DefaultRepairAfter, WaitForSite: config.DefaultWaitForSite, Retention: p.Retention}
	c.SpreadEpochs = p.SpreadEpochs
	for _, region := range p.Regions {
		c.Regions = append(c.Regions, g.region(region))
	}
	for i, site := range p.Sites {
		c.Sites[i] = g.site(outcome.Site(i), site)
	}
	if p.Source != "" {
		address := g.address(p.Source)
		c.Source = &config.Source{Name: "source", Address: address, Listen: listen(address), Seed: p.Seed, Inputs: ReferenceInputs(p.Dropouts)}
	}
	for _, site := range c.Sites {
		hosts := map[string]bool{}
		for i, e := range site.Encoders {
			if host := (config.Node{Address: e.Address}).Host(); p.Pushes && !hosts[host] {
				site.Encoders[i].Push, hosts[host] = g.address(host), true
			}
		}
	}
	bitrates := make([]int64, max(p.Groups, 1))
	for i := range p.Channels {
		ch := p.Mix.channel(i, p.BitrateScale, p.Start)
		lightest := slices.Index(bitrates, slices.Min(bitrates))
		ch.Group, bitrates[lightest] = p.groupOf(lightest), bitrates[lightest]+ch.BitrateIn(ch.First)
		if ch.Group != "" {
			ch.Pinning = config.Unpinned // no operator has chosen its group
		}
		ch.External = c.Source == nil
		ch.LeavesEpoch = p.SpreadEpochs && !ch.External
		if p.Part.Num > 0 {
			var err error
			if ch, err = ch.InParts(p.Part); err != nil {
				return nil, err
			}
		}
		c.Channels = append(c.Channels, ch)
	}
	for host, taken := range g.taken {
		if p.Port < 1 || taken >= Ports || p.Port+taken > 65535 {
			return nil, fmt.Errorf("%s needs ports %d to %d; a host has at most %d, from 1 to 65535", host, p.Port, p.Port+taken, Ports)
		}
	}
	return c, nil
}

type generator struct {
	Plan
	taken map[string]int // ports, on each host
}

func (g generator) address(host string) string {
	g.taken[host]++
	return net.JoinHostPort(host, strconv.Itoa(g.Port+g.taken[host]))
}

// listen keeps a loopback cluster off the network. Elsewhere a node listens on every interface,
// since a host's own name often resolves to loopback there.
func listen(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return ":" + port
}

func (g generator) site(index outcome.Site, layout SiteLayout) config.Site {
	site := config.Site{Name: layout.Name, Tiebreaker: layout.Tiebreaker}
	perHost := config.StoresFor(g.Cores)
	for i, host := range slices.Repeat(layout.Stores, perHost) {
		name, address := fmt.Sprintf("%s-store-%d", site.Name, i+1), g.address(host)
		site.Stores = append(site.Stores, config.Store{
			Name: name, Site: index, Group: g.groupOf(i % len(layout.Stores)), Address: address, Listen: listen(address),
			Data: filepath.Join(g.Dir, "data", name), MaxDisk: g.MaxDisk,
		})
	}
	for i, host := range layout.Encoders {
		name, address := fmt.Sprintf("%s-encoder-%d", site.Name, i+1), g.address(host)
		encoder := config.Encoder{Name: name, Group: g.groupOf(i), Address: address, Listen: listen(address), Differ: g.Differ}
		if host != loopback && perHost == 1 && slices.Equal(layout.Encoders, layout.Stores) {
			encoder.Beside = site.Stores[i].Name
		}
		site.Encoders = append(site.Encoders, encoder)
	}
	return site
}

func (g generator) region(layout RegionLayout) config.Region {
	region := config.Region{
		Name:    layout.Name,
		Archive: config.Archive{Dir: filepath.Join(g.Dir, "archive", layout.Name), Retention: g.ArchiveRetention},
	}
	for i, host := range layout.Packagers {
		name, viewers, address := fmt.Sprintf("%s-packager-%d", region.Name, i+1), g.address(host), g.address(host)
		region.URL = cmp.Or(region.URL, "http://"+viewers)
		region.Packagers = append(region.Packagers, config.Packager{
			Name: name, Region: region.Name, Group: g.groupOf(i), Viewers: listen(viewers), Address: address, Listen: listen(address),
			Data: filepath.Join(g.Dir, "data", name), Cache: g.Cache,
		})
	}
	return region
}
