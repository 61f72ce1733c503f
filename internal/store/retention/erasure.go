package retention

import (
	"maps"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/slots"
)

// A takedown's copies are freed at once, archived or not. Their bytes go only with their files, so all else is moved out of those.

// erasure is what is left to do about takedowns. It is not saved: the host names every takedown again after a start.
type erasure struct {
	times span.Set[int64] // in POSIX milliseconds; their files are yet to be looked for
	files map[uint32]bool
}

// TakeDown frees the decided copies of [from, to), and keeps their outcomes. It returns how many media files are still to be emptied.
func (ch *Channel) TakeDown(from, to timeline.Slot) (files int) {
	erasure, taken := &ch.disk.erasure, span.Range(from, to)
	if !taken.Within(ch.TakenDown) {
		ch.TakenDown = ch.TakenDown.Union(taken)
		erasure.times = erasure.times.Union(span.Range(ch.Cfg.Start(from).Add(-ch.Segment).UnixMilli(), ch.Cfg.Start(to).Add(ch.Segment).UnixMilli()))
	}
	ch.LetExpire(taken)
	return len(erasure.files) + len(erasure.times)/2
}

// markErased finds the files that have had any channel's copy of the takedowns' times. Going by time also finds those with bytes
// that no record names: uploads that lost or were cut short, and copies that an earlier run freed.
func (d *Disk) markErased() {
	if len(d.erasure.times) == 0 {
		return
	}
	if d.erasure.files == nil {
		d.erasure.files = map[uint32]bool{}
	}
	isOfThatTime := func(p slots.Place) bool {
		cfg := p.Track.Channel.Cfg
		return cfg != nil && d.erasure.times.Has(cfg.Start(p.Slot).UnixMilli())
	}
	inUse, known := d.book.Media.InUse(d.book.Room)
	for number := range inUse {
		for p := range d.book.PlacesIn(number) {
			if isOfThatTime(p) {
				d.erasure.files[number] = true
				break
			}
		}
	}
	if known {
		d.erasure.times = nil
	}
}

// toErase returns the oldest such file that can be emptied now. That frees little, so a disk on the last of its room waits.
func (d *Disk) toErase() (number uint32, found bool) {
	d.markErased()
	maps.DeleteFunc(d.erasure.files, func(number uint32, _ bool) bool { return d.book.Media.Slots(number) == nil })
	for _, number := range slices.Sorted(maps.Keys(d.erasure.files)) {
		if !d.book.Room.Urgent && d.book.Media.CanEmpty(d.book.Room, number) {
			return number, true
		}
	}
	return 0, false
}
