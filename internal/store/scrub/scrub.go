// Package scrub finds the copies that have gone bad on a store's disk, and those that a damaged votes log has lost track of.
//
// [Scrubber.Next] names the copies that the host should read back, at a pace that leaves the disk to live media. One bad copy
// raises an alarm, and for a while the search goes faster and covers the whole disk. After damage to the votes log, every
// media file is kept until all is repaired, and what can still be read of the log says where to look (damage.go).
//
// A copy that fails its check becomes a suspect of package slots, and package transfer fetches it again.
package scrub

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/slots"
)

// Scrubber is the search for bad copies among those that two archives do not have yet.
type Scrubber struct {
	book *slots.Book
	disk *retention.Disk

	scarce, ample pass
	credit, extra int64 // bytes: for any copy, and for scarce ones only
	hurryUntil    time.Duration

	salvaged map[uint64]uint64 // each channel's fingerprint, as the damaged files last gave it
}

// New returns one whose passes are yet to start.
func New(book *slots.Book, disk *retention.Disk) *Scrubber {
	return &Scrubber{book: book, disk: disk, salvaged: map[uint64]uint64{}}
}

// Alarm starts the passes again at once and in a hurry, unless they are in one.
func (s *Scrubber) Alarm() {
	now := s.book.Clock.Now.Mono
	if now >= s.hurryUntil {
		s.scarce, s.ample = pass{}, pass{}
	}
	s.hurryUntil = now + policy.HurryFor
}

// pass is a walk through every track's ledger.
type pass struct {
	channel, track int
	slot           timeline.Slot
	nextAt         time.Duration // when the next may start; 0 before the first
}

// Next returns the copies to read now, given how many bytes a second are being made.
// Suspects come first, and then those that are not known to be at all three sites, since one more loss would be the last.
func (s *Scrubber) Next(liveRate int64) (batch []slots.Held) {
	speed := 1
	if s.book.Clock.Now.Mono < s.hurryUntil {
		speed = policy.Hurry
	}
	s.credit = min(s.credit, 0) + int64(speed)*policy.ScrubBytes
	batch = s.SuspectsToTry(speed*policy.ScrubCopies/2, s.credit/2)
	for _, h := range batch {
		s.credit -= int64(h.Size)
	}
	if speed == 1 && (s.book.Clock.BacklogTime() > 0 || s.book.Self.Aside.IsSet()) {
		return batch // live slots need the time
	}
	// Scarce copies are read as fast as they are made, or most would be archived or lost before their turn.
	s.extra = min(s.extra, 0) + max(int64(float64(liveRate)*policy.ScrubEvery.Seconds())-policy.ScrubBytes, 0)
	batch = s.walk(&s.scarce, policy.ScarcePassEvery, speed, &s.extra, batch)
	batch = s.walk(&s.scarce, policy.ScarcePassEvery, speed, &s.credit, batch)
	return s.walk(&s.ample, policy.AmplePassEvery, speed, &s.credit, batch)
}

// SuspectsToTry frees the suspects that are needless, and returns the next of the rest, within limits.
func (s *Scrubber) SuspectsToTry(copies int, bytes int64) (batch []slots.Held) {
	for range min(len(s.book.Suspects.All()), policy.ScrubEffort) {
		if len(batch) >= copies || bytes <= 0 {
			break
		}
		c, kept := s.book.NextSuspect(s.disk.Needless)
		if kept && c.Track.Channel.Active() && !c.Stray() {
			h := c.Track.Held(c.Slot, c.Copy)
			h.Suspect = true
			batch, bytes = append(batch, h), bytes-int64(c.Size)
		}
	}
	return batch
}

// walk adds copies of a pass's kind to the batch until that is full, or the pass is over.
func (s *Scrubber) walk(p *pass, every time.Duration, speed int, credit *int64, batch []slots.Held) []slots.Held {
	for effort := 0; effort < speed*policy.ScrubEffort && len(batch) < speed*policy.ScrubCopies && *credit > 0; effort++ {
		if p.nextAt == 0 || p.channel >= len(s.book.Channels()) {
			if s.book.Clock.Now.Mono < p.nextAt {
				break
			}
			*p = pass{nextAt: s.book.Clock.Now.Mono + every}
			continue
		}
		ch := s.book.Channels()[p.channel]
		if !ch.Active() || p.track >= len(ch.Tracks) {
			p.channel, p.track, p.slot = p.channel+1, 0, 0
			continue
		}
		t := ch.Tracks[p.track]
		from := p.slot
		if p == &s.scarce || speed == 1 {
			from = max(from, s.disk.Of(ch.ID).ArchivedBelow()) // only a suspect disk is worth reading all through
		}
		i := t.Ledger().Search(from)
		if i == len(t.Ledger()) {
			p.track, p.slot = p.track+1, 0
			continue
		}
		e := &t.Ledger()[i]
		ample := e.From < s.disk.Of(ch.ID).ArchivedBelow() || t.SafeElsewhere(e.From, &e.Val)
		if p.slot = e.To; e.Val.Held() && ample == (p == &s.ample) {
			batch = append(batch, t.Held(e.From, e.Val.Copy()))
			*credit -= int64(e.Val.Size)
		}
	}
	return batch
}
