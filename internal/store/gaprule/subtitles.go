package gaprule

import "lockstep/internal/outcome"

// A row is listed once it is decided on every track, so subtitles that do not come would hold the pictures until the deadline.
// Two sites decide the pictures, so those say nothing of when a slower third can have the subtitles. It is therefore waited
// for if it has been bringing them. One that has not holds nothing up, however slow it is.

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
	case !peer.Live && c.awaitsAbsentSubtitler(site):
		return false
	case c.Overdue: // the site may have kept the slot, so it has as long as it has for the pictures
		return c.PicturesDecided && !peer.Live && (!c.Aged || c.SawPictures)
	}
	return !peer.Live || c.PicturesDecided && !c.mayBringSubtitles(peer)
}

// mayBringSubtitles reports whether a site may yet bring the only subtitles. Its word that they have come outweighs
// its forecast that they would be short.
func (c *Case) mayBringSubtitles(peer *Site) bool {
	track := peer.Track
	return !c.MediaKnown && (c.Number <= track.Brought || c.Number < track.Until && !track.Incomplete)
}

// awaitsAbsentSubtitler reports whether a site that is out of reach probably has the only subtitles of a live slot, on its
// disk or at its encoder: it outlived the slot, or was the only one to bring the last. It may only be restarting.
func (c *Case) awaitsAbsentSubtitler(site outcome.Site) bool {
	peer := &c.Sites[site]
	if c.Aged || !c.mayBringSubtitles(peer) {
		return false
	}
	alone := peer.Track.Newest > max(c.Sites[c.Me].Track.Newest, c.partner(site).Track.Newest)
	outlived := peer.Unheard < c.Late+c.Suspect
	return alone || outlived || c.Number <= peer.Track.Newest
}
