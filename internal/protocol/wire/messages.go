package wire

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/paxos"
)

// Message is a pointer to one of the types in blanks.
type Message interface {
	kind() kind
	code(*codec.Coder)
}

type kind uint8

// blanks is indexed by kind. The numbers are a released format: add to the end only. Kinds 16, 31, 32 and 34 to 36 are retired.
var blanks = [...]func() Message{
	1:  func() Message { return new(Part) },
	2:  func() Message { return new(Outcome) },
	3:  func() Message { return new(Init) },
	4:  func() Message { return new(LowWatermark) },
	5:  func() Message { return new(Join) },
	6:  func() Message { return new(Proposal) },
	7:  func() Message { return new(VoterSets) },
	8:  func() Message { return new(Row) },
	9:  func() Message { return new(Want) },
	10: func() Message { return new(Archived) },
	11: func() Message { return new(Question) },
	12: func() Message { return new(Answer) },
	13: func() Message { return new(WantInit) },
	14: func() Message { return new(End) },
	15: func() Message { return new(Lack) },
	17: func() Message { return new(Claimed) },
	20: func() Message { return new(Leaving) },
	21: func() Message { return new(Staying) },
	30: func() Message { return new(Status) },
	33: func() Message { return new(Signals) },
	37: func() Message { return new(Recalled) },
	40: func() Message { return new(Vouch) },
	41: func() Message { return new(Subscribe) },
	42: func() Message { return new(Waypoint) },
	55: func() Message { return new(Delay) },
	60: func() Message { return new(Flawed) },
	65: func() Message { return new(StatusHeard) },
	// Earlier releases voted on late copies with 80.
	81: func() Message { return new(OldGaps) },
	82: func() Message { return new(LateOffer) },

	100: func() Message { return new(Anchors) },
	108: func() Message { return new(Evidence) },
	112: func() Message { return new(Keys) },
	113: func() Message { return new(Blackouts) },
}

func (k kind) blank() Message {
	if int(k) >= len(blanks) || blanks[k] == nil {
		return nil
	}
	return blanks[k]()
}

// Part is a store's record for each slot of [From, To). A store that knows the outcome answers with it.
type Part struct {
	Track    uint8
	From, To timeline.Slot
	Record   paxos.Record
	Lent     outcome.Value // a copy that the store holds and may not offer; it binds nothing
	VoterSet uint64        // the number of the one on which the sender takes these slots to be

	OffersOwn, LendsOwn bool // those bytes came from the site's own encoder
	Distrusts           bool // the sender's cluster file rules out the receiver's pictures
	Plan                Plan // on a channel's lead track
	Lost                bool // the bytes of its offer are gone, and it no longer waits for them

	Presentation outcome.Digest // the sender's presentation record, if the slots may become gaps
	LastCopy     LastCopy       // likewise, if a slate would fill them

	BlackoutEdition uint64 // on the lead track, that of the Blackouts which the sender goes by
}

// LastCopy is a store's newest undecided copy before some slots. Its peers may not have heard of it, since a backlog
// crosses from its old end. It is zero if there is none.
type LastCopy struct {
	Slot timeline.Slot
	Init outcome.Digest
}

// Plan is the slate's mark that a store's cluster file gives some slots, and the number of that file.
type Plan struct {
	Edition uint64
	Marks   outcome.Marks
}

func (*Part) kind() kind { return 1 }
func (m *Part) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	fields.Range(c, &m.From, &m.To)
	fields.Record(c, &m.Record)
	fields.Value(c, &m.Lent)
	codec.Uint(c, &m.VoterSet)
	codec.Bool(c, &m.OffersOwn)
	codec.Bool(c, &m.LendsOwn)
	codec.Bool(c, &m.Distrusts)
	codec.Uint(c, &m.Plan.Edition)
	codec.Uint(c, &m.Plan.Marks)
	codec.Bool(c, &m.Lost)
	fields.Digest(c, &m.Presentation)
	if !m.Presentation.IsZero() {
		codec.Int(c, &m.LastCopy.Slot)
		fields.Digest(c, &m.LastCopy.Init)
	}
	codec.Uint(c, &m.BlackoutEdition)
	c.Check(m.To == m.From+1 || !m.Record.Offered() && m.Record.Vote.IsGap() && m.Lent.IsGap(), "one segment is named for many slots")
}

// Outcome tells a store what was decided for each slot of [From, To).
type Outcome struct {
	Track    uint8
	From, To timeline.Slot
	Choice   outcome.Choice
}

