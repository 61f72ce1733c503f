package routes

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// MayLeaveUnread reports whether slot n needs none of this site's own copies, since another site sends it. That holds until a third
// of a slot after its end, and its slack, which leaves time before any deadline. Copies with evidence are always read: they are compared.
// Nor are those of one slot in policy.SampleCopiesEvery, which show whether encoders still differ.
func (ch *Channel) MayLeaveUnread(n timeline.Slot) bool {
	late, slot, slack := ch.Late(n), ch.Cfg.Duration(), ch.SpareSlack()
	inTime := -slot-policy.LeaseMargin < late && late < min(slot/3, 3*ch.Cluster.RepairAfter)+slack
	isSample := (ch.ID+uint64(n))%policy.SampleCopiesEvery == 0
	if n <= ch.Cfg.First || !inTime || isSample || ch.Cfg.Feed != nil || !ch.supply.EncoderReports() {
		return false
	}
	if ch.Room.Fullness != wire.Roomy || ch.supply.Refusing() {
		return false // it is by refusing uploads that a site keeps routes away from its disk
	}
	if slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return ch.mayNeedOwn(t, n, late-slack) }) {
		return false
	}
	// All tracks then have the same route, so one that is undecided speaks for the rest.
	open := slices.IndexFunc(ch.Tracks, func(t *slots.Track) bool { return !t.IsText() && t.Awaits(n) })
	return open < 0 || ch.isSentByPeer(ch.Tracks[open], n)
}

// mayNeedOwn reports whether anything sets a track's slot apart from one that just takes the channel's route. overdue is its lateness, less its slack.
func (ch *Channel) mayNeedOwn(t *slots.Track, n timeline.Slot, overdue time.Duration) bool {
	if t.IsText() || !ch.Cfg.Carries(int(t.Index), n) {
		return false
	}
	uploads := ch.supply.Of(t)
	if !t.Differs || ch.Comparison.HasEvidence(t) || t.IsGap(n) || t.Awaits(n-1) && overdue > -policy.LeaseMargin {
		return true
	}
	for site := range outcome.Site(outcome.Sites) {
		if uploads.IsIncomplete(site, n) {
			return true
		}
	}
	r := t.Open().At(n)
	return r != nil && (r.Val.Empty() != 0 || r.Val.Flaws != [outcome.Sites]outcome.Flaws{})
}

// SpareSlack returns how much longer than usual this site's own copies are left aside. To take one in would only lengthen
// the queue that holds its slot up. The bound leaves it time to be the one that is published.
func (ch *Channel) SpareSlack() time.Duration {
	return min(policy.SlackFor(ch.Clock.Behind()), ch.Segment)
}
