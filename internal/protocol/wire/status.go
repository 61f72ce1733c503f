package wire

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Status is all that a store tells its peers of a channel, apart from single slots. It binds nothing. It holds until the
// next one, and is phrased so that it does not change while all goes on as before: a steady channel sends none.
// The store's room is the same for all its channels, and is in the Header.
type Status struct {
	// Serial rises with each change. It is never 0.
	Serial uint64

	Encoder  EncoderState
	HasInput bool          // its encoder is delivering, so its time is the source's
	Shift    time.Duration // the source's time since the channel's epoch, less the sender's Header.Uptime
	Tracks   []TrackStatus // in the ladder's order; the rest are zero
	// Incomplete has the slots near the live edge of which its own copy will probably be short.
	Incomplete []Incomplete

	Hints
}

// EncoderState is what a site knows of its own encoder of a channel.
type EncoderState uint8

// The numbers are a released format.
const (
	// EncoderUnknown is for a store that has yet to hear from it, and for a site that has not said.
	EncoderUnknown EncoderState = iota
	// EncoderOnTime speaks on time, and the store takes its copies. If a slot does not come, that is for want of input.
	EncoderOnTime
	// EncoderSilent has fallen silent, and is not waited for.
	EncoderSilent
	// EncoderBehind makes no progress reports, and its uploads are late or have stopped.
	EncoderBehind
	// EncoderRefused has lately had a copy refused by the store, or is still sending such copies again.
	EncoderRefused
	// EncoderStalled is silent and waited for, or is just back from that and has yet to send what it kept.
	EncoderStalled
	// EncoderLagging speaks on time, but has lately owed pictures or sound past their deadline, as when ffmpeg is short of processors.
	EncoderLagging
)

// Lags reports whether the encoder is late, and may still deliver all that it owes.
func (s EncoderState) Lags() bool { return s == EncoderStalled || s == EncoderLagging }

// TrackStatus says what is pending of a track whose uploads may bring cues, and for which the lead's slots may therefore wait.
type TrackStatus struct {
	// Steady says that the encoder is bringing each slot in its turn, so that Last goes on with the source's time.
	Steady bool
	// Last is the newest slot that is pending, or 0.
	Last timeline.Slot
}

// Incomplete names a copy that frames are missing from, though its slot may not have ended.
type Incomplete struct {
	Track uint8
	Slot  timeline.Slot
}

// Hints steer routes. They have no bearing on whether a slot is given up.
type Hints struct {
	// Ejects has the sites with which the sender would rather not exchange live bytes, and its own if its encoder is not delivering.
	Ejects    outcome.SiteSet
	Unreached outcome.SiteSet // those whose voters it is not in touch with at all
	Differ    uint32          // a bit for each track whose copies the sender has found to differ
	Slow      SlowRoutes
	Delays    Delays
	// KeepsUp says that the sender's encoder, however late, has begun each slot in time for it to be listed.
	KeepsUp bool
}

// Delays has how slow a store's disk and its links to the channel's other voters are. Each is 0 unless it is slower than usual.
type Delays struct {
	Write      time.Duration
	RoundTrips [outcome.Sites]time.Duration
}

// Routes is a set of routes: for each sender, some receivers.
type Routes [outcome.Sites]outcome.SiteSet

// Union returns the routes that are in either set.
func (r Routes) Union(other Routes) Routes {
	for sender := range r {
		r[sender] |= other[sender]
	}
	return r
}

// BothWays returns the sites with which the set joins one in both directions.
func (r Routes) BothWays(site outcome.Site) (others outcome.SiteSet) {
	for other := range outcome.Site(outcome.Sites) {
		if r[site].Has(other) && r[other].Has(site) {
			others = others.With(other)
		}
	}
	return others
}

// SlowRoutes names the routes that a channel keeps off, from a slot on. The one with the highest Version holds.
type SlowRoutes struct {
	Version uint64
	Routes  Routes
	From    timeline.Slot
}

// maxIncomplete is how many incomplete slots a Status may have.
const maxIncomplete = 4 * maxPendingSlotsTracks

func (*Status) kind() kind { return 30 }

func (m *Status) code(c *codec.Coder) {
	codec.Uint(c, &m.Ejects)
	codec.Bool(c, new(false)) // retired
	codec.Uint(c, &m.Serial)
	codec.Uint(c, &m.Encoder)
	codec.Bool(c, &m.HasInput)
	codec.Int(c, &m.Shift)
	codec.Slice(c, &m.Tracks, maxPendingSlotsTracks, func(c *codec.Coder, t *TrackStatus) {
		codec.Bool(c, &t.Steady)
		codec.Int(c, &t.Last)
		codec.Int(c, new(int64)) // retired
	})
	codec.Slice(c, &m.Incomplete, maxIncomplete, func(c *codec.Coder, m *Incomplete) { m.code(c) })
	codec.Uint(c, &m.Differ)
	codec.Uint(c, &m.Unreached)
	codec.Uint(c, &m.Slow.Version)
	codec.Int(c, &m.Slow.From)
	codec.Int(c, &m.Delays.Write)
	for site := range outcome.Sites {
		codec.Uint(c, &m.Slow.Routes[site])
		codec.Int(c, &m.Delays.RoundTrips[site])
	}
	codec.Bool(c, &m.KeepsUp)
}

func (m *Incomplete) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
}

// StatusHeard names the receiver's Status that the sender has, so that it is not sent again. With 0, it asks for one.
type StatusHeard struct{ Serial uint64 }

func (*StatusHeard) kind() kind            { return 65 }
func (m *StatusHeard) code(c *codec.Coder) { codec.Uint(c, &m.Serial) }
