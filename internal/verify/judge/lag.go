package judge

import (
	"maps"
	"net/http"
	"slices"
	"time"
)

// allowedSegments is promise 5's bound.
const allowedSegments = 3

// lags collects the time from each slot's end at the source to its listing in each region.
type lags struct {
	media, gaps             histogram // while promise 5 applied
	windowMedia, windowGaps histogram // those of them in a fault window
	steadyMedia             histogram // media in no fault window
	excused                 histogram
	bySecond                map[int64]*period
	byWindow                []period // as in the record
}

type period struct{ media, gaps histogram }

func (p *period) of(gap bool) *histogram {
	if gap {
		return &p.gaps
	}
	return &p.media
}

// due returns the first moment at which an origin breaks promise 5 by not listing a slot.
func (t *track) due(slot int64, origin int) Time {
	h, onTime := t.health, t.end(slot)+t.delay()+allowedSegments*Time(t.grid.Segment())
	due, waited := h.excused[origin].after(onTime), onTime+t.channel.Wait
	// A wait for encoders counts only while the stores run, so it has no known end if one was down.
	wasDown := func(down spans) bool { return down.touches(t.end(slot), waited) }
	if t.channel.Wait == 0 || slices.ContainsFunc(h.down, wasDown) {
		return due
	}
	return min(due, h.unable[origin].after(waited))
}

func (t *track) judgeLag() {
	for _, p := range t.playlists {
		for _, origin := range p.Followed {
			t.judgeFollower(p, origin)
			t.report.Seen.Playlists++
		}
	}
}

// judgeFollower times the slots that one origin listed after its first answer, and blames those that
// it still owed when the watch ended.
func (t *track) judgeFollower(p *Playlist, origin int) {
	excused := t.health.excused[origin]
	// Whatever was due before the watch began is owed from its start, and is blamed on one slot.
	next := max(t.channel.First, t.grid.SlotAt(p.start-t.delay())-t.channel.Slots(allowedSegments)-1)
	for next > t.channel.First && t.end(next)+t.delay() > p.start {
		next--
	}
	var updated Time
	for _, a := range p.Answers {
		if !a.Follower || int(a.Origin) != origin || a.Status != http.StatusOK || a.Last < next && updated != 0 {
			continue
		}
		if updated == 0 {
			for ; next <= a.Last; next++ {
				if a.Got > max(t.due(next, origin), excused.after(p.start+allowedSegments*Time(t.grid.Segment()))) {
					t.blame(Late, next, "%s gave its first answer at %.3f s", t.origin(a.Origin), t.since(a.Got))
				}
			}
		} else if wait := time.Duration(a.Got - updated); !excused.touches(updated, a.Got) && !t.channel.Joined() {
			t.report.LongestWait.consider(wait, t, a, a.Last)
		}
		for ; next <= a.Last; next++ {
			t.timeSlot(next, a)
		}
		updated = a.Got
	}
	for ; next < t.channel.End && max(t.due(next, origin), excused.after(p.start)) < p.end; next++ {
		t.report.Unserved++
		t.blame(Late, next, "%s had not listed it when the watch ended at %.3f s", t.origin(int16(origin)), t.since(p.end))
	}
}

func (t *track) timeSlot(slot int64, a Answer) {
	end := t.end(slot) + t.delay()
	lag := time.Duration(a.Got - end)
	if first, ok := t.listed[slot]; !ok || a.Got-t.delay() < first {
		t.listed[slot] = a.Got - t.delay()
	}
	if t.delay() > 0 && a.Got < end-margin {
		t.blame(Invented, slot, "%s listed it %v before the output's delay had passed", t.origin(a.Origin), -lag.Round(time.Millisecond))
	}
	if a.Got > t.due(slot, int(a.Origin)) {
		t.blame(Late, slot, "%s listed it %v after its end", t.origin(a.Origin), lag.Round(time.Millisecond))
	}
	if t.channel.Joined() {
		return // its parts are timed
	}
	l := &t.lags
	if l.bySecond == nil {
		l.bySecond = map[int64]*period{}
	}
	s := l.bySecond[end/1e9]
	if s == nil {
		s = new(period)
		l.bySecond[end/1e9] = s
	}
	series, all, window := &s.media, &l.media, &l.windowMedia
	if t.entries[slot].Gap && !t.isBlackedOut(slot) {
		series, all, window = &s.gaps, &l.gaps, &l.windowGaps
	}
	series.add(lag)
	if t.health.excused[a.Origin].touches(end, a.Got) {
		l.excused.add(lag)
		return
	}
	all.add(lag)
	if t.windows.touches(end, a.Got) {
		for i := range t.windows {
			if t.windows[i:i+1].touches(end, a.Got) {
				l.byWindow[i].of(t.entries[slot].Gap).add(lag)
			}
		}
		window.add(lag)
	} else if !t.entries[slot].Gap {
		l.steadyMedia.add(lag)
	}
	t.report.WorstPlaylist.consider(lag, t, a, slot)
}

func (w *Worst) consider(d time.Duration, t *track, a Answer, slot int64) {
	if ms := millis(d); ms > w.Millis {
		*w = Worst{ms, t.channel.Name + "/" + t.name, t.origin(a.Origin), slot, t.since(a.Got)}
	}
}

func (l *lags) summarise(r *Report, record *Record) {
	start := record.Start
	for i, w := range record.Faults.Windows {
		at, seen := millis(time.Duration(w.From.UnixNano()-start))/1e3, l.byWindow[i]
		r.Windows = append(r.Windows, WindowLag{w.Name, w.To.Sub(w.From).Seconds(), Point{at, seen.media.spread(), seen.gaps.spread()}})
	}
	r.Lag = Lags{l.media.spread(), l.gaps.spread(), l.windowMedia.spread(), l.windowGaps.spread(), l.steadyMedia.spread(), l.excused.spread()}
	for _, at := range slices.Sorted(maps.Keys(l.bySecond)) {
		s := l.bySecond[at]
		r.Series = append(r.Series, Point{millis(time.Duration(at*1e9-start)) / 1e3, s.media.spread(), s.gaps.spread()})
	}
}

// histogram counts lags by the millisecond, rounded up.
type histogram map[int64]int

func (h *histogram) add(lag time.Duration) {
	if *h == nil {
		*h = histogram{}
	}
	(*h)[(lag+time.Millisecond-1).Milliseconds()]++
}

// spread takes percentiles by nearest rank.
func (h *histogram) spread() Spread {
	lags, total := slices.Sorted(maps.Keys(*h)), 0
	for _, count := range *h {
		total += count
	}
	rank := func(perMille int) float64 {
		below := 0
		for _, lag := range lags {
			if below += (*h)[lag]; 1000*below >= perMille*total {
				return float64(lag)
			}
		}
		return 0
	}
	return Spread{total, rank(500), rank(990), rank(999), rank(1000)}
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()/100) / 10 }
