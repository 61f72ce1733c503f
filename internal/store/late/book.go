// Package late keeps track of the late copies that a store has, until the archives have them.
//
// A gap is final for every manifest. But its media may still reach a store, or may have been at one site when time won. Stores
// need not agree on such copies. Each offers its own to a second site (second.go) and to the archives, which keep every
// site's, and clips choose among those. A slot of a track goes through these states:
//
//	doubted  it is on disk, and waits to see whether its encoder's clock is slow (pace.go)
//	held     it is on disk, or lent from memory, and is offered to every archive (archives.go)
//	done     two archives have it, or none has a use for it, and its bytes are freed
//
// A Book is a state machine. It owns its state, reads no clock and does no I/O. Each call is given what the store knows
// of the slot, as a Scene, and returns Actions.
package late

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lockstep/internal/base/minheap"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// MaxSlots is how many slots a Book knows at once, counting each track. Each takes about 400 bytes of memory.
const MaxSlots = 1 << 16

// Key names one slot of one track.
type Key struct {
	Channel uint64
	Track   uint8
	Slot    timeline.Slot
}

// Copy is a complete segment on this store's disk.
type Copy struct {
	outcome.Value
	At medialog.Location
}

// Origin is what is known of where a copy has come from.
type Origin struct {
	Maker   outcome.SiteSet // the site whose encoder made it; none if it was fetched from a store that did not say
	Flawed  bool            // see outcome.Flaws
	Verdict Verdict         // on its encoder's clock
	// Unsure says that the store cannot tell whether the slot is a gap. The archives can.
	Unsure bool
	// Second says that the store holds it for another site's.
	Second bool
	Upload wire.LateUpload // of one that was doubted
}

// outranks reports whether a copy is worth keeping in place of another of the same slot.
func (o Origin) outranks(other Origin) bool {
	if o.Verdict != other.Verdict {
		return o.Verdict < other.Verdict
	}
	if o.Flawed != other.Flawed {
		return other.Flawed
	}
	return other.Second && !o.Second // each site then has its own
}

// Scene is what the store knows of a slot just now.
type Scene struct {
	Now      time.Duration // running time
	Verdict  Verdict       // on its copy, if that is doubted
	IsLent   bool          // the store has a copy in memory
	Patience time.Duration // how long a copy that has gone may take to turn up again
}

// Actions is what the store must do after a call. Its freed bytes may go only once its records are durable.
type Actions struct {
	Save         []Record
	Retain, Free []Copy
}

// Book is a store's late copies. The zero Book is empty.
type Book struct {
	channels map[uint64]*channel
	names    map[uint64]string // of all the store's channels, by which packagers look up one that has left its plan
	count    int
	counts   Counts
	lostAt   time.Duration
	archives map[string]uint64 // the id by which each region last asked
	visits   minheap.Heap[visit]
	heard    heardUploads
}

// channel exists while it has entries.
type channel struct {
	entries  []*entry  // by slot and track
	upToDate []Archive // those that were found to have answered for every copy, since a slot last changed
}

// entry is one slot. It holds one copy at most.
type entry struct {
	Key
	state
	answers []answer
	// These are not saved, so after a start another site is asked again.
	asks     int
	partner  string // the store of another site that has the slot too
	isOrphan bool   // it has had one, which is lost

	changedAt  time.Duration
	hasVisitor bool // Book.visits has it
}

// state is the part of an entry that is saved.
type state struct {
	Origin
	copy Copy
	held bool // the copy is retained on disk
	lent bool // it is in memory alone, or was before the start
	done bool
}

type visit struct {
	at time.Duration
	Key
}

func (v visit) Before(other visit) bool { return v.at < other.at }

func (ch *channel) search(key Key) (int, bool) {
	return slices.BinarySearchFunc(ch.entries, key, func(e *entry, key Key) int {
		return cmp.Or(cmp.Compare(e.Slot, key.Slot), cmp.Compare(e.Track, key.Track))
	})
}

