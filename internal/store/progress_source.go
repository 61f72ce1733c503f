package store

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// StateEvery is the longest that a progress source may leave between two progress reports on a channel.
const StateEvery = policy.StateEvery

// StalledProgressSource is how long a store waits for a progress source that has fallen silent with its connection open.
const StalledProgressSource = policy.StalledProgressSource

// FirstProgressReport is how long after its uploads an encoder's progress reports may come back.
const FirstProgressReport = policy.FirstProgressReport

// ProgressReport is what a site's progress source says of one channel. The progress source is the encoder, or the ingest
// adapter on its behalf. Each progress report replaces the last.
type ProgressReport struct {
	// Now is the source's time since the channel's epoch, as the progress report is made. The store believes
	// it, forwards or back. It is 0 while the progress source has seen no frame.
	Now time.Duration
	// Pending has, for each track, the slots of which the progress source has, or still expects, a complete copy
	// that the store has not acknowledged. The store does not say "no copy" of those.
	Pending [][]Slots
	// Incomplete has the tracks' slots that frames are missing from so far, and that will probably be short.
	Incomplete []wire.Incomplete
	// Signals has the SCTE-35 that the progress source has heard lately.
	Signals []cue.Signal
	// OnlyHereFrom is the slot from which the encoder has sent nothing to another store, or 0 if it does not say.
	OnlyHereFrom timeline.Slot
	// From names the encoder, if it keeps a connection whose end the host reports with Dismiss.
	From string
	// Feeds is what the encoder observes of the channel's feeds, if it has any.
	Feeds *anchor.Report
}

// Slots is the range [From, To).
type Slots struct{ From, To timeline.Slot }

// progress source is what a store has been told of one channel.
//
// Invariant: a site says "no copy" of a slot only on its progress source's word, once the progress source is gone, or
// when it is passed over. The passing of the deadline is never enough.
type progressSource struct {
	ProgressReport
	heard     bool
	heardAt   time.Duration // running time; after a start, when a progress source has had time to connect
	begunAt   time.Duration // the same, of its last upload of pictures or sound
	refusedAt time.Duration // when the store last could not keep a copy
	firstAt   time.Duration // running time of its first progress report
	madeAt    time.Duration // monotonic; of its last progress report that cannot have waited through a pause
	reliefFor time.Duration // running time for which some other site's encoder has been on time
	reliefAt  time.Duration // when that was last looked at
}

// State takes a progress source's progress report. The store keeps st.Owed, so the caller must not change it.
func (s *Store) State(cfg *config.Channel, st ProgressReport, now timeline.Instant) {
	s.clock.Advance(now)
	t, err := s.trackOf(cfg, 0)
	if err != nil {
		return
	}
	ch := t.ch
	if s.noteLine(st.From, ch); !ch.progressSource.heard {
		ch.progressSource.firstAt = s.clock.Running()
	}
	if ch.peerClockOffsets.followed && st.Now != 0 {
		st.Now = ch.Now() // with no input, the progress source only counts on from a time that the peers have corrected
	}
	// One that is read at the end of a pause may be as old as the pause, and no other need follow.
	resumedAt := s.clock.ResumedAt()
	stale := resumedAt > 0 && s.clock.RanSince(resumedAt) < StateEvery && st.Now < ch.Now()
	if !stale {
		ch.progressSource.madeAt = s.clock.Now.Mono
	}
	if ch.progressSource.ProgressReport, ch.progressSource.heard, ch.progressSource.heardAt = st, true, s.clock.Running(); st.Now != 0 && !stale {
		ch.noteStated(st.Now)
		ch.Source.Anchor(s.clock.Now, st.Now)
		ch.ExpectAgain(ch.SlotAt(st.Now) + 1)
		ch.markIncomplete(st.Incomplete)
	}
	ch.hearSignals(st.Signals)
	ch.observeFeeds(st.Feeds)
}

// Dismiss says that an encoder no longer stands behind its progress reports: it has closed its last connection,
// or a post that replaces them all follows.
func (s *Store) Dismiss(encoder string) {
	s.dropLine(encoder)
	for _, ch := range s.channelList {
		if ch.progressSource.From == encoder {
			ch.progressSource.From = ""
		}
	}
}

// owes reports whether the last progress report has any of a track's slots [from, to).
func (f *progressSource) owes(track uint8, from, to timeline.Slot) bool {
	return int(track) < len(f.Pending) && slices.ContainsFunc(f.Pending[track], func(pending Slots) bool { return pending.From < to && from < pending.To })
}

