package load

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"lockstep/internal/plan/config"
)

const (
	// MostBusy is the share of its cores that a node may be booked for. All channels end their slots together, and another site's loss adds work.
	MostBusy = 0.75
	// MostBooked is the share of its cores up to which a store is given new channels. One that uses over half is late after a pause
	// or with a site down, and it may have to take on part of a failed neighbour's channels.
	MostBooked = 1.0 / 3
	// storeCeiling is the segments a second at which a store stops, however many cores it has; see journal/store-ceiling.md.
	// It takes new channels up to half of that, and a failed neighbour's up to MostBusy.
	storeCeiling = 11_000
	// memberCores is what a control member's store needs for the log, for each thousand channels of the cluster.
	memberCores = 0.08
	// A node's processor time goes up and down with what else its host does. So it counts only where it passes
	// tolerance times the estimate for its channels, and idleCores more.
	tolerance, idleCores = 2, 0.5
	// assumedCores is for a node that has not reported.
	assumedCores = 4
)

// Room answers questions about a Survey at one moment. It remembers what it has given out, so that many picks in a row do not all go to one node.
type Room struct {
	*Survey
	now    time.Time
	given  map[string]Demand
	toFill map[string]int64 // see Unwritten
	lock   sync.Locker      // the Tracker's, if it is from one
}

// Room begins a round of picks.
func (s *Survey) Room(now time.Time) *Room {
	return &Room{Survey: s, now: now, given: map[string]Demand{}, toFill: map[string]int64{}}
}

// Now returns the time of the round.
func (r *Room) Now() time.Time { return r.now }

// Yield lets others look at the Survey in the middle of a long round, so channels may have changed afterwards. It returns false if the nodes have.
func (r *Room) Yield() bool {
	nodes := r.Nodes
	if r.lock != nil {
		r.lock.Unlock()
		runtime.Gosched()
		r.lock.Lock()
	}
	return r.Nodes == nodes
}

// Give counts a demand against a node for the rest of the round. A negative one frees room.
func (r *Room) Give(node string, d Demand) { r.given[node] = r.given[node].Plus(d) }

func (r *Room) onAir(node string) float64 {
	return r.Peak(node, Moment(r.now)).Cores + r.Duties(node)
}

// Duties returns the cores that a node needs for work other than its channels'.
func (r *Room) Duties(node string) float64 {
	if len(r.Active) < 1000 || !slices.ContainsFunc(r.Nodes.Sites[:], func(s config.Site) bool { return s.Member().Name == node }) {
		return 0
	}
	return float64(len(r.Active)/1000) * memberCores
}

// Share returns the part of its cores that a node would use at the busiest moment of a period, with one more demand. It is for
// comparing nodes, so it leaves out differences that may be noise: nodes that are alike then compare by their bookings alone.
func (r *Room) Share(node string, during Period, more Demand) float64 {
	h := r.Health(node)
	unexplained := max(0, (h.Busy-idleCores)/tolerance-r.onAir(node))
	return (r.Peak(node, during).Cores + r.Duties(node) + r.given[node].Cores + more.Cores + unexplained) / cmp.Or(h.Cores, assumedCores)
}

// Expected returns what a node will use at the busiest moment of a period: all that is booked, and what it now uses beyond the estimate for the channels on air.
func (r *Room) Expected(node string, during Period) Demand {
	beyond := Demand{Cores: r.Duties(node) + max(0, r.Health(node).Busy-r.onAir(node)-idleCores)}
	return r.Peak(node, during).Plus(r.given[node]).Plus(beyond)
}

// Admits is Fits for a new booking, which must leave a store enough to spare for faults.
func (r *Room) Admits(node string, during Period, more Demand) error {
	if r.Nodes != nil && r.Nodes.Store(node) != nil {
		return r.fitsWithin(MostBooked, storeCeiling/2, node, during, more)
	}
	return r.Fits(node, during, more)
}

// Fits returns why a node has no room for one more demand during a period, or nil. One that has not reported is taken to have room.
func (r *Room) Fits(node string, during Period, more Demand) error {
	return r.fitsWithin(MostBusy, MostBusy*storeCeiling, node, during, more)
}

func (r *Room) fitsWithin(share, segments float64, node string, during Period, more Demand) error {
	h := r.Health(node)
	if !h.Heard {
		return nil
	}
	need := r.Expected(node, during).Plus(more)
	switch {
	case need.Cores > share*h.Cores:
		return fmt.Errorf("%s would need %.2f of its %.3g cores, and may be booked for %.2f", node, need.Cores, h.Cores, share*h.Cores)
	case need.Segments > segments:
		return fmt.Errorf("%s would take %.0f segments a second, and one store may be booked for %.0f; `lockstep grow` gives a large host several", node, need.Segments, segments)
	case h.Disk > 0 && need.Disk > h.Disk:
		return fmt.Errorf("%s would need %s of disk, and has %s", node, humanize.Bytes(uint64(need.Disk)), humanize.Bytes(uint64(h.Disk)))
	}
	return r.fitsHost(node, during, Demand{Disk: need.Disk})
}

// fitsHost adds up the disk of a host's stores. A store's own grows as it fills, by room that its neighbours may be booked for.
func (r *Room) fitsHost(store string, during Period, need Demand) error {
	others, has := r.Neighbours(store), r.Health(store).Disk
	if len(others) == 0 || has == 0 {
		return nil
	}
	for _, other := range others {
		if disk := r.Health(other.Name).Disk; disk > 0 {
			need, has = need.Plus(r.Expected(other.Name, during)), has+disk
		}
	}
	if need.Disk > has {
		return fmt.Errorf("the stores of %s would need %s of disk, and have %s", others[0].Host(), humanize.Bytes(uint64(need.Disk)), humanize.Bytes(uint64(has)))
	}
	return nil
}

// Unwell returns why a node should be given no work, or nil.
func (r *Room) Unwell(node string) error {
	h := r.Health(node)
	switch {
	case h.Well():
		return nil
	case h.Heard && h.Silent < SilentAfter:
		return fmt.Errorf("%s is in trouble: %s", node, h.Trouble)
	}
	return fmt.Errorf("%s has not reported for %s", node, h.Silent.Round(time.Second))
}

// Pick gives a demand to the least busy of some nodes that is well and has room for it. Of equals it takes the first, and a shunned one comes last.
// If there is none, the error says why the nearest miss was one.
func (r *Room) Pick(nodes []string, during Period, need Demand) (string, error) {
	var best string
	var least float64
	var bestIsShunned bool
	var full, unwell error
	for _, node := range nodes {
		sickness, shortage := r.Unwell(node), r.Fits(node, during, need)
		share, isShunned := r.Share(node, during, need), r.Health(node).Shunned
		switch {
		case sickness != nil:
			unwell = cmp.Or(unwell, sickness)
		case shortage != nil:
			full = cmp.Or(full, shortage)
		case isShunned && !bestIsShunned && best != "":
		case best == "" || share < least || bestIsShunned && !isShunned:
			best, least, bestIsShunned = node, share, isShunned
		}
	}
	if best == "" {
		return "", cmp.Or(full, unwell, errors.New("there is no other node"))
	}
	r.Give(best, need)
	return best, nil
}
