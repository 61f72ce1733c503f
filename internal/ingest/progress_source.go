package ingest

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

const (
	maxPending = config.MaxTrail
	// longestBacklog is how much an encoder may have kept through a stall, unless the channel waits for longer.
	longestBacklog = 3 * time.Minute
	// firstResend is how soon after its first upload to a store, or a short copy, an encoder starts on any that it has kept.
	firstResend = time.Second
	// A tick that comes this late shows that the store was not running, and so has witnessed nothing.
	missedTick = 5 * store.StateEvery
	// firstProgressReport is how long after its uploads an encoder's progress reports may come back.
	firstProgressReport = store.FirstProgressReport
)

// ProgressSource states the source's time and the slots that are still pending, for a channel whose encoders
// say neither. It has only their uploads to go by:
//
//   - The time is that of the leading track. A jump is believed once later uploads bear it out.
//   - A track owes all from its newest slot on, until that slot is overdue by the track's own pace.
//     So tracks may trail each other, and an encoder that works off a backlog in order loses nothing.
//   - While a track's encoder is sending older slots, it owes all recent ones, since any may be next.
//   - Just after a short copy it owes those that follow and are late already, since a backlog may go on with whole ones.
//   - No track falls overdue while the store keeps it waiting, or while a silent encoder is waited for (stalls.go).
//
// The zero ProgressSource is ready.
type ProgressSource struct {
	mu                  sync.Mutex
	clock               timeline.Clock
	newest              time.Duration // media time of the channel's leading frame
	newestAt            timeline.Instant
	unseen              bool          // the clock has yet to see that frame
	heardAt             time.Duration // of any frame; 0 before the first
	startedAt, tickedAt time.Duration // of the first tick and the last
	quietTo             time.Duration // while the encoder states these things itself; 0 once the Progress source has taken over
	ignoredAt           time.Duration // of the last frame in that time
	tracks              []debtor

	waits       [][]time.Duration // by track: since when each request has waited for the store, oldest first
	retriesBy   time.Duration     // when the encoder has had time to go on from the last long wait for the store
	saidStalled bool              // in the last progress report
	resumedAt   time.Duration     // when the last stall ended; 0 before one has
	backAt      time.Duration     // when the last silence that was no stall ended; 0 before one has
}

// debtor is what is known of one track's encoder.
type debtor struct {
	head      timeline.Slot   // the first slot that it has not finished
	mediaTime time.Duration   // of its newest frame
	dueBy     time.Duration   // when head is overdue
	resendsBy time.Duration   // when it has stopped sending older slots
	retriesBy time.Duration   // when it is not following a long wait for the store with what it kept meanwhile
	backlogBy time.Duration   // when it is not following a short copy with more of a backlog
	lag       time.Duration   // monotonic time less media time, at its newest frame
	usualLag  time.Duration   // the same, at the end of its newest complete copy; 0 before one
	saving    []timeline.Slot // in order
	resuming  bool            // it has sent nothing since the encoder's stall
}

// patience is how long after its end a slot is overdue, as at the store.
func patience(ch *config.Channel) time.Duration { return ch.SegmentDuration() * 3 / 2 }

func (d *debtor) due(ch *config.Channel, lag time.Duration) time.Duration {
	return ch.Segment.Times(d.head+1) + lag + patience(ch)
}

// Yield notes that the channel's encoder has made a progress report of its own, which is better than any guess.
// Its uploads may be the first to cross a link that was dead, however long. So it holds until they have come for a while alone.
func (f *ProgressSource) Yield(ch *config.Channel, now timeline.Instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.quietTo, f.heardAt, f.unseen = now.Mono+max(maxPending*ch.SegmentDuration(), firstProgressReport), 0, false
	f.saidStalled = false
}

