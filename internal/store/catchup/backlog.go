package catchup

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// SortBacklog fills in a reply's Done, Later and Urgent, if the last progress report has a backlog.
//
// When encoders differ only one copy of a slot is of use, and taking in the other two is half of a store's
// work. So a store that is short of time puts them off, and then has them dropped: catching up costs less than living.
//
// Invariant: a slot that is put off stays pending, so it cannot become a gap for that.
func (ch *Channel) SortBacklog(reply *wire.Reply) {
	if ch.awaitsOffers() {
		ch.putOffAll(reply)
		return
	}
	last, now := &ch.sorted, ch.Clock.Now.Mono
	pending, basis := ch.supply.Report().Pending, basis{ch.News, ch.Slot(), ch.Clock.Overloaded(), now < ch.shared.savesUntil}
	if now < last.until && last.basis == basis && slices.EqualFunc(last.pending, pending, slices.Equal) && ch.takesUploads() {
		reply.Done, reply.Later, reply.Urgent = last.done, last.later, last.urgent
		return
	}
	ch.sortTracks(reply)
	*last = sorted{}
	if reply.Done != nil && ch.takesUploads() {
		*last = sorted{basis, pending, now + max(policy.Recheck, ch.Rest(agenda.Live)) - policy.StateEvery, reply.Done, reply.Later, reply.Urgent}
	}
}

// sorted is the last answer on a backlog. An encoder reports five times a second, and a backlog that only waits is not walked for each.
type sorted struct {
	basis               basis
	pending             [][]supply.Slots
	until               time.Duration // monotonic
	done, later, urgent [][]wire.Pending
}

// basis is what an answer depends on, but for timers.
type basis struct {
	news               uint64
	slot               timeline.Slot
	overloaded, saving bool
}

// takesUploads reports whether the disk keeps what it is sent. Otherwise the store adds its loans to each answer.
func (ch *Channel) takesUploads() bool {
	return ch.Room.Fullness == wire.Roomy && !ch.supply.Refusing()
}

func (ch *Channel) sortTracks(reply *wire.Reply) {
	var sends sending
	var resume resumption
	all, lateBelow := ch.supply.Report().Pending, ch.SlotAt(ch.Now()-ch.Segment)
	ch.noteLateness(lateBelow - 1)
	// The encoder is holding its segments back for this store's sake. If the site took that for a lack of input it would
	// eject itself, as would the next sender, and each slot would be uploaded at all three.
	isPostponed := ch.Clock.BacklogTime() > 0 && ch.AllOverloaded(ch.Slot())
	for i, pending := range all[:min(len(all), len(ch.Tracks))] {
		if isPostponed && len(pending) > 0 {
			ch.supply.Of(ch.Tracks[i]).NotePutOff(min(pending[len(pending)-1].To-1, ch.Slot()))
		}
		if len(pending) == 0 || pending[0].From >= lateBelow && !ch.LeavesToSender(ch.Tracks[i]) {
			continue
		}
		if reply.Done == nil {
			sends, resume = ch.sending(ch.LeavesToSender(ch.Tracks[i])), ch.resumption()
			ch.makeLists(reply)
		}
		reply.Done[i], reply.Later[i], reply.Urgent[i] = ch.sortPending(ch.Tracks[i], pending, &sends, resume)
	}
}

func (ch *Channel) makeLists(reply *wire.Reply) {
	n := len(ch.Tracks)
	lists := make([][]wire.Pending, 3*n)
	reply.Done, reply.Later, reply.Urgent = lists[:n], lists[n:2*n], lists[2*n:]
}

// awaitsOffers reports whether the store has come out of a pause too lately to know what its peers have offered or decided meanwhile.
func (ch *Channel) awaitsOffers() bool {
	resumedAt := ch.Clock.ResumedAt()
	if resumedAt == 0 || ch.Clock.RanSince(resumedAt) >= policy.HeardWithin || ch.Differing() == 0 {
		return false
	}
	unheard := func(p *health.Peer) bool { return p != nil && (!p.Live() || p.HeardUs <= p.LiveSince) }
	return slices.ContainsFunc(ch.MembershipAt(ch.Slot()).Peers[:], unheard)
}

