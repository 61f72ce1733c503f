package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	// So many steps apart a Scrub reads an index, and compares that with another region's. With the checks of the
	// ownership record that stays under one GET a step.
	readEvery    = 2
	compareEvery = 6
	// So many steps apart it reads one of the segments, in place of that comparison.
	sampleEvery = 12

	maxRemembered = 4096 // init segments
)

// Scrub keeps reading one channel's indexes, one by one, and starts again when it reaches the end. A step costs the same whatever
// the channel's age. Of the segments it reads only a sample, so that an archive which refuses media is noticed.
type Scrub struct {
	Repairer

	steps int
	reads timeline.Slot // where the next index to read lies

	inits     map[outcome.InitName]neededInit
	lostInits map[outcome.InitName]error

	disputed     timeline.Slot
	disagreement error
}

// neededInit is an init segment that should be there.
type neededInit struct {
	// by is the newest span that is known to name it. A track's first is needed by the channel's first span at least.
	by timeline.Slot
}

// Findings is what a Scrub could not repair.
type Findings struct{ LostInit, Disagreement error }

// Findings returns what is known to be wrong with the slots that the archive owes.
func (p *Scrub) Findings(owed span.Set[timeline.Slot]) Findings {
	f := Findings{Disagreement: p.disagreement}
	for name, cause := range p.lostInits {
		if by := p.inits[name].by; owed.Overlaps(by, by+1) {
			f.LostInit = cause
		}
	}
	return f
}

// Step checks a little more of the slots that seem whole. It returns those whose index turns out to be missing or damaged.
func (p *Scrub) Step(ctx context.Context, ch *config.Channel, whole span.Set[timeline.Slot]) (harmed span.Set[timeline.Slot], err error) {
	if !whole.Overlaps(p.disputed, p.disputed+1) {
		p.disagreement = nil
	}
	if len(whole) == 0 {
		return nil, nil
	}
	if p.inits == nil {
		p.reads = whole[0] + rand.N(whole[len(whole)-1]-whole[0])
	}
	if p.inits == nil || len(p.inits) > maxRemembered {
		p.inits, p.lostInits = map[outcome.InitName]neededInit{}, map[outcome.InitName]error{}
	}
	defer func() { p.steps++ }()
	if p.steps%readEvery != 0 {
		return nil, nil
	}
	ahead := whole.Minus(span.Range(0, p.reads))
	if len(ahead) == 0 {
		ahead = whole
	}
	p.reads = ahead[0]
	return p.read(ctx, ch)
}

// ForgetExpired drops what only spans outside whole are known to name. Retention deletes their keys, which must not be taken for lost.
func (p *Scrub) ForgetExpired(whole span.Set[timeline.Slot]) {
	for name, needed := range p.inits {
		if !name.Digest.IsZero() && !whole.Has(needed.by) {
			delete(p.inits, name)
			delete(p.lostInits, name)
		}
	}
}

// CheckInits takes a listing that reached the end of a track's folder, where its init segments lie. It reads those that are not listed.
func (p *Scrub) CheckInits(ctx context.Context, ch *config.Channel, track int, keys []string) (err error) {
	for name := range p.inits {
		if name.Track != track {
			continue
		}
		delete(p.lostInits, name)
		hasChecksum := !name.Digest.IsZero() || slices.Contains(keys, object.InitChecksumKey(ch, track))
		if hasChecksum && slices.Contains(keys, object.InitKey(ch, track, name.Digest)) {
			continue
		}
		failed := p.init(ctx, ch, name)
		if reader.Lacking(failed) {
			p.lostInits[name] = failed
		} else {
			err = errors.Join(err, failed)
		}
		if failed == nil && ch.Protected() {
			delete(p.inits, name) // it may never be listed, and is read again when an index next names it
		}
	}
	return err
}

// read checks the next index: that it is whole, and that it says what the stores and others do.
func (p *Scrub) read(ctx context.Context, ch *config.Channel) (harmed span.Set[timeline.Slot], err error) {
	slot, compares := object.SpanStart(ch, p.Span, p.reads), p.steps%compareEvery == 0
	if compares && p.disagreement != nil {
		slot = p.disputed
	}
	reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	x, err := p.Own.IndexFrom(reading, ch, slot)
	if reader.NeedsRewrite(err) {
		if slot == p.disputed {
			p.disagreement = nil
		}
		end := object.SpanEnd(ch, p.Span, slot, 1)
		p.reads = max(p.reads, end)
		return span.Range(slot, end), nil
	} else if err != nil {
		return nil, err
	}

	if slot <= p.reads && p.reads < x.To {
		p.reads = x.To
	}
	p.noteInits(ch, x)
	samples := p.steps%sampleEvery == compareEvery && p.disagreement == nil
	p.compare(ctx, ch, x, compares && !samples)
	if samples {
		return nil, p.sample(ctx, ch, x)
	}
	return nil, nil
}

// sample reads one of a span's segments, and rewrites its object if it is damaged. A missing object is the listing's to find.
func (p *Scrub) sample(ctx context.Context, ch *config.Channel, x *object.Index) error {
	reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	track, err := p.Own.Sample(reading, ch, x)
	switch {
	case errors.Is(err, blob.ErrNotFound):
		return nil
	case reader.NeedsRewrite(err):
		return p.rewrite(ctx, ch, x, track)
	}
	return err
}

func (p *Scrub) noteInits(ch *config.Channel, x *object.Index) {
	for track := range x.Tracks() {
		for _, digest := range x.Inits(track) {
			name, by := outcome.InitName{Track: track, Digest: digest}, ch.First
			if x.Names(track, digest) {
				by = x.From
			}
			p.inits[name] = neededInit{max(p.inits[name].by, by)}
		}
	}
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
