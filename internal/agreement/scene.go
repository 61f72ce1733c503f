package agreement

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// LongPatience is how long a site must fail before it is presumed down, and before a slot older than
// the live window does without it: that slot's only copy may be at a site that is still starting.
const LongPatience = 10 * time.Second

// rejoinPatience is how long two sites that meet again wait for a third that one of them has long missed.
const rejoinPatience = 2500 * time.Millisecond

// startPatience is how long a site may take to start before live slots stop waiting for it.
const startPatience = 3500 * time.Millisecond

// Scene is everything outside the records that a site's next move depends on.
type Scene struct {
	Now         time.Duration // monotonic
	Segment     time.Duration
	RepairAfter time.Duration
	Order       [outcome.Sites]outcome.Site // whose pictures to prefer
	Peers       [outcome.Sites]Peer

	Late     time.Duration // the source's time since the slot's end, as this site sees it; in a range, the first slot's
	Trailing time.Duration // since a peer's encoder delivered, where that is known before its offer
	Overdue  bool          // the deadline has passed; the wait for a peer's word runs from then
	Expired  bool          // it is overdue, and this site expects no copy from its encoder
	Backlog  bool          // the slot is older than the live window
	Paused   bool          // the slot outcome.PauseSlots earlier is undecided here
	Short    bool          // this site's encoder finished the slot without a usable copy
	DropOut  bool          // it is one of a few slots that this site missed, between two that its encoder completed
	Arriving bool          // this site's own copy is being uploaded or synced, or may be queueing to be
	Passed   bool          // the slot has not begun by this site's clock, but a later one has media
	Leased   bool          // a lease forbids voting just now

	Held [outcome.Sites]outcome.Value // complete copies on this site's disk, oldest first; zero if unused
}

// Peer is how another site looks from here.
type Peer struct {
	Live     bool          // it talks, and hears us
	Starting bool          // it is live, but may not vote yet
	Silent   time.Duration // how long it has been starting or not live, while this site ran and had the other peer
	Missed   time.Duration // the same, with or without the other peer
	Since    time.Duration // when it came within reach, or soon after the other peer did if that is earlier
	BusyAt   time.Duration // when it last worked on this track's backlog
}

func (sc *Scene) holds(v outcome.Value) bool { return !v.IsGap() && slices.Contains(sc.Held[:], v) }

// patience is how long a silent site, or one that fails to deliver, is waited for.
func (sc *Scene) patience() time.Duration {
	if sc.Backlog {
		return LongPatience
	}
	return min(time.Second, sc.Segment/2)
}

// stall is how long nothing must happen before a site does what it had left to another.
func (sc *Scene) stall() time.Duration { return max(2*sc.RepairAfter, min(time.Second, sc.Segment/2)) }
