package scte35

// bits reads big-endian fields. Past the end it reads zeros and remembers that, so a parser checks once.
type bits struct {
	rest  []byte
	held  uint64
	left  int // unread bits at the low end of held
	short bool
}

// read returns the next n bits, for n up to 56.
func (r *bits) read(n int) uint64 {
	for ; r.left < n; r.left += 8 {
		if r.held <<= 8; len(r.rest) == 0 {
			r.short = true
		} else {
			r.held, r.rest = r.held|uint64(r.rest[0]), r.rest[1:]
		}
	}
	r.left -= n
	return r.held >> r.left & (1<<n - 1)
}

func (r *bits) flag() bool { return r.read(1) == 1 }

// sub takes the next n whole bytes, and returns a reader of them.
func (r *bits) sub(n int) *bits {
	if n > len(r.rest) {
		r.short, n = true, len(r.rest)
	}
	inside := &bits{rest: r.rest[:n]}
	r.rest = r.rest[n:]
	return inside
}
