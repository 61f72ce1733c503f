package store

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// archivesNeeded is how many regions must have archived a slot before stores free it.
const archivesNeeded = 2

// hearArchived notes a region's progress, and queues the point that enough regions have passed.
func (ch *channel) hearArchived(region string, mark outcome.Mark) {
	if mark.Below <= max(ch.regions[region].Below, ch.archivedBelow()) {
		return
	}
	if ch.regions == nil {
		ch.regions = map[string]outcome.Mark{}
	}
	ch.regions[region] = mark
	marks := slices.SortedFunc(maps.Values(ch.regions), func(a, b outcome.Mark) int { return cmp.Compare(b.Below, a.Below) })
	if needed := min(archivesNeeded, len(ch.s.cluster.Regions)); len(marks) >= needed && marks[needed-1].Below > ch.archivedBelow() {
		ch.archived = append(ch.archived, marks[needed-1])
	}
}

// archivedBelow returns the slot below which enough regions have archived everything.
func (ch *channel) archivedBelow() timeline.Slot {
	if len(ch.archived) == 0 {
		return ch.floor.Below
	}
	return ch.archived[len(ch.archived)-1].Below
}

// moveFloor frees what is archived and older than the retention. Two live windows always stay, so
// that a packager can start from the stores alone.
func (ch *channel) moveFloor() {
	s, limit := ch.s, ch.archivedBelow()
	if ch.cfg != nil || ch.misfit {
		ch.namedAt = s.now.Mono
	}
	// A channel may be missing from this store's file by mistake, and still be live everywhere else.
	if len(ch.archived) == 0 || ch.cfg == nil && s.since(ch.namedAt) <= s.cluster.Retention {
		return
	}
	if ch.cfg != nil {
		limit = max(limit, ch.top()) - 2*s.cluster.Window
		for _, t := range ch.tracks {
			// After the source jumps back, the live edge is at a hole, far below the top.
			hole, _ := t.ledger.Hole(ch.archivedBelow(), config.Forever)
			limit = min(limit, hole-s.cluster.Window)
		}
		if !s.pressure {
			limit = min(limit, ch.slotAt(ch.now()-s.cluster.Retention))
		}
	}
	passed := 0
	for passed < len(ch.archived) && ch.archived[passed].Below <= limit {
		passed++
	}
	if passed > 0 {
		ch.raiseFloor(ch.archived[passed-1])
	}
}

// askForFloor lets a store free what it took under an earlier cluster file. Packagers report their
// archives only to stores that have a seat.
func (ch *channel) askForFloor() {
	const every = 10 * time.Second
	if ch.s.since(ch.askedAt) < every || !slices.ContainsFunc(ch.tracks, func(t *track) bool { return len(t.ledger)+len(t.open.Within(0, config.Forever)) > 0 }) {
		return
	}
	ch.askedAt = ch.s.now.Mono
	for _, p := range ch.seatAt(ch.slot()).peers {
		ch.tell(p, &wire.Want{From: wire.InitSlot, To: wire.InitSlot + 1})
	}
}

// raiseFloor drops every slot below the mark. Their files go only once the new floor is durable.
func (ch *channel) raiseFloor(mark outcome.Mark) {
	if mark.Below <= ch.floor.Below {
		return
	}
	s := ch.s
	ch.floor = mark
	ch.archived = slices.DeleteFunc(ch.archived, func(m outcome.Mark) bool { return m.Below <= mark.Below })
	for _, t := range ch.tracks {
		t.closeRuns(0, mark.Below, outcome.Value{})
		for _, e := range t.ledger.Within(0, mark.Below) {
			count(s.files.ledgers, e.Val.file, e.From-min(e.To, mark.Below))
			if e.Val.held {
				s.free(e.Val.at)
			}
		}
		t.ledger.Delete(0, mark.Below)
	}
	ch.save()
}