func (*Outcome) kind() kind { return 2 }
func (m *Outcome) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	fields.Range(c, &m.From, &m.To)
	fields.Choice(c, &m.Choice)
	c.Check(m.To == m.From+1 || m.Choice.IsGap(), "one segment is named for many slots")
}

// Init carries an init segment, and the digest by which outcomes name it.
type Init struct {
	Track  uint8
	Digest outcome.Digest
	Bytes  []byte
	Own    bool // it is what the sender's encoder sends now
}

func (*Init) kind() kind { return 3 }
func (m *Init) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	fields.Digest(c, &m.Digest)
	codec.Bytes(c, &m.Bytes)
	codec.Bool(c, &m.Own)
	c.Check(len(m.Bytes) > 0, "init segment is empty")
}

// WantInit asks for an Init.
type WantInit struct {
	Track  uint8
	Digest outcome.Digest
}

func (*WantInit) kind() kind { return 13 }
func (m *WantInit) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	fields.Digest(c, &m.Digest)
}

// Waypoint is a recent mark, no later than the live window. It spares a packager that has just come the rows before it.
type Waypoint struct{ outcome.Bookmark }

func (*Waypoint) kind() kind            { return 42 }
func (m *Waypoint) code(c *codec.Coder) { fields.Bookmark(c, &m.Bookmark) }

// Row announces slots that are decided on every track.
type Row struct{ outcome.Row }

func (*Row) kind() kind { return 8 }
func (m *Row) code(c *codec.Coder) {
	fields.Range(c, &m.From, &m.To)
	codec.Slice(c, &m.Tracks, config.MaxTracks, func(c *codec.Coder, choice *outcome.Choice) {
		fields.Choice(c, choice)
		c.Check(m.To == m.From+1 || choice.IsGap(), "one segment is named for many slots")
	})
}

// Want asks a node for its low watermark, and for rows from the start of [From, To) or else its newest.
type Want struct {
	From, To timeline.Slot
	Newest   bool
}

func (*Want) kind() kind { return 9 }
func (m *Want) code(c *codec.Coder) {
	if codec.Bool(c, &m.Newest); !m.Newest {
		fields.Range(c, &m.From, &m.To)
	}
}

// Question asks how far a store has voted. Its Answer repeats it.
type Question struct {
	Boot  uint64        // random for each start of the packager
	Asked time.Duration // the packager's monotonic clock
	Next  timeline.Slot // the first slot above its edge
	Lease bool
	Relay outcome.SiteSet // sites that the packager needs and cannot reach: ask them for it
	For   string          // the packager, when a store asks for it
}

func (*Question) kind() kind { return 11 }
func (m *Question) code(c *codec.Coder) {
	codec.Fixed(c, &m.Boot)
	codec.Int(c, &m.Asked)
	codec.Int(c, &m.Next)
	codec.Bool(c, &m.Lease)
	codec.Uint(c, &m.Relay)
	codec.Bytes(c, &m.For)
}

// Answer says that Store has cast no vote at or above Clear, track by track. Its leases add that it
// will cast none at or above Slot+i for Leases[i].
type Answer struct {
	Question
	Store  string
	Clear  []timeline.Slot
	Slot   timeline.Slot
	Leases [2]time.Duration
	// The store sits on the voter set of this number, which has the slots [From, Until). If Until is
	// config.Forever, it has voted for no successor.
	VoterSet    uint64
	From, Until timeline.Slot
	// Holes has a bit for each track on which it has voted neither on Next nor on any slot that is a
	// whole number of windows above it, less Shift. Every newer window has one of those slots.
	Holes uint32
	Shift timeline.Slot
	// End is where the store may be ending the channel. Of that slot and later ones it says nothing.
	End timeline.Slot
}

func (*Answer) kind() kind { return 12 }
func (m *Answer) code(c *codec.Coder) {
	m.Question.code(c)
	codec.Bytes(c, &m.Store)
	codec.Slice(c, &m.Clear, config.MaxTracks, codec.Int)
	codec.Int(c, &m.Slot)
	codec.Int(c, &m.Leases[0])
	codec.Int(c, &m.Leases[1])
	codec.Int(c, &m.Until)
	codec.Uint(c, &m.Holes)
	codec.Int(c, &m.End)
	codec.Int(c, &m.Shift)
	codec.Uint(c, &m.VoterSet)
	codec.Int(c, &m.From)
}
