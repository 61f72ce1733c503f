package evidence

import (
	"cmp"
	"math"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// lately is after how many segments a slot's comparison is closed.
const lately = 2

// Book is one store's evidence for one channel. It is in memory only, and the zero value is empty.
type Book struct {
	tracks   []track
	spells   []Spell
	pictures likeness
}

type track struct {
	slots   span.Map[Set]
	latest  Set
	heard   [outcome.Sites]timeline.Slot // the slot of each of those, or the track's first here
	closed  timeline.Slot                // comparisons below it have been counted
	likened timeline.Slot                // those below it have also been looked at since the last site's evidence came

	losses      uint8
	otherStream bool
	sound       likeness
}

// Key names one track's slot.
type Key struct {
	Track int
	Slot  timeline.Slot
}

// At returns what is known of a slot, or nil.
func (b *Book) At(k Key) *Set {
	if k.Track >= len(b.tracks) {
		return nil
	}
	known := b.tracks[k.Track].slots.At(k.Slot)
	if known == nil {
		return nil
	}
	return &known.Val
}

// Of returns what is known of one site's copy.
func (b *Book) Of(k Key, site outcome.Site) outcome.Evidence {
	set := b.At(k)
	if set == nil {
		return outcome.Evidence{}
	}
	return set[site]
}

// WithHistory adds how this site has fared on a track to what its encoder says.
func (b *Book) WithHistory(index int, e outcome.Evidence) outcome.Evidence {
	e.OtherProgramme = b.pictures.other
	if index < len(b.tracks) {
		t := &b.tracks[index]
		e.Losses, e.OtherStream, e.OtherProgramme = t.losses, t.otherStream, b.pictures.other || t.sound.other
	}
	return e
}

// Put records a site's evidence, and reports whether it is news.
func (b *Book) Put(k Key, site outcome.Site, e outcome.Evidence) bool {
	set := b.At(k)
	if !e.Stated() || set != nil && set[site] == e {
		return false
	}
	for len(b.tracks) <= k.Track {
		b.tracks = append(b.tracks, track{heard: [...]timeline.Slot{k.Slot, k.Slot, k.Slot}})
	}
	t := &b.tracks[k.Track]
	if set == nil {
		t.slots.Set(k.Slot, k.Slot+1, Set{})
		set = b.At(k)
	}
	set[site] = e
	if k.Slot >= t.heard[site] {
		t.latest[site], t.heard[site] = e, k.Slot
	}
	return true
}

// Case returns a slot's, or nil if no site has stated evidence for it. perSegment is how many slots a segment has.
func (b *Book) Case(k Key, active uint8, perSegment int64) *Case {
	set := b.At(k)
	if set == nil {
		return nil
	}
	t := &b.tracks[k.Track]
	c := &Case{Set: *set, Ranking: Rank(*set, active), Active: active}
	b.nameRecodings(c, k.Slot, perSegment)
	// After a break in every site's input, each is expected as it was before the break.
	// One that trails by more than live may is expected no longer.
	c.Opens = t.slots.At(k.Slot-1) == nil
	last := k.Slot - 1
	if i := t.slots.Search(k.Slot); i > 0 {
		last = t.slots[i-1].From
	}
	for site := range outcome.Site(outcome.Sites) {
		if t.heard[site] > last-outcome.PauseSlots*perSegment {
			c.Expected, c.Latest[site] = c.Expected.With(site), t.latest[site]
		}
	}
	return c
}

// Scene is what a Book needs to know of its channel to close comparisons.
type Scene struct {
	Me           outcome.Site
	Now          timeline.Slot
	KeepFrom     timeline.Slot // earlier slots are forgotten
	PerSegment   int64
	Milliseconds int64 // in a slot
	Fate         func(Key) Fate
}

// Fate is what has become of a track's slot.
type Fate struct {
	Active  uint8
	Decided bool
	Chosen  bool // this site's encoder made what is published
}

// Close counts, in order, the slots of which nothing more is expected. It returns in how many this site's copy lost.
func (b *Book) Close(sc Scene) (lost int64) {
	for i := range b.tracks {
		t := &b.tracks[i]
		for _, known := range t.slots[t.slots.Search(t.closed):] {
			k := Key{i, known.From}
			fate := sc.Fate(k)
			allStated := known.Val[0].Stated() && known.Val[1].Stated() && known.Val[2].Stated()
			finished := allStated && fate.Decided || k.Slot < sc.Now-lately*sc.PerSegment
			if !finished {
				break
			}
			t.closed = k.Slot + 1
			if b.count(k, fate, &sc) {
				lost++
			}
		}
		b.likenClosed(t, &sc)
		t.slots = t.slots[t.slots.Search(min(sc.KeepFrom, t.closed)):]
	}
	return lost
}

func (b *Book) count(k Key, fate Fate, sc *Scene) (lost bool) {
	t, c := &b.tracks[k.Track], b.Case(k, fate.Active, sc.PerSegment)
	best, stated := c.best()
	own, place := c.Set[sc.Me], c.Ranking[sc.Me]
	if !markedlyMore(sc.Milliseconds, best.Blank()) {
		b.note(Blank, blankReason(best), k, sc.PerSegment)
	}
	if fate.Chosen && isInactive(own, fate.Active) {
		b.note(Filled, InactiveInput, k, sc.PerSegment)
	}
	if !own.Stated() || stated < 2 {
		return false
	}
	peer, third := sc.Me.Others()
	b.liken(t, k.Slot, &c.Set, sc)
	if own.SamePayload(c.Set[peer]) || own.SamePayload(c.Set[third]) {
		t.otherStream = false
	} else if place.Reason == Outvoted && own.Size >= best.Size {
		t.otherStream = true
	}
	if place.Level == 0 {
		t.losses = 0
		return false
	}
	t.losses = min(t.losses, math.MaxUint8-1) + 1
	if b.losesHarmlessly(c, k.Slot, sc) {
		b.note(Differs, Recoded, k, sc.PerSegment)
	} else {
		b.note(Lost, place.Reason, k, sc.PerSegment)
	}
	return true
}

// liken counts whether this site had the others' programme in slot n.
func (b *Book) liken(t *track, n timeline.Slot, set *Set, sc *Scene) {
	own, history := set[sc.Me], &t.sound
	if isOfPictures(own) {
		history = &b.pictures
	}
	peer, third := sc.Me.Others()
	history.compare(n, sc.Milliseconds, own, set[peer], set[third])
}

// likenClosed does so for slots that were closed before all evidence had come. Otherwise a site would never learn
// that it has another programme, or the right one again, while the others lag.
func (b *Book) likenClosed(t *track, sc *Scene) {
	for _, known := range t.slots[t.slots.Search(t.likened):] {
		if known.From >= t.closed || known.From > slices.Min(t.heard[:]) {
			return
		}
		b.liken(t, known.From, &known.Val, sc)
		t.likened = known.From + 1
	}
}

// Forget drops what is known of those among a track's slots [from, to) that have been counted.
func (b *Book) Forget(track int, from, to timeline.Slot) {
	if track < len(b.tracks) {
		t := &b.tracks[track]
		t.slots.Delete(from, min(to, t.closed))
	}
}

// Knows reports whether the book has evidence of any slot of a track.
func (b *Book) Knows(track int) bool { return track < len(b.tracks) && len(b.tracks[track].slots) > 0 }

// IsEmpty reports whether it has never been given any evidence.
func (b *Book) IsEmpty() bool { return len(b.tracks) == 0 }

// Made returns each site's evidence of the first track of slot n of which it has stated any, and whether any two copies
// differ in provenance. One site's may, if its encoder has restarted between them.
func (b *Book) Made(n timeline.Slot) (made Set, mixed bool) {
	var first outcome.Provenance
	for track := range b.tracks {
		set := b.At(Key{track, n})
		if set == nil {
			continue
		}
		for site, e := range set {
			first = cmp.Or(first, e.Provenance())
			mixed = mixed || !first.GoesWith(e.Provenance())
			if !made[site].Stated() {
				made[site] = e
			}
		}
	}
	return made, mixed
}
