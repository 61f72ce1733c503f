// Package ingest is the adapter between encoders and a store. It turns whatever a conforming encoder
// sends into the channel's own form: our timescale and boundaries, and an init segment with only what
// a decoder needs. It never alters a sample, and never hides a missing one.
//
// An Upload is one request. Its body is cut into fragments (body.go), whose samples are placed on the
// track's grid (placer.go) and go straight on into the copy of their slot (visit.go, assembly.go). A Track lets
// one copy be made from several requests of an encoder's run (run.go), even across a restart (partial_upload.go). A ProgressSource speaks
// to the store for encoders that state nothing themselves.
//
// The package does no I/O and has no clock: a Host gives it both, and may call it from many goroutines.
package ingest

import (
	"fmt"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/store"
)

// Store is the part of store.Store that ingest talks to.
type Store interface {
	PutInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) error
	OwnInit(cfg *config.Channel, track int) (segment []byte, sure bool)
	PutRunInit(ref store.Ref, run string, segment []byte, now timeline.Instant) error
	RunInit(ref store.Ref, run string) (segment []byte, sure bool)
	AnnounceInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant)
	RivalInits(cfg *config.Channel, track int) store.RivalInits
	PublishedInit(ref store.Ref) []byte
	Begin(ref store.Ref, now timeline.Instant) (keep bool, err error)
	Booking(ref store.Ref) (booked bool, endsIn time.Duration)
	IsGap(ref store.Ref) bool
	Progress(ref store.Ref, now timeline.Instant)
	Discount(ref store.Ref)
	NoteFlaws(ref store.Ref, flaws outcome.Flaws)
	NoteEvidence(ref store.Ref, e outcome.Evidence, now timeline.Instant)
	Complete(ref store.Ref, c store.Copy, init []byte, now timeline.Instant) error
	MarkIncomplete(ref store.Ref, now timeline.Instant)
	Short(ref store.Ref, now timeline.Instant)
	Refused(ref store.Ref, now timeline.Instant)
	Signal(cfg *config.Channel, signal cue.Signal, now timeline.Instant) error
	SourceOffset(cfg *config.Channel) time.Duration
	State(cfg *config.Channel, st store.ProgressReport, now timeline.Instant)
}

// Incarnation is one Store, from its opening until it fails. A copy that was begun in one is never reported to the next.
type Incarnation interface {
	// Do calls the Store, or returns why its incarnation is over.
	Do(call func(s Store, now timeline.Instant) error) error
}

// Host is the process around the adapter.
type Host interface {
	Now() timeline.Instant
	Sleep(d time.Duration)
	Incarnation() Incarnation
	// Latest returns a channel as the plan now has it. A stream outlasts changes to the one that it began with.
	Latest(ch *config.Channel) *config.Channel
	// Open returns a place on this store's disk for a slot's copy.
	Open(ref store.Ref) (Draft, error)
	// PassOn returns a Draft that goes to the store of this site which takes the slot, or nil if there is none.
	PassOn(ref store.Ref) Draft
	// PlannedStore returns the store of this site that the plan gives a slot, or "" if it is this one.
	PlannedStore(ref store.Ref) string
	// HandOver brings that store a handover with a partial upload, for Upload.Adopt, even after a restart of either.
	// It waits only for this store's disk.
	HandOver(to string, ref store.Ref, run string, handover []byte) error
	// OtherStores returns the other stores of this site that the plan gives any of a channel's slots.
	OtherStores(ch *config.Channel) []string
	// ShareRun brings one of those a handover with no partial upload, unless the run's next overtakes it. It must not block.
	ShareRun(to string, ref store.Ref, run string, handover []byte)
	// ShareRunNow is ShareRun, but waits briefly for the first try. It fails if that does, and the other store would not miss this one's answer.
	ShareRunNow(to string, ref store.Ref, run string, handover []byte) error
	// StandsBy reports whether one of OtherStores has told this one of every init segment that it has confirmed.
	StandsBy(ch *config.Channel, other string) bool
	// StoreToAsk returns the site's store of a channel, or "" if this store is told of the channel's runs anyway.
	StoreToAsk(ch *config.Channel) string
	// AskForRun returns another store's Upload.DescribeRun. It waits briefly.
	AskForRun(from string, ref store.Ref, run string) ([]byte, error)
	// Kept says that this store has taken a copy from an encoder that does not follow moves. It must not block.
	Kept(ref store.Ref, c Copy)
	// KeepPartialUpload makes what a request brought of an unfinished slot durable, for as long as the slot may need it. It may block.
	// One for WholeTrack is needed until the next.
	KeepPartialUpload(ref store.Ref, partialUpload []byte) error
	// PartialUploads returns those of a slot, oldest first.
	PartialUploads(ref store.Ref) [][]byte
	// Dropped says why a slot was not kept, when no answer to a request will say it.
	Dropped(ref store.Ref, err error)
}

// Draft is a copy on its way to a disk. Close follows last, whatever came before.
type Draft interface {
	// Write takes the next bytes, and must not keep the slice.
	Write(p []byte) error
	// Pause says that no more bytes are due for a while.
	Pause() error
	// Save makes a complete copy durable and then calls done, before or after it returns. It may block.
	Save(c Copy, done func(at store.Location, err error))
	Close()
}

// Digesting is a Draft that makes its copy's digest itself, so that it can spare that for a copy which nobody needs.
// The Copy that it is given to save has none.
type Digesting interface {
	Draft
	// Digest may be called from done on. It is zero if other bytes had been decided.
	Digest() outcome.Digest
}

// Verdict is what a well-formed copy turned out to be.
type Verdict uint8

// A Short or Filler copy closes its slot short at this site.
const (
	Complete Verdict = iota // every frame of the slot, from a keyframe
	Short                   // frames are missing
	Filler                  // the encoder marked it with the brand slat
)

func (v Verdict) String() string { return [...]string{"complete", "short", "filler"}[v] }

// Copy is a judged copy of one slot.
type Copy struct {
	Slot           timeline.Slot
	Verdict        Verdict
	Frames, Wanted int64

	// These are set if it is Complete.
	Value outcome.Value
	Init  []byte // the canonical init segment that Value names
	Flaws outcome.Flaws

	Evidence outcome.Evidence
}

func (c Copy) String() string {
	return fmt.Sprintf("slot %d: %s, %d of %d frames", c.Slot, c.Verdict, c.Frames, c.Wanted)
}

// rankNote is what an answer says of a complete copy: nothing, unless it has flaws.
func (c Copy) rankNote() string {
	if c.Flaws == 0 {
		return ""
	}
	return fmt.Sprintf("slot %d: ranks last: %v", c.Slot, c.Flaws)
}
