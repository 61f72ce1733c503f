package hevc

import "lockstep/internal/media/bitstream"

// Description is what a sequence parameter set says of its pictures.
type Description struct {
	Width, Height int // as they are shown
	Chroma, Depth int // the chroma format's number, and the bits of a luma sample
	OrderBits     int // of a picture's count
	Reordered     int // the most frames that are decoded before one and shown after it
	Usability
}

// Describe reads a sequence parameter set of any profile, with its header. It is false if the set is damaged before its usability information.
func Describe(unit []byte) (Description, bool) {
	if len(unit) < 2 {
		return Description{}, false
	}
	r := new(Checker).open(unit)
	_, s := readCore(r)
	if r.Failed() {
		return Description{}, false
	}
	d := Description{Width: s.width - s.cropped[0], Height: s.height - s.cropped[1], Chroma: s.chroma, Depth: s.depths[0], OrderBits: s.orderBits, Reordered: s.reordered}
	d.Usability = readUsability(r, s.subLayers)
	return d, d.Width > 0 && d.Height > 0
}

// readCropping returns how many luma samples are cropped across and down.
func readCropping(r *bitstream.Reader, chroma int) (cropped [2]int) {
	units := [...][2]int{{1, 1}, {2, 2}, {2, 1}, {1, 1}}[chroma]
	if r.Flag() {
		for axis := range cropped {
			cropped[axis] = units[axis] * (r.UpTo(maxSide) + r.UpTo(maxSide))
		}
	}
	return cropped
}
