package slots

import (
	"iter"
	"maps"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/statelog"
)

// A file on disk is deleted once nothing refers to it. Book.Media counts the copies in each media file, and ledgerFiles the outcomes in each ledger.

// Retain keeps the files of a copy of slot n until a matching call of Free.
func (t *Track) Retain(n timeline.Slot, c Copy) {
	files := &t.Channel.Media
	if !t.IsFolding() || c.At.First != c.At.File {
		files.Retain(stretch{t, n, n + 1}, c.At, c.Size, t.Channel.Clock.Now.Mono)
		return
	}
	// A backlog of small copies would otherwise take more memory in these lists than anywhere else.
	if listed := files.Slots(c.At.File); t.listedAt < len(listed) && listed[t.listedAt].track == t && listed[t.listedAt].to == n {
		listed[t.listedAt].to++
		files.RetainListed(c.At, c.Size)
		return
	}
	files.Retain(stretch{t, n, n + 1}, c.At, c.Size, t.Channel.Clock.Now.Mono)
	t.listedAt = max(len(files.Slots(c.At.File))-1, 0)
}

// stretch is a track's slots [from, to), each of which has had a copy in one media file.
type stretch struct {
	track    *Track
	from, to timeline.Slot
}

// PlacesIn yields every slot that has had a copy in a media file. See space.Files.Slots.
func (b *Book) PlacesIn(file uint32) iter.Seq[Place] {
	return func(yield func(Place) bool) {
		for _, s := range b.Media.Slots(file) {
			for n := s.from; n < s.to; n++ {
				if !yield(Place{s.track, n}) {
					return
				}
			}
		}
	}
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
func (b *Book) CloseLedger(paging *Paging) *statelog.Draft {
	var record []byte
	for _, ch := range b.channels {
		if slices.ContainsFunc(ch.Tracks, func(t *Track) bool { return len(t.ledger) > 0 }) {
			record = ch.AppendRecord(record[:0], FingerprintRecord, ch.CodeFingerprint)
			b.Commits.KeepInLedger(record)
		}
	}
	keep := slices.AppendSeq(slices.Collect(maps.Keys(b.ledgers.slots)), maps.Keys(paging.named))
	slices.Sort(keep)
	return b.Commits.CloseLedger(slices.Compact(keep))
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
