package ingest

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// initUse says where in a run's media its init segment belongs. Two stores that have different ones from the
// same run compare these, to tell which the run sent last.
type initUse struct {
	unused bool          // no media has followed it yet
	last   timeline.Slot // otherwise the newest slot of media under it that is known, or 0
	sent   sentBetween
}

// sentBetween places the last time that a run sent an init segment. Media alone cannot: a store that has missed
// a new init segment reads newer slots under the old one.
type sentBetween struct {
	after  timeline.Slot // media of this slot came before it, or 0
	before timeline.Slot // media of this later slot came after it, or 0 if none is known

	awaitsMedia bool // the run has sent this store none since
}

func (s *sentBetween) code(c *codec.Coder) {
	codec.Int(c, &s.after)
	codec.Int(c, &s.before)
}

// follows is false if the order is not known.
func (s sentBetween) follows(other sentBetween) bool {
	return other.before != 0 && s.after >= other.before
}

func (use *initUse) code(c *codec.Coder) {
	codec.Bool(c, &use.unused)
	codec.Int(c, &use.last)
}

// add takes more word of the same init segment.
func (use *initUse) add(more initUse) {
	if !more.unused {
		use.unused, use.last = false, max(use.last, more.last)
	}
	if more.sent.after > use.sent.after || more.sent.after == use.sent.after && use.sent.before == 0 && more.sent.before != 0 {
		use.sent = more.sent
	}
}

// follows reports whether another store's init segment came after this store's. One that is unused has only just been sent.
func (use initUse) follows(own initUse) bool {
	switch {
	case use.unused || own.unused:
		return use.unused
	case use.sent.follows(own.sent) || own.sent.follows(use.sent):
		return use.sent.follows(own.sent)
	}
	return use.last > own.last
}

// noteInit follows an init segment from the encoder itself, even one that the store had.
func (u *Upload) noteInit() {
	if use := &u.run.initUse; u.encoding == u.run.encoding {
		use.sent = sentBetween{after: max(use.last, use.sent.after), awaitsMedia: true}
	}
}

// noteMedia follows a fragment that begins in slot n.
func (u *Upload) noteMedia(n timeline.Slot) {
	followsInit := u.stream && !u.hadMedia
	u.lastSlot, u.hadMedia = max(n, 0), true
	if u.encoding != u.run.encoding {
		return
	}
	use := &u.run.initUse
	if sent := &use.sent; !u.handed && (sent.awaitsMedia || use.unused) {
		if followsInit {
			sent.after = max(sent.after, u.lastSlot-1)
		}
		sent.before, sent.awaitsMedia = max(u.lastSlot, sent.after+1), false
	}
	use.add(initUse{last: u.lastSlot})
}