func (b *Book) find(key Key) *entry {
	ch := b.channels[key.Channel]
	if ch == nil {
		return nil
	}
	i, found := ch.search(key)
	if !found {
		return nil
	}
	return ch.entries[i]
}

// channelIDs returns them in a repeatable order.
func (b *Book) channelIDs() []uint64 { return slices.Sorted(maps.Keys(b.channels)) }

func (b *Book) findOrAdd(key Key) *entry {
	if b.channels == nil {
		b.channels = map[uint64]*channel{}
	}
	if b.channels[key.Channel] == nil {
		b.channels[key.Channel] = new(channel)
	}
	ch := b.channels[key.Channel]
	at, found := ch.search(key)
	if !found {
		ch.entries = slices.Insert(ch.entries, at, &entry{Key: key})
		b.count++
	}
	return ch.entries[at]
}

func (b *Book) forget(e *entry) {
	ch := b.channels[e.Channel]
	at, _ := ch.search(e.Key)
	b.counts.add(e.state, -1)
	b.count--
	if ch.entries = slices.Delete(ch.entries, at, at+1); len(ch.entries) == 0 {
		delete(b.channels, e.Channel)
	}
}

// set is the only way in which an entry's state changes.
func (b *Book) set(e *entry, next state, now time.Duration) (do Actions) {
	if e.held && (!next.held || next.copy != e.copy) {
		do.Free = []Copy{e.copy}
	}
	if next.held && (!e.held || next.copy != e.copy) {
		do.Retain = []Copy{next.copy}
	}
	if next.copy.Value != e.copy.Value || next.Origin != e.Origin {
		e.answers, e.asks, e.partner = nil, 0, ""
	}
	b.counts.add(e.state, -1)
	b.counts.add(next, 1)
	e.state, e.changedAt, b.channels[e.Channel].upToDate = next, now, nil
	b.planVisit(e, now)
	do.Save = []Record{e.record()}
	return do
}

// Knows reports whether the Book has a slot that is known to be a gap.
func (b *Book) Knows(key Key) bool {
	e := b.find(key)
	return e != nil && !e.Unsure
}

// KnowsChannel reports whether the Book has any slot of a channel.
func (b *Book) KnowsChannel(id uint64) bool { return b.channels[id] != nil }

// Name gives the Book a channel's name.
func (b *Book) Name(id uint64, name string) Actions {
	if b.names[id] == name {
		return Actions{}
	}
	if b.names == nil {
		b.names = map[uint64]string{}
	}
	b.names[id] = name
	return Actions{Save: []Record{b.nameRecord(id)}}
}

// NameOf returns that name. It is "" for a channel that left the plan under an earlier release.
func (b *Book) NameOf(id uint64) string { return b.names[id] }

// ForgetName follows the store's dropping of a channel.
func (b *Book) ForgetName(id uint64) { delete(b.names, id) }

// Held returns a slot's copy on disk, if there is one.
func (b *Book) Held(key Key) (Copy, bool) {
	e := b.find(key)
	if e == nil || !e.held {
		return Copy{}, false
	}
	return e.copy, true
}

// EachHeld visits every such copy of one channel.
func (b *Book) EachHeld(id uint64, visit func(Key, Copy)) {
	if ch := b.channels[id]; ch != nil {
		for _, e := range ch.entries {
			if e.held {
				visit(e.Key, e.copy)
			}
		}
	}
}

// Awaits reports whether no copy of a gap is on this disk, or has gone from there to the archives.
func (b *Book) Awaits(key Key) bool { return !b.find(key).isSafe() }

func (e *entry) isSafe() bool { return e != nil && (e.held || e.done) }

// Lacks is Awaits, or else reports whether a better copy could come, or one of this site's own.
func (b *Book) Lacks(key Key) bool {
	e := b.find(key)
	return !e.isSafe() || e.Flawed || e.Verdict != Genuine || e.Second
}

// Len returns how many slots the Book knows.
func (b *Book) Len() int { return b.count }

