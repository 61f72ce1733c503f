package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	// Every step makes one listing. So many steps apart it also reads an index, and compares that with
	// another region's. With the checks of the ownership record that stays under one GET a step.
	readEvery    = 2
	compareEvery = 6

	maxRemembered = 4096 // runs of gaps, and init segments
)

// Scrub keeps checking one channel, a step at a time, and starts again when it reaches the end. A
// step costs the same whatever the channel's age. Listings find missing objects, a window at a time.
// Indexes are read one by one, and the bytes of segments only by viewers and lockstep archive verify.
type Scrub struct {
	Repairer

	steps  int
	oldest timeline.Slot // all below is known to have expired
	at     timeline.Slot // where the window starts
	folder int           // which of the window's folders is next: the indexes, then each track
	reads  timeline.Slot // where the next index to read lies

	gaps  map[timeline.Slot]timeline.Slot // runs of gaps, from and to, which need no second look
	inits map[outcome.InitName]bool       // that should be there, and whether an index has named each

	holes        map[timeline.Slot]hole
	laps         int
	disputed     timeline.Slot
	disagreement error
}

type hole struct {
	cause error
	lap   int // in which it was last seen
}

// Findings is what a Scrub could not repair.
type Findings struct {
	Holes        int
	Hole         error // the oldest
	Disagreement error
}

// Findings returns what is known to be wrong now.
func (p *Scrub) Findings() Findings {
	f := Findings{Holes: len(p.holes), Disagreement: p.disagreement}
	if f.Holes > 0 {
		f.Hole = p.holes[slices.Min(slices.Collect(maps.Keys(p.holes)))].cause
	}
	return f
}

// Oldest returns the slot below which the Scrub has met a mark of expiry, and does not look.
func (p *Scrub) Oldest() timeline.Slot { return p.oldest }

// Step checks a little more of the slots below end.
func (p *Scrub) Step(ctx context.Context, ch *config.Channel, end timeline.Slot) error {
	if p.oldest = max(p.oldest, ch.First); p.oldest >= end {
		clear(p.holes)
		return nil
	}
	if p.holes == nil {
		p.holes, p.reads = map[timeline.Slot]hole{}, p.oldest+rand.N(end-p.oldest)
	}
	if p.gaps == nil || len(p.gaps)+len(p.inits) > maxRemembered {
		p.gaps, p.inits = map[timeline.Slot]timeline.Slot{}, map[outcome.InitName]bool{}
	}
	defer func() { p.steps++ }()
	err := p.list(ctx, ch, end)
	if p.steps%readEvery == 0 && p.oldest < end {
		err = errors.Join(err, p.read(ctx, ch, end))
	}
	return err
}

func (p *Scrub) list(ctx context.Context, ch *config.Channel, end timeline.Slot) error {
	if p.at = max(p.at, p.oldest); p.at >= end {
		p.at = p.oldest
	}
	w, track := p.windowAt(ch, p.at, end), indexes+p.folder
	lacking, keys, err := p.survey(ctx, ch, track, w)
	if err != nil {
		return err
	}
	lacking = slices.DeleteFunc(lacking, func(slot timeline.Slot) bool { return p.knownGap(slot, track) })
	next, err := p.walk(ctx, ch, lacking, end, p.note)
	if err != nil {
		return err
	}
	if track != indexes && len(keys) < blob.MaxList {
		err = p.checkInits(ctx, ch, track, keys)
	}
	if p.folder++; p.folder > len(ch.Tracks) || p.oldest >= w.to {
		p.moveOn(max(w.to, next), end)
	}
	return err
}

// moveOn starts the next window, or the next lap. That is settled here and not at the next step, by
// when a channel that is on air has a new end.
func (p *Scrub) moveOn(next, end timeline.Slot) {
	p.at, p.folder = next, 0
	for from, to := range p.gaps {
		if from < p.at {
			p.at = max(p.at, to)
		}
	}
	if p.at >= end {
		maps.DeleteFunc(p.holes, func(_ timeline.Slot, h hole) bool { return h.lap < p.laps })
		p.at, p.laps = 0, p.laps+1
	}
}

