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
func (b *Book) CloseLedger() *statelog.Checkpoint {
	b.emptyLedgers()
	for _, ch := range b.channels {
		if slices.ContainsFunc(ch.Tracks, func(t *Track) bool { return len(t.ledger) > 0 }) {
			b.Commits.KeepInLedger(ch.AppendRecord(nil, FingerprintRecord, ch.CodeFingerprint))
		}
	}
	return b.Commits.CloseLedger(slices.Sorted(maps.Keys(b.ledgers.slots)))
}

// emptyLedgers records again what is left in ledger files that are nearly unused. Otherwise the few outcomes
// of a channel that has ended or is stuck would keep every other channel's on the disk.
func (b *Book) emptyLedgers() {
	f, sparse := &b.ledgers, map[uint32]bool{}
	for number, records := range f.recorded {
		if slots := f.slots[number]; slots == 0 {
			delete(f.recorded, number)
		} else if slots <= records/8 && number != b.Commits.LedgerNumber {
			sparse[number] = true
		}
	}
	if len(sparse) == 0 {
		return
	}
	for t := range b.AllTracks {
		for i := range t.ledger {
			if e := t.ledger[i]; sparse[e.Val.File] {
				t.put(e.From, e.To, e.Val)
			}
		}
	}
}
