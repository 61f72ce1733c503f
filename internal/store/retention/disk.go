package retention

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/space"
)

// Record holds a channel's Recordings. The number is a released format.
const Record uint8 = 20

// Disk is what all the channels of one store share.
type Disk struct {
	// SaveGivenUp puts CodeGivenUp in the write that drops a copy.
	SaveGivenUp func()

	book     *slots.Book
	archives archives
	channels map[uint64]*Channel

	shedding   shedding
	erasure    erasure
	releasedAt time.Duration // when the host was last told which media files are needed
	refusedAt  time.Duration // when the disk last refused uploads; 0 if it has not
	refillDue  bool          // some copies that it should hold are neither held nor queued for repair

	reserve      int64
	reserveUntil time.Duration // monotonic; see Reserve
}

// NewDisk returns one with no channels.
func NewDisk(book *slots.Book) *Disk { return &Disk{book: book, channels: map[uint64]*Channel{}} }

// Add begins a channel, of whose archives nothing is known.
func (d *Disk) Add(of *slots.Channel) *Channel {
	ch := &Channel{Channel: of, Archives: d.archives.add(of.ID), disk: d, namedAt: d.book.Clock.Now.Mono, askedAt: health.Never}
	d.channels[of.ID] = ch
	return ch
}

// Of returns the channel with that id, or nil.
func (d *Disk) Of(id uint64) *Channel { return d.channels[id] }

// Remove forgets a channel.
func (d *Disk) Remove(ch *Channel) {
	delete(d.channels, ch.ID)
	d.archives.channels = slices.DeleteFunc(d.archives.channels, func(r *Recordings) bool { return r == ch.Archives })
}

// SetRoom says how full the disk is.
func (d *Disk) SetRoom(room space.Room) {
	d.book.Room = room
	if room.Refusing {
		d.refusedAt = d.book.Clock.Now.Mono
	}
}

// Roomy reports whether there is room for copies that are safe without this store.
func (d *Disk) Roomy() bool { return d.book.Room.Ample(0) }

// WantRefill says that a repair was dropped for want of room.
func (d *Disk) WantRefill() { d.refillDue = true }

// TakeRefill reports whether the store should now look through its ledger for copies to fetch again.
func (d *Disk) TakeRefill() bool {
	if !d.refillDue || !d.Roomy() {
		return false
	}
	d.refillDue = false
	return true
}

// ToRelease returns the media files that are still needed, if it is time to delete the others.
func (d *Disk) ToRelease() (inUse map[uint32]bool, due bool) {
	book, every := d.book, policy.ReleaseEvery
	if book.Room.Spare < 0 {
		every /= 10
	}
	if book.Clock.Since(d.releasedAt) < every || book.Commits.Durable().Boot == 0 || !book.Self.Started() {
		return nil, false // until it has started, its records may be older than its files
	}
	inUse, due = book.Media.InUse(book.Room)
	if due {
		d.releasedAt = book.Clock.Now.Mono
	}
	return inUse, due
}

// Needless reports whether there is proof that a suspect copy may go.
func (d *Disk) Needless(c slots.Suspect) bool {
	ch, key := d.channels[c.Track.Channel.ID], c.Track.LateKey(c.Slot)
	decided, open := c.Track.Decided(c.Slot), c.Track.Peek(c.Slot)
	switch {
	case ch.LateCopies.Misses(key):
		return false
	case ch.LateCopies.Knows(key):
		return true
	case decided != nil:
		isRedundant := d.shedding.step >= inTwoArchives && ch.inTwoArchives(c.Slot)
		return decided.Val.Held() || decided.Val.Value != c.Value || isRedundant || ch.Expired(c.Slot)
	case open != nil:
		return open.Val.Holds(c.Value)
	}
	return c.Slot < ch.LowWatermark.Below && (ch.inTwoArchives(c.Slot) || !ch.Archives.Kept().Has(c.Slot))
}

// saveArchives follows every call that may change what is known of the archives.
func (d *Disk) saveArchives() {
	for _, changed := range d.archives.takeUnsaved() {
		d.book.Commits.Records = d.channels[changed.ID].appendArchives(d.book.Commits.Records)
	}
}

func (ch *Channel) appendArchives(b []byte) []byte {
	return ch.AppendRecord(b, Record, func(c *codec.Coder) { ch.Archives.write(c, ch.LowWatermark.Below) })
}

// AppendSnapshot adds the channel's Record to b, if it needs one.
func (ch *Channel) AppendSnapshot(b []byte) []byte {
	if !ch.Archives.hasRecord() {
		return b
	}
	return ch.appendArchives(b)
}
