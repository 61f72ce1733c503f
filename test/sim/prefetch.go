package sim

import (
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

// guess stands in for the host's prefetches, at its worst: whether or not an upload has stalled, it
// claims to have a lone peer's bytes, or some that nobody made. The Fetch that follows takes as long as any.
func (s *storeNode) guess() {
	if len(s.loaded.Channels) == 0 {
		return
	}
	cfg := s.loaded.Channels[s.dice.IntN(len(s.loaded.Channels))]
	ref := store.Ref{Channel: cfg, Track: s.dice.IntN(len(cfg.Tracks)), Slot: cfg.SlotAt(s.instant().Wall) - int64(s.dice.IntN(2))}
	from, lone := s.core.LoneSupplier(ref, s.instant())
	if !lone {
		return
	}
	v := outcome.Of([]byte(from))
	if peer := s.processes[from].node.(*storeNode); peer.running() {
		if c, held := peer.core.Lookup(ref, outcome.Digest{}); held && s.dice.chance(0.8) {
			v = c.Value
			s.mark("prefetch")
		}
	}
	s.core.Prefetched(ref, from, v, s.instant())
	s.core.Flush(s.instant())
}
