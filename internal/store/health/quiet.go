package health

import (
	"time"

	"lockstep/internal/store/policy"
)

// quiet is whether a store that is not yet suspected has missed a heartbeat, so that slots hedge against its death.
type quiet struct {
	holds bool
	rest  Penalty // after a hedge, so that a peer which is often held up costs few
}

// ReviewQuiet is called at each tick. It reports whether p has become quiet since the last, or has been heard again.
// An overloaded store is never taken for quiet, and takes no other for it: a hedge would add to its work.
func (p *Peer) ReviewQuiet() (changed bool) {
	if !p.IsStore {
		return false
	}
	was, ready := p.quiet.holds, p.Standing() == Ready
	mayHedge := was || !p.quiet.rest.Holds(p.clock.Now.Mono)
	p.quiet.holds = ready && mayHedge && p.silence() > policy.Quiet && !p.Overloaded && !p.clock.Overloaded()
	return ready && p.quiet.holds != was
}

// NoteHedge says that bytes have been ordered because p is quiet.
func (p *Peer) NoteHedge() { p.quiet.rest.Impose(p.clock.Now.Mono, policy.FirstSuspicion) }

// silence counts bytes as a sign of life, since heartbeats may be queueing behind them.
func (p *Peer) silence() time.Duration { return p.clock.RanSince(max(p.PromptAt, p.yield.bytesAt)) }
