package wire

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/codec"
)

// RecentRows spares a packager decoding a row again, when the other two stores or the other owner repeat it. The zero value is ready to use.
type RecentRows [256]struct {
	coded []byte
	item  Item
}

// Open is the package's Open, but a Row may be one that it has returned before. So none may be changed.
func (r *RecentRows) Open(envelope []byte) (Header, []Item, error) { return open(envelope, r) }

// read is readItem for the frame of a Row.
func (r *RecentRows) read(c *codec.Coder, k kind) Item {
	coded := c.Buf
	recent := &r[xxh3.Hash(coded)%uint64(len(r))]
	if len(coded) > 0 && bytes.Equal(coded, recent.coded) {
		return recent.item
	}
	item := readItem(c, k)
	if c.Err() == nil {
		recent.coded, recent.item = append(recent.coded[:0], coded...), item
	}
	return item
}
