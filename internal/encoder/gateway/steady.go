package gateway

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const (
	// mostHeld is twice the pictures that a decoder may hold.
	mostHeld = 32
	// mostHeldBytes bounds those of a sender whose pictures are large and never due.
	mostHeldBytes = 32 << 20
	// leap is the least step of the timestamps after which the grid starts anew.
	leap = time.Second
	tick = time.Second/timeline.PTSRate + 1
)

// steadier puts the times at which pictures are shown on a grid, so that jitter makes no encoder drop one and repeat the next.
//
// Pictures are counted: each takes the frame after the one before, unless its own time is nearly a whole frame from there.
// They are counted in the order in which they are shown, so one that is decoded early waits until its turn is known.
type steadier struct {
	rate timeline.Ratio
	give func(mpegts.Unit)

	held    []*heldPicture // in the order of decoding
	begun   bool
	decoded timeline.PTS // of the newest

	// Times are since the first picture of the grid, whose timestamp is origin.
	origin timeline.PTS
	frame  int64         // of the last picture that was placed
	placed time.Duration // and its new time
}

type heldPicture struct {
	mpegts.Unit
	isPlaced bool
}

func (s *steadier) timeOf(frame int64) time.Duration {
	whole, rest := frame/s.rate.Num, frame%s.rate.Num
	return time.Duration(whole*s.rate.Den)*time.Second + time.Duration(rest*s.rate.Den)*time.Second/time.Duration(s.rate.Num)
}

// take is given each picture in the order of decoding.
func (s *steadier) take(u mpegts.Unit) {
	if s.rate.Num == 0 {
		s.give(u)
		return
	}
	if u.Timed {
		if step := mpegts.Between(s.decoded, u.DTS); !s.begun || step.Abs() > leap {
			s.flush()
			s.begun, s.origin, s.frame, s.placed = true, u.PTS, -1, -leap
		}
		s.decoded = u.DTS
	}
	s.held = append(s.held, &heldPicture{u, !u.Timed})
	size := 0
	for _, p := range s.held {
		size += len(p.Data)
	}
	isFull := len(s.held) > mostHeld || size > mostHeldBytes
	// No picture that is yet to come is shown before this one is decoded.
	s.release(func(p *heldPicture) bool {
		return isFull || mpegts.Between(p.PTS, s.decoded) >= -time.Millisecond
	})
}

// flush gives the pictures that wait.
func (s *steadier) flush() { s.release(func(*heldPicture) bool { return true }) }

func (s *steadier) release(isDue func(*heldPicture) bool) {
	due := slices.DeleteFunc(slices.Clone(s.held), func(p *heldPicture) bool { return p.isPlaced || !isDue(p) })
	slices.SortStableFunc(due, func(a, b *heldPicture) int { return cmp.Compare(mpegts.Between(b.PTS, a.PTS), 0) })
	for _, p := range due {
		s.place(p)
	}
	for len(s.held) > 0 && s.held[0].isPlaced {
		s.give(s.held[0].Unit)
		s.held = s.held[1:]
	}
}

func (s *steadier) place(p *heldPicture) {
	length, next := s.timeOf(1), s.frame+1
	late := (p.PTS - s.origin).Unwrap(s.placed) - s.timeOf(next)
	if late.Abs() > length*7/8 {
		next = max(next+int64(late.Round(length)/length), s.frame)
	}
	at := s.timeOf(next)
	if next == s.frame { // the sender is faster than the grid, and an encoder shows the last picture of each frame
		at = s.placed + tick
	}
	s.frame, s.placed, p.isPlaced = next, at, true
	// A picture moves by less than a frame, so it is still decoded before it is shown.
	p.PTS, p.DTS = (s.origin+timeline.PTSOf(at))&(timeline.PTSWrap-1), (p.DTS-timeline.PTSOf(length))&(timeline.PTSWrap-1)
}
