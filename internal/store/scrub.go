package store

import (
	"time"

	"lockstep/internal/timeline"
)

// ScrubEvery is how often the host calls ToScrub.
const ScrubEvery = 250 * time.Millisecond

const (
	// One call of ToScrub returns so many copies and bytes, and looks at so many entries, at most.
	// A copy that goes over the bytes is paid for by the next calls.
	scrubCopies, scrubBytes, scrubEffort = 64, 2 << 20, 4096
	// A pass over the copies that may be at two sites only starts so often at most, and one over the rest.
	scarcePassEvery, amplePassEvery = 5 * time.Second, 30 * time.Second
	// Damage seldom comes alone, so for hurryFor after any is found those limits are hurry times higher.
	hurry, hurryFor = 32, 30 * time.Second
)

// Held is a decided segment on this store's disk.
type Held struct {
	Ref
	Copy
}

// scrub is the search for bad copies among those that two archives do not have yet.
type scrub struct {
	scarce, ample pass
	credit        int64 // bytes
	hurryUntil    time.Duration
}

// alarm starts the passes again at once and in a hurry, unless they are in one.
func (c *scrub) alarm(now time.Duration) {
	if now >= c.hurryUntil {
		c.scarce, c.ample = pass{}, pass{}
	}
	c.hurryUntil = now + hurryFor
}

// pass is a walk through every track's ledger.
type pass struct {
	channel, track int
	slot           timeline.Slot
	nextAt         time.Duration // when the next may start; 0 before the first
}

// ToScrub returns the next copies to read back from the disk. The host reports bad ones with Corrupt.
// Those that are not known to be at all three sites come first, since one more loss would be the last.
func (s *Store) ToScrub(now timeline.Instant) (batch []Held) {
	if s.advance(now); !s.started() {
		return nil
	}
	c := &s.scrub
	speed := 1
	if s.now.Mono < c.hurryUntil {
		speed = hurry
	}
	c.credit = min(c.credit, 0) + int64(speed)*scrubBytes
	batch = s.walk(&c.scarce, scarcePassEvery, speed, batch)
	return s.walk(&c.ample, amplePassEvery, speed, batch)
}

// walk adds copies of a pass's kind to the batch until that is full, or the pass is over.
func (s *Store) walk(p *pass, every time.Duration, speed int, batch []Held) []Held {
	c := &s.scrub
	for effort := 0; effort < speed*scrubEffort && len(batch) < speed*scrubCopies && c.credit > 0; effort++ {
		if p.nextAt == 0 || p.channel >= len(s.channelList) {
			if s.now.Mono < p.nextAt {
				break
			}
			*p = pass{nextAt: s.now.Mono + every}
			continue
		}
		ch := s.channelList[p.channel]
		if !ch.active() || p.track >= len(ch.tracks) {
			p.channel, p.track, p.slot = p.channel+1, 0, 0
			continue
		}
		t := ch.tracks[p.track]
		from := p.slot
		if p == &c.scarce || speed == 1 {
			from = max(from, ch.archivedBelow()) // only a suspect disk is worth reading all through
		}
		i := t.ledger.Search(from)
		if i == len(t.ledger) {
			p.track, p.slot = p.track+1, 0
			continue
		}
		e := &t.ledger[i]
		ample := e.From < ch.archivedBelow() || t.safeElsewhere(&e.Val)
		if p.slot = e.To; e.Val.held && ample == (p == &c.ample) {
			batch = append(batch, Held{Ref{ch.cfg, p.track, e.From}, Copy{e.Val.Value, e.Val.at}})
			c.credit -= int64(e.Val.Size)
		}
	}
	return batch
}
