package store

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// step is a kind of copy that a disk under pressure gives up. A step begins only when the one before
// has been through the whole disk, and there is still too little room. Each leaves the segment in two places,
// and after the last the disk fills until its host refuses copies.
type step uint8

const (
	notShedding       step = iota
	atTwoSites             // both other sites hold it
	handedOver             // one does, and the third takes it first
	inTwoArchives          // two archives hold it
	inArchiveAndStore      // one archive and another store hold it
	steps
)

func (s step) String() string {
	return [...]string{"", "two_sites", "handed_over", "two_archives", "archive_and_store"}[s]
}

// shedding is a walk through the media files, oldest first, so that whole files come free.
type shedding struct {
	step    step
	beganAt time.Duration // the step
	files   []uint32      // still to walk
	next    int           // in the places of the first of them

	departures []*departure
	serial     uint64
	passedOver map[*health.Peer]bool // they did not deliver in this step

	givenUp [steps]int64
	moved   int64
}

// shed gives up copies until what is free, or about to be, is a file more than the disk must keep.
func (s *Store) shed() {
	sh, room := &s.disk.shedding, s.book.Room
	s.tendDepartures()
	if room.Spare >= 0 {
		sh.step = notShedding
		return
	}
	unused, movable := s.book.Media.Garbage(room)
	short := -room.Spare - unused - movable
	if sh.step != notShedding {
		short += room.FileSize
	}
	if short <= 0 {
		sh.step = notShedding
		return
	}
	if sh.step == handedOver && room.Urgent && s.clock.RanSince(sh.beganAt) > policy.HandOver {
		sh.files, sh.departures = nil, nil // live media cannot wait for the wide area
	}
	if sh.step == notShedding || len(sh.files) == 0 && len(sh.departures) == 0 {
		if sh.step == inArchiveAndStore && s.clock.RanSince(sh.beganAt) < policy.Repeat {
			return // there was too little to give up, and the next round would ask the same questions
		}
		sh.step = sh.step%inArchiveAndStore + 1
		sh.beganAt, sh.files, sh.next, sh.passedOver = s.clock.Running(), slices.Sorted(maps.Keys(room.Files)), 0, map[*health.Peer]bool{}
	}
	for _, h := range sh.departures {
		short -= h.size
	}
	s.shedFiles(short)
}

// shedFiles takes the walk on until so many bytes are given up or asked about.
func (s *Store) shedFiles(bytes int64) {
	sh, liveFrom := &s.disk.shedding, map[*channel]timeline.Slot{}
	for effort := 0; effort < policy.ShedEffort && bytes > 0 && len(sh.files) > 0 && len(sh.departures) < policy.MaxDepartures; effort++ {
		places := s.book.Media.Slots(sh.files[0])
		if sh.next >= len(places) {
			sh.files, sh.next = sh.files[1:], 0
			continue
		}
		p := place{s.trackFor(places[sh.next].Track), places[sh.next].Slot}
		sh.next++
		if p.t == nil {
			continue
		}
		ch, e := p.t.ch, p.in(sh.files[0])
		if e == nil || ch.Cfg == nil {
			continue
		}
		if _, known := liveFrom[ch]; !known {
			liveFrom[ch] = ch.keptFrom()
		}
		// A spare copy of what is archived is worth less than the live media that is about to be refused.
		mayGo := p.slot < liveFrom[ch] || sh.step >= inTwoArchives && s.book.Room.Urgent
		if size := int64(e.Size); mayGo && p.shed(e, sh.step) {
			bytes -= size
		}
	}
}

// shed gives up a copy, or starts to, if it is of the step's kind. Who else holds it is only a hint
// here, and a departure asks for their word.
func (p place) shed(e *slots.Entry, kind step) bool {
	others := e.Sites() &^ outcome.SiteSet(0).With(p.t.ch.s.site)
	switch kind {
	case atTwoSites:
		return p.t.safeElsewhere(p.slot, e) && p.depart(e, kind)
	case handedOver:
		return p.depart(e, kind)
	case inTwoArchives:
		return p.t.ch.inTwoArchives(p.slot) && p.giveUp(kind, 0)
	default:
		return others != 0 && p.t.ch.inOneArchive(p.slot) && p.depart(e, kind)
	}
}

// giveUp drops a copy's bytes, unless they are gone already, and keeps its outcome. keepers are the
// sites that have promised to keep theirs.
func (p place) giveUp(kind step, keepers outcome.SiteSet) bool {
	ch, s := p.t.ch, p.t.ch.s
	sp := p.t.Ledger().At(p.slot)
	if sp == nil || !sp.Val.Held() {
		return false
	}
	// A site that stays among the holders fetches the copy again when it has room.
	forGood := kind <= handedOver || kind == inTwoArchives && p.slot < ch.ExpiredBelow()
	p.t.DropBytes(p.slot, keepers, forGood)
	s.disk.refillDue = s.disk.refillDue || !forGood
	s.disk.shedding.givenUp[kind]++
	return true
}
