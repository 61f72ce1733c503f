package gaprule

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Decide judges a slot of which this site's own encoder will bring no copy.
//
// A gap needs the word of all three sites, or of two that have each waited for the third themselves. So no site can
// force one alone, whatever its clock or its links, unless one of its peers abstains and has no word to give.
func Decide(c *Case) Verdict {
	j := judge{Case: c, Verdict: Verdict{Wait: Indefinitely}}
	for _, site := range c.others() {
		j.Peers[site] = j.await(site)
	}
	j.Stage = j.stage()
	j.Why, j.Gap = j.gap()
	return j.Verdict
}

// judge is a Verdict in the making.
type judge struct {
	*Case
	Verdict
}

// over reports whether a time that grows with the clock has reached its limit, and otherwise ends the Wait when it will.
func (j *judge) over(elapsed, limit time.Duration) bool {
	if elapsed < limit {
		j.Wait = min(j.Wait, limit-elapsed)
	}
	return elapsed >= limit
}

// reasons returns those of the two peers.
func (j *judge) reasons() (a, b Reason) {
	others := j.others()
	return j.Peers[others[0]], j.Peers[others[1]]
}

// stage gives the slot up once neither peer is waited for. That lasts, so that a site which comes and goes cannot hold up
// live. It is taken back for a site in reach that is the last hope of a slot which is old, or may be being sent again:
// the other peer would otherwise take it for the end of a long wait. It is also taken back if the slot has grown old before a second site
// has given it up, since that one would follow. And it is taken back if the pair's
// own disks turn out to be slow, which may show only in the gap's ballot.
func (j *judge) stage() paxos.Stage {
	a, b := j.reasons()
	if !a.Waits() && !b.Waits() && (a.writtenOff() || b.writtenOff()) {
		return paxos.GivenUp
	}
	for _, site := range j.others() {
		why := j.Peers[site]
		lastHope := why.Waits() && j.Sites[site].Live && j.partner(site).Empty()
		mayBeResent := why == JustMet || why == NoRoom
		if lastHope && (j.Aged || mayBeResent) || why == SlowDisks {
			return paxos.NoCopy
		}
		// The partner would follow after a whole Rejoin, and must hear of this first.
		gaveUpAlone := j.Sites[j.Me].Stage == paxos.GivenUp && j.partner(site).Stage != paxos.GivenUp
		if why == MediaWins && gaveUpAlone && j.over(j.Sites[site].Silent, j.Rejoin*3/4) {
			return paxos.NoCopy
		}
	}
	return max(j.Sites[j.Me].Stage, paxos.NoCopy)
}

// gap reports whether enough sites agree on one. Before the deadline a "no copy" is not enough, since a short copy
// may yet be followed by a complete one.
func (j *judge) gap() (Reason, bool) {
	a, b := j.reasons()
	switch {
	case j.MediaExpected:
		return MediaExpected, false
	case !j.Overdue && !j.Subtitles:
		return BeforeDeadline, false
	case j.CuesDue:
		return CuesDue, false
	case a == HasNoCopy && b == HasNoCopy:
		return HasNoCopy, true
	case j.Stage != paxos.GivenUp:
		return min(a, b), false
	}
	for _, site := range j.others() {
		// With no second site's word, having given up earlier is not enough: there must be no reason to wait now.
		why, second := j.Peers[site], j.partner(site).Stage
		if second == paxos.GivenUp || second == paxos.Abstains && why.writtenOff() {
			return gapReason(max(a, b)), true
		}
	}
	return NoSecondSite, false
}

// gapReason allows for a site that has come back since it was given up.
func gapReason(last Reason) Reason {
	if last.writtenOff() {
		return last
	}
	return TimeWins
}

