package judge

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"time"
)

// merge joins the heads of observers that watched one cluster at the same time.
func merge(files []*File, known Faults) (*Record, error) {
	all := files[0].Record
	all.Faults, all.Source, all.Machines = Faults{}, nil, nil
	for _, f := range files {
		if !reflect.DeepEqual(f.Cluster, all.Cluster) {
			return nil, errors.New("the records are of different clusters")
		}
		all.Start, all.End = min(all.Start, f.Start), max(all.End, f.End)
		all.Faults.add(f.Faults)
		all.Machines = append(all.Machines, f.Machines...)
	}
	all.Faults.add(known)
	all.Duties.narrow(all.Faults.Outages) // every observer follows the whole plan
	return &all, all.Cluster.CheckFaults(all.Faults)
}

func (f *Faults) add(more Faults) {
	f.Complete = f.Complete || more.Complete
	f.Outages = append(f.Outages, more.Outages...)
	f.Windows = append(f.Windows, more.Windows...)
	f.Refusals = append(f.Refusals, more.Refusals...)
	f.Fed = cmp.Or(f.Fed, more.Fed)
}

// CheckFaults makes sure that every outage names a part and places that the cluster has.
func (c *Cluster) CheckFaults(f Faults) error {
	var regions, packagers []string
	for _, o := range c.Origins {
		regions, packagers = append(regions, o.Region), append(packagers, o.Name)
	}
	regions = slices.Compact(regions)
	for i, o := range f.Outages {
		places, named := c.Sites, []string{o.Place}
		switch o.Part {
		case Store, Encoder, Disk, Damage:
		case Packager:
			places = slices.Concat(regions, packagers)
		case Link:
			places, named = slices.Concat(c.Sites, regions), append(named, o.Peer)
		case Quorum:
			named = nil
		default:
			return fmt.Errorf("outage %d: the part %q is not one of store, encoder, disk, damage, packager, link and quorum", i+1, o.Part)
		}
		for _, place := range named {
			if !slices.Contains(places, place) {
				return fmt.Errorf("outage %d: %q is not one of %v", i+1, place, places)
			}
		}
		if o.From.IsZero() || o.To.Before(o.From) {
			return fmt.Errorf("outage %d: it needs a from, and a to that is no earlier", i+1)
		}
	}
	return nil
}

// correctHead moves the head's times from the observer's clock to the source's.
func (f *File) correctHead() {
	f.Start, f.End = f.Start-Time(f.Ahead), f.End-Time(f.Ahead)
	correct := func(w *Window) { w.From, w.To = w.From.Add(-f.Ahead), w.To.Add(-f.Ahead) }
	for i := range f.Faults.Outages {
		correct(&f.Faults.Outages[i].Window)
	}
	for i := range f.Faults.Windows {
		correct(&f.Faults.Windows[i])
	}
}

func (p *Playlist) correct(ahead time.Duration) {
	correct := func(sent, got *Time) { *sent, *got = *sent-Time(ahead), *got-Time(ahead) }
	for i := range p.Answers {
		correct(&p.Answers[i].Sent, &p.Answers[i].Got)
	}
	for i := range p.Rewinds {
		correct(&p.Rewinds[i].Sent, &p.Rewinds[i].Got)
	}
	for i := range p.Reads {
		correct(&p.Reads[i].Sent, &p.Reads[i].Got)
	}
}

// validate makes sure that every index and fraction in the head can be used.
func (r *Record) validate() error {
	positive := func(s string) bool {
		v, ok := new(big.Rat).SetString(s)
		return ok && v.Sign() > 0
	}
	for _, ch := range r.Cluster.Channels {
		for _, t := range ch.Tracks {
			if _, ok := new(big.Rat).SetString(t.Phase); !ok || !positive(ch.Segment) || !positive(t.Rate) || t.Timescale <= 0 || ch.Parts < 0 || ch.Cut {
				return fmt.Errorf("damaged record: the timing of %s/%s", ch.Name, t.Name)
			}
		}
	}
	sites := len(r.Cluster.Sites)
	if sites == 0 || r.Source != nil && slices.ContainsFunc(r.Source.Losses, func(l Loss) bool { return outside(l.Site, sites) }) {
		return errors.New("damaged record: its sites")
	}
	return nil
}

// fits reports whether every index in a playlist can be used.
func (c *Cluster) fits(channel int, p *Playlist) bool {
	origins, sites := len(c.Origins), len(c.Sites)
	return !outside(p.Track, len(c.Channels[channel].Tracks)) &&
		!slices.ContainsFunc(p.Followed, func(o int) bool { return outside(o, origins) }) &&
		!slices.ContainsFunc(p.Answers, func(a Answer) bool { return outside(int(a.Origin), origins) }) &&
		!slices.ContainsFunc(p.Rewinds, func(a Rewind) bool { return outside(int(a.Origin), origins) }) &&
		!slices.ContainsFunc(p.Reads, func(a Read) bool {
			atSite := a.Copy && a.Archive == 0
			return atSite && outside(int(a.Place), sites) || !atSite && outside(int(a.Place), origins)
		})
}

func outside(i, n int) bool { return i < 0 || i >= n }
