package retention

import (
	"slices"

	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Media files are deleted whole, and every channel writes to the same ones. So that a few copies
// which must stay do not hold a file of other channels' bytes, they are moved to the head of the log.

// ToMove returns the copies to move next.
func (d *Disk) ToMove() (batch []slots.Held) {
	if !d.book.Self.Started() {
		return nil
	}
	number, found := d.book.Media.ToEmpty(d.book.Room, d.book.Clock.Now.Mono-policy.Outstay(d.book.Cluster.Retention))
	if !found {
		number, found = d.toErase()
	}
	if !found {
		return nil
	}
	bytes := 0
	for p := range d.book.PlacesIn(number) {
		if bytes >= policy.MoveBytes || len(batch) >= policy.MoveCopies {
			break
		}
		for _, c := range p.Track.CopiesOf(p.Slot) {
			held := p.Track.Held(p.Slot, c)
			isHere := !c.IsGap() && c.At.First <= number && number <= c.At.File
			if isHere && bytes < policy.MoveBytes && len(batch) < policy.MoveCopies && !slices.Contains(batch, held) {
				batch, bytes = append(batch, held), bytes+int(c.Size)
			}
		}
	}
	if len(batch) == 0 {
		d.book.Media.Fix(number) // all that is left is suspect
	}
	return batch
}

// Moved accounts for a copy whose record now names another place.
func (d *Disk) Moved(from slots.Held, to medialog.Location) {
	from.Place().Track.Retain(from.Slot, slots.Copy{Value: from.Value, At: to})
	d.book.Media.Pack(to, from.Size)
	d.book.Free(from.Copy)
	d.shedding.moved++
}
