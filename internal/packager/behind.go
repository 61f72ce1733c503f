package packager

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// farBehind is how long live work must wait for a store before the slots that need it are late.
const farBehind = 500 * time.Millisecond

func (p *Packager) noteBehind(s *peer, by time.Duration) {
	switch {
	case by == 0:
		delete(p.behind, s.name)
	case p.behind == nil:
		p.behind = map[string]time.Duration{s.name: by}
	default:
		p.behind[s.name] = by
	}
}

// Behind returns how long live work has lately waited for the named store, by its own word. It is 0 for one that is out of reach.
func (p *Packager) Behind(store string) time.Duration {
	if s := p.stores[store]; p.live(s) {
		return p.behind[store]
	}
	return 0
}

// HoldersBehind reports whether the archive could read slot n only from stores that are far behind. They keep whatever is not
// archived, so waiting loses nothing. It is false while one of the channel's stores is short of room, and so needs the archive.
func (p *Packager) HoldersBehind(cfg *config.Channel, n timeline.Slot) (areBehind bool) {
	choice, known := p.Choice(cfg, cfg.Lead(), n)
	if !known {
		return false
	}
	for _, s := range p.channels[cfg.ID()].voters(n) {
		switch holds := choice.Holders.Has(s.site); {
		case !p.live(s):
		case s.fullness != wire.Roomy, holds && p.behind[s.name] < farBehind:
			return false
		case holds:
			areBehind = true
		}
	}
	return areBehind
}
