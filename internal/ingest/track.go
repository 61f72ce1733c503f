package ingest

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

const (
	// An unfinished copy, or a chunk that lacks its start, waits this many slots for the rest. A complete
	// copy that is ahead of the site's time waits as long for that.
	waitSlots = 4
	// These bound what waits, on each track. The bytes of parked chunks are bounded by CopyLimit.
	maxUnfinished, maxParked, maxEarly = 8, 1024, 8
)

// Track is what the uploads to one track share. The zero Track is ready.
type Track struct {
	mu       sync.Mutex
	unnamed  run
	runs     []*run    // at most store.MaxRuns; the last that was heard is last
	text     textSlots // of all runs, since every sample of subtitles is a sync sample
	kept     keptTyping
	failures failures

	unfinished  []*assembly // that other requests may carry on; oldest first
	parked      []parked    // oldest first
	parkedBytes int64
	visits      uint64 // how many it has had
	early       []*delivery
}

// parked is a chunk that came before the frames that it follows.
type parked struct {
	chunk
	evidence     outcome.Evidence
	encoding     *encoding
	data, events []byte
	at           time.Duration
	run          string
	visit        uint64 // the serial of the one that brought it
	begins       bool   // it is that one's first
}

// delivery is a complete copy on its way to the store.
type delivery struct {
	*assembly
	copy           Copy
	at             store.Location
	savedAt        time.Duration
	progressSource *ProgressSource
	text           []byte // if it is subtitles, what to keep on disk should it have to wait; see text_early.go
	outside        bool   // from an outside encoder itself

	saved, settled bool
	err            error
}

// putInit takes an init segment from the encoder. The store keeps it as it was sent, since some encoders
// send it only once. It keeps one that is refused too: the media that follows is not the earlier one's.
func (u *Upload) putInit(segment []byte) (*encoding, error) {
	t, r, ref := u.Track, u.run, u.ref(0)
	earlier := r.encoding
	e, err := r.read(ref, segment)
	if cmaf.KindOf(segment) != string(ref.Channel.Tracks[ref.Track].Kind) {
		return nil, err // it was meant for another track
	}
	u.sentInit, u.isNewInit = segment, u.isNewInit || earlier == nil || u.differ(earlier.sent, segment)
	if sameEncoder := r.name != "" && (earlier == nil || e == earlier); !sameEncoder {
		r.typing.hearInit(e == earlier)
	}
	var contest error
	failed := u.incarnation.Do(func(s Store, now timeline.Instant) error {
		if e != nil {
			// The other sites must not take a second encoder's word for this site's, and turn their own away.
			var contested bool
			contested, contest = e.checkInit(s, ref, now)
			if !contested || !t.anotherRuns(r, u.From, now.Mono, patience(ref.Channel)) {
				s.AnnounceInit(ref.Channel, ref.Track, e.announced(ref.Channel.Gate), now)
			}
		}
		if err := r.storeInit(s, ref, segment, now); err != nil || !u.mayResume() {
			return err
		}
		return u.settleInit(s, now)
	})
	return e, errors.Join(err, failed, contest)
}

// ownInit returns the encoding for a request that does not start with an init segment.
// A store that has just started is in doubt of it. The media is read and saved all the same, since
// not every encoder sends anything again, and only its delivery waits.
func (r *run) ownInit(incarnation Incarnation, ref store.Ref) (e *encoding, doubted bool, err error) {
	var segment []byte
	var sure bool
	err = incarnation.Do(func(s Store, now timeline.Instant) error {
		err := r.carryInit(s, ref, now)
		segment, sure = storedInit(s, ref, r.name)
		return err
	})
	switch {
	case err != nil:
		return nil, false, err
	case segment == nil:
		return nil, false, noInit(ref, r.name)
	}
	e, err = r.read(ref, segment)
	return e, !sure, err
}

// inDoubt reports whether the store still doubts an encoding that it gave, or fails if it has disowned it.
func (e *encoding) inDoubt(s Store, ref store.Ref, run string) (bool, error) {
	segment, sure := storedInit(s, ref, run)
	if !bytes.Equal(segment, e.sent) {
		return true, noInit(ref, run)
	}
	return !sure, nil
}