// knownGap reports whether a folder has no reason to hold an object for a slot.
func (p *Scrub) knownGap(slot timeline.Slot, track int) bool {
	for from, to := range p.gaps {
		if from < slot && slot < to || from == slot && track != indexes {
			return true
		}
	}
	return false
}

func (p *Scrub) note(from timeline.Slot, passed passage) {
	delete(p.holes, from)
	switch {
	case passed.expired:
		p.oldest = max(p.oldest, passed.next)
	case passed.hole != nil:
		p.holes[from] = hole{passed.hole, p.laps}
	case passed.gaps:
		p.gaps[from] = passed.next
	}
}

// checkInits takes a listing that reached the end of a track's folder, where its init segments lie.
func (p *Scrub) checkInits(ctx context.Context, ch *config.Channel, track int, keys []string) (err error) {
	for name, named := range p.inits {
		if name.Track != track {
			continue
		}
		listed := slices.Contains(keys, object.InitKey(ch, track, name.Digest))
		if !listed || name.Digest.IsZero() && !slices.Contains(keys, object.InitChecksumKey(ch, track)) {
			switch failed := p.init(ctx, ch, name); {
			case !reader.Lacking(failed):
				err = errors.Join(err, failed)
			case named || p.oldest == ch.First: // or else it went with history that has been let go
				p.holes[ch.First-1] = hole{failed, p.laps} // no slot is below the first
			}
		}
	}
	return err
}

// read checks the next index: that it is whole, and that it says what the stores and others do.
func (p *Scrub) read(ctx context.Context, ch *config.Channel, end timeline.Slot) error {
	if p.reads < p.oldest || p.reads >= end {
		p.reads = p.oldest
	}
	slot, compares := object.SpanStart(ch, p.Span, p.reads), p.steps%compareEvery == 0
	if compares && p.disagreement != nil {
		slot = p.disputed
	}
	reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	x, err := p.Own.IndexFrom(reading, ch, slot)
	if reader.NeedsRewrite(err) || errors.Is(err, reader.ErrExpired) {
		if slot == p.disputed {
			p.disagreement = nil
		}
		next, err := p.walk(ctx, ch, []timeline.Slot{slot}, end, p.note)
		p.reads = max(p.reads, next)
		return err
	} else if err != nil {
		return err
	}
	if slot <= p.reads && p.reads < x.To {
		p.reads = x.To
	}
	for track := range x.Tracks() {
		t := x.Track(track)
		for _, digest := range t.Inits() {
			name := outcome.InitName{Track: track, Digest: digest}
			p.inits[name] = p.inits[name] || t.Names(digest)
		}
	}
	p.compare(ctx, ch, x, compares)
	return nil
}

// compare raises the alarm if the stores, or another region, hold other outcomes than x. Neither side
// is changed: only an operator can tell which is right. The alarm ends when all agree on that index.
func (p *Scrub) compare(ctx context.Context, ch *config.Channel, x *object.Index, abroad bool) {
	theirs, again := map[string][]outcome.Row{}, p.disagreement != nil && x.From == p.disputed
	theirs["the stores"], _ = p.Live.Rows(ch, x.From, x.To)
	if abroad {
		regions := p.Others()
		if !again {
			regions = regions.One(p.steps / compareEvery)
		}
		found, silent := regions.Indexes(ctx, ch, x.From)
		for region, other := range found {
			theirs["region "+region] = other.Rows
		}
		if again && silent == nil {
			p.disagreement = nil
		}
	}
	for who, rows := range theirs {
		if _, slot, differ := x.Compare(rows); differ {
			p.disputed, p.disagreement = x.From, fmt.Errorf("this archive and %s disagree on slot %d", who, slot)
		}
	}
}
