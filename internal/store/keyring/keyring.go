// Package keyring holds a protected channel's key sets at one voter, and says when to fetch the next.
//
// Each slot's outcome names its keys through its presentation record, so regions cannot differ, whatever happens here.
// This package only makes it likely that all slots of a period name one set, and that it is at hand before they are due:
//
//   - The voters take turns, so that one asks the key server and the others hear the answer from it (requests.go).
//   - If two have asked, and were given different keys, every store keeps the same one; see entry.outranks.
//   - A slot whose period has no set takes the one before, so a dead key server stops no channel that has a key.
//     A class that this set lacks is withheld, and never takes another's key.
//
// A store never sees a key in the clear. Its host fetches and wraps them.
package keyring

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// Record is the kind of record that has one key set. The number is a released format.
const Record uint8 = 45

// maxSets bounds what a channel holds through a long pause. The oldest slots of its backlog then take a later period's set.
const maxSets = 2 * maxPeriods

// Channel is the key sets that a store has of one channel.
type Channel struct {
	*slots.Channel
	host *Host

	sets []entry // by first slot, one for each
	requesting

	timesAt      time.Duration // when askForTimes may ask again, in running time
	doubtedBelow timeline.Slot // the end of the last period for which the server has given one id two keys
}

type entry struct {
	*presentation.KeySet
	digest    outcome.Digest
	published bool // an outcome names it
}

// outranks orders the sets of one period. One that viewers may have gives way only to one that adds to it. Otherwise, more classes win.
func (e entry) outranks(other entry) bool {
	if e.addsTo(other) || other.addsTo(e) {
		return e.addsTo(other)
	}
	if e.published != other.published {
		return e.published
	}
	return cmp.Or(cmp.Compare(len(other.Keys), len(e.Keys)), bytes.Compare(e.digest[:], other.digest[:])) < 0
}

// addsTo reports whether e has all of another set's keys, and more keys or tracks. It may also know more of when they end.
func (e entry) addsTo(other entry) bool {
	lacks := func(k presentation.Key) bool {
		return !e.Has(k.Class) || !bytes.Equal(e.Of(k.Class).Wrapped, k.Wrapped)
	}
	more := cmp.Or(cmp.Compare(len(e.Keys), len(other.Keys)), cmp.Compare(e.Tracks, other.Tracks), cmp.Compare(e.timing(), other.timing()))
	return more > 0 && !slices.ContainsFunc(other.Keys, lacks)
}

// bars reports whether another period's set must go, since the two clash. Different stores may have fetched them, so
// every store must keep the same one: one that is published, or else the earlier.
func (e entry) bars(other entry) bool {
	return e.From != other.From && !other.published && (e.published || e.From < other.From) && e.clashes(other.KeySet)
}

func (e entry) clashes(set *presentation.KeySet) bool { return presentation.Clash(e.Keys, set.Keys) }

// New returns a channel that has no keys.
func New(ch *slots.Channel, host *Host) *Channel { return &Channel{Channel: ch, host: host} }

// At returns the set that this store proposes with slot n, or nil if it has none at all.
func (ch *Channel) At(n timeline.Slot) *presentation.KeySet {
	if len(ch.sets) == 0 {
		return nil
	}
	return ch.sets[ch.inForce(n)].KeySet
}

// In is At as the record of the slots [from, to) has it.
func (ch *Channel) In(from, to timeline.Slot) *presentation.KeySet {
	if len(ch.sets) == 0 {
		return nil
	}
	from = max(from, ch.Cfg.First)
	return ch.At(from).Withholding(presentation.ClassesWithin(ch.Cfg, from, max(to, from+1)))
}

// period returns the slots that are to have the same set as slot n: a presentation.KeyPeriod, cut where the source's own times say.
func (ch *Channel) period(n timeline.Slot) (from, to timeline.Slot) {
	from, to = presentation.KeyPeriod(ch.Cfg, n)
	set := ch.At(n)
	switch {
	case set == nil || set.From > n || set.From < from:
		return from, to
	case set.Until == 0:
		return set.From, to
	case set.Until <= n:
		return set.Until, to
	}
	return set.From, min(to, set.Until)
}

// kept returns the keys that go on in the period from a slot. Only a rotation changes a class's key.
func (ch *Channel) kept(from timeline.Slot) []presentation.Key {
	rotated, _ := ch.Cfg.KeyPeriod(from)
	set := ch.At(from)
	if set == nil || set.From < rotated || set.From > from || set.Until != 0 && set.Until <= from {
		return nil
	}
	return set.Keys
}

// Lacking reports whether the channel is protected and this store has no key. It then proposes nothing on the lead track.
func (ch *Channel) Lacking() bool { return len(ch.sets) == 0 && ch.Cfg.Protected() }