// putOffAll postpones every track whose copies differ between sites.
func (ch *Channel) putOffAll(reply *wire.Reply) {
	ch.makeLists(reply)
	for i, t := range ch.Tracks {
		if t.Differs {
			reply.Later[i] = []wire.Pending{{From: 0, To: max(ch.Horizon(), 1)}}
			ch.supply.Of(t).NotePutOff(ch.Slot())
		}
	}
}

// noteLateness has the store save uploads for a while if its load has kept slot n, which ended a segment ago, from being decided.
func (ch *Channel) noteLateness(n timeline.Slot) {
	hasWaited := func(t *slots.Track) bool {
		r := t.Open().At(n)
		return r != nil && r.Val.HasMedia()
	}
	if ch.Clock.BacklogTime() > 0 && slices.ContainsFunc(ch.Tracks, hasWaited) {
		ch.shared.savesUntil = ch.Clock.Now.Mono + policy.SaveUploads
	}
}

// LeavesToSender reports whether even the track's slots that are on time are uploaded at one site only, which the plain order
// names. Every site in reach must have input for that. Copies with evidence are never left out, since they must be compared.
func (ch *Channel) LeavesToSender(t *slots.Track) bool {
	if ch.Clock.Now.Mono >= ch.shared.savesUntil || !t.Differs || ch.Cfg.Feed != nil || ch.routes.Comparison.HasEvidence(t) {
		return false
	}
	n := ch.Slot()
	unfed := func(p *health.Peer) bool { return p.Live() && !ch.supply.StatedBy(p).HasInput }
	return ch.AllOverloaded(n) && ch.supply.EncoderReports() && ch.supply.HasInput() && !slices.ContainsFunc(ch.MembershipAt(n).Peers[:], unfed)
}

// sortPending returns which of a backlog's slots are of no use, which of none just now, and which are at risk.
// It looks only at those that the encoder could send next, the oldest and the live, so a long backlog costs no more.
func (ch *Channel) sortPending(t *slots.Track, pending []supply.Slots, sends *sending, resume resumption) (done, later, urgent []wire.Pending) {
	oldLeft := policy.OldRanges
	current, live, horizon := ch.Slot(), ch.LiveFrom(), ch.Horizon()
	const mostArchived = 1024 // in one reply, since each is then looked at for a gap
	if archived := min(ch.LowWatermark.Below, live); pending[0].From < archived {
		done = append(done, wire.Pending{From: pending[0].From, To: min(archived, pending[0].From+mostArchived)})
	}
	for i, run := range pending {
		if i == len(pending)-1 {
			run.To++ // which it may begin before the next reply
		}
		for n := max(run.From, ch.LowWatermark.Below); n < min(run.To, horizon); n++ {
			if oldLeft--; oldLeft < 0 && n < live {
				n = live - 1
				continue
			}
			if e := t.Decided(n); e != nil {
				mayGiveBytes := !e.Val.IsGap() && !e.Val.Held() && !t.Differs
				if n < current && (!mayGiveBytes || ch.Room.Fullness >= wire.FetchesOnly) {
					done = AppendSlot(done, n)
				}
				continue
			}
			if pause := ch.Cfg.Slots(outcome.PauseSlots); live+pause <= n && n < current-pause {
				ch.shared.offAirUntil = ch.Clock.Now.Mono + policy.Recheck
			}
			r := t.Open().At(n)
			leftToPeer := t.Differs && ch.comesFromPeer(t, r, sends) && !ch.routes.Comparison.HasSuspect(t, n)
			if r != nil && n >= live && r.Val.PeersEmpty() {
				urgent = AppendSlot(urgent, n) // they will give it up if it is long in coming
			} else if canWait := leftToPeer || !t.IsLead() && resume.leavesOut(n); canWait && !ch.lackedAhead.Has(n) {
				later = AppendSlot(later, n)
				ch.supply.Of(t).NotePutOff(min(n, current))
			} else if t.IsLead() && resume.skips(n) || resume.lists(n) {
				urgent = AppendSlot(urgent, n)
			}
		}
	}
	return done, later, urgent
}

