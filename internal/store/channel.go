package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/blackouts"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/comparison"
	"lockstep/internal/store/cues"
	"lockstep/internal/store/formats"
	"lockstep/internal/store/health"
	"lockstep/internal/store/keyring"
	"lockstep/internal/store/latecopy"
	"lockstep/internal/store/lease"
	"lockstep/internal/store/membership"
	"lockstep/internal/store/recall"
	"lockstep/internal/store/report"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
	"lockstep/internal/store/transfer"
)

// channel is a store's state for one channel, whether or not it has a share in it.
//
// Invariant: it steps slots and hears messages only while it is active.
type channel struct {
	*slots.Channel
	s      *Store
	misfit bool // the cluster file has it differently from the disk
	tracks []*track

	// Each part's share of the channel.
	supply     *supply.Channel
	comparison *comparison.Channel
	routes     *routes.Channel
	catchup    *catchup.Channel
	transfer   *transfer.Channel
	cues       *cues.Channel
	formats    *formats.Channel
	keys       *keyring.Channel
	blackouts  *blackouts.Channel
	leases     *lease.Channel
	recall     *recall.Channel
	report     *report.Channel
	voters     *membership.Channel
	retention  *retention.Channel
	lateCopies *latecopy.Channel
	anchors    anchor.Voter

	// booked is the last plan that fitted. Unlike Cfg, it outlasts a change of plan.
	booked *config.Channel

	savedOffset time.Duration
	opened      timeline.Slot              // every slot of its memberships below this is open or decided
	agedBelow   timeline.Slot              // LiveFrom, at the last visit
	putOffBelow [agenda.Ages]timeline.Slot // at the last visit of each age; see catchup.Channel.PutOffBelow

	wantedAt  time.Duration // running time; when a Want was last answered
	settlesAt time.Duration // running time; until then it is not steady
	lookAt    time.Duration // running time; see tend
	restsIn   timeline.Slot // the last before which all was found to be decided
	ordered   timeline.Slot // the last whose streams have been ordered
	askedAt   time.Duration
}

func (s *Store) channel(id uint64) *channel {
	ch := s.channels[id]
	if ch == nil {
		ch = &channel{Channel: s.book.Add(id), s: s, askedAt: health.Never}
		ch.retention = s.disk.Add(ch.Channel)
		ch.supply = supply.New(ch.Channel, &s.supply)
		ch.joinParts()
		s.channels[id], s.channelList = ch, append(s.channelList, ch)
	}
	return ch
}

// joinParts makes the parts that keep nothing when a channel is wiped. It must have no tracks yet.
func (ch *channel) joinParts() {
	s := ch.s
	ch.keys, ch.blackouts = keyring.New(ch.Channel, &s.keys), blackouts.New(ch.Channel, &s.blackouts)
	ch.retention.BeforeRise, ch.blackouts.Anchors = ch.blackouts.Remember, &ch.anchors
	ch.retention.BeforeOwnRise = ch.noteUnknown
	ch.formats, ch.leases = formats.New(ch.Channel, &s.gate, ch.keys, ch.blackouts), lease.New(ch.Channel)
	ch.comparison = comparison.New(ch.supply, &ch.anchors)
	ch.voters = membership.New(ch.supply, ch.leases, &s.member)
	ch.routes = routes.New(ch.supply, ch.comparison, ch.leases)
	ch.catchup = catchup.New(ch.supply, ch.routes, &s.catchup)
	ch.transfer, ch.cues = transfer.New(s.fetches, ch.retention, ch.routes), cues.New(ch.supply, &s.gate, &ch.anchors)
	ch.recall, ch.report = recall.New(ch.Channel), report.New(ch.supply)
	ch.lateCopies = s.lateCopies.Add(ch.supply, ch.retention)
}

func (ch *channel) track(i uint8) *track {
	if int(i) >= len(ch.tracks) {
		return nil
	}
	return ch.tracks[i]
}

func (ch *channel) grow(tracks int) {
	for len(ch.tracks) < tracks {
		t := &track{Track: ch.AddTrack(), ch: ch}
		t.supply, t.formats = ch.supply.Follow(t.Track), ch.formats.Follow(t.Track)
		t.transfer = ch.transfer.Follow(t.formats)
		t.lateCopies = ch.lateCopies.Follow(t.Track, ch.comparison)
		ch.tracks = append(ch.tracks, t)
	}
}

