// Package latecopy looks after media that comes after its slot was decided to be a gap, until the archives have it.
//
// Package late has the rules by which the sites choose one such copy, and knows nothing of a store. This one joins those
// to the ledger: it shows them each slot's late.Scene, and carries out their late.Actions. For example, when a site that was
// cut off uploads a slot that is a gap by now, [Track.Keep] retains the copy's file, saves its record and tells the peers.
//
// The copies lie in the media log like any other, so they are served, moved and suspected by the same code: see slots.Track.CopiesOf.
package latecopy

import (
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/comparison"
	"lockstep/internal/store/gate"
	"lockstep/internal/store/late"
	"lockstep/internal/store/loans"
	"lockstep/internal/store/membership"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
	"lockstep/internal/store/transfer"
)

// ErrNoRoom refuses a late copy, which may be sent again.
var ErrNoRoom = errors.New("the slot is a gap, and the store has no room for its late copy just now")

// ErrTooLate refuses for good an upload of a gap.
var ErrTooLate = errors.New("the slot is already listed as a gap")

// ErrNotKept refuses an outside encoder's late copy. One that was told to try again might do so, and send nothing live meanwhile.
var ErrNotKept = fmt.Errorf("%w, and its late copy is past the retention or finds no room on the disk", ErrTooLate)

// LateRecord holds a late.Record. The number is a released format.
const LateRecord uint8 = 52

// lateEffort is the most slots that one tick looks at, for their timers and for their fetches.
const lateEffort = 64

// Keeper has the late copies of all a store's channels.
type Keeper struct {
	book     *slots.Book
	gate     *gate.Gate
	fetches  *transfer.Scheduler
	loans    *loans.Book
	channels map[uint64]*Channel
}

// NewKeeper returns one with no channels.
func NewKeeper(book *slots.Book, versions *gate.Gate, fetches *transfer.Scheduler, lent *loans.Book) *Keeper {
	return &Keeper{book: book, gate: versions, fetches: fetches, loans: lent, channels: map[uint64]*Channel{}}
}

// Channel is one channel's late copies.
type Channel struct {
	*slots.Channel
	keeper    *Keeper
	supply    *supply.Channel
	voters    *membership.Channel
	retention *retention.Channel
	tracks    []*Track
}

// Track is one track's.
type Track struct {
	*slots.Track
	ch       *Channel
	transfer *transfer.Track
	flaws    *comparison.Channel
	pace     late.Pace
}

// Add takes a channel, in place of any that has its id.
func (k *Keeper) Add(encoders *supply.Channel, voters *membership.Channel, kept *retention.Channel) *Channel {
	ch := &Channel{Channel: encoders.Channel, keeper: k, supply: encoders, voters: voters, retention: kept}
	k.channels[ch.ID] = ch
	return ch
}

// Remove forgets a channel that has no late copies.
func (k *Keeper) Remove(ch *Channel) { delete(k.channels, ch.ID) }

// Follow adds the channel's next track.
func (ch *Channel) Follow(of *transfer.Track, flaws *comparison.Channel) *Track {
	t := &Track{Track: of.Track, ch: ch, transfer: of, flaws: flaws}
	ch.tracks = append(ch.tracks, t)
	return t
}

func (k *Keeper) trackOf(key late.Key) *Track { return k.channels[key.Channel].tracks[key.Track] }

func (t *Track) scene(n timeline.Slot) late.Scene {
	ch, k := t.ch, t.ch.keeper
	scene := late.Scene{Now: ch.Clock.Running(), Me: ch.Site, Patience: ch.Cluster.WaitForSite}
	if !ch.Active() {
		scene.Expired = ch.retention.LongGone()
		return scene
	}
	membership := ch.MembershipAt(n)
	for site, peer := range membership.Peers {
		if peer != nil {
			scene.Voters[site] = peer.Name
		}
		if ch.Cfg.Trusts(outcome.Site(site), n) {
			scene.Trusted = scene.Trusted.With(outcome.Site(site))
		}
	}
	// A store drops the voter sets below its low watermark, and then cannot tell who votes there.
	first := ch.voters.VoterSets()[0]
	knowsVoters := first.Number == 0 || first.From <= n
	role, _ := ch.voters.RoleAt(n)
	order := ch.Cluster.Preference(ch.Cfg, n)
	// Nothing is chosen while a release without late copies may run: its store would drop a vote, and its packager would not erase them.
	scene.Gated = !k.gate.Writes(outcome.Presented)
	scene.VoterSet, scene.Votes = membership.VoterSet, knowsVoters && role == slots.Voter && !scene.Gated
	scene.Verdict = t.pace.Verdict(n, scene.Now, ch.Segment)
	k.loans.Show(t.Track, n, &scene)
	scene.Rank, scene.Expired = slices.Index(order[:], ch.Site), n < ch.ExpiredBelow()
	return scene
}

func (t *Track) carryOut(n timeline.Slot, do late.Actions) {
	ch, k := t.ch, t.ch.keeper
	for _, c := range do.Retain {
		t.Retain(n, slots.Copy(c))
	}
	for _, c := range do.Free {
		k.book.Free(slots.Copy(c))
	}
	for _, r := range do.Save {
		ch.Commits.Save(LateRecord, r.Code)
	}
	for _, m := range do.Tell {
		if to := ch.Peers.Named(m.To); to.Live() && !to.Next.Crowded() {
			ch.Tell(to, &m.Late)
		}
	}
}

// AppendSnapshot adds a record of each late copy to b.
func (k *Keeper) AppendSnapshot(b []byte) []byte {
	k.book.LateCopies.Snapshot(func(r late.Record) { b = commit.Append(b, LateRecord, r.Code) })
	return b
}
