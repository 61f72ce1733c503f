package medialog

import (
	"cmp"
	"slices"

	"lockstep/internal/base/buffers"
	"lockstep/internal/outcome"
)

// A channel's tracks end a slot together, so their small copies lie side by side. Asking the device for one costs
// about as much as reading maxBetween more bytes does.
const maxBetween, maxTogether = 16 << 10, 512 << 10

// Wanted is one of several copies that are to be read.
type Wanted struct {
	At     Location
	Value  outcome.Value
	Into   []byte // of the Value's size
	Filled bool   // and verified
}

// start is where a small copy's bytes begin, if they lie just before their trailer.
func (w *Wanted) start() uint32 { return w.At.Offset - w.Value.Size }

// ReadTogether fills the small copies that lie close to others, with one read for each such group. It is only a
// short cut: the rest, and any that fails, are left for Read, which tells whose fault it is.
func (l *Log) ReadTogether(all []Wanted) { l.readTogether(all, l.readCached) }

// CheckTogether is the same for Check.
func (l *Log) CheckTogether(all []Wanted) { l.readTogether(all, l.readDevice) }

func (l *Log) readTogether(all []Wanted, read readAt) {
	small := make([]*Wanted, 0, len(all))
	for i := range all {
		if w := &all[i]; !w.Filled && isNear(len(w.Into), w.At.Offset) {
			small = append(small, w)
		}
	}
	slices.SortFunc(small, func(a, b *Wanted) int {
		return cmp.Or(cmp.Compare(a.At.File, b.At.File), cmp.Compare(a.start(), b.start()))
	})
	for len(small) > 0 {
		count, end := firstGroup(small)
		if count > 1 {
			l.readGroup(small[:count], end, read)
		}
		small = small[count:]
	}
}

// firstGroup returns how many of the sorted copies one read should bring, and where their last trailer begins.
func firstGroup(sorted []*Wanted) (count int, end uint32) {
	first := sorted[0]
	for _, w := range sorted {
		isApart := w.At.File != first.At.File || w.start() > end+maxBetween || w.At.Offset-first.start() > maxTogether
		if count > 0 && isApart {
			break
		}
		count, end = count+1, max(end, w.At.Offset)
	}
	return count, end
}

func (l *Log) readGroup(group []*Wanted, end uint32, read readAt) {
	file, from := group[0].At.File, group[0].start()
	near := buffers.Get(int(end-from) + usualTrailer)
	defer buffers.Put(near)
	if read(near, file, from) != nil {
		return
	}
	read = read.beyond(near, file, from)
	for _, w := range group {
		w.Filled = gather(w.Into, file, w.At.Offset, read) == nil && w.Value.Matches(w.Into)
	}
}
