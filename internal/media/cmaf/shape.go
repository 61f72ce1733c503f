package cmaf

// Shape returns the width over the height in which an init segment's pictures are shown, or 0 if it has none.
func Shape(segment []byte) float64 {
	in, err := ParseInit(segment)
	if err != nil || in.Kind != Video || in.Height == 0 {
		return 0
	}
	entry, _ := firstBox(optionalBox(segment, "moov", "trak", "mdia", "minf", "stbl", "stsd")[8:])
	across, down := pixelShape(entry.Body[videoEntryFields:])
	return float64(in.Width) * float64(across) / (float64(in.Height) * float64(down))
}
