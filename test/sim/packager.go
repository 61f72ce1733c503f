package sim

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// packagerNode hosts the production packager, with a viewer and a recorder for each channel.
type packagerNode struct {
	*process
	proxyIn *config.Cluster // the file by which proxyOf was worked out
	proxyOf map[string]bool

	region    *region
	core      *packager.Packager
	witnesses []byte
	views     map[*channel]*packager.View
	waiting   map[*channel]*visit
}

// region is an archive, which keeps what it has taken until a fault wipes it.
type region struct {
	place    int
	archived map[*channel]timeline.Slot
	outages  int
	id       uint64
	unfilled int // faults that keep it from taking anything, though it says who it is
}

func (r *region) below(ch *channel) timeline.Slot { return max(r.archived[ch], ch.First) }

// visit is a request for a manifest that waits for a fresh View.
type visit struct {
	arrived time.Duration // by the packager's clock
	edge    timeline.Slot // the newest that it can have seen
	pending bool          // the region has been entitled to publish ever since
}

func (w *world) newPackager(r *region, name string) {
	p := &packagerNode{process: w.newProcess(name, r.place), region: r}
	p.node = p
	w.packagers = append(w.packagers, p)
}

func (p *packagerNode) boot() {
	p.views, p.waiting = map[*channel]*packager.View{}, map[*channel]*visit{}
	p.core = packager.New(packager.Options{
		Cluster: p.settings(), Name: p.name, Env: p, Witnesses: p.witnesses,
		Boot: p.dice.Uint64() | 1, NoLeases: !p.leases, Log: p.log.With("node", p.name),
	}, p.instant())
	p.every(max(p.tick, packager.TickEvery), func() { p.core.Tick(p.instant()) })
	p.every(time.Second, func() {
		p.witnesses = p.core.Witnesses()
		p.recordLate()
	})
	p.every(500*ms, func() {
		for _, ch := range p.channels {
			p.record(ch)
			if p.waiting[ch] != nil {
				p.core.Ask(ch.Name, p.instant())
			}
		}
		p.core.Flush(p.instant())
	})
	p.browse()
}

func (p *packagerNode) die() { p.views, p.waiting = nil, nil }

func (p *packagerNode) reload() { p.core.Reconfigure(p.settings(), p.instant()) }

func (p *packagerNode) receive(from string, envelope []byte) {
	now := p.instant()
	if err := p.core.Receive(from, envelope, now); err != nil {
		p.tracef("%s refuses an envelope from %s: %v", p.name, from, err)
	}
	p.core.Flush(now)
}

// Link implements packager.Env. Every link is there from the start.
func (p *packagerNode) Link(map[string]string) {}

// Publish implements packager.Env.
func (p *packagerNode) Publish(v packager.View) {
	ch := p.channel(v.Channel.ID())
	if v.Role == packager.Unfollowed {
		p.mark("a guest left")
		delete(p.views, ch)
		return
	}
	if p.trace != nil {
		p.tracef("%s publishes %s edge %d of %d rows, fresh for %v", p.name, ch.Name, v.Edge, len(v.Rows), v.FreshUntil-p.mono())
	}
	p.checkView(ch, &v)
	p.checkEndShown(ch, &v)
	if visit := p.waiting[ch]; visit != nil && visit.arrived <= v.FreshUntil {
		if p.mark("viewer answered"); v.Role == packager.Proxy {
			p.mark("viewer answered by a guest")
		}
		delete(p.waiting, ch)
	}
	p.views[ch] = &v
}

// browse sends requests at random, as package origin would pass them on.
func (p *packagerNode) browse() {
	p.later(p.dice.between(0, p.asking), p.browse)
	ch := pick(p.dice, p.channels...)
	v := p.views[ch]
	switch {
	case v == nil && !p.isProxy(ch):
	case v != nil && p.mono() <= v.FreshUntil:
		p.mark("viewer answered under a lease")
		p.checkFetchable(ch, v)
	case p.waiting[ch] == nil:
		p.waiting[ch] = &visit{arrived: p.mono(), edge: edgeOf(v), pending: true}
		p.core.Ask(ch.Name, p.instant())
		if p.core.Flush(p.instant()); v != nil {
			p.checkFetchable(ch, v)
		}
	}
}

