package sim

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// lateKey names one track's slot.
type lateKey struct {
	track int
	slot  timeline.Slot
}

// lateFate is all that has happened to the late copies of a gap.
type lateFate struct {
	lateKey
	votes    []vote
	chosen   outcome.Value
	archives []uint64 // the ids of those that have had the chosen copy
}

// lateFates is a channel's.
type lateFates struct {
	byKey     map[lateKey]*lateFate
	all       []*lateFate // in an order that replays
	takenDown [2]timeline.Slot
	made      [outcome.Sites][]made // by each site's encoder, and not yet judged
}

func (l *lateFates) of(track int, n timeline.Slot) *lateFate {
	key := lateKey{track, n}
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
		for _, name := range s.core.LateChannels(region, r.id) {
			cfg := s.loaded.Channel(name)
			ch := p.channel(cfg.ID())
			if ch.unarchivable == 0 && p.file.Channel(name) != nil && !p.isProxy(ch) {
				p.askForLate(s, ch, cfg, region, wire.LateReport{Archive: r.id, Fingerprint: ch.fingerprint})
			}
		}
	}
}

func (p *packagerNode) askForLate(s *storeNode, ch *channel, cfg *config.Channel, region string, report wire.LateReport) {
	due := s.core.LateCopies(cfg, region, report, s.instant())
	s.core.AfterSync(func() {
		s.later(ms, func() {
			if len(due) == 0 || !p.running() || p.region.id != report.Archive {
				return
			}
			report.Has = slices.DeleteFunc(slices.Clone(due), func(c wire.LateCopy) bool { return !p.archiveLate(s, ch, c) })
			report.After = &due[len(due)-1]
			p.askForLate(s, ch, cfg, region, report)
		})
	})
	s.core.Flush(s.instant())
}

// archiveLate reports whether the archive has a late copy now.
func (p *packagerNode) archiveLate(s *storeNode, ch *channel, c wire.LateCopy) bool {
	f := ch.late.of(int(c.Track), c.Slot)
	s.checkLateChosen(ch, f, c.Value)
	if slices.Contains(f.archives, p.region.id) {
		return true
	}
	inOtherRegion := slices.ContainsFunc(p.regions, func(other *region) bool {
		return other.outages == 0 && slices.Contains(f.archives, other.id) && p.net.open(p.place, other.place)
	})
	cfg := s.loaded.Channel(ch.Name)
	inStore := s.serves(ch, f.track, f.slot, c.Value) && s.core.Init(cfg, f.track, c.Init) != nil
	if ch.late.isTakenDown(c.Slot) || !inStore && !inOtherRegion {
		return false
	}
	p.mark("late copy archived")
	f.archives = append(f.archives, p.region.id)
	return true
}
