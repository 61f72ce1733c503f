package health

import (
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// Self is how far a store may trust itself.
type Self struct {
	Vouched  bool    // a peer has found nothing missing from this disk
	HeardAll bool    // every witness has been heard since the start
	Disk     Penalty // for having stalled

	// CannotWrite says that a write of its votes log has failed. It then never trusts its disk again, and only lends.
	CannotWrite bool
	// Stuck says that a write of its votes log has taken over policy.StuckWrite. That may still land, so the store goes on as
	// before, and what it says waits for the disk. Only loans go ahead.
	Stuck bool
	// LentAt is when it last told a peer of a loan while it was stuck, in monotonic time.
	LentAt time.Duration
	// Aside is for reading; see aside.go.
	Aside wire.Aside

	asides Penalty
	clock  *Clock
	writes period
	disk   gauge
	slowAt time.Duration // monotonic; when a write last stood at over policy.SlowWrite
}

// NewSelf returns that of a store which nobody has vouched for.
func NewSelf(clock *Clock) Self { return Self{clock: clock, slowAt: Never, LentAt: Never} }

// IsLending reports whether a stuck store has told of a loan so lately that it may yet repeat that.
func (s *Self) IsLending() bool { return s.clock.Since(s.LentAt) < policy.RepeatWhenOverloaded }

// Started reports whether the store may trust its disk and act on it.
// That takes one peer's word, and time for every other witness in reach to speak against it.
func (s *Self) Started() bool {
	return s.Vouched && !s.CannotWrite && (s.HeardAll || s.clock.Uptime() >= policy.WitnessWait)
}

// Starting reports whether the store may not vote yet, if only for the leases of an earlier incarnation.
func (s *Self) Starting() bool { return !s.Started() || s.clock.Uptime() < policy.MaxLease }

// WitnessesHeard reports whether they have had their say on the disk, or time for it.
func (s *Self) WitnessesHeard() bool { return s.Started() || s.clock.Uptime() >= policy.WitnessWait }

// SlowDisk reports whether a write has lately taken too long for slots to be decided in time.
func (s *Self) SlowDisk() bool { return s.clock.Since(s.slowAt) < policy.Comeback }
