package trunk

import (
	"errors"
	"io"
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// writeUntil sends what is ready, and a heartbeat when nothing has been, until a write fails or broken is closed.
func (s *sender) writeUntil(broken <-chan struct{}, write func(batch []byte) error) {
	defer s.gathered.Stop()
	batch, wroteAt := make([]byte, 0, maxBatch), time.Time{}
	for {
		select {
		case <-broken:
			return
		case <-s.gathered.C:
		}
		for full := true; full; {
			if batch, full = s.fill(batch[:0]); len(batch) == 0 && time.Since(wroteAt) >= heartbeatEvery {
				batch = frame{kind: heartbeat}.appendTo(batch)
			}
			if len(batch) > 0 {
				if wroteAt = time.Now(); write(batch) != nil {
					return
				}
			}
		}
		s.rest(heartbeatEvery - time.Since(wroteAt))
	}
}

// rest sets the time of the writer's next round.
func (s *sender) rest(longest time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.armed = slices.ContainsFunc(s.ready[:], func(line []*order) bool { return len(line) > 0 }); s.armed {
		longest = gatherFor
	}
	s.gathered.Reset(longest)
}

// fill gives the ready orders their turns. Each sends all that it has before the next begins, so that
// the first of a crowd is through early, and the last no later.
func (s *sender) fill(batch []byte) (_ []byte, full bool) {
	for cap(batch)-len(batch) > 2*maxLast {
		o, state, rank := s.next()
		if o == nil {
			return batch, false
		}
		if rank == foremost && state.isGrowing() {
			s.putBack(o)
			continue
		}
		room := batch[len(batch)+headerSize : cap(batch)-maxLast]
		size, err := state.read(room)
		if size > 0 {
			batch = appendHeader(batch, piece, o.number, size)
			batch = batch[:len(batch)+size]
		}
		if err != nil {
			batch = state.last(err).appendTo(batch)
			_ = o.source.Close()
		}
		s.endTurn(o, rank, err != nil, size == len(room))
	}
	return batch, true
}

// next returns the order whose turn it is, and how it stands, or nil. News from now on queues it again.
func (s *sender) next() (o *order, state order, _ rank) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.armed = true
	for r := range ranks {
		for queue := s.ready[r]; len(queue) > 0; queue = queue[1:] {
			if o, s.ready[r] = queue[0], queue[1:]; !o.over {
				o.queued[r] = false
				return o, *o, r
			}
		}
	}
	return nil, state, 0
}

func (o *order) isGrowing() bool {
	return !o.cancelled && o.insisted.IsZero() && o.source.Digest().IsZero()
}

// putBack has a growing order wait for the complete ones.
func (s *sender) putBack(o *order) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.join(o, growing)
}

// endTurn forgets an order that is over, and keeps the place of one that was cut short.
func (s *sender) endTurn(o *order, r rank, over, cut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.over = over; over {
		delete(s.orders, o.number)
	} else if cut {
		s.ready[r] = append([]*order{o}, s.ready[r]...)
	}
}

func (o *order) read(room []byte) (int, error) {
	if o.cancelled || !o.insisted.IsZero() && o.insisted != o.source.Digest() {
		return 0, ErrNotHeld
	}
	return o.source.Read(room)
}

// last returns the frame that ends an order whose read has returned err.
func (o *order) last(err error) frame {
	switch {
	case errors.Is(err, io.EOF):
		digest := o.source.Digest()
		return frame{end, o.number, digest[:]}
	case errors.Is(err, ErrNotHeld):
		return frame{notHeld, o.number, nil}
	}
	why := []byte(err.Error())
	return frame{failed, o.number, why[:min(len(why), maxLast-headerSize)]}
}

// padding is a Source of zeros.
type padding struct{ left int }

func (p *padding) Read(room []byte) (int, error) {
	size := min(len(room), p.left)
	clear(room[:size])
	if p.left -= size; p.left == 0 {
		return size, io.EOF
	}
	return size, nil
}

func (*padding) Close() error           { return nil }
func (*padding) Digest() outcome.Digest { return outcome.Digest{} }
