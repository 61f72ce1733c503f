package anchor

import "lockstep/internal/base/codec"

// Faults is how an input keeps failing to make whole segments, though its pictures arrive. A whole one has the zero value.
type Faults struct {
	Loses bool  // it keeps losing packets
	Lacks uint8 // so many tracks have no stream
}

// fewerThan reports whether f is better in one way, and worse in none.
func (f Faults) fewerThan(other Faults) bool {
	return f != other && f.Lacks <= other.Lacks && (!f.Loses || other.Loses)
}

func (f *Faults) code(c *codec.Coder) {
	codec.Bool(c, &f.Loses)
	codec.Uint(c, &f.Lacks)
}
