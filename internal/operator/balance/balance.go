// Package balance proposes which channels to move between groups, and writes that into a cluster file.
package balance

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Load is what a group carries once the proposal is done.
type Load struct {
	Group    string
	Channels int
	Bitrate  int64

	stores  int64 // at the site where it has fewest; 0 if it is to be emptied
	movable []*config.Channel
}

// Proposal is the new group of each channel that is to move at From.
type Proposal struct {
	From  time.Time
	To    map[*config.Channel]string
	Loads []*Load
	// Left names the channels that cannot yet leave a group which is to be emptied.
	Left []string
}

// Propose evens out the bitrate for each store, moving few channels and each only once. It empties the
// groups named in vacate. A channel that is still moving, or has yet to start, stays.
func Propose(c *config.Cluster, from time.Time, vacate []string) (*Proposal, error) {
	p := &Proposal{From: from, To: map[*config.Channel]string{}}
	for _, g := range c.Groups() {
		p.Loads = append(p.Loads, p.loadOf(g, slices.Contains(vacate, g.Name) || g.OnlyForControl()))
	}
	takers := slices.DeleteFunc(slices.Clone(p.Loads), func(l *Load) bool { return l.stores == 0 })
	if len(takers) == 0 {
		return nil, errors.New("no group would be left for the channels")
	}
	for _, l := range p.Loads {
		for l.stores == 0 && len(l.movable) > 0 {
			p.move(l, 0, slices.MinFunc(takers, byLoad))
		}
	}
	// Each step takes from the busiest group the largest channel that leaves it no less busy than the idlest.
	for givers := slices.Clone(takers); len(givers) > 0; {
		busiest, idlest := slices.MaxFunc(givers, byLoad), slices.MinFunc(takers, byLoad)
		i := slices.IndexFunc(busiest.movable, func(ch *config.Channel) bool {
			return (idlest.Bitrate+p.bitrate(ch))*busiest.stores <= (busiest.Bitrate-p.bitrate(ch))*idlest.stores
		})
		if i < 0 {
			givers = slices.DeleteFunc(givers, func(l *Load) bool { return l == busiest })
		} else {
			p.move(busiest, i, idlest)
		}
	}
	return p, nil
}

func byLoad(a, b *Load) int { return cmp.Compare(a.Bitrate*b.stores, b.Bitrate*a.stores) }

// isOver reports whether a channel ends before a move would be done. It then moves only to let its group go.
func (p *Proposal) isOver(ch *config.Channel) bool {
	return ch.End <= ch.SlotFrom(p.From.Add(config.MoveTakes))
}

func (p *Proposal) bitrate(ch *config.Channel) int64 {
	if p.isOver(ch) {
		return 0
	}
	return ch.BitrateIn(max(ch.SlotFrom(p.From), ch.First))
}

func (p *Proposal) loadOf(g *config.Group, vacate bool) *Load {
	l := &Load{Group: g.Name}
	var staying [outcome.Sites]int64
	for _, s := range g.AllStores() {
		if s.Until.IsZero() && !vacate {
			staying[s.Site]++
		}
	}
	l.stores = slices.Min(staying[:])
	for _, ch := range g.Channels {
		if ch.LastGroup() != g.Name || p.isOver(ch) && !vacate {
			continue
		}
		l.Channels, l.Bitrate = l.Channels+1, l.Bitrate+p.bitrate(ch)
		moving := len(ch.Moves) > 0 && p.From.Sub(ch.Moves[len(ch.Moves)-1].From) < config.MoveTakes+config.StoreChangeSpacing
		if !moving && p.From.After(ch.Start(ch.First)) {
			l.movable = append(l.movable, ch)
		} else if vacate {
			p.Left = append(p.Left, ch.Name)
		}
	}
	slices.SortStableFunc(l.movable, func(a, b *config.Channel) int { return cmp.Compare(p.bitrate(b), p.bitrate(a)) })
	return l
}

func (p *Proposal) move(from *Load, i int, to *Load) {
	ch := from.movable[i]
	from.movable, p.To[ch] = slices.Delete(from.movable, i, i+1), to.Group
	from.Channels, from.Bitrate = from.Channels-1, from.Bitrate-p.bitrate(ch)
	to.Channels, to.Bitrate = to.Channels+1, to.Bitrate+p.bitrate(ch)
}
