package fields

import (
	"testing"

	"lockstep/internal/base/codec"
)

func TestBadRangesAreRefused(t *testing.T) {
	for name, input := range map[string][]byte{
		"empty":       {2, 0},
		"overflowing": {2, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f},
	} {
		r := codec.Reader(input)
		if Range(r, new(int64), new(int64)); r.Err() == nil {
			t.Errorf("an %s range was read", name)
		}
	}
}