// hearMedia notes a fragment that has been read. What the placer has learned holds only for one encoding.
func (r *run) hearMedia(from Sender, e *encoding, f cmaf.Fragment, now time.Duration) {
	if old := r.placed; old != nil && (old.digest != e.digest || old.Edit != e.Edit) {
		r.placer = placer{}
	}
	r.placed, r.from, r.heardAt = e, from, now
	r.heard.add(f, from)
}

// unfinishedOf returns the copy of a slot that a request of that run and encoding may carry on, or nil. That
// is the newest, unless it only repeats the start of an earlier one.
func (t *Track) unfinishedOf(slot timeline.Slot, run string, e *encoding) (found *assembly) {
	for _, a := range slices.Backward(t.unfinished) {
		if a.isFor(slot, run, e) && (found == nil || a.goesBeyond(found)) {
			found = a
		}
	}
	return found
}

// share lets other requests carry a copy on.
func (t *Track) share(a *assembly) {
	if len(t.unfinished) == maxUnfinished {
		t.giveUp(t.unfinished[0])
	}
	t.unfinished = append(t.unfinished, a)
}

// forget stops sharing a slot's copies. One lives on only for the requests that are feeding it.
func (t *Track) forget(slot timeline.Slot) {
	t.unfinished = slices.DeleteFunc(t.unfinished, func(a *assembly) bool {
		if a.ref.Slot == slot && a.requests == 0 {
			a.closeDraft()
		}
		return a.ref.Slot == slot
	})
}

// end makes a copy take no more bytes.
func (t *Track) end(a *assembly) {
	a.over = true
	t.unfinished = slices.DeleteFunc(t.unfinished, func(other *assembly) bool { return other == a })
}

// abandon ends a copy, if there is one and it has not ended already, and drops its bytes.
func (t *Track) abandon(a *assembly) {
	if a != nil && !a.over {
		t.end(a)
		a.closeDraft()
	}
}

// release is called by a request that has stopped feeding a copy.
func (t *Track) release(a *assembly) {
	if a.requests--; a.requests == 0 && !a.over && !slices.Contains(t.unfinished, a) {
		a.closeDraft()
	}
}

// giveUp closes a slot short, since the rest of it has not come.
func (t *Track) giveUp(a *assembly) {
	if a.draft != nil && !a.passed {
		_ = a.incarnation.Do(func(s Store, now timeline.Instant) error { s.Short(a.ref, now); return nil })
	}
	t.abandon(a)
}

func (t *Track) park(p parked, limit int64) {
	t.parked, t.parkedBytes = append(t.parked, p), t.parkedBytes+p.bytes
	for len(t.parked) > maxParked || t.parkedBytes > limit {
		t.unpark(0)
	}
}

func (t *Track) unpark(i int) {
	t.parkedBytes -= t.parked[i].bytes
	t.parked = slices.Delete(t.parked, i, i+1)
}

// catchUp adds to a copy the parked chunks that it has reached.
func (t *Track) catchUp(a *assembly, s *scratch) error {
	t.compareCopies()
	for i := 0; i < len(t.parked) && !a.whole(); i++ {
		p := t.parked[i]
		if !a.isFor(p.slot, p.run, p.encoding) || !t.trusts(p.run, p.slot) && !a.isProvenBy(&p) {
			continue
		}
		index, fit := a.find(p.frames[0], false)
		if fit == ahead {
			continue
		}
		t.unpark(i)
		if i = -1; fit == behind {
			continue
		}
		a.evidence, a.touchedAt = merged(a.evidence, p.evidence), max(a.touchedAt, p.at)
		c := a.cursorAt(&p.chunk, index)
		same, err := c.write(p.data, p.events, s)
		if err != nil {
			return err
		}
		if same && c.index == a.filled {
			a.proof = proof{p.visit, a.filled}
		}
	}
	return nil
}