// reached notes that an upload has got to the frame at mediaTime. needed is whether the store lacks its slot.
func (f *ProgressSource) reached(ref store.Ref, mediaTime time.Duration, needed bool, now timeline.Instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	ch := ref.Channel
	if f.quietTo != 0 && now.Mono-f.ignoredAt > patience(ch) {
		f.quietTo = max(f.quietTo, now.Mono+firstProgressReport)
	}
	if now.Mono < f.quietTo {
		f.ignoredAt = now.Mono
		return
	}
	f.quietTo = 0
	if f.isStalled(ch, now.Mono) {
		f.resume(ch, now.Mono)
	} else if f.isSilent(ch, now.Mono) {
		f.backAt = now.Mono
	}
	// A track that is not yet heard may trail this one. If the store has just started, it may have kept older slots too.
	wait := ch.SegmentDuration() + patience(ch)
	for len(f.tracks) < len(ch.Tracks) {
		f.tracks = append(f.tracks, debtor{head: ref.Slot, dueBy: now.Mono + wait, resendsBy: cmp.Or(f.startedAt, now.Mono) + wait})
	}
	for i := range ch.Tracks {
		// One that a change starts has that time from its own first slot.
		if from, _ := ch.Span(i); f.tracks[i].mediaTime == 0 && f.tracks[i].head < from && from <= ref.Slot {
			f.tracks[i].head, f.tracks[i].dueBy = from, now.Mono+wait
		}
	}
	// Resends and trailing tracks say nothing of the time, unless nothing newer comes any more.
	if f.heardAt = now.Mono; mediaTime > f.newest || now.Mono-f.newestAt.Mono > patience(ch) {
		f.newest, f.newestAt, f.unseen = mediaTime, now, true
	}
	switch d := &f.tracks[ref.Track]; {
	case mediaTime > d.mediaTime || now.Mono > d.dueBy || d.resuming:
		if d.mediaTime == 0 || d.resuming {
			d.resendsBy, d.resuming = min(d.resendsBy, now.Mono+firstResend), false
		}
		d.head, d.mediaTime, d.lag = ref.Slot, mediaTime, now.Mono-mediaTime
		if g := &ch.Tracks[ref.Track].Grid; mediaTime >= g.FrameTime(g.FirstFrame(ref.Slot+1)-1) {
			d.head++
		}
		d.dueBy = d.due(ch, d.lag)
		if isJustBack := f.backAt != 0 && now.Mono-f.backAt < firstResend; isJustBack && d.head == ref.Slot {
			f.doubtReturn(ch, d)
		}
	case needed && ref.Slot < d.head-ch.Slots(1):
		d.resendsBy = now.Mono + patience(ch)
	}
}

// change calls do with a track's debtor, if the Progress source speaks for it.
func (f *ProgressSource) change(ref store.Ref, do func(d *debtor)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ref.Track < len(f.tracks) {
		do(&f.tracks[ref.Track])
	}
}

// closed notes that the encoder has finished a slot short. It may have waited for the missing frames,
// so such a copy does not show that the track is trailing, nor that the source is behind.
func (f *ProgressSource) closed(ref store.Ref) {
	f.change(ref, func(d *debtor) {
		if ref.Channel.Segment.Into(f.newest) == ref.Slot && f.newest < f.clock.Now(f.newestAt) {
			f.unseen = false
		}
		if d.head == ref.Slot {
			d.head++
		}
		if d.head == ref.Slot+1 {
			d.backlogBy = f.heardAt + firstResend
			if ref.Channel.WaitsForEncoder() { // it has as long as after a whole copy
				d.backlogBy = f.heardAt + patience(ref.Channel)
			}
		}
		if d.dueBy = min(d.dueBy, d.due(ref.Channel, d.usualLag)); d.usualLag == 0 {
			d.dueBy = 0 // it has yet to show any pace
		}
		for i := range f.tracks {
			if unheard := &f.tracks[i]; unheard.mediaTime == 0 { // its segment's time to begin may have passed in that wait
				unheard.dueBy = min(unheard.dueBy, f.heardAt+patience(ref.Channel))
			}
		}
	})
}

// saving notes a complete copy, which is pending until it is settled.
func (f *ProgressSource) saving(ref store.Ref) {
	f.change(ref, func(d *debtor) {
		d.saving = append(d.saving, ref.Slot)
		slices.Sort(d.saving)
		if d.head == ref.Slot+1 {
			d.usualLag = d.lag
		}
	})
}

func (f *ProgressSource) settled(ref store.Ref) {
	f.change(ref, func(d *debtor) {
		if i := slices.Index(d.saving, ref.Slot); i >= 0 {
			d.saving = slices.Delete(d.saving, i, i+1)
		}
	})
}

