package store

import (
	"slices"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/cluster/wire"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// moveFloor drops what is archived and older than the retention.
func (ch *channel) moveFloor() {
	s, a := ch.s, &ch.archives
	if ch.cfg != nil || ch.misfit {
		ch.namedAt = s.now.Mono
	}
	ch.countArchives()
	// A channel may be missing from this store's file by mistake, and still be live everywhere else.
	if len(a.marks) == 0 || ch.cfg == nil && s.since(ch.namedAt) <= s.cluster.Retention {
		return
	}
	limit := ch.recordedBelow()
	if ch.cfg != nil {
		limit = min(limit, ch.expiredBelow())
		if a.marks[0].Below <= limit {
			limit = min(limit, ch.keptFrom())
		}
	}
	passed := 0
	for passed < len(a.marks) && a.marks[passed].Below <= limit {
		passed++
	}
	if passed > 0 {
		ch.raiseFloor(a.marks[passed-1])
	}
}

// expiredBelow returns the first slot inside the retention.
func (ch *channel) expiredBelow() timeline.Slot { return ch.slotAt(ch.now() - ch.s.cluster.Retention) }

// keptFrom returns the start of the last two live windows. They always stay, so that a packager can
// start from the stores alone.
func (ch *channel) keptFrom() timeline.Slot {
	window, recorded := ch.window(), max(ch.archives.once, ch.floor.Below)
	from := max(recorded, ch.top()) - 2*window
	for _, t := range ch.tracks {
		// After the source jumps back, the live edge is at a hole, far below the top.
		hole, _ := t.ledger.Hole(recorded, config.Forever)
		from = min(from, ch.cfg.SegmentStart(hole)-window)
	}
	return from
}

// askForFloor lets a store free what it took under an earlier cluster file. Packagers report their
// archives only to stores that have a seat.
func (ch *channel) askForFloor() {
	if ch.s.since(ch.askedAt) < policy.AskFloorEvery || !slices.ContainsFunc(ch.tracks, func(t *track) bool { return len(t.ledger)+len(t.open.Within(0, config.Forever)) > 0 }) {
		return
	}
	ch.askedAt = ch.s.now.Mono
	for _, p := range ch.seatAt(ch.slot()).peers {
		ch.tell(p, &wire.Want{From: beforeAll, To: beforeAll + 1})
	}
}

// raiseFloor drops every slot below the mark. Their files go only once the new floor is durable.
func (ch *channel) raiseFloor(mark outcome.Bookmark) {
	if mark.Below <= ch.floor.Below {
		return
	}
	s := ch.s
	ch.floor = mark
	ch.archives.marks = slices.DeleteFunc(ch.archives.marks, func(m outcome.Bookmark) bool { return m.Below <= mark.Below })
	for _, t := range ch.tracks {
		t.closeRanges(0, mark.Below, outcome.Value{})
		for _, e := range t.ledger.Within(0, mark.Below) {
			count(s.files.ledgers, e.Val.file, e.From-min(e.To, mark.Below))
			if e.Val.held {
				s.free(Copy{e.Val.Value, e.Val.at})
			}
		}
		t.ledger.Delete(0, mark.Below)
	}
	ch.save()
}
