package supply

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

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
	// From names the encoder. It is empty in the adapter's reports.
	From string
	// Stalled is the adapter's word that the encoder has fallen silent, and is to be waited for. Of several such reports only the
	// first counts, so the encoder is waited for as one that makes its own.
	Stalled bool
	// Feeds is what the encoder observes of the channel's feeds, if it has any.
	Feeds *anchor.Report
	// Former says that the encoder no longer cuts the channel, and only sends its backlog. It is not the progress source.
	Former bool
	// Held is the evidence of copies that it holds back.
	Held []wire.HeldEvidence
}

// Slots is the range [From, To).
type Slots = wire.Pending

// Stated returns the progress report that the named encoder sent.
func Stated(from string, sent wire.ProgressReport) ProgressReport {
	st := ProgressReport{From: from, Feeds: sent.Feeds, Incomplete: sent.Incomplete, OnlyHereFrom: sent.OnlyHereFrom, Signals: sent.Signals, Pending: sent.Pending, Former: sent.Former, Held: sent.Held}
	if sent.Timed {
		st.Now = sent.Now
	}
	return st
}

// progressSource is what a store has been told of one channel.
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
	backAt    time.Duration // running time of its first upload or report after a stall
	lagsUntil time.Duration // running time; see noteLag
	slowUntil time.Duration // the same, but from when it last began an upload that was overdue already
}

// Hear takes a progress report, but for its signals.
func (ch *Channel) Hear(st ProgressReport) {
	if st.Stalled && ch.progressSource.Stalled {
		return
	}
	ch.noteReport(st.From)
	if ch.noteBacklog(&st); st.Former {
		return
	}
	// An encoder that has only restarted has nothing to catch up on.
	if ch.progressSource.Stalled || st.From != "" && (ch.statuses.own.Encoder == wire.EncoderStalled || ch.hasOverdue(&st)) {
		ch.noteSignOfLife()
	}
	ch.noteLag(&st)
	if !ch.progressSource.heard {
		ch.progressSource.firstAt = ch.Clock.Running()
	}
	if ch.peerClockOffsets.followed && st.Now != 0 {
		st.Now = ch.Now() // with no input, the progress source only counts on from a time that the peers have corrected
	}
	// One that is read at the end of a pause may be as old as the pause, and no other need follow.
	resumedAt := ch.Clock.ResumedAt()
	stale := resumedAt > 0 && ch.Clock.RanSince(resumedAt) < policy.StateEvery && st.Now < ch.Now()
	if !stale {
		ch.progressSource.madeAt = ch.Clock.Now.Mono
	}
	ch.progressSource.ProgressReport, ch.progressSource.heard, ch.progressSource.heardAt = st, true, ch.Clock.Running()
	if st.Now != 0 && !stale {
		ch.noteStated(st.Now)
		if (st.Now - ch.Now()).Abs() > ch.Segment/4 {
			ch.Due.Hurry(ch.Clock.Running()) // its chores were planned by the old time
		}
		ch.Source.Anchor(ch.Clock.Now, st.Now)
		ch.ExpectAgain(ch.SlotAt(st.Now) + 1)
		ch.markIncomplete(st.Incomplete)
	}
}

// noteSignOfLife notes the end of a stall, if the encoder has been silent for so long that slots are overdue.
func (ch *Channel) noteSignOfLife() {
	f := &ch.progressSource
	if f.heard && f.backAt <= f.heardAt && (f.Stalled || ch.Clock.RanSince(f.heardAt) >= ch.Deadline()) {
		f.backAt = ch.Clock.Running()
	}
}

// noteLag remembers for a while that the encoder has owed overdue pictures or sound.
func (ch *Channel) noteLag(st *ProgressReport) {
	if st.From != "" && ch.owesMedia(st, ch.Deadline()) {
		ch.progressSource.lagsUntil = ch.Clock.Running() + 2*ch.Segment
	}
}

// isLagging reports whether it has lately done so, and has not caught up. If the delay was the encoder's and not the disk's,
// that lasts a little longer: one whose input lacked some slots owes fewer, and is done before the one that has their only copies.
func (ch *Channel) isLagging() bool {
	f, now := &ch.progressSource, ch.Clock.Running()
	return now < f.lagsUntil && (now < f.slowUntil || ch.owesMedia(ch.Report(), 0))
}

// owesMedia reports whether a report owes pictures or sound of a live slot that ended at least so long ago.
func (ch *Channel) owesMedia(st *ProgressReport, ago time.Duration) bool {
	return ch.owesLive(st, ch.SlotAt(ch.Now()-ago), func(t *Track) bool { return !t.IsText() })
}

// owesLive reports whether a report owes a slot of the live window, below end, on a track that counts. Most owe none at all, which is quicker to see.
func (ch *Channel) owesLive(st *ProgressReport, end timeline.Slot, counts func(*Track) bool) bool {
	for i := range uint8(len(ch.tracks)) {
		if st.owes(i, 0, end) && counts(ch.tracks[i]) && st.owes(i, ch.WindowFrom(), end) {
			return true
		}
	}
	return false
}

// Dismiss says that an encoder's progress reports are being replaced by a post, which may leave the channel out.
func (ch *Channel) Dismiss(encoder string) {
	ch.dismissBacklog(encoder)
	if ch.progressSource.From == encoder {
		ch.progressSource.From = ""
	}
}

// Report returns the last progress report, for reading.
func (ch *Channel) Report() *ProgressReport { return &ch.progressSource.ProgressReport }

// EncoderReports reports whether the encoder itself makes the progress reports, and not the ingest adapter for it.
func (ch *Channel) EncoderReports() bool { return ch.progressSource.From != "" }

// owes reports whether the report has any of a track's slots [from, to).
func (f *ProgressReport) owes(track uint8, from, to timeline.Slot) bool {
	return owes(f.Pending, track, from, to)
}

func owes(pending [][]Slots, track uint8, from, to timeline.Slot) bool {
	return int(track) < len(pending) && slices.ContainsFunc(pending[track], func(owed Slots) bool { return owed.From < to && from < owed.To })
}

// spokeAfter reports whether the last progress report was made after that time of the source. One from a progress source
// that has seen no frame is timed by the store's clock: frames may have come since.
func (ch *Channel) spokeAfter(t time.Duration) bool {
	f := &ch.progressSource
	if !f.heard || ch.awaitsFirstReport() {
		return false
	}
	return cmp.Or(f.Now, ch.Now()-ch.Clock.Since(f.madeAt)) >= t
}

// spokeOf reports whether the last progress report covers a range. It speaks only of slots that were well over
// when it was made, however long ago that was.
func (ch *Channel) spokeOf(sp *slots.Span) bool {
	return ch.spokeAfter(ch.Cfg.Segment.Times(sp.To + ch.Cfg.Slots(1)))
}
