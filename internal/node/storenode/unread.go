package storenode

import (
	"cmp"
	"path"
	"slices"
	"time"

	"lockstep/internal/base/buffers"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/uploads"
)

// When encoders differ, two of a slot's three copies are unneeded, and a small one costs more to parse than to receive. So a stream
// leaves it unread, and drops it once the slot is decided. It reads it as soon as the core has use for it.
//
// Invariant: unread bytes are like those that are still in the socket. The core knows only that the upload has begun,
// and its encoder has no answer.

// unneeded is a stream's uploads that are unread.
type unneeded struct {
	ended []*streamed   // those that are whole, oldest first
	news  chan struct{} // that there are some; closed with the stream

	// The core's last answer. A channel's tracks come together.
	asked      store.Ref // with no track
	askedAt    time.Duration
	isUnneeded bool
}

// unread is the bytes of one upload that have been put off.
type unread struct {
	waits bool
	ref   store.Ref
	bytes []byte
	ends  bool
}

func (u *unread) release() {
	buffers.Put(u.bytes)
	*u = unread{}
}

// areUnneeded reports whether a slot's copies are. The caller holds the voter's lock.
func (all *unneeded) areUnneeded(core *store.Store, ref store.Ref, now timeline.Instant) bool {
	if !all.knows(ref, now.Mono) {
		all.asked, all.askedAt = store.Ref{Channel: ref.Channel, Slot: ref.Slot}, now.Mono
		all.isUnneeded = core.MayLeaveUnread(ref.Channel, ref.Slot, now)
	}
	return all.isUnneeded
}

func (all *unneeded) knows(ref store.Ref, now time.Duration) bool {
	return all.asked == store.Ref{Channel: ref.Channel, Slot: ref.Slot} && now-all.askedAt < policy.Tick/2
}

// beginUnread leaves a new upload unread, if it is of a small unneeded copy. An upload of parts may go on to other slots than it names.
func (s *uploadStream) beginUnread(u *streamed) {
	ch, track := u.to.Channel, &u.to.Tracks[u.to.track]
	slot, named := slotNamed(track, path.Base(u.path))
	size := segmentSize(ch, u.to.track)
	if !named || size >= store.SmallSegment || track.Kind == config.Text || ch.Slots(1) > 1 {
		return
	}
	ref := store.Ref{Channel: ch, Track: u.to.track, Slot: slot}
	if s.unneeded.knows(ref, timeline.Mono()) && !s.unneeded.isUnneeded {
		return
	}
	_ = s.voter.current().do(func(core *store.Store, now timeline.Instant) (err error) { // the parser will meet the same refusal
		if s.unneeded.areUnneeded(core, ref, now) {
			u.unread.waits, err = core.Begin(ref, now)
		}
		return err
	})
	if u.unread.waits {
		u.unread.ref, u.unread.bytes = ref, buffers.Get(int(size) + minPiece)[:0] // with room for its boxes
	}
}

// putOff keeps a frame of an unread upload, if that is still unneeded. Otherwise it reads what has been put off.
func (s *uploadStream) putOff(f uploads.Frame) bool {
	u := s.open[f.Number]
	if u == nil || !u.unread.waits {
		return false
	}
	fits := f.Kind == uploads.Piece && len(u.unread.bytes)+len(f.Body) <= 2*store.SmallSegment
	switch {
	case u.unread.ends:
		s.unneeded.ended = slices.DeleteFunc(s.unneeded.ended, func(other *streamed) bool { return other == u })
	case fits && s.isUnneeded(u):
		u.unread.bytes = append(u.unread.bytes, f.Body...)
		return true
	case f.IsPlainEnd() && s.isUnneeded(u):
		u.unread.ends, s.unneeded.ended = true, append(s.unneeded.ended, u)
		if len(s.unneeded.ended) == 1 {
			wake(s.unneeded.news)
		}
		return true
	}
	s.readUnread(u)
	return false
}

func (s *uploadStream) isUnneeded(u *streamed) bool {
	if !s.unneeded.knows(u.unread.ref, timeline.Mono()) {
		s.voter.current().read(func(core *store.Store, now timeline.Instant) { s.unneeded.areUnneeded(core, u.unread.ref, now) })
	}
	return s.unneeded.isUnneeded
}

// keepSettlingUnread runs until the stream is closed.
func (s *uploadStream) keepSettlingUnread() {
	var ticked <-chan struct{} // nil while none is waiting
	for open := true; open; {
		select {
		case _, open = <-s.unneeded.news:
			ticked = cmp.Or(ticked, s.ticks.next())
		case <-ticked:
			if ticked = s.ticks.next(); !s.settleUnread() {
				ticked = nil
			}
		}
	}
}

// settleUnread drops the whole copies whose slots are decided, and reads those that are needed. It reports whether any are left.
func (s *uploadStream) settleUnread() (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unneeded.ended) == 0 {
		return false // as in a stream that is closed
	}
	s.voter.mu.streams.Add(1)
	defer s.voter.mu.streams.Add(-1)
	var dropped, needed []*streamed
	s.unneeded.asked = store.Ref{}
	err := s.voter.current().do(func(core *store.Store, now timeline.Instant) error {
		s.unneeded.ended = slices.DeleteFunc(s.unneeded.ended, func(u *streamed) bool {
			switch {
			case core.DropUnread(u.unread.ref, now):
				dropped = append(dropped, u)
			case !s.unneeded.areUnneeded(core, u.unread.ref, now):
				needed = append(needed, u)
			default:
				return false
			}
			return true
		})
		return nil
	})
	if err != nil {
		needed, s.unneeded.ended = s.unneeded.ended, nil
	}
	for _, u := range dropped {
		s.metrics.ingested.Add(float64(len(u.unread.bytes)))
		s.end(u, u.Close()) // which has read nothing, and so is answered as a success
	}
	s.readAllUnread(needed)
	s.endBatch()
	return len(s.unneeded.ended) > 0
}

func (s *uploadStream) readAllUnread(all []*streamed) {
	for _, u := range all {
		s.readUnread(u)
	}
}

// readUnread acts on an upload's unread frames.
func (s *uploadStream) readUnread(u *streamed) {
	kept := u.unread
	defer kept.release()
	u.unread = unread{}
	if s.write(u, kept.bytes); kept.ends && s.open[u.number] == u {
		s.end(u, u.Close())
	}
}
