package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

const misfitReason = "the cluster file gives it another timeline or ladder than this disk has"

// unfedSegments is more than a drop-out costs, so that only an encoder which has stopped raises an alarm.
const unfedSegments = 4

// MaxSlotReports is the most slots that one call of Slots describes.
const MaxSlotReports = 1000

// Status describes the store and each channel that it has a share in.
func (s *Store) Status(now timeline.Instant) Status {
	s.clock.Advance(now)
	status := Status{
		Name: s.name, Site: s.cluster.Sites[s.site].Name,
		LostState:   s.lostState || slices.ContainsFunc(s.channelList, func(ch *channel) bool { return ch.voters.NeedsRecovery() }),
		HoldsBack:   slices.ContainsFunc(s.channelList, func(ch *channel) bool { return ch.Active() && ch.voters.HeldBelow() > 0 }),
		Incarnation: s.history.Now.Incarnation, Counters: s.counters,
		Writes: s.gate.Version(), Outdated: s.gate.OutdatedPeers(),
	}
	status.Counters.Fetches = s.fetches.Begun()
	for _, p := range s.peers.All() {
		role := "packager"
		if p.IsStore {
			role = "store"
		}
		if p.Present {
			status.Peers = append(status.Peers, PeerStatus{p.Name, role, p.Place, p.Live() || !p.IsStore && s.clock.Since(p.HeardAt) < policy.EchoWithin, p.Starting})
		}
	}
	for _, cfg := range s.cluster.ShareOf(s.name).Channels {
		if ch := s.channels[cfg.ID()]; ch.misfit {
			status.Channels = append(status.Channels, ChannelStatus{Name: cfg.Name, Halted: misfitReason})
		} else if ch.IsMember() {
			status.Channels = append(status.Channels, ch.status())
		}
	}
	switch {
	case s.recovery.running:
		status.Reason = "it is recovering"
	case !s.self.Vouched:
		status.Reason = "no store of another site has confirmed yet that its disk is current"
	case s.self.Starting():
		status.Reason = "it is waiting for the leases of its last run to end"
	case slices.ContainsFunc(status.Channels, func(ch ChannelStatus) bool { return ch.Halted != "" }):
		status.Reason = "a channel is halted"
	case slices.ContainsFunc(status.Channels, func(ch ChannelStatus) bool { return !ch.Voting }):
		status.Reason = "it is waiting for both other sites to admit it"
	default:
		status.Voting = true
	}
	return status
}

func (ch *channel) status() ChannelStatus {
	status := ChannelStatus{
		Name: ch.Cfg.Name, Now: ch.Slot(), Top: ch.Top(), LowWatermark: ch.LowWatermark.Below, Archived: max(ch.LowWatermark.Below, ch.retention.Archives.Furthest()),
		Unrepaired: ch.transfer.Unrepaired(), SourceOffset: ch.Source.Offset, Halted: ch.Halted,
	}
	status.ArchiveLead = max(0, status.Archived-ch.retention.DispensableBelow())
	status.Ended = ch.voters.End() != 0 && status.Top >= ch.voters.End()
	status.Left = !ch.MembershipAt(status.Top).Mine && !ch.MembershipAt(status.Now).Mine
	status.Voting = ch.Active() && !ch.Self.Starting() && !ch.voters.AwaitsMembership(status.Now)
	status.Outgoing = slices.ContainsFunc(ch.Memberships, func(s slots.Membership) bool {
		kept := max(s.From, ch.ExpiredBelow()) < min(s.To, status.Now+1, ch.Cfg.End)
		return kept && s.Named && ch.Tenures[ch.s.site].At(s.From).Store != ch.s.name
	})
	status.Delivered = config.Forever
	for _, t := range ch.tracks {
		madeHere := ch.Cfg.Feed == nil || ch.Cfg.Tracks[t.Index].Kind != config.Text // Lockstep's encoder makes no subtitles
		if madeHere && ch.Cfg.Carries(int(t.Index), status.Now-1) {
			status.Delivered = min(status.Delivered, t.supply.Delivered())
		}
		for i := range t.Open() {
			status.Open += t.Open()[i].To - t.Open()[i].From
		}
		status.Unfed = status.Unfed || madeHere && t.unfed(status.Now)
	}
	status.Behind = status.Unfed && ch.oldUploadAt != 0 && ch.Clock.Since(ch.oldUploadAt) < unfedSegments*ch.Segment
	status.Feeds = ch.feedsStatus()
	status.Spells = evidence.Current(ch.comparison.Spells(), status.Now, ch.Cfg.Slots(1))
	status.Mismatched = ch.mismatched.Recent(ch.Clock.Now.Mono)
	return status
}

// unfed reports whether the slots of the last unfedSegments before now were all due from this site's encoder,
// and it has delivered none. It is Delivered, with the reasons for silence left out.
func (t *track) unfed(now timeline.Slot) bool {
	ch := t.ch
	from := now - ch.Cfg.Slots(unfedSegments)
	if justStarted := ch.Clock.Since(ch.Clock.StartedAt) < unfedSegments*ch.Segment; justStarted || t.supply.Delivered() > from {
		return false
	}
	for n := from; n < now; n++ {
		if due := ch.Cfg.Carries(int(t.Index), n) && n < ch.Cfg.End && ch.MembershipAt(n).Mine; !due || !ch.Cfg.Trusts(ch.s.site, n) {
			return false
		}
	}
	return true
}

// Slots describes those of the slots [from, to) that are this store's.
func (s *Store) Slots(cfg *config.Channel, from, to timeline.Slot) []SlotReport {
	ch := s.channels[cfg.ID()]
	if ch == nil || ch.Cfg == nil {
		return nil
	}
	var reports []SlotReport
	from = max(from, ch.Cfg.First)
	for n := from; n < min(to, ch.Cfg.End) && n-from < MaxSlotReports; n++ {
		if !ch.MembershipAt(n).Mine {
			continue
		}
		report := SlotReport{Slot: n}
		for _, t := range ch.tracks {
			report.Tracks = append(report.Tracks, t.report(n))
		}
		reports = append(reports, report)
	}
	return reports
}

func (t *track) report(n timeline.Slot) TrackReport {
	s, report, delivered := t.ch.s, TrackReport{State: "open"}, slots.OwnAbsent
	if r := t.Open().At(n); r != nil {
		delivered = r.Val.Own()
	} else if sp := t.Ledger().At(n); sp != nil && sp.Val.IsGap() {
		delivered, report.State = sp.Val.Own(), "gap"
	} else if sp != nil {
		e := sp.Val
		delivered, report = e.Own(), TrackReport{State: "media", Value: e.Value, Held: e.Held()}
		for site := range outcome.Site(outcome.Sites) {
			if e.Holders.Has(site) {
				report.Holders = append(report.Holders, s.cluster.Sites[site].Name)
			}
		}
	} else if n < t.ch.LowWatermark.Below {
		report.State = "archived"
	}
	if sp := t.Ledger().At(n); sp != nil {
		report.Cues = append(report.Cues, sp.Val.Cues.Coded()...)
		report.Marks, report.Doubted = sp.Val.Marks, t.MayRecover(n)
		report.GapInit, report.Record = sp.Val.Names.GapInit(), sp.Val.Names.Record()
	}
	report.Own, report.Chosen = [...]string{"absent", "short", "complete", "complete"}[delivered], delivered == slots.OwnChosen
	if !t.ch.Cfg.Trusts(s.site, n) {
		report.Own = "distrusted"
	}
	return report
}
