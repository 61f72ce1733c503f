package reconcile

import "lockstep/internal/media/timeline"

// LateWork is what an archive is to do about one late copy.
type LateWork uint8

// The zero LateWork is nothing.
const (
	CopyLate   LateWork = iota + 1 // if no region has it, it is lost wherever its span is owed
	IndexLate                      // so that its loss would show
	EraseLate                      // it is taken down
	DeleteLate                     // but only by terms that the log has just confirmed
)

// CompareLate is Compare for a late copy that some region has or indexes. It goes by the rules of its span, and needs no Listing.
func CompareLate(s Situation, slot timeline.Slot, present, indexed bool) LateWork {
	duty, known := s.Terms.Of(s.Region)
	_, claimed := duty.Archive(s.Archive)
	takenDown := s.Takedowns.Touch(s.Channel, slot, slot+1)
	wanted := known && !duty.Left && !takenDown && s.Touching(duty.Wanted).Overlaps(slot, slot+1)
	switch {
	case wanted && !present:
		return CopyLate
	case wanted && !indexed:
		return IndexLate
	case wanted || !present && !indexed:
		return 0
	case takenDown:
		return EraseLate
	case !claimed || !duty.MayDelete:
		return 0
	}
	for _, theirs := range s.WantedElsewhere(s.Terms, s.Region) {
		if theirs.Has(slot) {
			return 0 // it goes with its span, once that is handed on
		}
	}
	return DeleteLate
}
