package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// suspect is a copy that could not be read. A failed read is no proof that it is lost, so its files
// stay until another copy is durable here or none is needed, and the scrub keeps trying it. Meanwhile
// the store acts as if it lacked the copy: it does not serve it or vouch for it, and fetches it again.
// The undecided copies that the low watermark has passed wait here too, until the archives are known to hold their slots.
type suspect struct {
	place
	Copy
}

// suspects is a set with a repeatable order.
type suspects struct {
	known map[suspect]bool
	queue []suspect               // the next to be tried is first
	since map[place]time.Duration // when each slot's first was found, in running time
	// garbled has the slots of those that the device gives as other bytes. They are kept and tried like the rest.
	garbled map[place]bool
}

func (all *suspects) add(c suspect) (isNew bool) {
	if all.known[c] {
		return false
	}
	all.known[c], all.queue = true, append(all.queue, c)
	if _, known := all.since[c.place]; !known {
		all.since[c.place] = c.t.ch.s.running()
	}
	return true
}

func (s *Store) suspect(c suspect) {
	if s.disk.suspects.add(c) {
		c.t.retain(c.slot, c.Copy)
		s.commits.next.records = c.appendRecord(s.commits.next.records)
	}
}

// dropSuspects lets go of a channel's, when its slots come to mean other times.
func (ch *channel) dropSuspects() {
	all := &ch.s.disk.suspects
	all.queue = slices.DeleteFunc(all.queue, func(c suspect) bool {
		if c.t.ch == ch {
			c.drop()
		}
		return c.t.ch == ch
	})
}

// drop frees a suspect that is leaving the queue.
func (c suspect) drop() {
	s := c.t.ch.s
	delete(s.disk.suspects.known, c)
	delete(s.disk.suspects.since, c.place)
	delete(s.disk.suspects.garbled, c.place)
	s.free(c.Copy)
}

// Corrupt says that a copy from Lookup failed its check, or could not be read.
func (s *Store) Corrupt(ref Ref, c Copy, now timeline.Instant) {
	if t, _ := s.trackOf(ref.Channel, ref.Track); t != nil {
		s.Unreadable(place{t, ref.Slot}.held(c), now)
	}
}

// Unreadable says the same of a copy from ToScrub or ToMove. It is no news of one that has been moved or freed since.
func (s *Store) Unreadable(h Held, now timeline.Instant) (isNews bool) {
	s.advance(now)
	t, n, c := h.place.t, h.Slot, h.Copy
	if !h.place.holds(c) {
		return false
	}
	s.counters.Corrupt++
	s.scrub.alarm(s.now.Mono)
	s.suspect(suspect{h.place, c})
	s.free(c)
	if _, isLate := h.place.lateCopy(); isLate {
		h.place.carryOut(s.late.Unreadable(h.place.lateKey()))
		return true
	}
	if r := t.open.At(n); r != nil {
		_ = slices.DeleteFunc(r.Val.copies[:], func(held Copy) bool { return held == c }) // shifts and clears in place
		r.Val.own = ownShort
		t.saveRange(r)
		return true
	}
	e := t.ledger.At(n).Val
	e.held, e.at = false, Location{}
	t.put(n, n+1, e)
	t.queueRepair(n)
	return true
}

// Intact says that a suspect has passed its check.
func (s *Store) Intact(h Held, now timeline.Instant) {
	s.advance(now)
	t := h.place.t
	playable := t.ledger.At(h.Slot) != nil || t.inits.find(h.Init) != nil
	if s.disk.suspects.known[suspect{h.place, h.Copy}] && t.ch.active() && playable {
		t.keep(h.Slot, h.Copy, false)
	}
}

// Garbled says that a suspect was read, and failed its check.
func (s *Store) Garbled(h Held, now timeline.Instant) {
	if s.advance(now); s.disk.suspects.known[suspect{h.place, h.Copy}] {
		s.disk.suspects.garbled[h.place] = true
	}
}

// mayRecover reports whether an undecided slot has a suspect that is still worth waiting for. Its site
// then does not say "no copy": it is treated as a site that has the bytes and cannot be reached.
func (t *track) mayRecover(n timeline.Slot) bool {
	s := t.ch.s
	since, isSuspect := s.disk.suspects.since[place{t, n}]
	if !isSuspect || s.disk.suspects.garbled[place{t, n}] && s.ranSince(since) >= policy.GarbledFor {
		return false
	}
	return s.ranSince(since) < s.cluster.WaitForSite
}

// needless reports whether there is proof that the copy may go.
func (c suspect) needless() bool {
	ch := c.t.ch
	if key := c.lateKey(); ch.s.late.Knows(key) {
		return !ch.s.late.Misses(key, c.Value)
	}
	if sp := c.t.ledger.At(c.slot); sp != nil {
		spare := ch.s.disk.shedding.step >= inTwoArchives && ch.inTwoArchives(c.slot)
		return sp.Val.held || sp.Val.Value != c.Value || spare || ch.expired(c.slot)
	}
	if r := c.t.open.At(c.slot); r != nil {
		return slices.ContainsFunc(r.Val.copies[:], func(held Copy) bool { return held.Value == c.Value })
	}
	return c.slot < min(ch.lowWatermark.Below, ch.recordedBelow())
}

// stray reports whether the copy's slot is below the low watermark. It is then kept only for want of proof, and is not tried.
func (c suspect) stray() bool { return c.slot < c.t.ch.lowWatermark.Below && !c.isGap() }

// strayOf finds a stray by its digest.
func (s *Store) strayOf(ref Ref, want outcome.Digest) (Copy, bool) {
	t, _ := s.trackOf(ref.Channel, ref.Track)
	p := place{t, ref.Slot}
	if _, known := s.disk.suspects.since[p]; known {
		for _, c := range s.disk.suspects.queue {
			if c.place == p && c.stray() && c.Digest == want {
				return c.Copy, true
			}
		}
	}
	return Copy{}, false
}

// suspectsToTry frees the suspects that are needless, and returns the next of the rest, within limits.
func (s *Store) suspectsToTry(copies int, bytes int64) (batch []Held) {
	all := &s.disk.suspects
	for range min(len(all.queue), policy.ScrubEffort) {
		if len(batch) >= copies || bytes <= 0 {
			break
		}
		c := all.queue[0]
		if all.queue = all.queue[1:]; c.needless() {
			c.drop() // this needs no record: after a restart it is found needless again
			continue
		}
		if all.queue = append(all.queue, c); c.t.ch.active() && !c.stray() {
			h := c.held(c.Copy)
			h.Suspect = true
			batch, bytes = append(batch, h), bytes-int64(c.Size)
		}
	}
	return batch
}
