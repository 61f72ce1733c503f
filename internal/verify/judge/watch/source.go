package watch

import (
	"context"
	"math"
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/media/timeline"
	"lockstep/internal/verify/judge"
)

const (
	askSourceEvery = 2 * time.Second
	sourceTimeout  = 5 * time.Second
	// lookBack is how much of the source's record from before the watch is fetched.
	lookBack     = time.Minute
	clockSamples = 16
)

// account is the source's record, pieced together over all the lives of its process.
type account struct {
	lives     []source.Record                 // without their ranges
	ranges    map[source.Range]source.Range   // each as it grows, by what does not change
	holdups   map[source.Holdup]source.Holdup // likewise
	overflows map[overflowKey]source.Overflow // likewise
	shares    map[string][]string             // every channel that each has had
	holes     []judge.Window                  // periods for which the source had forgotten its ranges
}

type overflowKey struct {
	encoder string
	from    judge.Time
}

// clockAhead returns how far this host's clock is ahead of the source's, from the quickest of several
// round trips. It is 0 if the difference is within that round trip's doubt.
func (t *Target) clockAhead(ctx context.Context) (ahead time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	quickest := time.Duration(math.MaxInt64)
	for i := 0; i < clockSamples && t.Source != nil; i++ {
		sent := Now()
		record, err := t.Source.Record(ctx, time.Now().Add(24*time.Hour))
		if err != nil || record.Now.IsZero() {
			break
		}
		if trip := time.Duration(Now() - sent); trip < quickest {
			quickest, ahead = trip, time.Duration(sent-record.Now.UnixNano())+trip/2
		}
	}
	if ahead.Abs() <= quickest/2 {
		return 0
	}
	return ahead
}

// followSource keeps up with the source's record until ctx ends, and then once more.
func (w *Watcher) followSource(ctx context.Context) {
	if w.target.Source == nil {
		return
	}
	since := time.Unix(0, w.record.Start).Add(-lookBack - w.record.Ahead)
	for last := false; !last; {
		last = !timeline.Sleep(ctx, askSourceEvery)
		asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), sourceTimeout)
		if record, err := w.target.Source.Record(asking, since); err == nil {
			w.account.add(record, since)
			since = record.Through
		}
		cancel()
	}
}

func (a *account) add(record source.Record, since time.Time) {
	if a.ranges == nil {
		a.ranges, a.holdups = map[source.Range]source.Range{}, map[source.Holdup]source.Holdup{}
		a.overflows, a.shares = map[overflowKey]source.Overflow{}, map[string][]string{}
	}
	for _, o := range record.Overflows {
		a.overflows[overflowKey{o.Encoder, o.From.UnixNano()}] = o
	}
	for _, h := range record.Holdups {
		a.holdups[source.Holdup{Site: h.Site, From: h.From.UTC(), Share: h.Share}] = h
	}
	for name, channels := range record.Shares {
		a.shares[name] = slices.Compact(slices.Sorted(slices.Values(append(a.shares[name], channels...))))
	}
	for _, r := range record.Ranges {
		key := r
		key.To, key.By = 0, 0
		r.To, r.By = max(r.To, a.ranges[key].To), max(r.By, a.ranges[key].By)
		a.ranges[key] = r
	}
	if record.Forgotten.After(since) {
		a.holes = append(a.holes, judge.Window{From: since, To: record.Forgotten})
	}
	if n := len(a.lives); n > 0 && a.lives[n-1].Started.Equal(record.Started) {
		a.lives = a.lives[:n-1]
	}
	record.Ranges = nil
	a.lives = append(a.lives, record)
}

