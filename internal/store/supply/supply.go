// Package supply says what the three sites' encoders can still be expected to deliver.
//
// A gap is final, so a site must not say "no copy" of a slot that its encoder may yet send. [Track.Supply] gives the
// answer for one range: the copy is expected, arriving, withheld or missing. It goes by the encoder's progress reports
// (report.go), by the uploads under way (uploads.go), by how long a silent encoder is waited for (silence.go),
// and by what earlier encoders have left (backlogs.go).
// For example, a slot that is ten seconds overdue is still arriving if the last report lists it as pending.
//
// Each site tells the others how its encoder is doing in a status (statuses.go). [Track.Statuses] puts all three in the
// form that package gaprule takes. Reports and statuses also set the channel's source time (source_time.go).
//
// The package reads the ledger of package slots, and neither votes nor chooses a route.
package supply

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Shared is what the channels of one store have in common. Its zero value is ready to use.
type Shared struct {
	posts  []post // one of each encoder
	serial uint64 // the last that any channel's status was given
}

// Channel is what is known of one channel's encoders.
type Channel struct {
	*slots.Channel
	shared *Shared
	tracks []*Track

	incompleteBelow  timeline.Slot // see HasIncomplete
	progressSource   progressSource
	backlogs         []backlog // at most one of each encoder
	statuses         statuses
	peerClockOffsets peerClockOffsets
	settling         settling
	queuedSlot       timeline.Slot // see NoteQueued
	usualShift       time.Duration // this site's shift, with its input's jitter smoothed away

	refusedBelow   timeline.Slot // the slot that was being made at the last refusal
	resendingUntil time.Duration // see isResending
}

// Track is what is known of one track's uploads.
type Track struct {
	*slots.Track
	ch *Channel

	uploads     [4]upload     // by slot number, modulo their count
	begun       timeline.Slot // the last slot whose upload began on time
	begunLate   timeline.Slot // the same, within two segments; it differs only with parts
	delivered   timeline.Slot
	record      Record
	incompletes incompletes
}

// New returns a channel of which no encoder has spoken yet.
func New(ch *slots.Channel, shared *Shared) *Channel {
	source := progressSource{heardAt: ch.Clock.Running() + policy.RejoinSpread, begunAt: health.Never, refusedAt: health.Never, madeAt: health.Never, backAt: health.Never}
	return &Channel{Channel: ch, shared: shared, progressSource: source}
}

// Follow adds the channel's next track.
func (ch *Channel) Follow(of *slots.Track) *Track {
	t := &Track{Track: of, ch: ch}
	ch.tracks = append(ch.tracks, t)
	return t
}

// Of returns what Follow returned for a track.
func (ch *Channel) Of(t *slots.Track) *Track { return ch.tracks[t.Index] }

// track returns the one that a message names, or nil.
func (ch *Channel) track(i uint8) *Track {
	if int(i) >= len(ch.tracks) {
		return nil
	}
	return ch.tracks[i]
}

// Reset forgets the tracks, and all but the encoders' last reports, for a channel that has been wiped.
func (ch *Channel) Reset() {
	*ch = Channel{Channel: ch.Channel, shared: ch.shared, progressSource: ch.progressSource, backlogs: ch.backlogs}
}

// Supply says where this site's own copies of an open range stand.
func (t *Track) Supply(sp *slots.Span) policy.Supply {
	if sp.Val.InMemory && !t.Distrusted(&sp.Val, sp.From) {
		return policy.Withheld
	}
	ch, last := t.ch, sp.To-1
	if ch.IsTiebreaker(ch.Site) && !t.MayRecover(sp.From) && !t.Uploading(sp.From, sp.To) {
		return policy.Missing
	}
	late, gone := ch.Late(last), t.encoderGone(sp)
	fromFormer := t.comesFromFormer(sp)
	pending := !gone && ch.progressSource.owes(t.Index, sp.From, sp.To) || fromFormer
	hasBackup := ch.Cfg.Feed != nil && ch.Cfg.Feed.HasBackup() // the other input makes a short slot again
	isFilled := fromFormer || pending && hasBackup
	staysShort := sp.Val.Own() == slots.OwnShort && !isFilled
	isDistrusted := sp.From == last && t.Distrusted(&sp.Val, last)
	ruledOut := staysShort || isDistrusted || t.OutOfStep(sp)
	lacksText := t.textMissing(sp, late, pending) && (gone || ch.spokeAfter(ch.Cfg.Segment.Times(last)+ch.Cfg.Duration()/2))
	if lacksText && !t.MayRecover(sp.From) && !t.mayBeLeftOnDisk(sp) {
		return policy.Missing
	}
	pending = pending || t.IsText() && !gone && ch.owesPictures(sp.From, sp.To) // subtitles may come with those, however late
	switch elsewhere := t.sentElsewhere(sp); {
	case t.MayRecover(sp.From), elsewhere && !t.blocksLive(sp):
		return policy.Withheld
	case elsewhere:
		return policy.Missing
	case ruledOut && late >= ch.ShortFrom(), late >= ch.Deadline() && t.passedOver(sp):
		return policy.Missing
	case pending && (ch.Refusing() || ch.progressSourceSilent(last < ch.LiveFrom())):
		return policy.Withheld
	case pending || t.Uploading(sp.From, sp.To):
		return policy.Arriving
	case late >= ch.Deadline() && (ch.spokeOf(sp) || gone) && !t.mayBeLeftOnDisk(sp):
		return policy.Missing
	}
	return policy.Expected
}

// ShortFrom is how late a slot must be for a short copy to count. A copy may be ruled out long before
// its slot ends, but no gap is published early.
func (ch *Channel) ShortFrom() time.Duration { return -ch.Cfg.Duration() / 4 }

// passedOver reports whether time wins over a silent progress source, which may only be slow. That needs a site whose encoder is
// on time and lacks the slot, and a gap that would still keep promise 5. Otherwise every encoder may be short of processors.
// A store that is just back does not speak for its progress source: if two others are healthy, they do without its word.
func (t *Track) passedOver(sp *slots.Span) bool {
	ch := t.ch
	if !ch.progressSourceSilent(false) || ch.Clock.JustBack() || ch.Late(sp.From) >= outcome.PauseSlots*ch.Segment || ch.AllOverloaded(sp.From) {
		return false
	}
	return slices.ContainsFunc(ch.MembershipAt(sp.From).Peers[:], func(p *health.Peer) bool {
		if !p.Live() {
			return false
		}
		var site gaprule.Site
		site.Live, site.Encoder, site.Stage = true, ch.StatedBy(p).Encoder, sp.Val.Records[p.Site].Stage
		return site.LacksOnTime()
	})
}
