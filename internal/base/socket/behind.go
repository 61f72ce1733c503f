package socket

// WriteBehind makes Write return at once from now on, so that a goroutine with other work may call it. What the kernel has no room
// for is kept until CatchUp, and the caller must bound that. It does not go with Gather.
func (c *Conn) WriteBehind() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.neverWaits = true
}

// IsBehind reports whether Write has kept any bytes.
func (c *Conn) IsBehind() bool {
	c.writing.Lock()
	defer c.writing.Unlock()
	return len(c.kept) > 0
}

// CatchUp sends what Write has kept, and waits for room as it must. So do writes meanwhile.
func (c *Conn) CatchUp() (err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if len(c.kept) > 0 {
		_, err = c.send(c.kept, true)
		c.kept = nil
	}
	return err
}

func (c *Conn) sendOrKeep(p []byte) (sent int, err error) {
	if len(c.kept) == 0 {
		sent, err = c.send(p, false)
	}
	if err != nil {
		return sent, err
	}
	c.kept = append(c.kept, p[sent:]...)
	return len(p), nil
}
