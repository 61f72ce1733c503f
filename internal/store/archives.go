package store

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// archivesNeeded is how many archives must hold a slot before it may expire, if the cluster file has
// that many regions. It never depends on how many archives have been heard of.
const archivesNeeded = 2

const lasting = wire.Lasting

// archives is what a store has been told of one channel's recordings.
//
// Invariant: a store frees a copy only on proof that the slot is in two other places, and stays there with nobody's
// help for as long as the cluster file wants it in two: in one until the longest retention ends, and in both until the
// second longest does. Another store keeps its copy until it has such proof itself. An archive keeps it for the
// retention under which it reported, or for the shortest that the file has had since. A report counts only while the
// file has the holds under which it was made. A full disk changes none of this. All of it holds as well for the
// retentions that are in force while shorter ones wait; see regionTerm.
type archives struct {
	reports []report           // at most one for a region
	terms   []regionTerm       // the same
	marks   []outcome.Bookmark // every point above the low watermark that was reported, in order: where the low watermark may rest

	provisional bool   // the terms were begun on a file with no history, which may not be the cluster's first
	edition     uint64 // of the last file that the terms have followed; 0 if that is not known

	once, twice timeline.Slot // one archive, and two different ones, hold every slot below these
	relayed     timeline.Slot // a peer's recordedBelow, for a store that has no membership and so gets no reports

	awaitsTerms bool                           // the terms hold back what the cluster file would let go
	peersWords  map[*health.Peer]timeline.Slot // each one's recordedBelow, for a store that has a membership; see letGoByPeers

	unproven timeline.Slot // so many slots below the low watermark are still in the ledger; see expire
}

// report is a region's word that the archive with that id holds every slot below the given one, until it is older than keeps.
type report struct {
	region string
	id     uint64
	below  timeline.Slot
	keeps  time.Duration // up to lasting; it is not saved
	holds  uint64        // as in wire.Archived; nor is this
	said   time.Duration // keeps as it came, whatever the file says; nor is this
	heard  bool          // since this store started, and since it was last put in doubt; meanwhile the archive may have been replaced

	alsoFrom, alsoTo timeline.Slot // it holds these too, by its latest word; see inTwoArchives

	lastWords map[string]timeline.Slot // of each packager, since then
	speakers  []speaker                // the packagers whose last message on the channel was a report
}

// speaker is a packager, and when it last reported.
type speaker struct {
	name string
	at   time.Duration
}

// hearPackagerArchived takes a packager's report for its region. A channel's two owners differ by a little, so a
// report counts for less only when a packager's word is new or goes back: the archive may be a restored backup.
func (ch *channel) hearPackagerArchived(p *health.Peer, m *wire.Archived) {
	ch.hearArchived(p.Place, m)
	r := ch.archives.reportOf(p.Place)
	if r == nil {
		return
	}
	if last, said := r.lastWords[p.Name]; m.Below < r.below && (!said || m.Below < last) {
		r.below = m.Below
		ch.saveArchives()
		ch.countArchives()
	}
	if r.lastWords == nil {
		r.lastWords = map[string]timeline.Slot{}
	}
	r.lastWords[p.Name] = m.Below
	ch.dropSpeaker(r, p)
	r.speakers = append(r.speakers, speaker{p.Name, ch.Clock.Now.Mono})
}

// dropSpeaker takes a packager from a report's speakers, with all that have fallen silent.
func (ch *channel) dropSpeaker(r *report, p *health.Peer) {
	r.speakers = slices.DeleteFunc(r.speakers, func(s speaker) bool { return s.name == p.Name || !ch.s.stillSpeaks(s) })
}

// hearClaimed stops counting a region's report, until the next, if an owner does not find that archive and no other
// speaks for it. One that does shows the fault to be the sender's own. Silence alone puts nothing in doubt.
func (ch *channel) hearClaimed(p *health.Peer, m *wire.Claimed) {
	r := ch.archives.reportOf(p.Place)
	if r == nil {
		return
	}
	if ch.dropSpeaker(r, p); r.id != m.Archive && len(r.speakers) == 0 {
		r.heard, r.lastWords = false, nil
		ch.s.disk.doubted[p.Place] = ch.s.disk.doubted[p.Place] || !ch.s.isSpokenFor(p.Place)
		ch.countArchives()
	}
}

// isSpokenFor reports whether a packager of the region goes on reporting any channel. If so, a doubt is about one channel alone.
func (s *Store) isSpokenFor(region string) bool {
	return slices.ContainsFunc(s.channelList, func(ch *channel) bool {
		r := ch.archives.reportOf(region)
		return r != nil && ch.Cfg != nil && slices.ContainsFunc(r.speakers, s.stillSpeaks)
	})
}

