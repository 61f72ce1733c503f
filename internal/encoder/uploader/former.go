package uploader

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
)

// When the plan gives a channel to another of the site's encoders, this one may hold the only copies of some slots.
// It is then the channel's former encoder: it makes nothing more, and sends and reports its backlog until that is gone.
// Its reports say so, since a store takes its time and its inputs from the present encoder alone.

// former is the state of such a channel. It has no maker, so the Uploader routes it and gives it the time.
type former struct {
	owedAt   time.Duration // the source's time when it last had a backlog
	onlyAsks bool          // it had none, and stays only to hear what became of its last segments and its maker's last input
}

// Follow gives the plan, before any channel is opened or closed for it. It takes up what an earlier process has left in the spool
// of channels that are now another encoder's.
func (c *Uploader) Follow(plan *config.Cluster, site outcome.Site, encoder string) {
	c.plan, c.site, c.name, c.greets = plan, site, encoder, storesToGreet(plan, site, encoder)
	open := map[uint64]bool{}
	for _, ch := range slices.Clone(c.channels) {
		open[ch.topic.Fingerprint] = true
		if ch.former == nil {
			continue
		}
		if cfg := ch.planned(); cfg != nil {
			ch.Route(cfg, plan.Tenures(site, cfg))
		} else {
			ch.leave()
		}
	}
	if c.Spool == nil {
		return
	}
	spooled := c.Spool.Channels()
	for _, cfg := range plan.Channels {
		if spooled[cfg.Name] && !open[cfg.Fingerprint()] && plan.EncoderOf(site, cfg) != encoder && cfg.IsCutByCluster() {
			ch := c.Open(cfg)
			ch.Route(cfg, plan.Tenures(site, cfg))
			ch.Close()
		}
	}
}

// storesToGreet returns those that wait for this encoder's word when they start, though it may have no channel for them.
func storesToGreet(plan *config.Cluster, site outcome.Site, encoder string) (names []string) {
	self := plan.Encoder(site, encoder)
	for _, cfg := range plan.Channels {
		_, isFormer := cfg.FormerHolder(encoder)
		if !isFormer && (self == nil || !plan.MayBeUnrecorded(site, cfg, self)) {
			continue
		}
		for _, tenure := range plan.Tenures(site, cfg) {
			if tenure.Store != "" && !slices.Contains(names, tenure.Store) {
				names = append(names, tenure.Store)
			}
		}
	}
	return names
}

// Releases returns the encoder's word on its site's former encoders: that it holds nothing more of a channel that it has lost, or
// from which slot it makes one that it has taken over.
func (c *Uploader) Releases() (all []config.Release) {
	for _, cfg := range c.plan.Channels {
		for _, f := range cfg.Assigned.Former {
			if c.plan.Encoder(c.site, f.Node) == nil {
				continue
			}
			release, i := f.Release(cfg.Name), slices.IndexFunc(c.channels, func(ch *Channel) bool { return ch.topic.ID == cfg.ID() })
			switch {
			case f.Node == c.name && i < 0:
				all = append(all, release)
			case f.To == config.Forever && i >= 0 && c.channels[i].former == nil && c.channels[i].current > 0:
				release.From = c.channels[i].current + cfg.Slots(2) // it has one segment to join in
				all = append(all, release)
			}
		}
	}
	return all
}

// planned returns the channel as the plan has it, or nil if a backlog is of no use.
func (ch *Channel) planned() *config.Channel {
	if plan := ch.uploader.plan; plan != nil {
		if cfg := plan.Channel(ch.cfg.Name); cfg != nil && cfg.Fingerprint() == ch.topic.Fingerprint && cfg.IsCutByCluster() {
			return cfg
		}
	}
	return nil
}

// IsPlanned reports whether the plan still has the channel, at any encoder.
func (ch *Channel) IsPlanned() bool { return ch.planned() != nil }

// Close says that no more of the channel is made. If the plan has it, its complete segments are still sent, and its asks are put for a while.
func (ch *Channel) Close() {
	cfg := ch.planned()
	for _, t := range ch.tracks {
		t.abandon(func(p *parcel) bool { return p.State != Complete })
	}
	if cfg == nil || !ch.hasBacklog() && !ch.keepsAny() && len(ch.asks) == 0 {
		ch.leave()
		return
	}
	wasOnAir := map[cue.Signal]bool{}
	for _, s := range ch.signals {
		wasOnAir[s] = ch.isOnAir(s)
	}
	ch.spooledCues.wasOnAir, ch.Observe, ch.OnAir = wasOnAir, nil, nil
	ch.former, ch.input = &former{owedAt: ch.sourceNow, onlyAsks: !ch.hasBacklog()}, wire.InputState{}
	ch.Route(cfg, ch.uploader.plan.Tenures(ch.uploader.site, cfg))
}

// leave ends a channel. If the plan no longer has it, it may be archived, and so its backlog stays in the spool for the host to send.
func (ch *Channel) leave() {
	if c := ch.uploader; c.Spool != nil && c.plan != nil && c.plan.Channel(ch.cfg.Name) == nil {
		for _, t := range ch.tracks {
			t.save(func(*parcel) bool { return true })
			t.spooled.onlyOnDisk = nil
			for _, list := range [...]*[]*parcel{&t.parcels, &t.late.parcels} {
				*list = slices.DeleteFunc(*list, func(p *parcel) bool {
					p.spooled = false // so that its file outlasts it
					return p.upload == nil
				})
			}
		}
	}
	ch.drop()
}

func (ch *Channel) hasBacklog() bool {
	return slices.ContainsFunc(ch.tracks, func(t *Track) bool {
		return len(t.parcels) > 0 || len(t.late.parcels) > 0 || len(t.spooled.onlyOnDisk) > 0
	})
}

// SetHostTime is SetTime for the channels that have no maker, and ends those that are done. Call it before each Tick.
func (c *Uploader) SetHostTime(wall time.Time) {
	for i := len(c.channels) - 1; i >= 0; i-- {
		ch := c.channels[i]
		if ch.former == nil {
			continue
		}
		ch.SetTime(wall.Sub(ch.cfg.Epoch), false)
		switch {
		case ch.hasBacklog():
			ch.former.owedAt = ch.sourceNow
		case ch.keepsAny():
		case ch.former.onlyAsks && len(ch.asks) == 0, (ch.sourceNow - ch.former.owedAt).Abs() > signalLingers:
			ch.drop()
		}
	}
}
