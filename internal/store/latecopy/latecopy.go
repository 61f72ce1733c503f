// Package latecopy looks after media that comes after its slot was decided to be a gap, until the archives have it.
//
// Package late has the rules by which such a copy is kept and freed, and knows nothing of a store. This one joins those
// to the ledger: it shows them each slot's late.Scene, and carries out their late.Actions. For example, when a site that was
// cut off uploads a slot that is a gap by now, [Track.Keep] retains the copy's file and saves its record.
//
// The copies lie in the media log like any other, so they are served, moved and suspected by the same code: see slots.Track.CopiesOf.
package latecopy

import (
	"errors"
	"fmt"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/comparison"
	"lockstep/internal/store/gate"
	"lockstep/internal/store/late"
	"lockstep/internal/store/loans"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// ErrNoRoom refuses a late copy, which may be sent again.
var ErrNoRoom = errors.New("the slot is a gap, and the store has no room for its late copy just now")

// ErrTooLate refuses for good an upload of a gap.
var ErrTooLate = errors.New("the slot is already listed as a gap")

// ErrNotKept refuses an outside encoder's late copy. One that was told to try again might do so, and send nothing live meanwhile.
var ErrNotKept = fmt.Errorf("%w, and its late copy finds no room on the disk", ErrTooLate)

// LateRecord holds a late.Record. The number is a released format.
const LateRecord uint8 = 52

// lateEffort is the most slots that one tick looks at.
const lateEffort = 64

// Keeper has the late copies of all a store's channels.
type Keeper struct {
	book     *slots.Book
	gate     *gate.Gate
	loans    *loans.Book
	channels map[uint64]*Channel
	regions  []string // the plan's
	fetching map[late.Key]bool
	partners []partner
}

// NewKeeper returns one with no channels.
func NewKeeper(book *slots.Book, versions *gate.Gate, lent *loans.Book) *Keeper {
	return &Keeper{book: book, gate: versions, loans: lent, channels: map[uint64]*Channel{}, fetching: map[late.Key]bool{}}
}

// Channel is one channel's late copies.
type Channel struct {
	*slots.Channel
	keeper    *Keeper
	supply    *supply.Channel
	retention *retention.Channel
	tracks    []*Track
}

// Track is one track's.
type Track struct {
	*slots.Track
	ch    *Channel
	flaws *comparison.Channel
	pace  late.Pace
	// keptBelow is how far KeepUndecided has come. After a start it begins again, which the archives shrug off.
	keptBelow timeline.Slot
}

// Add takes a channel, in place of any that has its id.
func (k *Keeper) Add(encoders *supply.Channel, kept *retention.Channel) *Channel {
	ch := &Channel{Channel: encoders.Channel, keeper: k, supply: encoders, retention: kept}
	k.channels[ch.ID] = ch
	return ch
}

// Remove forgets a channel that has no late copies.
func (k *Keeper) Remove(ch *Channel) {
	delete(k.channels, ch.ID)
	k.book.LateCopies.ForgetName(ch.ID)
}

// Follow adds the channel's next track.
func (ch *Channel) Follow(of *slots.Track, flaws *comparison.Channel) *Track {
	t := &Track{Track: of, ch: ch, flaws: flaws}
	ch.tracks = append(ch.tracks, t)
	return t
}

func (k *Keeper) trackOf(key late.Key) *Track { return k.channels[key.Channel].tracks[key.Track] }

func (t *Track) scene(n timeline.Slot) late.Scene {
	ch, now := t.ch, t.ch.Clock.Running()
	return late.Scene{Now: now, Verdict: t.pace.Verdict(n, now, ch.Segment), IsLent: ch.keeper.loans.Of(t.Track, n) != nil, Patience: ch.Cluster.WaitForSite}
}

func (t *Track) carryOut(n timeline.Slot, do late.Actions) {
	k := t.ch.keeper
	for _, c := range do.Retain {
		t.Retain(n, c)
	}
	for _, c := range do.Free {
		k.book.Free(c)
	}
	k.save(do)
}

func (k *Keeper) save(do late.Actions) {
	for _, r := range do.Save {
		k.book.Commits.Save(LateRecord, r.Code)
	}
}

// AppendSnapshot adds a record of each late copy to b.
func (ch *Channel) AppendSnapshot(b []byte) []byte {
	ch.LateCopies.Snapshot(ch.ID, func(r late.Record) { b = commit.Append(b, LateRecord, r.Code) })
	return b
}
