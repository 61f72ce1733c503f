package slots

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/health"
	"lockstep/internal/store/late"
	"lockstep/internal/store/space"
	"lockstep/internal/store/statelog"
)

// Book is what all the channels of one store share.
type Book struct {
	Store   string // this store's name
	Site    outcome.Site
	Cluster *config.Cluster
	Room    space.Room // how full the disk is

	Clock   *health.Clock
	Self    *health.Self
	Peers   *health.Roster
	Commits *commit.Group
	Agenda  agenda.Queue
	// ReadLedger is store.Env's.
	ReadLedger func(statelog.Excerpt) []byte

	Media      space.Files[stretch] // what refers to each media file
	LateCopies late.Book
	Suspects   Suspects

	// Scratch has a message of each kind that every slot needs. Tell keeps nothing of a message, so one serves all.
	Scratch struct {
		Part    wire.Part
		Outcome wire.Outcome
		Answer  wire.Answer
	}

	channels []*Channel
	ledgers  ledgerFiles
	peeked   peeked
}

// Add enters a channel that the book does not have yet.
func (b *Book) Add(id uint64) *Channel {
	b.Commits.SwitchToDraft() // for FirstLedger
	ch := &Channel{Book: b, ID: id, FirstLedger: b.Commits.LedgerNumber, Due: b.Agenda.NewEntry(id)}
	ch.Reconsider()
	b.channels = append(b.channels, ch)
	return ch
}

// Channels returns them in the order that they were added, so that every walk can be repeated.
func (b *Book) Channels() []*Channel { return b.channels }

// AllTracks yields the tracks of every channel.
func (b *Book) AllTracks(yield func(*Track) bool) {
	for _, ch := range b.channels {
		for _, t := range ch.Tracks {
			if !yield(t) {
				return
			}
		}
	}
}

// Place is one track's slot.
type Place struct {
	Track *Track
	Slot  timeline.Slot
}

// Ref names one track's slot, to those outside the store.
type Ref struct {
	Channel *config.Channel
	Track   int
	Slot    timeline.Slot
}

// Ref names slot n. Its Channel is nil if that has left the cluster file.
func (t *Track) Ref(n timeline.Slot) Ref { return Ref{t.Channel.Cfg, int(t.Index), n} }