// Tick makes a progress report, if the channel's encoders have lately been heard. Call it every store.StateEvery.
func (f *ProgressSource) Tick(host Host, ch *config.Channel, maxSkew time.Duration) {
	now := host.Now().Mono
	f.mu.Lock()
	if away := now - f.tickedAt; away > missedTick {
		if !f.isSilent(ch, f.tickedAt) || f.keptWaiting(ch, f.tickedAt) {
			f.retriesBy = now + patience(ch)
		}
		for i := range f.tracks {
			if d := &f.tracks[i]; d.dueBy > f.tickedAt {
				d.dueBy, d.resendsBy = max(d.dueBy, now+patience(ch)), now+patience(ch)
			}
		}
	}
	f.startedAt, f.tickedAt, f.clock.MaxSkew = cmp.Or(f.startedAt, now), now, maxSkew
	heard := f.heardAt != 0 && now-f.heardAt < maxPending*ch.SegmentDuration() || f.isStalled(ch, now) != f.saidStalled
	f.mu.Unlock()
	if heard {
		_ = host.Incarnation().Do(func(s Store, now timeline.Instant) error { f.state(s, ch, now); return nil })
	}
}

func (f *ProgressSource) state(s Store, ch *config.Channel, now timeline.Instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.heardAt == 0 {
		return
	}
	if !f.clock.Anchored() {
		// The clock is turned back only slowly, so it must not start later than the source was known to be.
		f.clock.Offset = min(s.SourceOffset(ch), 0)
	}
	f.follow(ch)
	st := store.ProgressReport{Pending: make([][]store.Slots, len(ch.Tracks)), Stalled: f.isStalled(ch, now.Mono)}
	f.saidStalled = st.Stalled
	if f.clock.Anchored() {
		st.Now = f.clock.Now(now)
	}
	current := ch.Segment.Into(f.clock.Now(now))
	asOf := now.Mono
	if st.Stalled {
		asOf = f.heardAt
	}
	kept := ch.Slots(maxPending)
	if backlog := max(longestBacklog, ch.WaitForEncoder); st.Stalled || f.resumedAt != 0 && now.Mono-f.resumedAt < backlog {
		kept = max(kept, ch.Segment.Into(backlog)+ch.Slots(2))
	}
	pending := make([]store.Slots, 0, len(ch.Tracks)) // of all tracks, in turn
	for i, d := range f.tracks[:min(len(f.tracks), len(ch.Tracks))] {
		recent := store.Slots{From: current - kept, To: current + ch.Slots(2)}
		if !f.clock.Anchored() && d.mediaTime != 0 {
			recent.From = min(current, d.head) - kept
		}
		if i < len(f.waits) && len(f.waits[i]) > 0 {
			d.excuse(ch, f.waits[i][0], now.Mono) // d is a copy
		}
		switch {
		case asOf < max(d.resendsBy, d.retriesBy):
		case asOf < d.dueBy:
			recent.From = min(max(recent.From, d.head), recent.To)
		case asOf < d.backlogBy:
			recent.From, recent.To = max(recent.From, d.head), current-ch.Slots(outcome.PauseSlots)
		default:
			recent.From = recent.To
		}
		if d.resuming && ch.WaitsForEncoder() && !st.Stalled { // each slot has the wait from its own end
			recent.From = max(recent.From, ch.Segment.Into(f.clock.Now(now)-ch.WaitForEncoder-patience(ch)))
		}
		if ch.Trails > 0 && ch.Tracks[i].Kind != config.Text {
			notOverdue := ch.Segment.Into(f.clock.Now(now) - ch.Trails - patience(ch))
			recent.From = min(recent.From, max(d.head, notOverdue))
			recent.To = current + ch.Slots(2)
		}
		start := len(pending)
		for k, slot := range d.saving {
			if slot < recent.From && (k == 0 || slot != d.saving[k-1]) {
				pending = append(pending, store.Slots{From: slot, To: slot + 1})
			}
		}
		if recent.From < recent.To {
			pending = append(pending, recent)
		}
		if len(pending) > start {
			st.Pending[i] = slices.Clip(pending[start:])
		}
	}
	s.State(ch, st, now)
}

// follow shows the clock the newest frame since the last progress report. Frames that came with it, such as
// the start of a segment that was sent whole, would make the source seem to jump about.
func (f *ProgressSource) follow(ch *config.Channel) {
	// A jump needs two frames, half a slot apart. The damping keeps an upload that was held up from putting deadlines off.
	c := &f.clock
	c.Epoch, c.Segment, c.RunLength, c.RunTime, c.Damping = ch.Epoch, ch.SegmentDuration(), 2, ch.SegmentDuration()/2, 16
	t, at := f.newest, f.newestAt
	if !f.unseen {
		return
	}
	f.unseen = false
	// No frame comes early, so a step forward needs no more than the host's clock to bear it out.
	if borneOut := !c.Anchored() || t <= at.Wall.Sub(ch.Epoch)+c.Segment/4; t > c.Now(at) && borneOut {
		c.Anchor(at, t)
	} else {
		c.Observe(at, t)
	}
}