func (s *Store) stillSpeaks(who speaker) bool { return s.clock.Since(who.at) <= policy.ReportStands }

// reportOf returns nil if the region has made none.
func (a *archives) reportOf(region string) *report {
	if i := slices.IndexFunc(a.reports, func(r report) bool { return r.region == region }); i >= 0 {
		return &a.reports[i]
	}
	return nil
}

// hearArchived takes a region's report.
func (ch *channel) hearArchived(region string, m *wire.Archived) {
	ch.s.meetArchive(region, m.Archive)
	if m.Archive == 0 {
		return
	}
	delete(ch.s.disk.doubted, region)
	a := &ch.archives
	i := slices.IndexFunc(a.reports, func(r report) bool { return r.region == region })
	if i < 0 {
		i, a.reports = len(a.reports), append(a.reports, report{region: region, id: m.Archive})
	}
	r := &a.reports[i]
	r.alsoFrom, r.alsoTo = m.AlsoFrom, m.AlsoTo
	// How far an archive had come under one retention and holds says nothing of what it has under others.
	keeps := upToLasting(m.Keeps)
	news := m.Below > r.below || m.Below < r.below && (keeps != r.keeps || m.Holds != r.holds)
	ch.beginTerms()
	ch.setTerm(region, max(keeps, ch.keepsIn(region)))
	if r.heard, r.keeps, r.said, r.holds = true, keeps, keeps, m.Holds; news {
		r.below = m.Below
		ch.saveArchives()
	}
	at, known := slices.BinarySearchFunc(a.marks, m.Below, func(b outcome.Bookmark, n timeline.Slot) int { return cmp.Compare(b.Below, n) })
	if !known && m.Below > ch.LowWatermark.Below {
		a.marks = slices.Insert(a.marks, at, m.Bookmark)
		ch.save()
	}
	ch.countArchives()
}

// meetArchive notes which archive a region has now. What any other one reported is void, on every channel.
func (s *Store) meetArchive(region string, id uint64) {
	if known, ok := s.disk.archiveIDs[region]; ok && known == id {
		return
	}
	s.disk.archiveIDs[region] = id
	voided := 0
	for _, ch := range s.channelList {
		a := &ch.archives
		if i := slices.IndexFunc(a.reports, func(r report) bool { return r.region == region && r.id != id }); i >= 0 {
			a.reports = slices.Delete(a.reports, i, i+1)
			ch.saveArchives()
			ch.countArchives()
			voided++
		}
	}
	if voided > 0 {
		s.disk.refillDue = true
		s.log.Warn("a region no longer has the archive that it had; what that one held does not count", "region", region, "channels", voided)
	}
}

// countArchives works out once and twice. Two regions that share an archive count as one.
func (ch *channel) countArchives() {
	a := &ch.archives
	if ch.IsMember() {
		a.relayed = 0
	}
	for i, r := range a.reports {
		a.reports[i].keeps = min(r.keeps, ch.weigh(byFile, r)) // what a shorter retention deletes, a longer one does not bring back
		if ch.Cfg != nil && r.holds != ch.Cfg.HoldsID() {
			a.reports[i].keeps = 0 // it may have deleted what is held, and so counts for nothing until it reports again
		}
	}
	ch.raiseTerms()
	a.once, a.twice = ch.reached(byFile)
	once, twice := ch.reached(inForce)
	letGo := ch.letGoByPeers()
	a.awaitsTerms = once < a.once || twice < a.twice
	a.once, a.twice = min(a.once, max(once, letGo)), min(a.twice, max(twice, letGo))
}

// reached returns the slots below which one archive, and two, hold everything for long enough.
func (ch *channel) reached(by measure) (once, twice timeline.Slot) {
	longest, second := ch.longestRetentions(by)
	for _, r := range ch.archives.reports {
		if !ch.counts(by, r, longest) {
			continue
		}
		once = max(once, r.below)
		for _, other := range ch.archives.reports {
			if other.id != r.id && ch.counts(by, other, second) {
				twice = max(twice, min(r.below, other.below))
			}
		}
	}
	return once, twice
}

// inOneArchive reports whether a disk under pressure may count on an archive for slot n.
func (ch *channel) inOneArchive(n timeline.Slot) bool { return n < ch.archives.once }

