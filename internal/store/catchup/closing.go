package catchup

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Packagers need the segment before a window, and that is too old to be given up. So if only an absent site may have it, the last
// window of a channel that ended in a pause could not be listed. It is made short, with the marks of window.go, since the
// segment before a short window lies inside the whole one. A running channel has later windows, and needs no such rule.

// closesShort reports whether the channel's last slot is heading for a gap, and should be the first edge of a short window.
func (ch *Channel) closesShort() bool {
	last := ch.Cfg.End - 1
	if last >= ch.Slot() || !ch.mayBeGap(ch.Lead(), last) || !ch.mayOpenWindow(last, ch.WindowFrom()) {
		return false
	}
	from := ch.Cluster.WindowFrom(ch.Cfg, last)
	leadIn := ch.Lead().Open().Within(from-ch.Cfg.LeadIn(), from)
	for i := range leadIn {
		r := &leadIn[i].Val
		for _, p := range ch.MembershipAt(from).Peers {
			if p != nil && !p.Live() && r.Empty() == outcome.AllSites.Without(p.Site) && !r.HasMedia() {
				return true
			}
		}
	}
	return false
}

// NextMarks returns where a range of the lead track from slot n must end, since a last window's gaps would otherwise be decided as one.
func (ch *Channel) NextMarks(n timeline.Slot) timeline.Slot {
	if last := ch.Cfg.End - 1; n < last && ch.closesShort() {
		return last
	}
	return config.Forever
}
