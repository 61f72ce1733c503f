package packager

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// A low watermark that one site alone has is taken after the others have been asked lowWatermarkAsks times in vain. Asks are
	// counted, and not time, so that a packager which was paused still asks.
	lowWatermarkAsks = 6
	// They are urgentLowWatermarkEvery apart while rows below that low watermark are lacking, since the archive's report waits for those.
	urgentLowWatermarkEvery = 500 * time.Millisecond
	idleLowWatermarkEvery   = 2 * wire.ReportEvery
)

// lowWatermarks is what the stores have said of theirs.
//
// A packager follows every row from its own low watermark on. One store may have freed what the others keep, and one may be
// down or stale. So it is the second highest site's. stored.go looks after what any store has below that.
type lowWatermarks struct {
	said [outcome.Sites]outcome.Bookmark // the highest of each site

	asks    int // in vain, in a row
	askedAt time.Duration
	whole   timeline.Slot // the channel's, at askedAt
}

// ranked returns the highest low watermark and the second highest.
func (f *lowWatermarks) ranked() (first, second outcome.Bookmark) {
	said := f.said
	slices.SortStableFunc(said[:], func(a, b outcome.Bookmark) int { return cmp.Compare(b.Below, a.Below) })
	return said[0], said[1]
}

func (ch *channel) hearLowWatermark(s *peer, m *wire.LowWatermark) {
	mark := m.Bookmark
	if !s.isStore {
		ch.raiseLowWatermark(mark) // an owner has weighed the stores' words
		return
	}
	ch.hearHolding(s, m)
	f := &ch.lowWatermarks
	if mark.Below > f.said[s.site].Below {
		f.said[s.site] = mark
	}
	first, second := f.ranked()
	if ch.raiseLowWatermark(second); first.Below <= ch.lowWatermark.Below {
		return
	}
	if ch.whole < first.Below {
		ch.hearWaypoint(first) // so that no live manifest waits for a second site
	} else if f.said[s.site].Below < first.Below {
		f.asks, f.askedAt = 0, ch.p.now.Mono
	}
	ch.checkLoneLowWatermark()
}

// checkLoneLowWatermark asks the other sites about a low watermark that only one has. It takes that low watermark if they are silent,
// or cannot give the rows below it.
func (ch *channel) checkLoneLowWatermark() {
	f := &ch.lowWatermarks
	lone, _ := f.ranked()
	if lone.Below <= ch.lowWatermark.Below {
		f.asks = 0
		return
	}
	every := idleLowWatermarkEvery
	if ch.whole < lone.Below {
		every = urgentLowWatermarkEvery
	}
	if ch.p.since(f.askedAt) < every {
		return
	}
	if f.whole < lone.Below && ch.whole != f.whole {
		f.asks = 0
	}
	if f.asks == lowWatermarkAsks {
		ch.raiseLowWatermark(lone)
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

func (ch *channel) raiseLowWatermark(mark outcome.Bookmark) {
	if mark.Below > ch.lowWatermark.Below {
		ch.lowWatermark = mark
		unverified := ch.unverified()
		for _, row := range ch.rows.Within(config.Always, mark.Below) {
			ch.keepOlderRow(outcome.Row{From: row.From, To: row.To, Tracks: row.Val}, unverified)
		}
		ch.rows.Delete(config.Always, mark.Below)
		ch.whole, _ = ch.rows.Hole(max(ch.whole, mark.Below), config.Forever)
		ch.pruneInits()
		ch.touch()
	}
}