// deliver offers the store a copy whose Draft has been saved. One that is ahead of the site's time, or
// whose init segment is in doubt, is held: not every encoder sends a segment again.
func (t *Track) deliver(host Host, d *delivery) {
	if d.err == nil && config.SameTrack(d.ref.Channel, d.ref.Track, host.Latest(d.ref.Channel)) != d.ref.Track {
		d.err = errRebooked // the store goes by positions
	}
	if d.err == nil && d.doubted {
		d.err = d.incarnation.Do(func(s Store, _ timeline.Instant) (err error) {
			d.doubted, err = d.encoding.inDoubt(s, d.ref, d.run)
			return err
		})
	}
	if d.err == nil && d.doubted { // for no longer than policy.WitnessWait
		t.early = append(t.early, d)
		return
	}
	if d.err == nil && !d.passed {
		d.err = d.incarnation.Do(func(s Store, now timeline.Instant) error {
			d.progressSource.state(s, d.ref.Channel, now) // the copy's own frames may bring its slot near enough
			if d.track.Kind == config.Text && mayBeReplanned(s, d.ref) {
				return errTextAhead
			}
			if d.copy.Flaws != 0 {
				s.NoteFlaws(d.ref, d.copy.Flaws)
			}
			return s.Complete(d.ref, store.Copy{Value: d.copy.Value, At: d.at}, d.copy.Init, now)
		})
	}
	waited, longest, most := host.Now().Mono-d.savedAt, time.Duration(waitSlots), int64(maxEarly)
	if d.track.Kind == config.Text { // they may be written long before their pictures
		if longest, most = maxTextSlots, maxTextSlots; errors.Is(d.err, store.ErrOutOfTime) {
			t.makeWayFor(d)
		}
	}
	if errors.Is(d.err, store.ErrOutOfTime) && waited < longest*d.ref.Channel.SegmentDuration() && int64(len(t.early)) < d.ref.Channel.Slots(most) {
		d.err, t.early = nil, append(t.early, d)
		return
	}
	isFromOutside := d.outside && !d.passed
	if d.err == nil && isFromOutside && !d.copy.Value.Digest.IsZero() { // see Digesting
		host.Kept(d.ref, d.copy)
	}
	d.settle()
}

func (d *delivery) settle() {
	d.settled = true
	d.closeDraft()
	d.progressSource.settled(d.ref)
}

// makeWayFor lets go of an early copy that d repeats. Its sender was told to try again, and each try would take another place.
func (t *Track) makeWayFor(d *delivery) {
	t.early = slices.DeleteFunc(t.early, func(held *delivery) bool {
		if held.ref.Slot == d.ref.Slot && held.copy.Value == d.copy.Value {
			held.err = ErrEarly
			held.settle()
		}
		return held.settled
	})
}

// retry offers the early copies again.
func (t *Track) retry(host Host) {
	early := t.early
	t.early = nil
	for _, d := range early {
		if t.deliver(host, d); d.err != nil {
			host.Dropped(d.ref, d.err)
		}
	}
}

// Tick offers early copies again, and drops what has waited too long. Call it every store.StateEvery.
func (t *Track) Tick(host Host, ch *config.Channel) {
	if !t.mu.TryLock() {
		return // an upload may be waiting for the disk, and other tracks must not
	}
	defer t.mu.Unlock()
	t.retry(host)
	if len(t.parked)+len(t.unfinished) == 0 {
		return
	}
	stale := host.Now().Mono - waitSlots*ch.SegmentDuration()
	for len(t.parked) > 0 && t.parked[0].at < stale {
		t.unpark(0)
	}
	// A request that is still open may only have stalled, and its own Patience ends it.
	isLeft := func(a *assembly) bool { return a.requests == 0 && a.touchedAt < stale }
	switch i := slices.IndexFunc(t.unfinished, isLeft); {
	case i < 0:
	case ch.WaitsForEncoder(): // it has only stopped, and the wait says when its slot is lost
		t.abandon(t.unfinished[i])
	default:
		t.giveUp(t.unfinished[i])
	}
}
