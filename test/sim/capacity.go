package sim

import (
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/space"
)

// A disk with a capacity shares out its last room by the production rules, and only its store frees any.

const (
	markExhausted = "disk with no room even for a loan"
	markBlocked   = "copy kept out of the reserve"
)

// space measures the disk.
func (s *storeNode) space() medialog.Space {
	used, closed := s.media.usage()
	used += s.media.unsynced + s.disk.ballast
	free := s.disk.capacity - used
	return medialog.Space{Used: used, Free: free, Writable: free, FileSize: s.disk.capacity / 32, Closed: closed, Reserve: s.reserve()}
}

func (s *storeNode) reserve() int64 { return s.core.ReservedRoom() * int64(s.bulk) }

func (s *storeNode) boundedRoom() store.Room {
	now := s.space()
	s.pressed = s.pressed || now.Filling()
	if now.Refusal(medialog.Lent) != nil {
		s.mark(markExhausted)
	}
	return space.RoomOf(now)
}

// lacksRoom reports whether the disk's capacity rules out beginning a copy.
func (s *storeNode) lacksRoom(purpose medialog.Purpose) bool {
	lacks := s.disk.capacity > 0 && s.space().Refusal(purpose) != nil
	if lacks && purpose == medialog.Blocked {
		s.mark(markBlocked)
	}
	return lacks
}

// overruns reports whether it rules out finishing one.
func (s *storeNode) overruns(purpose medialog.Purpose, size uint32) bool {
	return s.disk.capacity > 0 && s.space().Overrun(purpose, int64(size)) != nil
}

func (s *storeNode) purposeOf(ref store.Ref) medialog.Purpose {
	if s.disk.capacity > 0 && s.space().Filling() {
		return s.core.PurposeOf(ref)
	}
	return medialog.Ingest
}
