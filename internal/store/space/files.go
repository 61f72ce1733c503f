package space

import (
	"math"
	"time"

	"lockstep/internal/store/medialog"
)

// Files counts the copies in each media file. A Slot is whatever its user names a copy's slot by.
//
// Invariant: a file is in use from the Retain of a copy in it until the Freed that follows that
// copy's Free. Only a file that is not in use may be deleted, and nothing else ever deletes media.
type Files[Slot any] struct {
	// KeptThrough is the last of the files that may hold copies which nobody has counted. They stay as they are.
	KeptThrough uint32

	inUse map[uint32]*file[Slot]
}

// Unlisted is KeptThrough while it stands for every file, because they have not been listed yet.
const Unlisted = math.MaxUint32

type file[Slot any] struct {
	copies  int    // those that are let go count until the record of that is durable
	bytes   int64  // still needed; a copy that lies in several files is shared out evenly
	moved   int64  // the bytes that were moved here
	slots   []Slot // every one that has had a copy here
	firstAt time.Duration
	fixed   bool // what is still needed cannot be moved out
	packed  bool // moves have filled it, and nothing in it has been freed since
}

// sparse reports whether a file is worth emptying under pressure: at worst, three bytes move to free one.
func (f *file[Slot]) sparse(size int64) bool { return !f.fixed && f.bytes <= size/4*3 }

// nearlyEmpty reports whether emptying a file takes little moving: at worst, one byte to free three.
func (f *file[Slot]) nearlyEmpty(size int64) bool { return !f.fixed && f.bytes <= size/4 }

// loose reports whether emptying a file frees anything to speak of. That is the last resort of a disk that refuses uploads.
func (f *file[Slot]) loose(size int64) bool { return !f.fixed && !f.packed && f.bytes <= size-size/16 }

func bytesPerFile(at medialog.Location, size uint32) int64 {
	return int64(size / (at.File - at.First + 1))
}

// Retain keeps the files of a copy until a matching Free.
func (fs *Files[Slot]) Retain(slot Slot, at medialog.Location, size uint32, now time.Duration) {
	if fs.inUse == nil {
		fs.inUse = map[uint32]*file[Slot]{}
	}
	for number := at.First; number <= at.File; number++ {
		f := fs.inUse[number]
		if f == nil {
			f = &file[Slot]{firstAt: now}
			fs.inUse[number] = f
		}
		f.copies, f.bytes, f.slots = f.copies+1, f.bytes+bytesPerFile(at, size), append(f.slots, slot)
	}
}

// RetainListed is Retain for a copy in one file, whose slot the caller has added to one of that file's Slots.
func (fs *Files[Slot]) RetainListed(at medialog.Location, size uint32) {
	f := fs.inUse[at.File]
	f.copies, f.bytes = f.copies+1, f.bytes+int64(size)
}

// Free says that a copy is no longer needed. Its files stay until Freed.
func (fs *Files[Slot]) Free(at medialog.Location, size uint32) {
	for number := at.First; number <= at.File; number++ {
		f := fs.inUse[number]
		f.bytes, f.fixed, f.packed = f.bytes-bytesPerFile(at, size), false, false
	}
}

// Freed says that the record which drops a copy is durable.
func (fs *Files[Slot]) Freed(at medialog.Location) {
	for number := at.First; number <= at.File; number++ {
		if fs.inUse[number].copies--; fs.inUse[number].copies == 0 {
			delete(fs.inUse, number)
		}
	}
}

// Slots returns every slot that has had a copy in a file, in the order that they came. It has none for a
// file that is not in use, or must stay as it is.
func (fs *Files[Slot]) Slots(number uint32) []Slot {
	if f := fs.inUse[number]; f != nil && number > fs.KeptThrough {
		return f.slots
	}
	return nil
}

// InUse returns the files that must not be deleted. It cannot tell while some are kept and none are listed.
func (fs *Files[Slot]) InUse(room Room) (numbers map[uint32]bool, known bool) {
	if fs.KeptThrough > 0 && room.Files == nil {
		return nil, false
	}
	numbers = make(map[uint32]bool, len(fs.inUse))
	for number := range fs.inUse {
		numbers[number] = true
	}
	for _, number := range room.All() {
		if number <= fs.KeptThrough {
			numbers[number] = true
		}
	}
	return numbers, true
}

// Garbage returns the bytes of the files that are not needed, and those that moves can be counted on to
// free. When uploads are about to be refused, that is only from files which take little moving.
func (fs *Files[Slot]) Garbage(room Room) (unused, movable int64) {
	for number, size := range room.Files {
		switch f := fs.inUse[number]; {
		case number <= fs.KeptThrough:
		case f == nil || f.bytes == 0:
			unused += size
		case room.Stuck:
		case f.nearlyEmpty(size), f.sparse(size) && !room.Urgent:
			movable += size - f.bytes
		}
	}
	return unused, movable
}

// ToEmpty returns the file whose copies should be moved out next: of those that are worth it, the one
// with the least that is needed. Without pressure, only one that was begun before outstayed is worth it,
// or one with nothing left but what was moved there: that has outstayed one file already.
func (fs *Files[Slot]) ToEmpty(room Room, outstayed time.Duration) (best uint32, found bool) {
	// A move takes room before it frees any, so first let the files go that were emptied last.
	unused, _ := fs.Garbage(room)
	if room.Stuck || unused > room.FileSize {
		return 0, false
	}
	pressed, least := room.Spare+unused < 0, int64(math.MaxInt64)
	for number, size := range room.Files {
		f := fs.inUse[number]
		if f == nil || f.bytes == 0 || number <= fs.KeptThrough {
			continue
		}
		freesRoom := f.sparse(size) || room.Refusing && f.loose(size)
		lingers := f.nearlyEmpty(size) && (f.firstAt < outstayed || f.bytes <= f.moved)
		worthwhile := pressed && freesRoom || lingers
		if thousandths := 1000 * f.bytes / max(size, 1); worthwhile && (thousandths < least || thousandths == least && number < best) {
			best, found, least = number, true, thousandths
		}
	}
	return best, found
}

// CanEmpty reports whether a file's copies could be moved out now, however many they are.
func (fs *Files[Slot]) CanEmpty(room Room, number uint32) bool {
	_, closed := room.Files[number]
	f := fs.inUse[number]
	return closed && !room.Stuck && f != nil && f.bytes > 0 && !f.fixed
}

// Fix says that what is still needed of a file cannot be moved. It is tried again once more of it is freed.
func (fs *Files[Slot]) Fix(number uint32) { fs.inUse[number].fixed = true }

// Pack says that a copy which is retained was moved to where it is.
func (fs *Files[Slot]) Pack(at medialog.Location, size uint32) {
	for number := at.First; number <= at.File; number++ {
		f := fs.inUse[number]
		f.packed, f.moved = true, f.moved+bytesPerFile(at, size)
	}
}
