package wire

import (
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// InitSlot stands for a track's init segment, which is decided like a slot.
const InitSlot timeline.Slot = -1

// Message is a pointer to one of this file's types.
type Message interface {
	kind() kind
	code(*codec.Coder)
}

type kind uint8

// blanks is indexed by kind. The numbers are a released format: add to the end only.
var blanks = [...]func() Message{
	1:  func() Message { return new(Part) },
	2:  func() Message { return new(Outcome) },
	3:  func() Message { return new(Init) },
	4:  func() Message { return new(Floor) },
	5:  func() Message { return new(Claim) },
	6:  func() Message { return new(Admit) },
	7:  func() Message { return new(Unseated) },
	8:  func() Message { return new(Row) },
	9:  func() Message { return new(Want) },
	10: func() Message { return new(Archived) },
	11: func() Message { return new(Question) },
	12: func() Message { return new(Answer) },
}

func (k kind) blank() Message {
	if k == 0 || int(k) >= len(blanks) {
		return nil
	}
	return blanks[k]()
}

// Part is a store's record for each slot of [From, To). A store that knows the outcome answers with it.
type Part struct {
	Track    uint8
	From, To timeline.Slot
	Record   agreement.Record
}

func (*Part) kind() kind { return 1 }
func (m *Part) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Range(c, &m.From, &m.To)
	codec.Record(c, &m.Record)
	c.Check(m.To == m.From+1 || !m.Record.Offered() && m.Record.Vote.IsGap(), "one segment is named for many slots")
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
	codec.Range(c, &m.From, &m.To)
	codec.Choice(c, &m.Choice)
	c.Check(m.To == m.From+1 || m.Choice.IsGap(), "one segment is named for many slots")
}

// Init carries an init segment, which is small enough to travel with the votes.
type Init struct {
	Track   uint8
	Decided bool
	Bytes   []byte
}

func (*Init) kind() kind { return 3 }
func (m *Init) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Bool(c, &m.Decided)
	codec.Bytes(c, &m.Bytes)
	c.Check(len(m.Bytes) > 0, "init segment is empty")
}

// Floor says that every slot below the mark is decided and in two archives.
type Floor struct{ outcome.Mark }

func (*Floor) kind() kind            { return 4 }
func (m *Floor) code(c *codec.Coder) { codec.Mark(c, &m.Mark) }

// Claim asks a peer to deal with the sender alone, for its site, on the slots [From, To).
type Claim struct {
	From, To timeline.Slot
	Nonce    uint64 // so that an answer to an earlier Claim is never taken for this one's
}

func (*Claim) kind() kind { return 5 }
func (m *Claim) code(c *codec.Coder) {
	codec.Range(c, &m.From, &m.To)
	codec.Fixed(c, &m.Nonce)
}

// Admit grants a Claim. The peer holds nothing binding at or above Clear.
type Admit struct {
	Claim
	Clear timeline.Slot
}

func (*Admit) kind() kind { return 6 }
func (m *Admit) code(c *codec.Coder) {
	m.Claim.code(c)
	codec.Int(c, &m.Clear)
}

// Unseated tells a store that another has voted for its site on this slot's tenure, so it must Claim.
type Unseated struct{ Slot timeline.Slot }

func (*Unseated) kind() kind            { return 7 }
func (m *Unseated) code(c *codec.Coder) { codec.Int(c, &m.Slot) }

// Row announces slots that are decided on every track.
type Row struct{ outcome.Row }

func (*Row) kind() kind { return 8 }
func (m *Row) code(c *codec.Coder) {
	codec.Range(c, &m.From, &m.To)
	codec.Slice(c, &m.Tracks, codec.MaxTracks, func(c *codec.Coder, choice *outcome.Choice) {
		codec.Choice(c, choice)
		c.Check(m.To == m.From+1 || choice.IsGap(), "one segment is named for many slots")
	})
}

// Want asks a node for its floor, and for rows from the start of [From, To) or else its newest.
type Want struct {
	From, To timeline.Slot
	Newest   bool
	Inits    bool
}

func (*Want) kind() kind { return 9 }
func (m *Want) code(c *codec.Coder) {
	if codec.Bool(c, &m.Newest); !m.Newest {
		codec.Range(c, &m.From, &m.To)
	}
	codec.Bool(c, &m.Inits)
}

// Archived says that the sender's region has archived every slot below the mark.
type Archived struct{ outcome.Mark }

func (*Archived) kind() kind            { return 10 }
func (m *Archived) code(c *codec.Coder) { codec.Mark(c, &m.Mark) }

// Question asks how far a store has voted. Its Answer repeats it.
type Question struct {
	Boot  uint64        // random for each start of the packager
	Asked time.Duration // the packager's monotonic clock
	Next  timeline.Slot // the first slot above its edge
	Lease bool
	Relay bool   // the packager reaches too few sites: ask the others for it
	For   string // the packager, when a store asks for it
}

func (*Question) kind() kind { return 11 }
func (m *Question) code(c *codec.Coder) {
	codec.Fixed(c, &m.Boot)
	codec.Int(c, &m.Asked)
	codec.Int(c, &m.Next)
	codec.Bool(c, &m.Lease)
	codec.Bool(c, &m.Relay)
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
	Until  timeline.Slot // where the store's last tenure ends, by its own configuration
	// Holes has a bit for each track on which it has voted neither on Next nor a whole window above.
	Holes uint32
	// Unadmitted says that its predecessor may still be voting in its place.
	Unadmitted bool
}

func (*Answer) kind() kind { return 12 }
func (m *Answer) code(c *codec.Coder) {
	m.Question.code(c)
	codec.Bytes(c, &m.Store)
	codec.Slice(c, &m.Clear, codec.MaxTracks, codec.Int)
	codec.Int(c, &m.Slot)
	codec.Int(c, &m.Leases[0])
	codec.Int(c, &m.Leases[1])
	codec.Int(c, &m.Until)
	codec.Uint(c, &m.Holes)
	codec.Bool(c, &m.Unadmitted)
}
