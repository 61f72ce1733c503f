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
}

func (use *initUse) code(c *codec.Coder) {
	codec.Bool(c, &use.unused)
	codec.Int(c, &use.last)
}

// add takes more word of the same init segment.
func (use *initUse) add(more initUse) {
	if !more.unused {
		*use = initUse{last: max(use.last, more.last)}
	}
}

// follows reports whether another store's init segment came after this store's. One that is unused has only just been sent.
func (use initUse) follows(own initUse) bool { return use.unused || !own.unused && use.last > own.last }

// noteMedia follows a fragment that begins in slot n.
func (u *Upload) noteMedia(n timeline.Slot) {
	u.lastSlot, u.hadMedia = max(n, 0), true
	if u.encoding == u.run.encoding {
		u.run.initUse.add(initUse{last: u.lastSlot})
	}
}
