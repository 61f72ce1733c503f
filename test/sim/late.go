package sim

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// lateKey names one of the late copies of a track's slot.
type lateKey struct {
	track int
	slot  timeline.Slot
	value outcome.Value
}

// lateFate is all that has happened to one.
type lateFate struct {
	lateKey
	offeredBy []*storeNode
	archives  []uint64 // the ids of those that have had it
}

// lateFates is a channel's.
type lateFates struct {
	byKey     map[lateKey]*lateFate
	all       []*lateFate // in an order that replays
	takenDown [2]timeline.Slot
	made      [outcome.Sites][]made // by each site's encoder, and not yet judged
}

func (l *lateFates) of(c wire.LateCopy) *lateFate {
	key := lateKey{int(c.Track), c.Slot, c.Value}
	if l.byKey[key] == nil {
		if l.byKey == nil {
			l.byKey = map[lateKey]*lateFate{}
		}
		l.byKey[key] = &lateFate{lateKey: key}
		l.all = append(l.all, l.byKey[key])
	}
	return l.byKey[key]
}

func (l *lateFates) isTakenDown(n timeline.Slot) bool {
	return l.takenDown[0] <= n && n < l.takenDown[1]
}

// recordLate does for the region's archive what package archive/late does: it asks each store in reach for late copies,
// takes them from a store or another region, and reports them.
func (p *packagerNode) recordLate() {
	r := p.region
	for _, s := range p.stores {
		if r.outages+r.unfilled > 0 || !s.running() || !p.net.open(p.place, s.place) || !p.net.open(s.place, p.place) {
			continue
		}
		region := p.file.Packager(p.name).Region
		for _, due := range s.core.LateChannels(region, r.id) {
			ch := p.channel(config.NameID(due.Name))
			if ch.unarchivable == 0 && (due.Unasked || p.file.Channel(due.Name) != nil && !p.isProxy(ch)) {
				p.askForLate(s, ch, region, wire.LateReport{Archive: r.id, Fingerprint: ch.fingerprint})
			}
		}
	}
}

func (p *packagerNode) askForLate(s *storeNode, ch *channel, region string, report wire.LateReport) {
	due := s.core.LateCopies(ch.Name, region, report, s.instant())
	s.later(ms, func() {
		if len(due) == 0 || !p.running() || p.region.id != report.Archive {
			return
		}
		next := wire.LateReport{Archive: report.Archive, Fingerprint: report.Fingerprint, After: &due[len(due)-1]}
		for _, c := range due {
			s.checkLateOffer(ch, c)
			if ch.late.isTakenDown(c.Slot) || c.Unsure && !ch.fate(int(c.Track), c.Slot).value.IsGap() {
				next.Needless = append(next.Needless, c)
			} else if p.archiveLate(s, ch, c) {
				next.Has = append(next.Has, c)
			}
		}
		p.askForLate(s, ch, region, next)
	})
	s.core.Flush(s.instant())
}

// archiveLate reports whether the archive has a late copy now.
func (p *packagerNode) archiveLate(s *storeNode, ch *channel, c wire.LateCopy) bool {
	f := ch.late.of(c)
	media, inStore := s.core.LateMedia(ch.Name, c.Track, c.Slot, c.Digest)
	if inStore && !slices.Contains(f.offeredBy, s) {
		f.offeredBy = append(f.offeredBy, s)
	}
	if slices.Contains(f.archives, p.region.id) {
		return true
	}
	inOtherRegion := slices.ContainsFunc(p.regions, func(other *region) bool {
		return other.outages == 0 && slices.Contains(f.archives, other.id) && p.net.open(p.place, other.place)
	})
	isLent := media.At == store.Location{}
	if inStore = inStore && (isLent || s.reads(ch, f, media.Held)); !inStore && !inOtherRegion {
		return false
	}
	if inStore && isLent {
		p.mark("copy lent from memory")
	}
	p.mark("late copy archived")
	f.archives = append(f.archives, p.region.id)
	return true
}

// reads reports whether a late copy can be read from the disk, and tells the core of one that is damaged.
func (s *storeNode) reads(ch *channel, f *lateFate, held store.Held) bool {
	if s.disk.mediaFails > 0 {
		return false
	}
	isWhole := slices.ContainsFunc(ch.fate(f.track, f.slot).copies, func(c *heldCopy) bool { return c.at == s && c.Copy == held.Copy && !c.released && !c.ruined })
	if !isWhole {
		s.core.Unreadable(held, s.instant())
	}
	return isWhole
}
