package evidence

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// This file tells whether two sites have the same programme, though perhaps in other bytes. The bounds come from
// real encodings: see journal/bugs/likeness-goes-by-brightness.md.

const (
	// unlikeLuma is by how much the brightness of a part of the pictures must differ, for that alone to show another programme.
	unlikeLuma = 16
	// unlikeSlots is how many slots must show it, since damage can do that to one or two.
	unlikeSlots = 3
	// soundShift is by how many of its 32 places one encoding's loudness may run behind another's.
	soundShift = 4
)

// tolerance is how far apart two encodings' patterns may be: so many steps, and a share of the stronger pattern.
type tolerance struct{ steps, share float64 }

var (
	pictureLayout, pictureChange = tolerance{1, 0.25}, tolerance{1.5, 0.6}
	soundLayout, soundChange     = tolerance{4, 0.05}, tolerance{2, 0.3}
)

func (t tolerance) allows(a, b outcome.Pattern, shift int) bool {
	apart, strength := a.Distance(b, shift)
	return apart <= t.steps+float64(t.share*strength) // the conversion makes every processor round alike
}

func isOfPictures(e outcome.Evidence) bool { return e.Pictures > 0 || e.Luma != [len(e.Luma)]byte{} }

// Alike reports whether two copies of a track's slot look or sound the same.
func Alike(a, b outcome.Evidence) bool {
	switch {
	case !a.Measured || !b.Measured:
		return false
	case a.SamePayload(b):
		return true
	case isOfPictures(a) || isOfPictures(b):
		return hasLayoutOf(a, b) && pictureChange.allows(a.Outline.Change, b.Outline.Change, 0)
	}
	return soundsAlike(a.Outline, b.Outline)
}

// hasLayoutOf compares two copies' mean pictures, which the loss of some pictures hardly changes.
func hasLayoutOf(a, b outcome.Evidence) bool {
	return b.Measured && lumaWithin(a, b, unlikeLuma) && pictureLayout.allows(a.Outline.Layout, b.Outline.Layout, 0)
}

func soundsAlike(a, b outcome.Outline) bool {
	for shift := -soundShift; shift <= soundShift; shift++ {
		if soundChange.allows(a.Change, b.Change, shift) {
			return soundLayout.allows(a.Layout, b.Layout, 0)
		}
	}
	return false
}

func lumaWithin(a, b outcome.Evidence, most byte) bool {
	for i := range a.Luma {
		if max(a.Luma[i], b.Luma[i])-min(a.Luma[i], b.Luma[i]) > most {
			return false
		}
	}
	return true
}

// likeness is whether this site has had the others' pictures, or one track of their sound.
type likeness struct {
	other  bool          // it has another programme: from when unlike reaches unlikeSlots, until that is 0 again
	unlike int           // slots that were unlike those of two sites which agreed, less those that were like either's since
	next   timeline.Slot // a slot counts once, however many tracks it has
}

// shows reports whether a slot that lasts so long is hardly black or silent.
func shows(e outcome.Evidence, milliseconds int64) bool {
	return 5*(int64(e.Black)+int64(e.Silent)) <= milliseconds && (isOfPictures(e) || e.Outline != outcome.Outline{})
}

// moves reports whether it is hardly frozen either.
func moves(e outcome.Evidence, milliseconds int64) bool {
	return shows(e, milliseconds) && 5*e.Blank() <= milliseconds
}

// compare counts slot n, which lasts so many milliseconds. All programmes are alike when they are blank, so such slots say nothing.
// Two can also be alike for a moment by chance, so only the same bytes clear a site at once.
func (l *likeness) compare(n timeline.Slot, milliseconds int64, own, peer, third outcome.Evidence) {
	switch {
	case n < l.next || !shows(own, milliseconds):
		return
	case own.SamePayload(peer), own.SamePayload(third):
		l.unlike = 0
	case Alike(own, peer) && shows(peer, milliseconds), Alike(own, third) && shows(third, milliseconds):
		l.unlike = max(l.unlike-1, 0)
	case Alike(peer, third) && moves(own, milliseconds) && moves(peer, milliseconds) && moves(third, milliseconds):
		l.unlike = min(l.unlike+1, unlikeSlots)
	default:
		return
	}
	l.other, l.next = l.unlike == unlikeSlots || l.other && l.unlike > 0, n+1
}
