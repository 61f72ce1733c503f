package evidence

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Sites may be fed by different encoders of one programme. Their payloads never agree, so some copy loses in every slot,
// though nothing is wrong. This file tells that from bad input. It changes what operators are told, and no copy's rank.

// recodedLuma is the most by which two encodings of one programme are taken to differ in the brightness of any part.
const recodedLuma = 4

// isRecoded reports whether a site's pictures look like another's, and share no bytes with them. It goes by the newest
// slot up to n for which both have stated pictures, since sound may be ahead of those.
func (b *Book) isRecoded(site, other outcome.Site, n timeline.Slot, perSegment int64) bool {
	for slot := n; slot >= n-lately*perSegment; slot-- {
		for track := range b.tracks {
			own, theirs := b.Of(Key{track, slot}, site), b.Of(Key{track, slot}, other)
			if own.Pictures > 0 && theirs.Pictures > 0 {
				return !own.SharesFrame(theirs) && Alike(own, theirs) && lumaWithin(own, theirs, recodedLuma)
			}
		}
	}
	return false
}

// isRecodedSound is the same for sound, which may be encoded again by itself, or have no pictures.
func isRecodedSound(own, theirs outcome.Evidence) bool {
	return !isOfPictures(own) && !own.SharesFrame(theirs) && Alike(own, theirs)
}

// lostToRecoding reports whether a site's copy ranks below one of another encoding.
func (b *Book) lostToRecoding(c *Case, site outcome.Site, n timeline.Slot, perSegment int64) bool {
	for winner := range outcome.Site(outcome.Sites) {
		wins := c.Ranking[winner].Level == 0 && c.Beats(winner, site)
		if wins && (isRecodedSound(c.Set[site], c.Set[winner]) || b.isRecoded(site, winner, n, perSegment)) {
			return true
		}
	}
	return false
}

// nameRecodings gives that reason to the copies which it explains.
func (b *Book) nameRecodings(c *Case, n timeline.Slot, perSegment int64) {
	for site := range outcome.Site(outcome.Sites) {
		byPayload := slices.Contains([]Reason{Outvoted, OtherStream, Smaller}, c.Ranking[site].Reason)
		if byPayload && b.lostToRecoding(c, site, n, perSegment) {
			c.Ranking[site].Reason = Recoded
		}
	}
}

// losesHarmlessly reports whether only its encoding keeps this site's copy off air. Two encodings
// cross the bounds of a freeze or a silence at slightly different moments, so a fifth of a slot is allowed for that.
func (b *Book) losesHarmlessly(c *Case, n timeline.Slot, sc *Scene) bool {
	best, _ := c.best()
	why := c.Ranking[sc.Me].Reason
	slightlyBlanker := slices.Contains([]Reason{Black, Frozen, Silent}, why) && 5*(c.Set[sc.Me].Blank()-best.Blank()) <= sc.Milliseconds
	return why == Recoded || slightlyBlanker && b.lostToRecoding(c, sc.Me, n, sc.PerSegment)
}
