package source

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/outcome"
)

const (
	maxEntries = 1 << 18
	// Frames that are late together leave out of order. Those within so many frames share an entry.
	delayedReach = 4
)

// entry is a Range of a stream's frames.
type entry struct {
	stream   *stream
	site     outcome.Site
	from, to int64
	fate     Fate
	by       time.Duration
	changed  time.Duration
	gone     bool
}

// ledger is what a Record is made from.
type ledger struct {
	entries   []*entry
	clocks    []ClockChange
	forgotten time.Duration // 0 if nothing is
}

func (l *ledger) note(st *stream, site outcome.Site, from, to int64, fate Fate, by, now time.Duration) {
	if e := st.latest[site]; e != nil && !e.gone && e.fate == fate {
		together := fate == Delayed && e.changed == now && e.from-delayedReach <= from && to <= e.to+delayedReach
		if from == e.to || together {
			e.from, e.to, e.by, e.changed = min(e.from, from), max(e.to, to), max(e.by, by), now
			return
		}
	}
	if len(l.entries) == maxEntries {
		l.forgetHalf()
	}
	st.latest[site] = &entry{stream: st, site: site, from: from, to: to, fate: fate, by: by, changed: now}
	l.entries = append(l.entries, st.latest[site])
}

func (l *ledger) forgetHalf() {
	slices.SortStableFunc(l.entries, func(a, b *entry) int { return cmp.Compare(a.changed, b.changed) })
	for _, e := range l.entries[:maxEntries/2] {
		e.gone, l.forgotten = true, max(l.forgotten, e.changed+1)
	}
	l.entries = slices.Delete(l.entries, 0, maxEntries/2)
}

// Record returns the account so far, with the ranges that changed at or after since.
func (s *Source) Record(since time.Time) Record {
	var underWay time.Duration // a frame that has not left yet could still be delayed
	if source := s.cluster.Source; source != nil {
		for _, in := range source.Inputs {
			underWay = max(underWay, in.Delay+in.Jitter+grain)
		}
	}
	r := Record{Started: s.started, Through: s.started.Add(max(0, s.now-underWay)), Clocks: slices.Clone(s.ledger.clocks)}
	if s.ledger.forgotten > 0 {
		r.Forgotten = s.started.Add(s.ledger.forgotten)
	}
	earliest := since.Sub(s.started)
	for _, e := range s.ledger.entries {
		if e.changed < earliest {
			continue
		}
		cfg := e.stream.channel.cfg
		for _, tap := range e.stream.Taps {
			from, _ := tap.TrackFrame(e.from)
			if to, _ := tap.TrackFrame(e.to); from < to {
				r.Ranges = append(r.Ranges, Range{cfg.Name, cfg.Tracks[tap.Track].Name, s.cluster.Sites[e.site].Name, from, to, e.fate, e.by})
			}
		}
	}
	return r
}
