package anchor

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/paxos"
)

// Message is all that one voter has to say to another. Each replaces the one before.
type Message struct {
	Version  Version   // of the newest decision that the sender knows
	Decision *Decision // that one, if the receiver has shown that it lacks it

	VoterSet uint64       // the number of the newest that the sender knows
	Record   paxos.Record // its part in the next decision
	Vote     Decision     // which Record.Vote names by its digest

	Clock  Clock
	Inputs [Inputs]Sighting
}

// Notice returns a message that has just a decision. It is for a store that is handing the channel over, and so is no voter.
func (d Decision) Notice() *Message { return &Message{Version: d.Version(), Decision: &d} }

// IsNotice reports whether it is such a one.
func (m *Message) IsNotice() bool { return m.Decision != nil && m.Clock == Clock{} }

// Clock is a site's word on the time, since the channel's epoch, as its message was made.
type Clock struct {
	Host    time.Duration
	Channel time.Duration
	Basis   Basis // of Channel
}

// Basis is what a site takes the channel's time from. A higher one outranks a lower.
type Basis uint8

// The bases.
const (
	ByHost   Basis = iota // its host's clock alone
	ByDisk                // that, and how far the channel was from it before the store restarted
	ByMemory              // the time that has passed since some site had the feed
	ByFeed                // the active input's timestamps at this site
)

// Standing is how an input stands at a site.
type Standing uint8

// The standings.
const (
	Unfed    Standing = iota // no pictures come, or the encoder does not report
	Arriving                 // a time base that fits no anchor has just begun
	Unplaced                 // it has lasted, and asks for an anchor
	Stray                    // and another site's feed has gone on by the old one meanwhile
	Placed
)

func (s Standing) String() string {
	return [...]string{"not fed", "arriving", "awaiting an anchor", "differs", "placed"}[s]
}

// Sighting is a site's word on an input. Its offsets do not depend on how long a message takes.
type Sighting struct {
	Standing Standing
	Reached  time.Duration // the channel's time of the last picture that the site placed, or 0
	Delay    time.Duration // by which its feed usually trails the channel's time
	Steady   time.Duration // for which it has been Placed with no break
	// AlsoPlaced is the other sites that have told this one so. The receiver may be cut off from them.
	AlsoPlaced outcome.SiteSet

	// Fit is the offset that would go on with the channel's time, were the time base a new one.
	Fit   timeline.PTS
	First timeline.PTS // where the time base began, or where it was maxDelay ago
	Shown timeline.PTS
	Join  Join

	Selection Selection // what the encoder takes, if that is not what is recorded
	Marks     Marks     // the newest

	Series uint64 // that places it

	Faults Faults
	Lags   bool          // its pictures have fallen behind
	Spoilt time.Duration // how much of Steady had passed when either last changed
}

// Code writes or reads the message.
func (m *Message) Code(c *codec.Coder) {
	codec.Uint(c, &m.Version.VoterSet)
	codec.Uint(c, &m.Version.Number)
	codec.Fixed(c, &m.Version.Digest)
	codec.Optional(c, &m.Decision, (*Decision).code)
	codec.Uint(c, &m.VoterSet)
	codeVote(c, &m.Record, &m.Vote)
	codec.Int(c, &m.Clock.Host)
	codec.Int(c, &m.Clock.Channel)
	codec.Uint(c, &m.Clock.Basis)
	c.Check(m.Clock.Basis <= ByFeed, "a clock's basis is unknown")
	for i := range m.Inputs {
		m.Inputs[i].code(c)
	}
}

func codeVote(c *codec.Coder, record *paxos.Record, vote *Decision) {
	fields.Record(c, record)
	if record.Voted {
		vote.code(c)
	}
}

func (s *Sighting) code(c *codec.Coder) {
	defer c.EndFrame(c.BeginFrame())
	codec.Uint(c, &s.Standing)
	c.Check(s.Standing <= Placed, "an input's standing is unknown")
	codec.Int(c, &s.Reached)
	codec.Int(c, &s.Delay)
	codec.Int(c, &s.Steady)
	codec.Uint(c, &s.AlsoPlaced)
	codeTimestamp(c, &s.Fit)
	codeTimestamp(c, &s.First)
	codeTimestamp(c, &s.Shown)
	s.Selection.code(c)
	hasLags := c.Reading() || s.Lags || s.Join.isStated()
	if c.Later() && (hasLags || len(s.Marks) > 0 || s.Faults != Faults{} || s.Spoilt > 0 || s.Series != 0) {
		s.Marks.code(c)
		s.Faults.code(c)
		codec.Int(c, &s.Spoilt)
		codec.Uint(c, &s.Series)
	}
	if c.Later() && hasLags {
		codec.Bool(c, &s.Lags)
	}
	if c.Later() && (c.Reading() || s.Join.isStated()) {
		s.Join.code(c, false)
	}
}
