package presentation

import (
	"cmp"
	"slices"

	"lockstep/internal/base/codec"
)

// firstKey is the id and IV under which a track's first slot was published. The track's init.mp4 has them for good, and that
// slot's own record expires.
type firstKey struct {
	track  uint8
	id, iv [16]byte
}

// FirstKey returns the id and IV of a track's first key, or nil if the record lacks them.
func (r *Record) FirstKey(track int) *Key {
	for _, k := range r.firstKeys {
		if int(k.track) == track {
			return &Key{ID: k.id, IV: k.iv}
		}
	}
	return nil
}

// AddFirstKey notes the key that was decided with a track's first slot, and reports whether that changed anything.
func (r *Record) AddFirstKey(track int, k *Key) bool {
	return r.mergeFirstKeys([]firstKey{{uint8(track), k.ID, k.IV}})
}

func (r *Record) mergeFirstKeys(others []firstKey) bool {
	had, all := len(r.firstKeys), slices.Concat(r.firstKeys, others)
	slices.SortStableFunc(all, func(a, b firstKey) int { return cmp.Compare(a.track, b.track) })
	r.firstKeys = slices.CompactFunc(all, func(a, b firstKey) bool { return a.track == b.track })
	return len(r.firstKeys) > had
}

func codeFirstKey(c *codec.Coder, k *firstKey) {
	codec.Uint(c, &k.track)
	codec.Array(c, k.id[:])
	codec.Array(c, k.iv[:])
}