// inTwoArchives reports whether a disk under pressure may count on two. The alternative is to refuse live media, so one
// of them may have the slot but not yet its own past. Two such are not enough: both may be mount points whose disks are missing.
func (ch *channel) inTwoArchives(n timeline.Slot) bool {
	return n < ch.archives.twice || ch.inTwoWithARefill(byFile, n) && ch.inTwoWithARefill(inForce, n)
}

func (ch *channel) inTwoWithARefill(by measure, n timeline.Slot) bool {
	a := &ch.archives
	return slices.ContainsFunc(a.reports, func(refilling report) bool {
		if n < refilling.alsoFrom || n >= refilling.alsoTo {
			return false
		}
		longest, second := ch.longestRetentions(by)
		return ch.counts(by, refilling, second) && slices.ContainsFunc(a.reports, func(r report) bool {
			return r.id != refilling.id && n < r.below && ch.counts(by, r, second) && max(ch.weigh(by, r), ch.weigh(by, refilling)) >= longest
		})
	})
}

// counts reports whether a report is believed, and its archive keeps what it covers for so long.
func (ch *channel) counts(by measure, r report, retention time.Duration) bool {
	return (by == asReported || ch.believes(r)) && ch.weigh(by, r) >= retention
}

// weigh returns how long a report's archive can be relied on. A channel that has left the cluster file has taken its
// own retention with it, and nobody will report on it again, so the region's stands.
func (ch *channel) weigh(by measure, r report) time.Duration {
	switch {
	case ch.Cfg == nil && by == inForce:
		return ch.inForceIn(r.region)
	case ch.Cfg == nil:
		return ch.keepsIn(r.region)
	case by == inForce:
		return r.said
	}
	return min(r.keeps, ch.keepsIn(r.region))
}

// longestRetentions returns how long the channel is wanted in one archive, and in two.
func (ch *channel) longestRetentions(by measure) (longest, second time.Duration) {
	for _, region := range ch.s.cluster.Regions {
		keeps := ch.keepsIn(region.Name)
		if by == inForce {
			keeps = ch.inForceIn(region.Name)
		}
		longest, second = max(longest, keeps), max(second, min(longest, keeps))
	}
	return longest, second
}

// keepsIn returns how long a region's archive keeps the channel, up to lasting, or 0 if the file has no such region.
func (ch *channel) keepsIn(name string) time.Duration {
	i := slices.IndexFunc(ch.s.cluster.Regions, func(region config.Region) bool { return region.Name == name })
	if i < 0 {
		return 0
	}
	region := ch.s.cluster.Regions[i]
	keeps := region.Archive.Retention
	if ch.Cfg != nil {
		keeps = ch.Cfg.RetentionIn(region)
	}
	return upToLasting(keeps)
}

// upToLasting takes a retention in which zero is for ever.
func upToLasting(retention time.Duration) time.Duration {
	return min(cmp.Or(retention, lasting), lasting)
}

// believes reports whether a report counts. One from before the start does only for a channel that has
// left the cluster file, since nobody will repeat it. Nor will anybody withdraw it, so it goes by the region's other channels.
func (ch *channel) believes(r report) bool {
	if ch.Cfg == nil && !ch.misfit {
		return ch.keepsIn(r.region) > 0 && !ch.s.disk.doubted[r.region]
	}
	return ch.keepsIn(r.region) > 0 && r.heard
}

// recordedBelow returns the slot below which enough archives are known to hold everything.
func (ch *channel) recordedBelow() timeline.Slot {
	return max(ch.enough(ch.archives.once, ch.archives.twice), ch.archives.relayed)
}

// enough chooses between what one archive holds and what two do.
func (ch *channel) enough(once, twice timeline.Slot) timeline.Slot {
	if len(ch.s.cluster.Regions) < archivesNeeded {
		return once
	}
	return twice
}

// archivedBelow returns the slot below which no recording depends on this store.
func (ch *channel) archivedBelow() timeline.Slot {
	return max(ch.recordedBelow(), ch.LowWatermark.Below)
}

// lateRegions returns the regions for want of whose archives the channel's older slots cannot go. A region is
// late once it lacks a span that another has followed.
func (ch *channel) lateRegions() (names []string, late bool) {
	due := ch.Top() - 2*ch.Cfg.Slots(ch.s.cluster.ArchiveSpan)
	if ch.archivedBelow() >= due {
		return nil, false
	}
	for _, region := range ch.s.cluster.Regions {
		hasIt := func(r report) bool {
			return r.region == region.Name && ch.counts(byFile, r, ch.keepsIn(r.region)) && r.below >= due
		}
		if !slices.ContainsFunc(ch.archives.reports, hasIt) {
			names = append(names, region.Name)
		}
	}
	return names, true
}