// spokeAfter reports whether the last progress report was made after that time of the source. One from a progress source
// that has seen no frame is timed by the store's clock: frames may have come since.
func (ch *channel) spokeAfter(t time.Duration) bool {
	f := &ch.progressSource
	if !f.heard || ch.unheardEncoder() != "" {
		return false
	}
	return cmp.Or(f.Now, ch.Now()-ch.Clock.Since(f.madeAt)) >= t
}

// spokeOf reports whether the last progress report covers a range. It speaks only of slots that were well over
// when it was made, however long ago that was.
func (ch *channel) spokeOf(sp *slots.Span) bool {
	return ch.spokeAfter(ch.Cfg.Segment.Times(sp.To + ch.Cfg.Slots(1)))
}

func (s *Store) newProgressSource() progressSource {
	return progressSource{heardAt: s.clock.Running() + policy.RejoinSpread, begunAt: health.Never, refusedAt: health.Never, madeAt: health.Never}
}

func (ch *channel) progressSourceSilent(old bool) bool {
	return ch.Clock.RanSince(ch.progressSource.heardAt) >= policy.Patience(ch.Segment, old)
}

// progressSourceGone reports whether nothing more can be expected of the progress source. One that is silent with its
// connection open has not died. It is short of processors, and still has all that it had. Nor has one that
// has yet to reach a store which has just started.
func (ch *channel) progressSourceGone(old bool) bool {
	if !ch.progressSource.heard && ch.Clock.Running() < policy.Comeback {
		return false
	}
	if ch.progressSource.From != "" {
		return ch.Clock.RanSince(ch.progressSource.heardAt) >= policy.StalledProgressSource
	}
	return ch.progressSourceSilent(old)
}

// refusing reports whether the store could not keep the channel's last copies.
func (ch *channel) refusing() bool {
	return ch.Clock.Since(ch.progressSource.refusedAt) < policy.Deadline(ch.Segment)
}

// shortFrom is how late a slot must be for a short copy to count. A copy may be ruled out long before
// its slot ends, but no gap is published early.
func (ch *channel) shortFrom() time.Duration { return -ch.Cfg.Duration() / 4 }

// passedOver reports whether time wins over a silent progress source, which may only be slow. That needs a site whose encoder is
// on time and lacks the slot, and a gap that would still keep promise 5. Otherwise every encoder may be short of processors.
// A store that is just back does not speak for its progress source: if two others are healthy, they do without its word.
func (t *track) passedOver(sp *slots.Span) bool {
	ch := t.ch
	if !ch.progressSourceSilent(false) || ch.Clock.JustBack() || ch.Late(sp.From) >= outcome.PauseSlots*ch.Segment || ch.AllOverloaded(sp.From) {
		return false
	}
	c := ch.encodersCase(sp.From, &sp.Val)
	lacking, _ := c.OnTimeSites()
	return lacking != 0
}

// supply says where this site's own copies of an open range stand.
func (t *track) supply(sp *slots.Span) policy.Supply {
	ch, last := t.ch, sp.To-1
	late, gone := ch.Late(last), ch.progressSourceGone(last < ch.LiveFrom()) && !t.mayBeKept(sp)
	ruledOut := sp.Val.Own() == slots.OwnShort || sp.From == last && t.Distrusted(&sp.Val, last)
	pending := !gone && ch.progressSource.owes(t.Index, sp.From, sp.To)
	if t.textMissing(sp, late, pending) && (gone || ch.spokeAfter(ch.Cfg.Segment.Times(last)+ch.Cfg.Duration()/2)) && !t.MayRecover(sp.From) {
		return policy.Missing
	}
	pending = pending || t.IsText() && !gone && ch.owesPictures(sp.From, sp.To) // subtitles may come with those, however late
	switch elsewhere := t.sentElsewhere(sp); {
	case t.MayRecover(sp.From), elsewhere && !t.holdsUpLive(sp):
		return policy.Withheld
	case elsewhere:
		return policy.Missing
	case ruledOut && late >= ch.shortFrom(), late >= ch.Deadline() && t.passedOver(sp):
		return policy.Missing
	case pending && (ch.refusing() || ch.progressSourceSilent(last < ch.LiveFrom())):
		return policy.Withheld
	case pending || t.uploading(sp.From, sp.To):
		return policy.Arriving
	case late >= ch.Deadline() && (ch.spokeOf(sp) || gone):
		return policy.Missing
	}
	return policy.Expected
}
