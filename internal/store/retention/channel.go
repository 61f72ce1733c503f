package retention

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// Channel is what a store keeps and frees of one channel.
type Channel struct {
	*slots.Channel
	// BeforeRise, unless it is nil, is told of the slots that the low watermark is about to pass.
	BeforeRise func(from, to timeline.Slot)
	// BeforeOwnRise is the same, but only if the mark is not another store's.
	BeforeOwnRise func(from, to timeline.Slot)

	Archives *Recordings

	disk        *Disk
	pairRoom    pairRoom
	blockedRoom pairRoom      // the same, for slots that may not use the reserve
	namedAt     time.Duration // when the plan last had the channel
	inPlan      bool          // the plan has this store among the channel's voters
	askedAt     time.Duration // see AskPeers
}

// Reset forgets all that is known of a channel whose slots have come to mean other times.
func (ch *Channel) Reset() {
	ch.Archives.reset()
	*ch = Channel{Channel: ch.Channel, Archives: ch.Archives, disk: ch.disk, askedAt: health.Never}
}

// Follow is called with each new plan. misfit says that the plan has the channel otherwise than the disk.
func (ch *Channel) Follow(misfit bool) {
	ch.inPlan = ch.Cfg != nil && slices.ContainsFunc(ch.Cluster.Lineage(ch.Site, ch.Cfg), func(t config.Tenure) bool { return t.Store == ch.Store })
	ch.Archives.follow(Plan{Regions: ch.Cluster.Regions, Channel: ch.Cfg, Removed: ch.Cfg == nil && !misfit})
	ch.disk.saveArchives()
	ch.disk.reserveUntil = 0
}

// LongGone reports whether the plan has lacked the channel for the store's whole retention. Before that it may be
// missing by mistake, and still be live everywhere else.
func (ch *Channel) LongGone() bool { return ch.Clock.Since(ch.namedAt) > ch.Cluster.Retention }

// Heard is what came of a report.
type Heard struct {
	Save   bool // the store's record of the channel has changed
	Voided int  // how many channels had a report of an archive that the region no longer has
}

// HearArchived takes a packager's report.
func (ch *Channel) HearArchived(p *health.Peer, m *wire.Archived) (heard Heard) {
	heard.Voided = ch.Archives.hear(Packager{Name: p.Name, Region: p.Place}, m, ch.Clock.Now.Mono)
	if heard.Voided > 0 {
		ch.disk.WantRefill()
	}
	ch.disk.saveArchives()
	heard.Save = m.Archive != 0 && ch.Archives.noteMark(m.Bookmark, ch.LowWatermark.Below)
	return heard
}

// HearClaimed takes the word of a packager that has no report to make.
func (ch *Channel) HearClaimed(p *health.Peer, m *wire.Claimed) {
	ch.Archives.hearClaimed(Packager{Name: p.Name, Region: p.Place}, m, ch.Clock.Now.Mono)
}

// InOneArchive reports whether a disk under pressure may count on an archive for slot n.
func (ch *Channel) InOneArchive(n timeline.Slot) bool { return ch.Archives.Proof().Once.Has(n) }

// inTwoArchives reports whether enough archives have slot n to stand in for every store.
func (ch *Channel) inTwoArchives(n timeline.Slot) bool { return ch.Archives.Proof().Twice.Has(n) }

// ArchivedBelow returns the slot below which the archives need no more of the stores than those have kept.
func (ch *Channel) ArchivedBelow() timeline.Slot {
	return max(ch.Archives.RecordedBelow(), ch.LowWatermark.Below)
}

// DispensableBelow returns the slot below which no recording depends on this store.
func (ch *Channel) DispensableBelow() timeline.Slot {
	return below(ch.ArchivedBelow()).Minus(ch.Archives.Kept()).FirstMissing(0)
}

// Expired reports whether slot n needs no copy at any store. The low watermark of a channel that has ended may never pass it.
func (ch *Channel) Expired(n timeline.Slot) bool {
	return ch.TakenDown.Has(n) || ch.Cfg != nil && n < ch.ExpiredBelow() && ch.inTwoArchives(n)
}

// FreeExpired frees the copies of [from, to) that have Expired, and keeps their outcomes.
func (ch *Channel) FreeExpired(from, to timeline.Slot) {
	ch.LetExpire(span.Range(from, min(to, ch.ExpiredBelow())).Intersect(ch.Archives.Proof().Twice))
}