func (ch *Channel) find(from timeline.Slot) (int, bool) {
	return slices.BinarySearchFunc(ch.sets, from, func(e entry, n timeline.Slot) int { return cmp.Compare(e.From, n) })
}

func (ch *Channel) inForce(n timeline.Slot) int {
	i, found := ch.find(n)
	if found {
		return i
	}
	return max(i-1, 0)
}

// Take adds a set, which may be nil, unless the store has a better one for its period.
func (ch *Channel) Take(set *presentation.KeySet, published bool) {
	if set == nil || !ch.Cfg.Protected() || len(set.Issued().Keys) == 0 {
		return
	}
	set = set.Issued()
	lacked, e := ch.Lacking(), entry{set, set.Digest(), published}
	i, found := ch.find(e.From)
	if found && ch.sets[i].WrappingID == e.WrappingID && ch.sets[i].clashes(set) {
		_, end := presentation.KeyPeriod(ch.Cfg, e.From)
		ch.doubtedBelow = max(ch.doubtedBelow, end)
	}
	if !ch.add(e) {
		return
	}
	ch.Commits.Records = ch.appendEntry(ch.Commits.Records, e)
	if lacked {
		ch.Reconsider()
	}
}

func (ch *Channel) add(e entry) (changed bool) {
	barsIt := func(held entry) bool { return held.bars(e) }
	i, found := ch.find(e.From)
	switch {
	case slices.ContainsFunc(ch.sets, barsIt):
		return false
	case !found:
		ch.sets = slices.Insert(ch.sets, i, e)
	case e.outranks(ch.sets[i]):
		e.published = e.published || ch.sets[i].published // viewers may have some of its keys
		ch.sets[i] = e
	default:
		return false
	}
	ch.sets = slices.DeleteFunc(ch.sets, e.bars)
	return true
}

// prune drops the sets that no undecided slot needs. It keeps the one that is in force.
func (ch *Channel) prune() {
	for i := len(ch.sets) - 1; i > ch.inForce(ch.Slot()); i-- {
		e := ch.sets[i]
		from, _ := presentation.KeyPeriod(ch.Cfg, e.From)
		if !e.published && from != e.From && ch.sets[i-1].Until != e.From { // it was fetched for a change that has been planned anew
			ch.sets = slices.Delete(ch.sets, i, i+1)
		}
	}
	now := ch.inForce(ch.Slot())
	if now > 0 {
		ch.sets = slices.Delete(ch.sets, 0, min(now, max(ch.inForce(ch.FirstUnknown()), len(ch.sets)-maxSets)))
	}
	ch.sets = ch.sets[:min(len(ch.sets), maxSets)]
}

// Hear takes a peer's set, and answers its questions.
func (ch *Channel) Hear(p *health.Peer, m *wire.Keys) {
	ch.wrappingIDs[p.Site] = m.WrappingID
	for _, e := range ch.sets {
		if m.WantsAll || slices.Contains(m.Wants, e.From) && ch.suffices(e) {
			ch.tell(p, e)
		}
	}
	record, err := presentation.Decode(m.Set)
	if err != nil || record.Keys == nil {
		return
	}
	ch.Take(record.Keys, m.Published)
	i, found := ch.find(record.Keys.From)
	if found && ch.sets[i].digest != record.Keys.Issued().Digest() {
		ch.tell(p, ch.sets[i])
	}
}

func (ch *Channel) tell(p *health.Peer, e entry) {
	if p != nil {
		ch.Tell(p, &wire.Keys{WrappingID: ch.host.WrappingID, Set: e.Encode(), Published: e.published})
	}
}

func (ch *Channel) appendEntry(b []byte, e entry) []byte {
	coded := e.Encode()
	return ch.AppendRecord(b, Record, func(c *codec.Coder) { codeEntry(c, &coded, &e.published) })
}

func codeEntry(c *codec.Coder, coded *[]byte, published *bool) {
	codec.Bytes(c, coded)
	codec.Bool(c, published)
}

// AppendSnapshot adds a Record for each set.
func (ch *Channel) AppendSnapshot(b []byte) []byte {
	for _, e := range ch.sets {
		b = ch.appendEntry(b, e)
	}
	return b
}

// Replay reads a Record.
func (ch *Channel) Replay(c *codec.Coder) {
	var coded []byte
	var published bool
	codeEntry(c, &coded, &published)
	record, err := presentation.Decode(coded)
	c.Check(err == nil && record.Keys != nil, "a key set is broken")
	if c.Err() == nil {
		ch.add(entry{record.Keys, record.Keys.Digest(), published})
	}
}
