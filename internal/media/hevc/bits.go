package hevc

// reader reads the fields of a header. Once one is out of range or past the end, it is spoiled, and gives zeros.
type reader struct {
	data    []byte
	at      int // in bits
	spoiled bool
}

func (r *reader) bits(count int) (value int) {
	if r.spoiled = r.spoiled || r.at+count > 8*len(r.data); r.spoiled {
		return 0
	}
	for range count {
		value = value<<1 | int(r.data[r.at/8]>>(7-r.at%8)&1)
		r.at++
	}
	return value
}

func (r *reader) flag() bool { return r.bits(1) == 1 }

func (r *reader) skip(bits int) { r.at += bits }

// upTo reads an unsigned exponential-Golomb code.
func (r *reader) upTo(most int) int {
	zeros := 0
	for !r.flag() && !r.spoiled {
		zeros++
		r.spoiled = zeros > 30
	}
	value := 1<<zeros - 1 + r.bits(zeros)
	if r.spoiled = r.spoiled || value > most; r.spoiled {
		return 0
	}
	return value
}

// signed reads a signed one.
func (r *reader) signed() int {
	code := r.upTo(1 << 30)
	if code%2 == 0 {
		return -code / 2
	}
	return (code + 1) / 2
}

// skipCodes passes over codes of either kind.
func (r *reader) skipCodes(count int) {
	for range count {
		r.upTo(1 << 30)
	}
}

// align reads a one and then zeros up to the next byte, and reports whether they were there.
func (r *reader) align() bool { return r.flag() && r.bits(-r.at&7) == 0 && !r.spoiled }
