package wire

import "lockstep/internal/base/codec"

// Testimony is a store's word on the times at which its group's stores come and go, in Unix nanoseconds.
// It is zero while the store has nothing to say.
type Testimony struct {
	Passed  int64  // the last that has passed. The store has accepted no file but the one in use
	Settled int64  // the last before which, as it knows, no channel was added that its file lacks
	Group   uint64 // a digest of the group's stores and channels in that file
}

func (t *Testimony) code(c *codec.Coder) {
	codec.Int(c, &t.Passed)
	codec.Int(c, &t.Settled)
	codec.Fixed(c, &t.Group)
}
