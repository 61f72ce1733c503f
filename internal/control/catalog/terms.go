package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Terms is all that the catalog says of one channel.
type Terms struct {
	Serial uint64
	Mark   Time
	Duties []Duty // of each region, by name
}

// Duty is what one region is to do about one channel.
type Duty struct {
	Region   string
	Archives []Archive
	// Left says that the region is no longer in the plan. It does nothing, but what it owed has not expired yet.
	Left bool

	Keeps        time.Duration // the retention in force, which may be Forever
	Wanted, Owed Set           // see the package's comment
	MayDelete    bool          // what is not wanted

	// Widened is the Serial at which it last came to want more. What it does not owe may have been deleted until then.
	Widened uint64
	// Due is when the last running notice ends, after which it keeps less. It is 0 if there is none.
	Due Time
}

// Terms returns what is in force for a channel. Its cost does not depend on how many channels there are.
func (s *State) Terms(channel string) Terms {
	ch := s.channel(channel)
	terms := Terms{Serial: s.Serial, Mark: s.Mark}
	for _, name := range slices.Sorted(maps.Keys(s.Regions)) {
		r, p := s.Regions[name], s.pair(name, ch)
		if s.isGone(r) {
			continue
		}
		terms.Duties = append(terms.Duties, Duty{
			Region: name, Archives: r.Archives, Left: r.hasLeft(),
			Keeps: p.keeps(), Wanted: p.wanted(), Owed: p.owed(),
			MayDelete: !s.Suspended && !r.hasLeft() && !p.runs(r.Reprieved),
			Due:       p.due(), Widened: max(r.Widened, ch.Widened),
		})
	}
	return terms
}

// Of returns a region's duty, or false if the catalog does not have the region.
func (t Terms) Of(region string) (Duty, bool) {
	i := slices.IndexFunc(t.Duties, func(d Duty) bool { return d.Region == region })
	if i < 0 {
		return Duty{}, false
	}
	return t.Duties[i], true
}

// Expired reports whether no region owes any of [from, until). Only a Regain undoes that.
func (t Terms) Expired(from, until Time) bool {
	owes := func(d Duty) bool { return d.Owed.Overlaps(from, until) }
	return len(t.Duties) > 0 && !slices.ContainsFunc(t.Duties, owes)
}

// Archive returns the record of one of the region's archives, or false if it has not claimed that one.
func (d Duty) Archive(id uint64) (Archive, bool) {
	i := indexOf(d.Archives, id)
	if i < 0 {
		return Archive{}, false
	}
	return d.Archives[i], true
}

func indexOf(archives []Archive, id uint64) int {
	return slices.IndexFunc(archives, func(a Archive) bool { return a.ID == id })
}

// ShortestRetention returns the shortest that the plan asks for anywhere. It looks at every record.
func (s *State) ShortestRetention() time.Duration {
	shortest := Forever
	for _, r := range s.Regions {
		if !r.hasLeft() {
			shortest = min(shortest, r.Retention.Planned)
		}
	}
	for _, ch := range s.Channels {
		shortest = min(shortest, cmp.Or(ch.Retention.Planned, Forever))
	}
	return shortest
}

func (r Region) hasLeft() bool { return r.Left != Wait{} }

// isGone reports whether a region has left, and the notice of that has ended.
func (s *State) isGone(r Region) bool {
	return r.hasLeft() && !(pair{mark: s.Mark, region: r}).runs(r.Left)
}

// pair is one region and one channel at one Mark.
type pair struct {
	mark     Time
	region   Region
	channel  Channel
	standing Standing // the channel's in the region
}

func (s *State) pair(region string, ch Channel) pair {
	return pair{s.Mark, s.Regions[region], ch, ch.In[region]}
}

// runs reports whether a notice has yet to end.
func (p pair) runs(w Wait) bool {
	return p.mark < w.Due && w.Serial > max(p.region.Confirmed, p.standing.Confirmed)
}

// inherits reports whether the region's retention applies to the channel.
func (p pair) inherits() bool {
	own := p.channel.Retention
	return own.Planned == 0 || own.EarlierInherited && p.runs(own.Wait)
}

func (p pair) inForce(r Retention) time.Duration {
	if p.runs(r.Wait) {
		return max(r.Planned, r.Earlier)
	}
	return r.Planned
}

func (p pair) keeps() time.Duration {
	keeps := p.inForce(p.channel.Retention)
	if p.inherits() {
		keeps = max(keeps, p.inForce(p.region.Retention))
	}
	return keeps
}

func (p pair) stands(h Hold) bool { return h.Lapses == Wait{} || p.runs(h.Lapses) }

// wanted only shrinks as the Mark rises and notices end. A command that may make it grow first saves excused.
func (p pair) wanted() Set {
	wanted := Range(p.mark.Add(-p.keeps()), Never)
	for _, h := range p.channel.Holds {
		if p.stands(h) {
			wanted = wanted.Union(Range(h.From, h.Until))
		}
	}
	return wanted
}

// implied is what is excused with no need to save it.
func (p pair) implied() Set { return complement(p.wanted()).Union(Range(0, p.region.Start)) }

func (p pair) excused() Set { return p.implied().Union(p.standing.Excused) }

func (p pair) owed() Set {
	abandoned := Range(0, max(p.region.Abandoned, p.standing.Abandoned))
	return complement(p.excused().Union(abandoned).Union(p.standing.GivenUp))
}

// due returns when the last notice ends that keeps more than the plan asks for.
func (p pair) due() (due Time) {
	var waits []Wait
	if p.keeps() > cmp.Or(p.channel.Retention.Planned, p.region.Retention.Planned) {
		waits = append(waits, p.channel.Retention.Wait)
		if p.inherits() {
			waits = append(waits, p.region.Retention.Wait)
		}
	}
	for _, h := range p.channel.Holds {
		waits = append(waits, h.Lapses)
	}
	for _, w := range append(waits, p.region.Reprieved) {
		if p.runs(w) {
			due = max(due, w.Due)
		}
	}
	return due
}

// Known reports whether there is a catalog. There is none between an upgrade and its import, or in a share that was borrowed.
func (s *State) Known() bool { return len(s.Regions) > 0 }

// Widened returns the Serial at which any region last came to want more of a channel. What was read of it under
// another may have been deleted since, and yet be offered again.
func (s *State) Widened(channel string) uint64 {
	widened := s.Channels[channel].Widened
	for _, r := range s.Regions {
		widened = max(widened, r.Widened)
	}
	return widened
}
