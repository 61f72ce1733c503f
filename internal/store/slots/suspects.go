package slots

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/store/policy"
)

// Suspect is a copy that could not be read. A failed read is no proof that it is lost, so its files
// stay until another copy is durable here or none is needed, and the scrub keeps trying it. Meanwhile
// the store acts as if it lacked the copy: it does not serve it or vouch for it, and fetches it again.
// The undecided copies that the low watermark has passed wait here too, until the archives are known to hold their slots.
type Suspect struct {
	Place
	Copy
}

// Suspects is a set with a repeatable order.
type Suspects struct {
	known   map[Suspect]bool
	queue   []Suspect               // the next to be tried is first
	foundAt map[Place]time.Duration // when each slot's first was found, in running time
	// garbled has the slots of those that the device gives as other bytes. They are kept and tried like the rest.
	garbled map[Place]bool
}

// All returns them, for reading.
func (all *Suspects) All() []Suspect { return all.queue }

// Has reports whether u is one.
func (all *Suspects) Has(u Suspect) bool { return all.known[u] }

// NoteGarbled says that a suspect was read, and failed its check.
func (all *Suspects) NoteGarbled(u Suspect) {
	if all.known[u] {
		all.garbled[u.Place] = true
	}
}

func (all *Suspects) add(u Suspect, now time.Duration) (isNew bool) {
	if all.known[u] {
		return false
	}
	if all.known == nil {
		all.known, all.foundAt, all.garbled = map[Suspect]bool{}, map[Place]time.Duration{}, map[Place]bool{}
	}
	all.known[u], all.queue = true, append(all.queue, u)
	if _, known := all.foundAt[u.Place]; !known {
		all.foundAt[u.Place] = now
	}
	return true
}

// Suspect makes a copy of slot n one, and retains it as such.
func (t *Track) Suspect(n timeline.Slot, c Copy) {
	ch, u := t.Channel, Suspect{Place{t, n}, c}
	if ch.Suspects.add(u, ch.Clock.Running()) {
		t.Retain(n, c)
		ch.Commits.Records = t.AppendRecord(ch.Commits.Records, SuspectRecord, u.code)
	}
}

// NextSuspect takes the first in the queue, which must have one. It frees that if it is needless, and otherwise puts it last.
func (b *Book) NextSuspect(needless func(Suspect) bool) (u Suspect, kept bool) {
	all := &b.Suspects
	u, all.queue = all.queue[0], all.queue[1:]
	if needless(u) {
		b.dropSuspect(u) // this needs no record: after a restart it is found needless again
		return u, false
	}
	all.queue = append(all.queue, u)
	return u, true
}

// dropSuspects lets go of a track's.
func (t *Track) dropSuspects() {
	t.Channel.Suspects.queue = slices.DeleteFunc(t.Channel.Suspects.queue, func(u Suspect) bool {
		if u.Track == t {
			t.Channel.dropSuspect(u)
		}
		return u.Track == t
	})
}

// dropSuspect frees one that is leaving the queue.
func (b *Book) dropSuspect(u Suspect) {
	delete(b.Suspects.known, u)
	delete(b.Suspects.foundAt, u.Place)
	delete(b.Suspects.garbled, u.Place)
	b.Free(u.Copy)
}

// MayRecover reports whether an undecided slot has a suspect that is still worth waiting for. Its site
// then does not say "no copy": it is treated as a site that has the bytes and cannot be reached.
func (t *Track) MayRecover(n timeline.Slot) bool {
	ch := t.Channel
	since, isSuspect := ch.Suspects.foundAt[Place{t, n}]
	if !isSuspect || ch.Suspects.garbled[Place{t, n}] && ch.Clock.RanSince(since) >= policy.GarbledFor {
		return false
	}
	return ch.Clock.RanSince(since) < ch.Cluster.WaitForSite
}

// Stray reports whether the copy's slot is below the low watermark. It is then kept only for want of proof, and is not tried.
func (u Suspect) Stray() bool {
	return u.Slot < u.Track.Channel.LowWatermark.Below && !u.Track.IsGap(u.Slot)
}

// StrayOf finds a stray of slot n by its digest.
func (t *Track) StrayOf(n timeline.Slot, want outcome.Digest) (Copy, bool) {
	all, p := &t.Channel.Suspects, Place{t, n}
	if _, known := all.foundAt[p]; known {
		for _, u := range all.queue {
			if u.Place == p && u.Stray() && u.Digest == want {
				return u.Copy, true
			}
		}
	}
	return Copy{}, false
}

func (u *Suspect) code(c *codec.Coder) {
	codec.Int(c, &u.Slot)
	fields.Value(c, &u.Value)
	u.At.Code(c)
	c.Check(u.Slot >= 0 && !u.IsGap(), "a suspect copy is of no segment")
}

// AppendSnapshot adds the record of each to b.
func (all *Suspects) AppendSnapshot(b []byte) []byte {
	for _, u := range all.queue {
		b = u.Track.AppendRecord(b, SuspectRecord, u.code)
	}
	return b
}

func (t *Track) replaySuspect(c *codec.Coder) {
	u := Suspect{Place: Place{Track: t}}
	u.code(c)
	if c.Err() == nil {
		t.Channel.Suspects.add(u, t.Channel.Clock.Running())
	}
}
