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
	holdupReach  = 50 * time.Millisecond
)

// entry is a Range of a stream's frames. With an outlet it is an Overflow, and with neither a Holdup. In those, from and to are host times.
type entry struct {
	stream   *stream
	outlet   *outlet
	dropped  int64 // datagrams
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
	holdups   [outcome.Sites]*entry // the latest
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
	st.latest[site] = l.add(entry{stream: st, site: site, from: from, to: to, fate: fate, by: by, changed: now})
}

// noteHoldup records that a frame which was due at a host time has left late.
func (l *ledger) noteHoldup(site outcome.Site, due, by, now time.Duration) {
	e := l.holdups[site]
	if e == nil || e.gone || int64(due+holdupReach) < e.from || int64(due-holdupReach) > e.to {
		e = l.add(entry{site: site, from: int64(due)})
		l.holdups[site] = e
	}
	e.from, e.to, e.by, e.changed = min(e.from, int64(due)), max(e.to, int64(due+grain)), max(e.by, by), now
}

// noteOverflow records that an encoder's socket has dropped datagrams which left between two host times.
func (l *ledger) noteOverflow(o *outlet, dropped int64, from, now time.Duration) {
	if e := o.overflow; e == nil || e.gone || int64(from) > e.to {
		o.overflow = l.add(entry{outlet: o, site: o.site, from: int64(from)})
	}
	e := o.overflow
	e.to, e.dropped, e.changed = int64(now), e.dropped+dropped, now
}

func (l *ledger) add(e entry) *entry {
	if len(l.entries) == maxEntries {
		l.forgetHalf()
	}
	l.entries = append(l.entries, &e)
	return &e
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
	r := Record{Started: s.started, Through: s.started.Add(max(0, s.now-underWay)), Clocks: slices.Clone(s.ledger.clocks), Shares: map[string][]string{}}
	if s.ledger.forgotten > 0 {
		r.Forgotten = s.started.Add(s.ledger.forgotten)
	}
	earliest := since.Sub(s.started)
	for _, e := range s.ledger.entries {
		if e.changed < earliest {
			continue
		}
		if e.outlet != nil {
			r.Overflows = append(r.Overflows, s.overflowOf(e, underWay))
			continue
		}
		if e.stream == nil {
			from, to := s.started.Add(time.Duration(e.from)), s.started.Add(time.Duration(e.to))
			r.Holdups = append(r.Holdups, Holdup{s.cluster.Sites[e.site].Name, from, to, e.by, s.noteShare(&r, e.site)})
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

// overflowOf takes the longest that a frame is under way before it leaves.
func (s *Source) overflowOf(e *entry, underWay time.Duration) Overflow {
	o := Overflow{
		Site: s.cluster.Sites[e.site].Name, Encoder: e.outlet.encoder, Datagrams: e.dropped,
		From: s.started.Add(time.Duration(e.from) - underWay - Slack), To: s.started.Add(time.Duration(e.to)),
	}
	for _, ch := range s.channels {
		if ch.outlets[e.site] == e.outlet {
			o.Channels = append(o.Channels, ch.cfg.Name)
		}
	}
	return o
}
