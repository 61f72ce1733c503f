package packager

import (
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// An archived channel has left the stores and its owners. A packager follows one as a proxy with nobody to ask:
// all its slots are below the low watermark, and the host lists it from the archives, as any that is Unlisted.

func (ch *channel) configureArchived(cfg *config.Channel) {
	ch.cfg, ch.view = cfg, ch.view.Under(cfg)
	if ch.visit == nil {
		ch.visit, ch.view.Role = newVisit(ch.p.now.Mono), Proxy
		ch.lowWatermark, ch.whole, ch.archive.report.Below = outcome.Bookmark{Below: cfg.End}, cfg.End, cfg.End
	}
	for site := range ch.tenures {
		ch.tenures[site] = config.Tenures{{From: config.Always, To: config.Forever}} // of no store
	}
	ch.touch()
}

// continuesAs reports whether what is known of a channel holds under a new plan of it.
func (ch *channel) continuesAs(cfg *config.Channel) bool {
	return cfg.Fingerprint() == ch.topic.Fingerprint && cfg.Archived == ch.cfg.Archived && (!cfg.Archived || cfg.End == ch.cfg.End)
}

// Follows reports whether the packager owns a channel, or has lately been asked for it.
func (p *Packager) Follows(name string) bool { return p.channels[config.NameID(name)] != nil }
