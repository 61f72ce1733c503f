package transcoder

import (
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// sparseOver is the longest that a feed may leave between two progress reports of one preference.
const sparseOver = 10 * time.Second

// preference follows a transfer function that a feed states in SEI, as DVB's HLG does over a parameter set that says SDR.
//
// By the standards it ends with the sequence. A feed that states it in only some sequences would then change its video format
// in every slot, so once it has come back soon after ending, it outlasts sequences that leave it out, until it has settled.
// After that it still outlasts a slip.
type preference struct {
	transfer int // as last stated
	statedAt timeline.PTS
	over     mpegts.VideoFormat // the parameter set's, then
	inRow    int                // progress reports since a sequence last left it out
	omitted  omissions
	ended    bool
	sparse   bool
}

// apply returns a keyframe's look, with the transfer function that is preferred in it.
func (p *preference) apply(key mpegts.Unit, videoFormat mpegts.VideoFormat) mpegts.VideoFormat {
	transfer, starts := key.PreferredTransfer()
	recent := mpegts.Between(p.statedAt, key.PTS).Abs() <= sparseOver
	if starts && transfer == 0 {
		p.inRow = 0
		p.omitted.now++
	}
	switch full := videoFormat.After(p.over); {
	case transfer != 0:
		inRow := min(p.inRow+1, settled)
		sparse := transfer == p.transfer && recent && (p.ended || p.sparse) && inRow < settled
		*p = preference{transfer: transfer, statedAt: key.PTS, over: full, inRow: inRow, omitted: p.omitted.stated(), sparse: sparse}
		videoFormat.Transfer = transfer
	case p.transfer == 0, p.ended:
	case full.Transfer != p.over.Transfer:
		*p = preference{}
	case starts && (!p.sparse && !p.omitted.slip() || !recent):
		p.ended = true
	case videoFormat.Transfer == full.Transfer: // otherwise it states no colour at all, and so changes none
		videoFormat.Transfer = p.transfer
	}
	return videoFormat
}
