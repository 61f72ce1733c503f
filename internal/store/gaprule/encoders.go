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

// LacksOnTime reports whether a site has no copy though its encoder is on time. A live slot passes over another site's
// silent encoder only then, since otherwise every encoder may be short of processors.
func (s *Site) LacksOnTime() bool { return s.OnTime() && s.Stage.SaysNoCopy() }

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
