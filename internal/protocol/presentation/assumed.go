package presentation

// Confirmed returns a coded record in which each track's newest format counts as Agreed if it was only Assumed.
// Bytes that cannot be read change nothing.
//
// It is for an archived record. After a recovery every track passes for fed, and a gap of a fed track whose format is
// only Assumed names none. Its slate would change with the track's first media.
func Confirmed(coded []byte) []byte {
	r, err := Decode(coded)
	if err != nil || !r.Corrected() {
		return coded
	}
	for i := range r.formats {
		f := &r.formats[i]
		if isNewest := i+1 == len(r.formats) || r.formats[i+1].Track != f.Track; isNewest && f.Source == Assumed {
			f.Source = Agreed
		}
	}
	return r.Encode()
}