// await says whether a peer is still waited for. It is the one place where time is weighed against media.
func (j *judge) await(site outcome.Site) Reason {
	peer := &j.Sites[site]
	switch {
	case peer.Empty():
		return HasNoCopy
	case peer.Offered && peer.Delivers:
		return MediaExpected
	case j.Dispensable(site):
		return NoSubtitles
	case peer.Crossing:
		return MediaExpected
	case j.Aged && j.over(j.waited(peer), j.WaitForSite):
		return WaitedForSite
	}
	why := j.awaitWithRoom(site)
	switch {
	case j.Aged && j.outlastsEncoders(peer):
		return BlocksRoom
	case j.lacksRoom(peer):
		if !why.Waits() {
			j.Reprieved = j.Reprieved.With(site)
		}
		return NoRoom
	case why.Waits() && peer.Reprieved && j.Aged && j.blocksRoom(site):
		return BlocksRoom
	}
	return why
}

// absent reports whether a peer is out of reach, or starts again and again, which is no better.
func (j *judge) absent(peer *Site) bool {
	return !peer.Live || peer.Starting && peer.Silent >= j.PresumedDown
}

// waited returns an absent peer's time from when it went, and a present one's from when it could have spoken.
func (j *judge) waited(peer *Site) time.Duration {
	if j.absent(peer) {
		return peer.Silent
	}
	return min(j.OverdueFor, peer.MetFor)
}

// awaitWithRoom is await for a pair that can save slots.
func (j *judge) awaitWithRoom(site outcome.Site) Reason {
	if j.Sites[site].SlowDisk && (j.Sites[j.Me].SlowDisk || j.partner(site).SlowDisk) {
		return SlowDisks
	}
	if !j.Aged {
		return j.awaitForLive(site)
	}
	// A drop-out that one site saw may have been on its own path, so the third is waited for all the same.
	// A slot that was reprieved has had that site's last deadline already, and has waited only for room.
	peer := &j.Sites[site]
	if !j.absent(peer) {
		return MediaWins
	}
	hadItsTime := peer.Reprieved && j.over(peer.Missed, j.PresumedDown)
	if (hadItsTime || j.partner(site).Stage == paxos.GivenUp) && j.over(peer.Silent, j.Rejoin) {
		return DropOut
	}
	return MediaWins
}

// awaitForLive is for a slot that a live manifest waits for. A site that has been heard since the slot's end may have it,
// on its disk or at its encoder. It has all the time that promise 5 leaves, whether it is slow, starting or away.
func (j *judge) awaitForLive(site outcome.Site) Reason {
	peer, partner := &j.Sites[site], j.partner(site)
	waited, outlived := j.waited(peer), peer.Unheard < j.Late
	wasHeard := peer.Live || outlived && peer.Unheard < partner.MetFor
	mayBeResending := wasHeard && peer.Stage == paxos.Waiting && !peer.Offered
	switch {
	case !peer.Live && j.over(min(waited, peer.Unheard), j.PresumedDown):
		return PresumedDown
	case mayBeResending && !j.over(partner.MetFor, j.Comeback):
		return JustMet
	case !j.Overdue:
		return BeforeDeadline
	case j.Overloaded:
		return Overloaded // the stores would only be blaming each other for a queue that is everywhere
	case j.LiveIsLate && !j.underPressure():
		return LiveIsLate
	case j.HasOnlyEncoder(site):
		return NoEncoderOnTime
	case peer.Reprieved && !peer.Offered && !peer.Lent && j.mayYetLend(peer) && !j.hasRoomyPair():
		return NoRoom // the pause is not over for this slot
	case peer.Live && peer.Offered && j.over(peer.MetFor, j.Rejoin):
		return NotDelivered // its failing has taken a Patience already
	case peer.Live && peer.Offered:
		return MediaExpected // just after a meeting, all that had waited comes in one rush
	}
	if outlived {
		waited = min(waited, j.OverdueFor)
	}
	// A slot from before the pair met has had its Comeback. The partner's input may be well ahead of this site's, so its giving up ends the wait too.
	hadComeback := j.Unpaired && partner.Live && !partner.Starting
	hasLastDeadline := outlived && !hadComeback && partner.Stage != paxos.GivenUp
	if !j.over(waited, j.Patience) || hasLastDeadline && !j.over(j.Late, j.LastDeadline) {
		return BeforeLastDeadline
	}
	return TimeWins
}
