package packager

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/cluster/wire"
	"lockstep/internal/media/timeline"
)

const (
	// A floor that one site alone has is taken after the others have been asked floorAsks times in vain. Asks are
	// counted, and not time, so that a packager which was paused still asks.
	floorAsks = 6
	// They are urgentFloorEvery apart while rows below that floor are lacking, since the archive's report waits for those.
	urgentFloorEvery = 500 * time.Millisecond
	idleFloorEvery   = 2 * wire.ReportEvery
)

// floors is what the stores have said of theirs.
//
// Below a packager's floor nothing is read from the stores, and its archive's report passes over holes. One store may
// have freed what the others keep for want of an archive, and one may be down or stale. So it is the second highest site's.
type floors struct {
	said [outcome.Sites]outcome.Bookmark // the highest of each site

	asks    int // in vain, in a row
	askedAt time.Duration
	whole   timeline.Slot // the channel's, at askedAt
}

// ranked returns the highest floor and the second highest.
func (f *floors) ranked() (first, second outcome.Bookmark) {
	said := f.said
	slices.SortStableFunc(said[:], func(a, b outcome.Bookmark) int { return cmp.Compare(b.Below, a.Below) })
	return said[0], said[1]
}

func (ch *channel) hearFloor(s *peer, mark outcome.Bookmark) {
	if !s.isStore {
		ch.raiseFloor(mark) // a home has weighed the stores' words
		return
	}
	f := &ch.floors
	if mark.Below > f.said[s.site].Below {
		f.said[s.site] = mark
	}
	first, second := f.ranked()
	if ch.raiseFloor(second); first.Below <= ch.floor.Below {
		return
	}
	if ch.whole < first.Below {
		ch.hearWaypoint(first) // so that no live manifest waits for a second site
	} else if f.said[s.site].Below < first.Below {
		f.asks, f.askedAt = 0, ch.p.now.Mono
	}
	ch.checkLoneFloor()
}

// checkLoneFloor asks the other sites about a floor that only one has. It takes that floor if they are silent,
// or cannot give the rows below it.
func (ch *channel) checkLoneFloor() {
	f := &ch.floors
	lone, _ := f.ranked()
	if lone.Below <= ch.floor.Below {
		f.asks = 0
		return
	}
	every := idleFloorEvery
	if ch.whole < lone.Below {
		every = urgentFloorEvery
	}
	if ch.p.since(f.askedAt) < every {
		return
	}
	if f.whole < lone.Below && ch.whole != f.whole {
		f.asks = 0
	}
	if f.asks == floorAsks {
		ch.raiseFloor(lone)
		f.asks = 0
		return
	}
	f.asks, f.askedAt, f.whole = f.asks+1, ch.p.now.Mono, ch.whole
	next := min(ch.whole, lone.Below-1)
	for _, s := range ch.voters(config.Always) {
		if s.linked && f.said[s.site].Below < lone.Below {
			ch.tell(s, &wire.Want{From: next, To: next + 1})
		}
	}
}

func (ch *channel) raiseFloor(mark outcome.Bookmark) {
	if mark.Below > ch.floor.Below {
		ch.floor = mark
		ch.rows.Delete(config.Always, mark.Below)
		ch.whole, _ = ch.rows.Hole(max(ch.whole, mark.Below), config.Forever)
		ch.pruneInits()
		ch.touch()
	}
}