// HasRoom reports whether a copy of a slot could be taken.
func (b *Book) HasRoom(key Key) bool { return b.count < MaxSlots || b.find(key) != nil }

// Take is given a durable copy, and retains it unless the slot has as good a one. An upload that began while there
// was room is taken even if there is none now, since its encoder is told that it is on disk.
func (b *Book) Take(key Key, c Copy, origin Origin, now time.Duration) Actions {
	if b.Covers(key, origin) {
		return Actions{}
	}
	return b.set(b.findOrAdd(key), state{Origin: origin, copy: c, held: true}, now)
}

// Lend offers the archives a copy that is in memory alone. Its record lets the next run count its loss.
func (b *Book) Lend(key Key, v outcome.Value, origin Origin, now time.Duration) Actions {
	if !b.Awaits(key) {
		return Actions{}
	}
	return b.set(b.findOrAdd(key), state{Origin: origin, copy: Copy{Value: v}, lent: true}, now)
}

// Moved says that a slot's copy now lies at another place. The caller accounts for the two places itself.
func (b *Book) Moved(key Key, to medialog.Location) Actions {
	e := b.find(key)
	e.copy.At = to
	return Actions{Save: []Record{e.record()}}
}

// Unreadable says that a slot's copy has failed a read, and that the caller has freed it.
func (b *Book) Unreadable(key Key, now time.Duration) Actions {
	e := b.find(key)
	return Actions{Save: b.set(e, state{Origin: e.Origin, copy: Copy{Value: e.copy.Value}}, now).Save}
}

// Misses reports whether a slot has had a copy, which has gone before the archives had it.
func (b *Book) Misses(key Key) bool {
	e := b.find(key)
	return e != nil && !e.isSafe()
}

// Regain takes back a copy that the slot Misses, which has been read again.
func (b *Book) Regain(key Key, c Copy, now time.Duration) Actions {
	return b.Take(key, c, b.find(key).Origin, now)
}

// planVisit sees that an entry is looked at again, unless it only waits for the archives.
func (b *Book) planVisit(e *entry, now time.Duration) {
	wait := policy.LateRecheck
	if e.needsPartner() && e.Verdict != Doubted {
		wait *= time.Duration(min(1+e.asks/asksPerPeer, maxAskRounds))
	}
	if e.done {
		wait = max(wait, e.changedAt+policy.LateLinger-now)
	}
	onlyWaits := e.held && e.Verdict != Doubted && !e.needsPartner()
	if !e.hasVisitor && !onlyWaits {
		e.hasVisitor = true
		b.visits.Push(visit{now + wait, e.Key})
	}
}

// NextDue returns a slot whose timers are due, if there is one. Visit must follow.
func (b *Book) NextDue(now time.Duration) (Key, bool) {
	for len(b.visits) > 0 && b.visits[0].at <= now {
		key := b.visits.Pop().Key
		if e := b.find(key); e != nil { // the votes log may have made an entry and then dropped it
			e.hasVisitor = false
			return key, true
		}
	}
	return Key{}, false
}

// Visit runs the timers of a slot from NextDue.
func (b *Book) Visit(key Key, scene Scene) Actions {
	e := b.find(key)
	age, isGone := scene.Now-e.changedAt, !e.isSafe() && !scene.IsLent
	if e.Second && e.Verdict == Doubted {
		scene.Verdict = b.judgeSecond(e, age >= scene.Patience)
	}
	switch {
	case e.done && age >= policy.LateLinger, isGone && age >= scene.Patience:
		if !e.done && (e.lent || !e.copy.IsGap()) {
			b.NoteLost(scene.Now)
		}
		b.forget(e)
		return Actions{Save: []Record{{kind: forgotten, Key: key}}}
	case e.Verdict == Doubted && scene.Verdict != Doubted:
		judged := e.state
		judged.Verdict = scene.Verdict
		return b.set(e, judged, scene.Now)
	}
	b.planVisit(e, scene.Now)
	return Actions{}
}
