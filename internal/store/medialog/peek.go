package medialog

// Peek fills p with a copy's bytes from offset on, while they are in the ring. The copy need not be
// committed, and may be closed. Any goroutine may call it. Nothing is verified: a reader that the
// ring overtakes gets other bytes.
func (c *Copy) Peek(p []byte, offset int64) error {
	l := c.log
	l.mu.Lock()
	recent, extents := l.useRing(), append([]extent(nil), c.extents...)
	l.mu.Unlock()
	defer recent.leave()
	for _, e := range extents {
		if n := min(int64(len(p)), int64(e.length)-offset); n > 0 {
			if err := recent.read(p[:n], e.file, e.offset+uint32(offset)); err != nil {
				return err
			}
			p = p[n:]
		}
		offset = max(0, offset-int64(e.length))
	}
	if len(p) > 0 {
		return errNotInRing
	}
	return nil
}
