package retention

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/base/codec"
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
	places  []slots.Place // of the first of those
	next    int           // among those places

	departures   []*departure
	boot, serial uint64                // they make the nonces
	passedOver   map[*health.Peer]bool // they did not deliver in this step

	givenUp [steps]int64
	moved   int64
}

// place is one track's slot.
type place struct {
	ch   *Channel
	t    *slots.Track
	slot timeline.Slot
}

// in returns the slot's entry if its decided copy lies in that file, and otherwise nil.
func (p place) in(file uint32) *slots.Entry {
	e := p.t.Decided(p.slot)
	if e == nil || !e.Val.Held() || file < e.Val.Copy().At.First || file > e.Val.Copy().At.File {
		return nil
	}
	return &e.Val
}

// Shed gives up copies until what is free, or about to be, is a file more than the disk must keep. boot is random for each start.
func (d *Disk) Shed(boot uint64) {
	sh, room := &d.shedding, d.book.Room
	sh.boot = boot
	d.tendDepartures()
	if room.Spare >= 0 {
		sh.step = notShedding
		return
	}
	unused, movable := d.book.Media.Garbage(room)
	short := -room.Spare - unused - movable
	if sh.step != notShedding {
		short += room.FileSize
	}
	if short <= 0 {
		sh.step = notShedding
		return
	}
	if sh.step == handedOver && room.Urgent && d.book.Clock.RanSince(sh.beganAt) > policy.HandOver {
		sh.files, sh.departures = nil, nil // live media cannot wait for the wide area
	}
	if sh.step == notShedding || len(sh.files) == 0 && len(sh.departures) == 0 {
		if sh.step == inArchiveAndStore && d.book.Clock.RanSince(sh.beganAt) < policy.Repeat {
			return // there was too little to give up, and the next round would ask the same questions
		}
		sh.step = sh.step%inArchiveAndStore + 1
		sh.beganAt, sh.files, sh.next, sh.passedOver = d.book.Clock.Running(), slices.Sorted(maps.Keys(room.Files)), 0, map[*health.Peer]bool{}
	}
	for _, h := range sh.departures {
		short -= h.size
	}
	d.shedFiles(short)
}

// shedFiles takes the walk on until so many bytes are given up or asked about.
func (d *Disk) shedFiles(bytes int64) {
	sh, liveFrom := &d.shedding, map[*Channel]timeline.Slot{}
	for effort := 0; effort < policy.ShedEffort && bytes > 0 && len(sh.files) > 0 && len(sh.departures) < policy.MaxDepartures; effort++ {
		if sh.next == 0 {
			sh.places = slices.AppendSeq(sh.places[:0], d.book.PlacesIn(sh.files[0]))
		}
		if sh.next >= len(sh.places) {
			sh.files, sh.next = sh.files[1:], 0
			continue
		}
		at := sh.places[sh.next]
		sh.next++
		ch := d.channels[at.Track.Channel.ID]
		p := place{ch, at.Track, at.Slot}
		e := p.in(sh.files[0])
		if e == nil || ch == nil || ch.Cfg == nil {
			continue
		}
		if _, known := liveFrom[ch]; !known {
			liveFrom[ch] = ch.keptFrom()
		}
		// A redundant copy of what is archived is worth less than the live media that is about to be refused.
		mayGo := p.slot < liveFrom[ch] || sh.step >= inTwoArchives && d.book.Room.Urgent
		if size := int64(e.Size); mayGo && p.shed(e, sh.step) {
			bytes -= size
		}
	}
}

// shed gives up a copy, or starts to, if it is of the step's kind. Who else holds it is only a hint
// here, and a departure asks for their word.
func (p place) shed(e *slots.Entry, kind step) bool {
	others := e.Sites().Without(p.ch.Site)
	switch kind {
	case atTwoSites:
		return p.t.SafeElsewhere(p.slot, e) && p.depart(e, kind)
	case handedOver:
		return p.depart(e, kind)
	case inTwoArchives:
		return p.ch.inTwoArchives(p.slot) && p.giveUp(kind, 0)
	default:
		return others != 0 && p.ch.InOneArchive(p.slot) && p.depart(e, kind)
	}
}

// giveUp drops a copy's bytes, unless they are gone already, and keeps its outcome. keepers are the
// sites that have promised to keep theirs.
func (p place) giveUp(kind step, keepers outcome.SiteSet) bool {
	ch, d := p.ch, p.ch.disk
	sp := p.t.Decided(p.slot)
	if sp == nil || !sp.Val.Held() {
		return false
	}
	// A site that stays among the holders fetches the copy again when it has room.
	forGood := kind <= handedOver || kind == inTwoArchives && p.slot < ch.ExpiredBelow()
	p.t.DropBytes(p.slot, keepers, forGood)
	d.refillDue = d.refillDue || !forGood
	d.shedding.givenUp[kind]++
	if kind >= inTwoArchives && d.SaveGivenUp != nil {
		d.SaveGivenUp()
	}
	return true
}

// CodeGivenUp reads or writes how many copies have been left to archives.
func (d *Disk) CodeGivenUp(c *codec.Coder) {
	codec.Int(c, &d.shedding.givenUp[inTwoArchives])
	codec.Int(c, &d.shedding.givenUp[inArchiveAndStore])
}