// withTracks fills a channel up to so many tracks, with ones that it never starts. A plan lacks a track that the store knows
// if a recovery of the control log has lost the change that added it, or if the store has come back with an old share.
func withTracks(cfg *config.Channel, count int) *config.Channel {
	if len(cfg.Tracks) >= count {
		return cfg
	}
	filled, unplanned := *cfg, config.Track{Name: "(unplanned)", Kind: cfg.Tracks[0].Kind, Grid: cfg.Tracks[0].Grid, From: config.Forever}
	filled.Tracks = slices.Concat(cfg.Tracks, slices.Repeat([]config.Track{unplanned}, count-len(cfg.Tracks)))
	return &filled
}

// configure takes the channel from a new cluster file.
func (ch *channel) configure(cfg *config.Channel) {
	s, fingerprint := ch.s, cfg.Fingerprint()
	isNew := ch.Fingerprint == 0
	if ch.Fingerprint == fingerprint {
		cfg = withTracks(cfg, len(ch.tracks))
	}
	differs := ch.Fingerprint != fingerprint
	was, tracks := ch.booked, ch.tracks
	if !isNew && differs && !ch.wipe(cfg) {
		ch.misfit = true
		s.log.Error("a channel is halted: "+misfitReason, "channel", cfg.Name)
		return
	}
	ch.grow(len(cfg.Tracks))
	ch.Configure(cfg)
	ch.Fingerprint, ch.booked = fingerprint, cfg
	for i := 0; differs && i < len(cfg.Tracks); i++ {
		if at := config.SameTrack(cfg, i, was); at >= 0 {
			ch.tracks[i].CarryOwnInits(tracks[at].Track)
		}
	}
	for _, t := range ch.tracks {
		t.Differs = t.Differs || s.cluster.HasTiebreaker() // see Compare
	}
	ch.voters.Agreed = ch.voters.Agreed || ch.voters.IsBound()
	c := &ch.Source
	c.Epoch, c.Segment, c.MaxSkew = cfg.Epoch, ch.Segment, s.cluster.MaxSourceSkew
	if !c.Anchored() && c.Offset == 0 {
		c.Offset = min(cfg.Ahead, 0) // so a store that has yet to hear a late source gives up none of its slots early
	}
	if ch.LowWatermark.Below <= cfg.First {
		ch.LowWatermark = outcome.Outset(cfg.First)
	}
	for site := range ch.Tenures {
		ch.Tenures[site] = s.cluster.Tenures(outcome.Site(site), cfg)
	}
	ch.formats.RecallRecord(ch.voters.VoterSets())
	ch.applyVoters(ch.voters.Follow(s.lostState))
	ch.blackouts.FollowPlan()
	ch.MeetOwners()
	ch.MarkAbsent(ch.LowWatermark.Below, config.Forever)
	ch.cues.HearFiredCues()
}

// wipe drops what was done under a mistaken configuration. It never drops an outcome. Nor does it simply drop an offer,
// promise or vote, since the store could come back to that configuration and make another. It does so only if the control log has
// created the channel anew, as when a start was put off while the store was cut off, and it then needs its peers to admit it.
func (ch *channel) wipe(next *config.Channel) bool {
	isBound, sets := ch.voters.IsBound(), ch.voters.VoterSets()
	if isBound && (ch.voters.HasOutcome() || len(sets) == 0 || next.Creation.Edition <= sets.Last().Edition()) {
		return false
	}
	if ch.voters.Forget(); isBound || ch.voters.HandsOnLater() { // its successor could air the earlier booking with one peer, while it aired this with the other
		ch.s.member.Memory = voterset.Lost
	}
	ch.Wipe()
	ch.supply.Reset()
	ch.retention.Reset()
	*ch = channel{Channel: ch.Channel, s: ch.s, retention: ch.retention, supply: ch.supply, askedAt: health.Never}
	ch.joinParts()
	ch.s.commits.CheckpointDue = true
	return true
}

func (ch *channel) halt(why string) {
	if ch.Halted == "" {
		ch.Halted = why
		ch.save()
		ch.s.log.Error("a channel is halted", "channel", ch.Cfg.Name, "because", why)
	}
}

func (ch *channel) lead() *track { return ch.tracks[ch.Lead().Index] }
