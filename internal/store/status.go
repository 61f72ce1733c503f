package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
)

const misfitReason = "the cluster file gives it another timeline or ladder than this disk has"

// unfedSegments is more than a drop-out costs, so that only an encoder which has stopped raises an alarm.
const unfedSegments = 4

// MaxSlotReports is the most slots that one call of Slots describes.
const MaxSlotReports = 1000

// Status describes the store and each channel that it has a share in.
func (s *Store) Status(now timeline.Instant) Status {
	s.advance(now)
	status := Status{
		Name: s.name, Site: s.cluster.Sites[s.site].Name,
		LostState:   s.lostState || slices.ContainsFunc(s.channelList, (*channel).needsRecovery),
		HoldsBack:   slices.ContainsFunc(s.channelList, func(ch *channel) bool { return ch.active() && ch.heldBelow > 0 }),
		Incarnation: s.history.Now.Incarnation, Counters: s.counters,
		Writes: s.gate.version(), Outdated: s.outdatedPeers(),
	}
	for _, p := range s.peerList {
		role := "packager"
		if p.isStore {
			role = "store"
		}
		if p.present {
			status.Peers = append(status.Peers, PeerStatus{p.name, role, p.place, s.live(p) || !p.isStore && s.since(p.heardAt) < policy.EchoWithin, p.starting})
		}
	}
	for _, cfg := range s.cluster.ShareOf(s.name).Channels {
		if ch := s.channels[cfg.ID()]; ch.misfit {
			status.Channels = append(status.Channels, ChannelStatus{Name: cfg.Name, Halted: misfitReason})
		} else if ch.isMember() {
			status.Channels = append(status.Channels, ch.status())
		}
	}
	switch {
	case s.recovery.running:
		status.Reason = "it is recovering"
	case !s.vouched:
		status.Reason = "no store of another site has confirmed yet that its disk is current"
	case s.starting():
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
		Name: ch.cfg.Name, Now: ch.slot(), Top: ch.top(), LowWatermark: ch.lowWatermark.Below, Archived: ch.lastArchived(),
		Unrepaired: ch.unrepaired, SourceOffset: ch.clock.Offset, Halted: ch.halted,
	}
	status.ArchiveLead = max(0, status.Archived-ch.archivedBelow())
	status.Ended = ch.ending.decided != 0 && status.Top >= ch.ending.decided
	status.Voting = ch.active() && !ch.s.starting() && !ch.awaitsMembership(status.Now)
	status.Outgoing = slices.ContainsFunc(ch.memberships, func(s membership) bool {
		kept := max(s.from, ch.expiredBelow()) < min(s.to, status.Now+1, ch.cfg.End)
		return kept && s.named && ch.tenures[ch.s.site].At(s.from).Store != ch.s.name
	})
	status.Delivered = config.Forever
	for _, t := range ch.tracks {
		madeHere := ch.cfg.Feed == nil || ch.cfg.Tracks[t.index].Kind != config.Text // Lockstep's encoder makes no subtitles
		if madeHere && ch.cfg.Carries(int(t.index), status.Now-1) {
			status.Delivered = min(status.Delivered, t.delivered)
		}
		for i := range t.open {
			status.Open += t.open[i].To - t.open[i].From
		}
		status.Unfed = status.Unfed || madeHere && t.unfed(status.Now)
	}
	status.Behind = status.Unfed && ch.oldUploadAt != 0 && ch.s.since(ch.oldUploadAt) < unfedSegments*ch.segment
	status.Mismatched = ch.mismatched.Recent(ch.s.now.Mono)
	return status
}

// unfed reports whether the slots of the last unfedSegments before now were all due from this site's encoder,
// and it has delivered none. It is Delivered, with the reasons for silence left out.
func (t *track) unfed(now timeline.Slot) bool {
	ch := t.ch
	from := now - ch.cfg.Slots(unfedSegments)
	if justStarted := ch.s.since(ch.s.startedAt) < unfedSegments*ch.segment; justStarted || t.delivered > from {
		return false
	}
	for n := from; n < now; n++ {
		if due := ch.cfg.Carries(int(t.index), n) && n < ch.cfg.End && ch.membershipAt(n).mine; !due || !ch.cfg.Trusts(ch.s.site, n) {
			return false
		}
	}
	return true
}

// Slots describes those of the slots [from, to) that are this store's.
func (s *Store) Slots(cfg *config.Channel, from, to timeline.Slot) []SlotReport {
	ch := s.channels[cfg.ID()]
	if ch == nil || ch.cfg == nil {
		return nil
	}
	var reports []SlotReport
	from = max(from, ch.cfg.First)
	for n := from; n < min(to, ch.cfg.End) && n-from < MaxSlotReports; n++ {
		if !ch.membershipAt(n).mine {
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
	s, report, delivered := t.ch.s, TrackReport{State: "open"}, ownAbsent
	if r := t.open.At(n); r != nil {
		delivered = r.Val.own
	} else if sp := t.ledger.At(n); sp != nil && sp.Val.IsGap() {
		delivered, report.State = sp.Val.own, "gap"
	} else if sp != nil {
		e := sp.Val
		delivered, report = e.own, TrackReport{State: "media", Value: e.Value, Held: e.held}
		for site := range outcome.Site(outcome.Sites) {
			if e.Holders.Has(site) {
				report.Holders = append(report.Holders, s.cluster.Sites[site].Name)
			}
		}
	} else if n < t.ch.lowWatermark.Below {
		report.State = "archived"
	}
	if sp := t.ledger.At(n); sp != nil {
		report.Cues = append(report.Cues, sp.Val.Cues.Coded()...)
		report.Marks, report.Doubted = sp.Val.Marks, t.mayRecover(n)
		report.GapInit, report.Record = sp.Val.Names.GapInit(), sp.Val.Names.Record()
	}
	report.Own, report.Chosen = [...]string{"absent", "short", "complete", "complete"}[delivered], delivered == ownChosen
	if !t.ch.cfg.Trusts(s.site, n) {
		report.Own = "distrusted"
	}
	return report
}