// resumption is a short window that a store which is short of time is trying for or has, or else zero. A try lapses
// unless the lead track's whole window is decided within three segments, and the other tracks would then need theirs too.
// So the lead's goes first, and theirs wait.
type resumption struct{ whole, short, edge timeline.Slot }

func (ch *Channel) resumption() resumption {
	edge, ok := ch.Resuming()
	switch {
	case !ch.Clock.Overloaded():
	case ok:
		return resumption{ch.Cluster.WindowFrom(ch.Cfg, edge), ch.Cfg.ShortWindowFrom(edge), edge}
	case ch.Clock.Now.Mono < ch.shared.offAirUntil:
		return resumption{short: ch.ResumedFrom()} // it has its window, and another channel has none yet
	}
	return resumption{}
}

func (r resumption) leavesOut(n timeline.Slot) bool { return n < r.short }

func (r resumption) lists(n timeline.Slot) bool { return r.short <= n && n <= r.edge && r.edge > 0 }

func (r resumption) skips(n timeline.Slot) bool { return r.whole <= n && n < r.edge }

// sending says whether this site is to send a slot, for each set of sites that lack it.
type sending [1 << outcome.Sites]bool

// sending goes by two routes. Sites may disagree about whom to eject, but the first in the plain order always sends, so one does.
func (ch *Channel) sending(plainOnly bool) (sends sending) {
	ejecting := policy.Scene{Sites: ch.routes.Sites(ch.Slot())}
	ch.routes.MarkFetchFailing(&ejecting.Sites, ch.Slot())
	plain := ejecting
	plain.MarkOverloaded()
	if plainOnly {
		ejecting = plain
	}
	for empty := range outcome.SiteSet(len(sends)) {
		route, ok := ejecting.Route(empty)
		plainRoute, _ := plain.Route(empty)
		sends[empty] = !ok || route.Sender == ch.Site || plainRoute.Sender == ch.Site
	}
	return sends
}

// NoteLackedAhead says that a peer has no copy of slots which were too far ahead for its record to be taken, as when this store
// has the time from a stale progress report. It may not say so again until it gives them up, so they are never put off.
func (ch *Channel) NoteLackedAhead(from, to timeline.Slot) {
	ch.lackedAhead = ch.lackedAhead.Union(span.Range(from, to)).Intersect(span.Range(ch.LiveFrom(), config.Forever))
}

// comesFromPeer reports whether another site is to send an undecided slot, and has not kept it waiting. r may be nil.
func (ch *Channel) comesFromPeer(t *slots.Track, r *slots.Span, sends *sending) bool {
	var empty outcome.SiteSet
	var offeredFor time.Duration
	if r != nil && r.Val.Turned {
		return true
	}
	if r != nil {
		empty, offeredFor = r.Val.Empty(), r.Val.OfferedFor(ch.Clock.Running())
	}
	isPeersTurn := !sends[empty] && offeredFor < policy.PutOff
	// A store with time to spare does not wait for an offer from one that may have none.
	return isPeersTurn && (offeredFor > 0 || ch.Clock.Overloaded() || ch.LeavesToSender(t))
}

// AppendSlot adds slot n to one of a reply's lists, unless that is full.
func AppendSlot(ranges []wire.Pending, n timeline.Slot) []wire.Pending {
	if last := len(ranges) - 1; last >= 0 && ranges[last].To == n {
		ranges[last].To++
	} else if len(ranges) < wire.MaxPending {
		ranges = append(ranges, wire.Pending{From: n, To: n + 1})
	}
	return ranges
}
