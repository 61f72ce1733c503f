package monitor

import (
	"io"
	"sync"
	"time"
)

// outletBytes bounds the lines that wait for a log's reader.
const outletBytes = 1 << 20

// Outlet stands between a node and its log, so that a reader that is slow, has stopped or has gone
// costs lines and never holds up whoever logs. It is safe for concurrent use.
type Outlet struct {
	to       io.Writer
	tellLost func(lines int)

	mu      sync.Mutex
	waiting [][]byte
	bytes   int           // of waiting, and of the line being written
	lost    int           // lines, since tellLost was last called
	idle    chan struct{} // closed when the writing goroutine ends; nil while there is none
}

// NewOutlet returns an Outlet. It calls tellLost, which may write to it, once the log takes lines again.
func NewOutlet(to io.Writer, tellLost func(lines int)) *Outlet {
	return &Outlet{to: to, tellLost: tellLost}
}

// Write takes one whole line. It does not block, and never fails.
func (o *Outlet) Write(line []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes > 0 && o.bytes+len(line) > outletBytes {
		o.lost++
		return len(line), nil
	}
	o.waiting, o.bytes = append(o.waiting, append([]byte(nil), line...)), o.bytes+len(line)
	if o.idle == nil {
		o.idle = make(chan struct{})
		go o.drain()
	}
	return len(line), nil
}

// drain writes a line at a time, since a pipe that several nodes share keeps only short writes whole.
func (o *Outlet) drain() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.waiting) > 0 {
		line := o.waiting[0]
		o.waiting[0], o.waiting = nil, o.waiting[1:]
		o.mu.Unlock()
		_, err := o.to.Write(line)
		o.mu.Lock()
		o.bytes -= len(line)
		if err != nil {
			o.lost++
		} else if lost := o.lost; lost > 0 && o.bytes < outletBytes/2 {
			o.lost = 0
			o.mu.Unlock()
			o.tellLost(lost)
			o.mu.Lock()
		}
	}
	close(o.idle)
	o.idle = nil
}

// Flush waits until every line has been written, or for patience.
func (o *Outlet) Flush(patience time.Duration) {
	o.mu.Lock()
	idle := o.idle
	o.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(patience):
		}
	}
}
