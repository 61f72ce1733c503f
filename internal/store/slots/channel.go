package slots

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
)

// Channel is one channel's slots, whether or not the store has a share in it.
//
// Invariant: once it has an outcome, or the store has said anything that binds it, its fingerprint never changes and its low watermark only rises.
type Channel struct {
	// Nearly every call reads these, so they lie together.
	*Book
	Cfg             *config.Channel // nil while the cluster file lacks it, or has it differently
	Halted          string          // why, if it is
	ID, Fingerprint uint64
	Tracks          []*Track
	lead            *Track
	Memberships     []Membership     // who votes on the slots; none while Cfg is nil
	slot            timeline.Ratio   // how many seconds one lasts
	Segment         time.Duration    // how long a whole segment does
	open            outcome.TrackSet // those that may have a range
	shortBelow      timeline.Slot    // no range from this slot on has a short copy
	// Trails is how far Source is behind the earliest site's time. With a tiebreaker no route goes round a site whose input is late,
	// so its leases and streams go by the earliest time. Otherwise it is 0.
	Trails       time.Duration
	News         uint64           // counts steps, outcomes and calls of Reconsider; while it stands, so does all that follows from the slots alone
	Reconsidered uint64           // counts only the last
	Source       timeline.Clock   // the source's time, as this site sees it
	LowWatermark outcome.Bookmark // nobody votes below it
	Due          agenda.Entry

	TakenDown   span.Set[timeline.Slot]       // no decided copy of these is kept
	FirstLedger uint32                        // the number of the ledger file that was next when the channel was added
	Tenures     [outcome.Sites]config.Tenures // whose the slots are by the cluster file

	// RecordDigest names the presentation record in use, which is never pruned. It is zero from a change until the record is next needed.
	RecordDigest outcome.Digest
	// Blackouts are those of the newest plan that this store or a peer has. Only package blackouts changes them.
	Blackouts wire.Blackouts

	subscribers []subscriber
	resumed     shortWindow
	emptied     timeline.Slot // an ended channel has no copy below this
}

// Configure takes the channel from a cluster file. It must have all of that one's tracks.
func (ch *Channel) Configure(cfg *config.Channel) {
	ch.Cfg, ch.slot, ch.Segment, ch.lead = cfg, cfg.Segment, cfg.SegmentDuration(), ch.Tracks[cfg.Lead()]
	for i, t := range ch.Tracks {
		t.text = i < len(cfg.Tracks) && cfg.Tracks[i].Kind == config.Text
	}
}

// Active reports whether the channel steps slots and hears messages.
func (ch *Channel) Active() bool { return ch.Cfg != nil && ch.Halted == "" }

// HasOpen reports whether any track may have a range. For most of each slot none has.
func (ch *Channel) HasOpen() bool { return ch.open != 0 }

// IsTiebreaker reports whether the plan has a site encode nothing.
func (b *Book) IsTiebreaker(site outcome.Site) bool { return b.Cluster.Sites[site].Tiebreaker }

// AddTrack gives the channel one more.
func (ch *Channel) AddTrack() *Track {
	t := &Track{Channel: ch, Index: uint8(len(ch.Tracks)), top: BeforeAll}
	ch.Tracks = append(ch.Tracks, t)
	return t
}

// Lead returns the track whose outcomes carry what is decided of a slot as a whole.
func (ch *Channel) Lead() *Track { return ch.lead }

// Tell queues a message, which leaves once everything before it is durable. p may be nil.
func (ch *Channel) Tell(p *health.Peer, m wire.Message) {
	switch {
	case p == nil || !p.Present:
	case ch.Self.CannotWrite:
		ch.tellLoan(p, m)
	default:
		p.Next.Add(wire.Topic{ID: ch.ID, Fingerprint: ch.Fingerprint}, m)
		if ch.Self.Stuck {
			ch.tellAhead(p, m)
		}
	}
}

// TellVoters is Tell for the other voters of slot n.
func (ch *Channel) TellVoters(n timeline.Slot, m wire.Message) {
	for _, p := range ch.MembershipAt(n).Peers {
		ch.Tell(p, m)
	}
}

// Reconsider has every range in play stepped, because something that they all depend on has changed.
func (ch *Channel) Reconsider() {
	ch.News++
	ch.Reconsidered++
	ch.Due.WakeAll(ch.Clock.Running())
}

// Rest returns how long a store with a backlog leaves the ranges of one age alone between two visits.
func (ch *Channel) Rest(a agenda.Age) time.Duration {
	hasStalled := func(t *Track) bool {
		return len(t.open.Within(ch.LiveFrom(), ch.Slot()-ch.Cfg.Slots(outcome.PauseSlots))) > 0
	}
	stalled := a == agenda.Old || ch.Active() && slices.ContainsFunc(ch.Tracks, hasStalled)
	return ch.Agenda.Rest(a, stalled, ch.Clock.Now.Mono)
}

// WakeFor has the ranges of slot n's age looked at within so much time.
func (ch *Channel) WakeFor(n timeline.Slot, within time.Duration) {
	ch.Due.Wake(agenda.AgeOf(ch.Cfg != nil && n < ch.LiveFrom()), ch.Clock.Running()+within)
}

// makeDue has a range stepped at the next tick, whatever its age.
func (ch *Channel) makeDue(r *Range) {
	r.DueAt = 0
	ch.Due.Wake(agenda.Live, ch.Clock.Running())
	ch.Due.Wake(agenda.Old, ch.Clock.Running())
}

// Wipe frees every copy and leaves the channel as it was when it was added. It must have no outcome.
func (ch *Channel) Wipe() {
	for _, t := range ch.Tracks {
		t.empty()
	}
	*ch = Channel{Book: ch.Book, ID: ch.ID, FirstLedger: ch.FirstLedger, Due: ch.Due}
	ch.Due.Reset()
}
