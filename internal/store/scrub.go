package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Held is a copy on this store's disk. Its Channel is nil if that has left the cluster file.
type Held struct {
	Ref
	Copy
	Suspect bool
	track   *slots.Track
}

func held(t *slots.Track, n timeline.Slot, c Copy) Held {
	return Held{Ref: t.Ref(n), Copy: c, track: t}
}

func (h Held) suspect() slots.Suspect {
	return slots.Suspect{Place: slots.Place{Track: h.track, Slot: h.Slot}, Copy: h.Copy}
}

// scrub is the search for bad copies among those that two archives do not have yet.
type scrub struct {
	scarce, ample pass
	credit, extra int64 // bytes: for any copy, and for scarce ones only
	hurryUntil    time.Duration
}

// alarm starts the passes again at once and in a hurry, unless they are in one.
func (c *scrub) alarm(now time.Duration) {
	if now >= c.hurryUntil {
		c.scarce, c.ample = pass{}, pass{}
	}
	c.hurryUntil = now + policy.HurryFor
}

// pass is a walk through every track's ledger.
type pass struct {
	channel, track int
	slot           timeline.Slot
	nextAt         time.Duration // when the next may start; 0 before the first
}

// ToScrub returns the next copies to read back from the disk. The host reports suspects with Intact or Garbled,
// and other copies that are bad with Unreadable.
// Suspects come first, and then those that are not known to be at all three sites, since one more loss would be the last.
func (s *Store) ToScrub(now timeline.Instant) (batch []Held) {
	if s.clock.Advance(now); !s.self.Started() {
		return nil
	}
	c := &s.scrub
	speed := 1
	if s.clock.Now.Mono < c.hurryUntil {
		speed = policy.Hurry
	}
	c.credit = min(c.credit, 0) + int64(speed)*policy.ScrubBytes
	batch = s.suspectsToTry(speed*policy.ScrubCopies/2, c.credit/2)
	for _, h := range batch {
		c.credit -= int64(h.Size)
	}
	// Scarce copies are read as fast as they are made, or most would be archived or lost before their turn.
	c.extra = min(c.extra, 0) + max(int64(float64(s.fetches.liveRate)*policy.ScrubEvery.Seconds())-policy.ScrubBytes, 0)
	batch = s.walk(&c.scarce, policy.ScarcePassEvery, speed, &c.extra, batch)
	batch = s.walk(&c.scarce, policy.ScarcePassEvery, speed, &c.credit, batch)
	return s.walk(&c.ample, policy.AmplePassEvery, speed, &c.credit, batch)
}

// walk adds copies of a pass's kind to the batch until that is full, or the pass is over.
func (s *Store) walk(p *pass, every time.Duration, speed int, credit *int64, batch []Held) []Held {
	c := &s.scrub
	for effort := 0; effort < speed*policy.ScrubEffort && len(batch) < speed*policy.ScrubCopies && *credit > 0; effort++ {
		if p.nextAt == 0 || p.channel >= len(s.channelList) {
			if s.clock.Now.Mono < p.nextAt {
				break
			}
			*p = pass{nextAt: s.clock.Now.Mono + every}
			continue
		}
		ch := s.channelList[p.channel]
		if !ch.Active() || p.track >= len(ch.tracks) {
			p.channel, p.track, p.slot = p.channel+1, 0, 0
			continue
		}
		t := ch.tracks[p.track]
		from := p.slot
		if p == &c.scarce || speed == 1 {
			from = max(from, ch.retention.ArchivedBelow()) // only a suspect disk is worth reading all through
		}
		i := t.Ledger().Search(from)
		if i == len(t.Ledger()) {
			p.track, p.slot = p.track+1, 0
			continue
		}
		e := &t.Ledger()[i]
		ample := e.From < ch.retention.ArchivedBelow() || t.SafeElsewhere(e.From, &e.Val)
		if p.slot = e.To; e.Val.Held() && ample == (p == &c.ample) {
			batch = append(batch, held(t.Track, e.From, e.Val.Copy()))
			*credit -= int64(e.Val.Size)
		}
	}
	return batch
}
