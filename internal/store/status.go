package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/report"
	"lockstep/internal/store/retention"
)

const misfitReason = "the cluster file gives it another timeline or ladder than this disk has"

// What a store tells its operators; see package report.
type (
	Status        = report.Status
	PeerStatus    = report.PeerStatus
	ChannelStatus = report.ChannelStatus
	Counters      = report.Counters
	SlotReport    = report.SlotReport
	TrackReport   = report.TrackReport
	TimedSlot     = report.TimedSlot
	Timing        = report.Timing
)

// MaxSlotReports is the most slots that one call of Slots describes.
const MaxSlotReports = report.MaxSlotReports

// Status describes the store and each channel that it has a share in.
func (s *Store) Status(now timeline.Instant) Status {
	var channels []ChannelStatus
	for _, cfg := range s.cluster.ShareOf(s.name).Channels {
		channels = s.AppendStatus(channels, cfg, now)
	}
	return s.StatusWith(channels, now)
}

// AppendStatus adds a channel's status to a list, if the store has a share in it.
func (s *Store) AppendStatus(all []ChannelStatus, cfg *config.Channel, now timeline.Instant) []ChannelStatus {
	s.clock.Advance(now)
	switch ch := s.channels[cfg.ID()]; {
	case ch == nil:
	case ch.misfit:
		return append(all, ChannelStatus{Name: cfg.Name, Halted: misfitReason})
	case ch.IsMember():
		return append(all, ch.status())
	}
	return all
}

// StatusWith is Status for a host that has asked for the channels' one by one.
func (s *Store) StatusWith(channels []ChannelStatus, now timeline.Instant) Status {
	s.clock.Advance(now)
	status := Status{
		Name: s.name, Site: s.cluster.Sites[s.site].Name, Tiebreaker: s.book.IsTiebreaker(s.site), Channels: channels,
		LostState:     s.lostState || slices.ContainsFunc(s.channelList, func(ch *channel) bool { return ch.voters.NeedsRecovery() }),
		AwaitsWitness: slices.ContainsFunc(s.channelList, func(ch *channel) bool { return ch.Active() && ch.voters.AbstainsBelow() > 0 }),
		Incarnation:   s.history.Now.Incarnation, Counters: s.counters, Peers: report.Peers(&s.book),
		Behind: s.clock.Behind(), Writes: s.gate.Version(), Outdated: s.gate.OutdatedPeers(s.peers.All()),
	}
	status.FirstVoters = s.standings()
	if status.LostState {
		status.AwaitsHandover = s.awaitsHandover()
	}
	status.Counters.Fetches = s.fetches.Begun()
	status.LateCopies, status.LateUnfetched = s.book.LateCopies.Unarchived(), s.lateCopies.Unfetched()
	switch {
	case s.recovery.Running():
		status.Reason = "it is recovering"
	case s.self.CannotWrite:
		status.Reason = "it cannot write its votes log"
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

// awaitsHandover returns nil if the store needs a recovery for any other reason.
func (s *Store) awaitsHandover() (from []string) {
	for _, ch := range s.channelList {
		if !ch.voters.NeedsRecovery() {
			continue
		}
		absent := ch.voters.AbsentPredecessors()
		if s.lostState || len(absent) == 0 {
			return nil
		}
		from = append(from, absent...)
	}
	slices.Sort(from)
	return slices.Compact(from)
}

// Peers is that part of Status.
func (s *Store) Peers() []PeerStatus { return report.Peers(&s.book) }

// Endings returns the store's word on where some channels end.
func (s *Store) Endings(names []string) map[string]voterset.Ending {
	endings := map[string]voterset.Ending{}
	for _, name := range names {
		ch := s.channels[config.NameID(name)]
		var ending voterset.Ending
		if ch != nil && ch.Cfg != nil && !ch.misfit {
			ending = ch.voters.Ending()
		}
		if ch != nil && ch.voters.HasOutcome() {
			ending.Aired = ch.Fingerprint
		}
		ending.Edition = s.cluster.Edition
		endings[name] = ending
	}
	return endings
}

// HeardEncoders names those whose progress reports are coming.
func (s *Store) HeardEncoders() []string { return s.supply.Speaking(s.clock.Running()) }

// Slots describes those of the slots [from, to) that are this store's.
func (s *Store) Slots(cfg *config.Channel, from, to timeline.Slot) []SlotReport {
	ch := s.channels[cfg.ID()]
	if ch == nil || ch.Cfg == nil {
		return nil
	}
	return ch.report.Slots(from, to)
}

func (ch *channel) status() ChannelStatus {
	status := ch.report.Status()
	status.Unrepaired = ch.transfer.Unrepaired()
	status.Archived = max(ch.LowWatermark.Below, ch.retention.Archives.Furthest())
	status.ArchiveLead = max(0, status.Archived-ch.retention.DispensableBelow())
	status.Ended = ch.voters.End() != 0 && status.Top >= ch.voters.End()
	status.Voting = ch.Active() && !ch.Self.Starting() && (ch.MembershipAt(status.Now).Member || !ch.voters.AwaitsMembership(status.Now))
	status.Held = status.Top < ch.voters.AbstainsUntil()
	status.VotersFrom = max(ch.Cfg.First, ch.voters.VoterSets().Last().From)
	status.Feeds = ch.feedsStatus()
	status.Keys = ch.keys.Status()
	status.Record = ch.report.Deliveries(ch.comparison.Spells())
	status.Spells = evidence.Current(ch.comparison.Spells(), status.Now, ch.Cfg.Slots(1))
	return status
}

// TimedSlots is Slots with each one's timing and evidence.
func (s *Store) TimedSlots(cfg *config.Channel, from, to timeline.Slot) (all []TimedSlot) {
	ch := s.channels[cfg.ID()]
	for _, slot := range s.Slots(cfg, from, to) {
		all = append(all, TimedSlot{
			SlotReport: slot, Timing: ch.report.Timing(slot.Slot), Evidence: ch.comparison.Accounts(slot.Slot), FreedGaps: ch.report.FreedGaps(slot.Slot),
		})
	}
	return all
}

// DiskStatus says what the disk's troubles have cost.
type DiskStatus struct {
	retention.Status
	Suspects int  `json:"suspects,omitempty"` // copies that could not be read, and are not replaced yet
	Damaged  bool `json:"damaged,omitempty"`  // the votes log was, or is missing or old, and older media is kept until all is repaired
	// Missing names the stores out of reach with which this one decided slots that are not archived yet.
	Missing []string `json:"missing,omitempty"`
	// Late is the late copies of gaps that the archives do not have yet.
	Late LateCounts `json:"late,omitzero"`
}

// DiskStatus describes the store's side of its disk.
func (s *Store) DiskStatus() DiskStatus {
	status := DiskStatus{Status: s.disk.Status(), Missing: s.missingPartners(), Damaged: s.Damaged(), Late: s.book.LateCopies.Counts(s.clock.Running())}
	for _, c := range s.book.Suspects.All() {
		if !c.Stray() {
			status.Suspects++
		}
	}
	return status
}

// missingPartners returns the stores out of reach with which this one decided slots that are not archived yet.
func (s *Store) missingPartners() (names []string) {
	for _, ch := range s.channelList {
		for _, membership := range ch.Memberships {
			if !membership.Mine || max(membership.From, ch.retention.ArchivedBelow()) >= min(membership.To, ch.Top()) {
				continue
			}
			for _, p := range membership.Peers {
				if p != nil && !p.Live() && !slices.Contains(names, p.Name) {
					names = append(names, p.Name)
				}
			}
		}
	}
	return names
}
