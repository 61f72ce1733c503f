package packager

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// Stores do not hear from a packager's proxies, which get their outcomes from it. So it answers for them at the version gate.

// outdatedFor is how long an older packager holds the gate after it was last heard. It covers that one's restart.
const outdatedFor = time.Minute

// outdated is the last word of a packager of the region that reads less than this one does.
type outdated struct {
	reads   outcome.Version // 0 if none has been heard
	heardAt time.Duration
}

func (p *Packager) hearVersions(s *peer, said wire.Versions) {
	if reads := said.Stated().Reads; !s.isStore && reads < outcome.Newest {
		p.outdated = outdated{reads, p.now.Mono}
	}
}

func (p *Packager) versions() wire.Versions {
	v := wire.Versions{Reads: outcome.Newest, Ready: outcome.Newest}
	if p.outdated.reads != 0 && p.since(p.outdated.heardAt) < outdatedFor {
		v.Ready = p.outdated.reads
	}
	return v
}
