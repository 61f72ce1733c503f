package raftlog

// trailingBytes bounds the entries that are kept below a snapshot, as trailingEntries does their number.
const trailingBytes = 64 << 20

// trail has the sizes of the latest entries, as far as both bounds allow.
type trail struct {
	sizes        []int
	bytes, limit int
}

func (t *trail) add(size int) {
	t.sizes, t.bytes = append(t.sizes, size), t.bytes+size
	for len(t.sizes) > trailingEntries || t.bytes > t.limit && len(t.sizes) > 1 {
		t.sizes, t.bytes = t.sizes[1:], t.bytes-t.sizes[0]
	}
}

// limitTrail tells Raft, which can only count them, how many entries to keep at its next snapshot.
func (s *session) limitTrail(c *consensus) {
	s.replica.mu.Lock()
	fitting := uint64(max(len(s.replica.trail.sizes), 1))
	s.replica.mu.Unlock()
	limits := c.ReloadableConfig()
	if keep := min(fitting, s.raftConfig(c.id, nil).TrailingLogs); keep != limits.TrailingLogs {
		limits.TrailingLogs = keep
		_ = c.ReloadConfig(limits) // any number is valid
	}
}
