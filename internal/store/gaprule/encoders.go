package gaprule

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
)

// A site says "no copy" on its own encoder's word. A silent encoder may be waited for, by the channel's choice or
// for its backlog. The other sites' statuses tell when that is no longer worth it.

// OnTime reports whether a site is in reach and has stated that its encoder speaks on time. Silence is no such statement.
func (s *Site) OnTime() bool {
	return s.Live && (s.Encoder == wire.EncoderOnTime || s.Encoder == wire.EncoderLagging)
}

// hasNoCopy reports whether a site has said so.
func (s *Site) hasNoCopy() bool { return s.Stage == paxos.NoCopy || s.Stage == paxos.GivenUp }

// OnTimeSites returns the peers whose encoders are on time: those that lack the slot, and those that have yet to say so.
//
// A live slot passes over this site's silent encoder if some peer lacks it, since otherwise every encoder may be short
// of processors. An old one does so only if none has yet to speak, since that one may be working off a backlog.
func (c *Case) OnTimeSites() (lacking, pending outcome.SiteSet) {
	for _, site := range c.others() {
		switch peer := &c.Sites[site]; {
		case !peer.OnTime():
		case peer.hasNoCopy():
			lacking = lacking.With(site)
		default:
			pending = pending.With(site)
		}
	}
	return lacking, pending
}

// HasOnlyEncoder reports whether a peer in reach still waits for an encoder that stalls or lags, while the other two sites have
// none on time either. Giving its slots up would then put nothing but gaps on air.
func (c *Case) HasOnlyEncoder(site outcome.Site) bool {
	peer := &c.Sites[site]
	waits := peer.Live && peer.Stage == paxos.Waiting && !peer.Offered
	return waits && peer.Encoder.Lags() && c.Sites[c.Me].isLate() && c.partner(site).isLate()
}

func (s *Site) isLate() bool {
	return s.Encoder == wire.EncoderSilent || s.Encoder == wire.EncoderBehind || s.Encoder == wire.EncoderStalled || s.Encoder == wire.EncoderLagging
}

// MayBring reports whether a peer's encoder may yet upload the slot, and with it a cue. Its word outlasts its silence:
// it may only be restarting.
func (c *Case) MayBring() bool {
	for _, site := range c.others() {
		if peer := &c.Sites[site]; peer.Stage == paxos.Waiting && c.Number < peer.Track.Until {
			return true
		}
	}
	return false
}
