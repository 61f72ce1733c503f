package gaprule

import "lockstep/internal/outcome"

// A row is listed once it is decided on every track, so subtitles that do not come would hold the pictures until the deadline.
// They have their track's wait, from when the pictures are decided. Any that come later are kept as late copies.

// Dispensable reports whether a slot of subtitles does without a site that pictures would wait for.
func (c *Case) Dispensable(site outcome.Site) bool {
	peer := &c.Sites[site]
	switch {
	case !c.Subtitles:
		return false
	case peer.Offered || peer.Lent: // it had them in time
		return false
	case peer.Starting: // it may be holding them until it is sure of their init segment
		return false
	case c.Overdue: // the site may have kept the slot, so it has as long as it has for the pictures
		return c.PicturesDecided && !peer.Live && (!c.Aged || c.SawPictures)
	}
	return c.PicturesDecided
}