// isProxy reports whether the packager's own file has a channel, and gives it other owners.
func (p *packagerNode) isProxy(ch *channel) bool {
	if p.proxyIn != p.file {
		placed := *p.file
		placed.Place()
		p.proxyIn, p.proxyOf = p.file, map[string]bool{}
		for _, cfg := range placed.Channels {
			owners := placed.Owners(placed.Packager(p.name).Region, cfg)
			p.proxyOf[cfg.Name] = !slices.Contains(owners[:], p.name)
		}
	}
	return p.proxyOf[ch.Name]
}

// fetch tries the stores that the core names.
func (p *packagerNode) fetch(ch *channel, track int, slot timeline.Slot, choice outcome.Choice) bool {
	for _, name := range p.core.Holders(p.file.Channel(ch.Name), slot, choice, p.instant()) {
		if s := p.processes[name].node.(*storeNode); p.net.open(p.place, s.place) && s.serves(ch, track, slot, choice.Value) {
			return true
		}
	}
	return false
}

// record extends the region's archive as package archive does: span by span, from the stores or else
// from another region.
func (p *packagerNode) record(ch *channel) {
	r, cfg := p.region, p.file.Channel(ch.Name)
	if r.outages+ch.unarchivable > 0 || cfg == nil || p.isProxy(ch) {
		return
	}
	if r.unfilled > 0 {
		p.report(cfg, cfg.First)
		return
	}
	for range 20 {
		if to, ok := p.nextSpan(ch); ok {
			r.archived[ch] = to
		} else {
			break
		}
	}
	if r.below(ch) < max(p.core.LowWatermark(cfg), p.expiredOfEnded(ch, 0)) || slices.ContainsFunc(p.stores, func(s *storeNode) bool { return s.pressed }) {
		for _, other := range p.regions {
			if other.outages == 0 && other.below(ch) > r.below(ch) && p.net.open(r.place, other.place) {
				p.mark("archive filled from another region")
				r.archived[ch] = other.below(ch)
			}
		}
	}
	p.report(cfg, r.below(ch))
}

// report says that the archive has verified every slot below n. As a real one does, its mark passes over what it lacks below the low watermark.
func (p *packagerNode) report(cfg *config.Channel, n timeline.Slot) {
	report := wire.Archived{Archive: p.region.id, Terms: wire.Terms{Serial: 1}}
	report.Below, report.Verified = max(n, p.core.LowWatermark(cfg)), span.Range(cfg.First, n).Intersect(p.core.Stored(cfg))
	if slices.ContainsFunc(p.cores(), func(node *process) bool { return p.now < node.upgradedAt }) {
		report.Terms.Serial = 0 // the import comes last
	}
	all := span.Range(cfg.First, p.core.End(cfg))
	for _, region := range p.file.Regions {
		report.Terms.Duties = append(report.Terms.Duties, wire.Duty{Region: region.Name, Keeps: wire.Lasting, Wanted: all, Owed: all})
	}
	p.core.ArchivedIn(cfg, report)
}

// nextSpan returns the end of the next span, or of a run of spans with no media, if it can be written.
func (p *packagerNode) nextSpan(ch *channel) (to timeline.Slot, ok bool) {
	cfg, from, span := p.file.Channel(ch.Name), p.region.below(ch), ch.Slots(p.cluster.ArchiveSpan)
	for length := span; from < p.core.End(cfg); length *= 2 {
		end := min((from+length)/span*span, p.core.End(cfg))
		rows, known := p.core.Rows(cfg, from, end)
		if !known || end == to {
			break
		}
		blank := true
		for _, row := range rows {
			p.checkRow(ch, row)
			for track, choice := range row.Tracks {
				if blank = blank && choice.IsGap(); !choice.IsGap() && (ok || !p.fetch(ch, track, row.From, choice)) {
					return to, ok
				}
			}
		}
		if to, ok = end, true; !blank {
			break
		}
	}
	return to, ok
}
