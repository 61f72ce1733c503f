package slots

import (
	"maps"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/statelog"
)

// A file on disk is deleted once nothing refers to it. Book.Media counts the copies in each media file, and ledgerFiles the outcomes in each ledger.

// Retain keeps the files of a copy of slot n until a matching call of Free.
func (t *Track) Retain(n timeline.Slot, c Copy) {
	t.Channel.Media.Retain(Place{t, n}, c.At, c.Size, t.Channel.Clock.Now.Mono)
}

// Free lets go of a copy once the record that drops it is durable.
func (b *Book) Free(c Copy) {
	b.Media.Free(c.At, c.Size)
	b.Commits.FreeAfterSync(c.At)
}

type ledgerFiles struct {
	slots    map[uint32]int64 // whose latest record is in each file
	recorded map[uint32]int64 // the records that each was given
}

func (f *ledgerFiles) count(file uint32, slots int64) {
	if f.slots == nil {
		f.slots = map[uint32]int64{}
	}
	left := f.slots[file] + slots
	if left != 0 {
		f.slots[file] = left
	} else {
		delete(f.slots, file)
	}
}

func (f *ledgerFiles) noteRecord(file uint32) {
	if f.recorded == nil {
		f.recorded = map[uint32]int64{}
	}
	f.recorded[file]++
}

// CloseLedger returns the ledger file of a checkpoint. It names its entries' timelines, for a disk that loses its snapshot.
func (b *Book) CloseLedger() *statelog.Draft {
	var record []byte
	for _, ch := range b.channels {
		if slices.ContainsFunc(ch.Tracks, func(t *Track) bool { return len(t.ledger) > 0 }) {
			record = ch.AppendRecord(record[:0], FingerprintRecord, ch.CodeFingerprint)
			b.Commits.KeepInLedger(record)
		}
	}
	return b.Commits.CloseLedger(slices.Sorted(maps.Keys(b.ledgers.slots)))
}

// SparseLedgers is the numbers of ledger files that are nearly unused. A checkpoint empties them. Otherwise the few outcomes
// of a channel that has ended or is stuck would keep every other channel's on the disk.
type SparseLedgers []uint32

// SparseLedgers returns those that are so now.
func (b *Book) SparseLedgers() (sparse SparseLedgers) {
	f := &b.ledgers
	for number, records := range f.recorded {
		if slots := f.slots[number]; slots == 0 {
			delete(f.recorded, number)
		} else if slots <= records/8 && number != b.Commits.LedgerNumber {
			sparse = append(sparse, number)
		}
	}
	return sparse
}

// EmptyLedgers records again what the channel has in those files, and returns about how many bytes it has touched.
func (ch *Channel) EmptyLedgers(sparse SparseLedgers) (effort int) {
	const cacheLine = 64
	if len(sparse) == 0 {
		return 0
	}
	before := len(ch.Commits.Records)
	for _, t := range ch.Tracks {
		for i := range t.ledger {
			if e := &t.ledger[i]; slices.Contains(sparse, e.Val.File) {
				t.put(e.From, e.To, e.Val)
			}
		}
		effort += cacheLine * len(t.ledger)
	}
	return effort + len(ch.Commits.Records) - before
}