// source returns the account of the channels in the judge's terms, or nil if the source never answered.
func (a *account) source(channels []*channel, sites []string) *judge.Source {
	if len(a.lives) == 0 {
		return nil
	}
	s := &judge.Source{Clock: a.clocks(), Shares: a.shares}
	doubt := func(channel string, from, to judge.Time) {
		for site := range sites {
			s.Losses = append(s.Losses, judge.Loss{Site: site, Channel: channel, From: from, To: to, Doubtful: true})
		}
	}
	// Nothing is known of the frames between two lives, whatever the channels' clocks read then.
	var widest, known judge.Time
	for _, change := range s.Clock {
		widest = max(widest, change.Source-change.Wall, change.Wall-change.Source)
	}
	for _, life := range a.lives {
		doubt("", known-widest, life.Started.UnixNano()+widest)
		known = life.Through.UnixNano()
	}
	doubt("", known-widest, judge.Endless)
	for _, hole := range a.holes {
		doubt("", hole.From.UnixNano()-widest, hole.To.UnixNano()+widest)
	}

	for _, h := range a.holdups {
		site := slices.Index(sites, h.Site)
		if site >= 0 {
			s.Losses = append(s.Losses, judge.Loss{Site: site, Share: h.Share, From: h.From.UnixNano(), To: h.To.UnixNano(), Late: h.By})
		}
	}

	for _, o := range a.overflows {
		if site := slices.Index(sites, o.Site); site >= 0 {
			s.Overflows = append(s.Overflows, judge.Overflow{Site: site, Channels: o.Channels, From: o.From.UnixNano(), To: o.To.UnixNano()})
		}
	}

	named := map[string]*channel{}
	for _, ch := range channels {
		if named[ch.Name] = ch; ch.External {
			doubt(ch.Name, 0, judge.Endless)
		}
	}
	repeats := a.repeats()
	for _, r := range a.ranges {
		ch, site := named[r.Channel], slices.Index(sites, r.Site)
		if ch == nil || site < 0 {
			continue
		}
		if track := ch.track(r.Track); track >= 0 {
			grid := ch.hls[track].grid
			loss := judge.Loss{
				Site: site, Channel: ch.Name, Track: r.Track, From: grid.FrameTime(r.From), To: grid.FrameTime(r.To), Skipped: r.Fate == source.Skipped,
				Black: r.Fate == source.Blackened, Doubtful: r.Fate == source.Unreceived,
			}
			if r.Fate == source.Delayed {
				loss.Late = r.By
			}
			s.Losses = append(s.Losses, doubtWithin(loss, repeats[ch.Name])...)
		}
	}
	return s
}

// clocks returns every change of a channel's clock. A new life of the source puts them all right.
func (a *account) clocks() (changes []judge.ClockChange) {
	for i, life := range a.lives {
		if i > 0 {
			for _, c := range a.lives[i-1].Clocks {
				changes = append(changes, judge.ClockChange{Channel: c.Channel, Wall: life.Started.UnixNano(), Source: life.Started.UnixNano()})
			}
		}
		for _, c := range life.Clocks {
			changes = append(changes, judge.ClockChange{Channel: c.Channel, Wall: c.At.UnixNano(), Source: c.At.Add(c.Ahead).UnixNano(), PPM: float64(c.PPM)})
		}
	}
	return changes
}

// stretch is the times [from, to) of a channel's clock.
type stretch struct{ from, to judge.Time }

// repeats returns the stretches that each channel's clock has gone over more than once.
func (a *account) repeats() map[string][]stretch {
	repeats, last := map[string][]stretch{}, map[string]judge.ClockChange{}
	for _, c := range a.clocks() {
		before := last[c.Channel]
		read := before.Source + (c.Wall - before.Wall) + judge.Time(float64(c.Wall-before.Wall)*before.PPM/1e6)
		if c.Source < read-judge.Time(time.Millisecond) {
			repeats[c.Channel] = append(repeats[c.Channel], stretch{c.Source, read})
		}
		last[c.Channel] = c
	}
	return repeats
}

// doubtWithin splits a loss at the repeats. A frame inside one came round twice, and may have arrived the other time.
func doubtWithin(loss judge.Loss, repeats []stretch) []judge.Loss {
	if loss.From >= loss.To {
		return nil
	}
	for i, r := range repeats {
		if r.from < loss.To && loss.From < r.to {
			before, within, after := loss, loss, loss
			before.To, after.From = r.from, r.to
			within.From, within.To, within.Doubtful, within.Late = max(loss.From, r.from), min(loss.To, r.to), true, 0
			return slices.Concat(doubtWithin(before, repeats[i+1:]), []judge.Loss{within}, doubtWithin(after, repeats[i+1:]))
		}
	}
	return []judge.Loss{loss}
}
