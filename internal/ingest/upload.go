package ingest

import (
	"cmp"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// A slot must end this long after the time that it covers. A stream gets longer, since its encoder may not reconnect.
const segmentGrace, streamGrace = 10 * time.Second, time.Minute

// RecheckEvery is how often to ask again for an Answer that is not ready.
const RecheckEvery = 50 * time.Millisecond

// Request says where an upload goes.
type Request struct {
	Host           Host
	Channel        *config.Channel
	Index          int // of the track
	Track          *Track
	ProgressSource *ProgressSource
	From           Sender
	Run            string // from RunName
	CMSD           string // its cmsd.Header
	// Passed is set if another store of this site sends it: one whole slot, already in the channel's form.
	Passed bool
	Flaws  outcome.Flaws // of that slot
}

// Upload is one request, whose body is any mix of init segments and fragments. Slots come from the
// samples' times: encoders disagree about names and sequence numbers.
//
// When the store cannot keep a copy, the upload goes on and the answer says so at its end: the
// site's clock needs the frames' times, and a stream's later slots may fare better.
type Upload struct {
	Request
	config       *config.Track
	body         body
	encoding     *encoding
	run          *run
	placer       *placer
	handed       bool // the body is a handover
	holding      bool // see hold
	waitingSince time.Duration
	sentInit     []byte // its last, until the other stores are told
	isNewInit    bool   // they may know of another
	hadMedia     bool
	lastSlot     timeline.Slot // of that media
	from, to     timeline.Slot // see Slots
	incarnation  Incarnation   // the last one that was told something; nil if none was
	stream       bool          // the body began with an init segment
	doubted      bool          // it did not, and the store was not sure of the one that it gave

	// The current fragment.
	samples []cmaf.Sample
	frames  []frame
	chunks  []chunk
	next    int   // index of the chunk after the current one
	left    int64 // bytes of the current chunk
	events  []byte
	began   int64 // the decode time at which its segment starts, at the earliest; 0 until that is known
	filler  bool
	marks   marks
	stated  stated
	scratch scratch

	// The same, if it is subtitles.
	text      []byte // its samples so far
	textFlaws outcome.Flaws
	opensText bool // it has a slot's textOpening

	visit          visit
	workspace      *workspace
	recorded       codec.Coder     // the visit's chunks
	partialUploads []partialUpload // to be saved before it is answered
	unbooked       []partialUpload // whole slots of subtitles that a later plan may need, to be saved before more is read
	brought        textSlots       // its own subtitles, of slots whose copies it has not made
	retyped        bool            // it has changed the track's typing, which is to be saved before more is read
	visits         int
	completed      bool        // it has made a complete copy
	unsaved        []*delivery // made by the current Write
	deliveries     []*delivery // saved since, and not known to be settled
	closedAt       time.Duration
	refused        error  // why a slot was not kept
	notNeeded      error  // why one was passed over for its age
	wasInTime      bool   // not all were
	note           string // on the slot that it left unfinished
	shortNote      string // on the last slot that it closed short
}

// Reset readies the Upload for a request, and keeps its memory. Abort must follow in the end.
func (u *Upload) Reset(r Request) {
	*u = Upload{
		Request: r, config: &r.Channel.Tracks[r.Index], body: body{to: u, held: u.body.held[:0]},
		samples: u.samples, frames: u.frames, chunks: u.chunks[:0], events: u.events[:0], scratch: u.scratch, workspace: u.workspace,
		recorded: codec.Coder{Buf: u.recorded.Buf[:0]},
	}
	u.stated.header = u.stated.read(r.CMSD)
	if !u.mayResume() {
		u.placer = &placer{proven: true}
	}
}

// mayResume reports whether a slot may come in several requests. Our own encoder sends each in one, and makes no subtitles of a feed.
func (u *Upload) mayResume() bool {
	isFromOutside := u.Channel.External && (u.Channel.Feed == nil || u.config.Kind == config.Text)
	return isFromOutside && !u.Passed
}

// Write takes the next bytes of the body, cut anywhere. After an error only Abort may be called.
func (u *Upload) Write(p []byte) error {
	if err := u.followPlan(); err != nil {
		return err
	}
	u.beginWait()
	defer u.release()
	if u.run == nil {
		u.catchUpOnRun()
	}
	return u.save(u.take(p))
}

// beginWait notes that the encoder waits for the store from now until release.
func (u *Upload) beginWait() {
	if !u.Passed && !u.holding {
		u.holding, u.waitingSince = true, u.Host.Now().Mono
		u.ProgressSource.beginWait(u.Index, u.waitingSince)
	}
}

func (u *Upload) release() {
	if u.holding {
		u.holding = false
		u.ProgressSource.release(u.Channel, u.Index, u.waitingSince, u.Host.Now().Mono)
	}
}

// save writes what the request's last bytes have finished, and then returns the error that came of them.
func (u *Upload) save(err error) error {
	if u.retyped {
		u.shareRun()
		u.keepTyping()
	}
	for _, d := range u.unsaved { // unlocked, since it waits for the disk
		host, track := u.Host, u.Track
		d.outside = u.mayResume()
		d.draft.Save(d.copy, func(at store.Location, err error) {
			track.mu.Lock()
			defer track.mu.Unlock()
			d.saved, d.savedAt, d.at, d.err = true, host.Now().Mono, at, err
			if draft, ok := d.draft.(Digesting); ok {
				d.copy.Value.Digest = draft.Digest()
			}
			if err != nil && !d.passed {
				_ = d.incarnation.Do(func(s Store, now timeline.Instant) error { s.Refused(d.ref, now); return nil })
			}
			track.deliver(host, d)
		})
	}
	u.deliveries, u.unsaved = append(u.deliveries, u.unsaved...), nil
	u.keepEarlyText()
	if u.isNewInit { // even if it was refused, or the request never ends
		u.shareInit()
	}
	return err
}

func (u *Upload) take(p []byte) error {
	u.Track.mu.Lock()
	defer u.Track.mu.Unlock()
	u.recallTyping()
	u.turnToRun()
	u.run.direct = true
	err := u.body.write(p)
	if err != nil {
		u.noteFailure(wasRefused)
	}
	return err
}

// Close says that the body ended as the encoder meant it to. The encoder then counts as waiting for its answer until Abort.
func (u *Upload) Close() error {
	u.beginWait()
	heldBytes := u.body.ahead != nil
	err := u.end()
	if heldBytes {
		err = u.save(err)
	}
	if err != nil {
		return err
	}
	if !u.hadMedia {
		u.shareInit()
	}
	u.shareRun()
	u.keepTyping()
	for _, r := range u.partialUploads { // unlocked, since it waits for the disk
		if err := u.Host.KeepPartialUpload(r.Ref, r.bytes); err != nil {
			u.withhold(err)
		}
	}
	u.handOver()
	return nil
}

func (u *Upload) end() error {
	u.Track.mu.Lock()
	defer u.Track.mu.Unlock()
	if err := u.body.close(); err != nil {
		u.noteFailure(wasRefused)
		return err
	}
	u.leave(!u.mayResume())
	if u.setTextAside(); u.notNeeded != nil && !u.wasInTime {
		return u.notNeeded
	}
	u.closedAt = u.Host.Now().Mono
	return nil
}

// Abort lets go of what the request holds. It closes no slot: another request may bring the rest.
func (u *Upload) Abort() {
	u.release()
	u.Track.mu.Lock()
	defer u.Track.mu.Unlock()
	if u.closedAt == 0 {
		u.noteFailure(brokeOff)
	}
	u.detach()
}

// noteMedia follows a fragment that begins in slot n.
func (u *Upload) noteMedia(n timeline.Slot) {
	u.lastSlot, u.hadMedia = max(n, 0), true
	u.reach(n)
}

func (u *Upload) reach(n timeline.Slot) {
	if u.from == u.to {
		u.from, u.to = n, n
	}
	u.from, u.to = min(u.from, n), max(u.to, n+1)
}

// Slots returns a range that has all those of the request's media. It is empty if there was none.
func (u *Upload) Slots() (from, to timeline.Slot) { return u.from, u.to }

// HadMedia reports whether the body has had any since its last init segment.
func (u *Upload) HadMedia() bool { return u.hadMedia }

// Answer is what to tell the encoder.
type Answer struct {
	Note        string // on the last of its slots that is not complete, if there is one
	Err         error
	Incarnation Incarnation // if not nil, what this was told must be durable before a success is reported
}

// Answer follows Close. It is not ready until the request's copies are saved, and the store is sure of
// their init segment. For one that is ahead of the site's time it waits up to half a segment.
func (u *Upload) Answer() (a Answer, ready bool) {
	u.keepEarlyText()
	u.Track.mu.Lock()
	defer u.Track.mu.Unlock()
	u.Track.retry(u.Host)
	u.collect()
	for _, d := range u.deliveries {
		isUnsettled := !d.saved || d.doubted || d.text != nil
		if isUnsettled || u.Host.Now().Mono-u.closedAt < u.Channel.Duration()/2 {
			return Answer{}, false
		}
		u.withhold(ErrEarly)
	}
	return Answer{cmp.Or(u.note, u.shortNote, u.stated.note), u.refused, u.incarnation}, true
}

// collect notes how the copies that are settled have fared.
func (u *Upload) collect() {
	unsettled := u.deliveries[:0]
	for _, d := range u.deliveries {
		if !d.settled {
			unsettled = append(unsettled, d)
		} else if d.err != nil {
			u.drop(d.ref, d.err)
		}
	}
	u.deliveries = unsettled
}

// drop notes a slot that was not kept. A stream's answer is far off, so the host hears at once.
func (u *Upload) drop(ref store.Ref, err error) {
	if u.withhold(err); u.stream {
		u.Host.Dropped(ref, err)
	}
}

// withhold keeps the answer from being a success, whatever becomes of later slots. A refusal after which a
// resend may succeed goes before one after which it cannot.
func (u *Upload) withhold(err error) {
	if u.refused == nil || !mayPass(u.refused) {
		u.refused = err
	}
}

// turnToIncarnation has the request go on in the store's present incarnation. The answer waits only for that one's sync.
func (u *Upload) turnToIncarnation() {
	earlier := u.incarnation
	if u.incarnation = u.Host.Incarnation(); earlier != nil && earlier != u.incarnation {
		u.withhold(errIncarnationEnded)
	}
}

// Patience returns how long the current slot may take, and a number that changes when that time starts again.
func (u *Upload) Patience() (patience time.Duration, turn int) {
	if u.stream {
		return u.Channel.SegmentDuration() + streamGrace, u.visits + 1
	}
	return u.Channel.SegmentDuration() + segmentGrace, u.visits
}

func (u *Upload) ref(slot timeline.Slot) store.Ref {
	return store.Ref{Channel: u.Channel, Track: u.Index, Slot: slot}
}

func (u *Upload) initSegment(segment []byte) (err error) {
	u.hadMedia = false
	u.leave(false) // a slot goes on across it only if it means the same
	u.visit = visit{}
	if u.Passed {
		u.encoding, err = newEncoding(u.Channel, u.config, segment)
		return err
	}
	u.turnToIncarnation()
	u.stream, u.doubted = true, false
	u.encoding, err = u.putInit(segment)
	return err
}

func (u *Upload) event(emsg []byte) {
	offset := u.offset()
	u.events = cmaf.AppendEvent(u.events, emsg, offset.Num, offset.Den)
}

// offset returns what is added to the encoder's times. The synthetic encoder has added it itself.
func (u *Upload) offset() timeline.Ratio {
	if !u.mayResume() || u.Channel.Offset.Num == 0 {
		return timeline.Ratio{Den: 1}
	}
	return u.Channel.Offset
}

func (u *Upload) fragment(moof []byte) (f cmaf.Fragment, err error) {
	u.stated.startFragment()
	if u.encoding == nil {
		if err = u.findInit(moof); err != nil {
			return f, err
		}
	}
	u.samples = u.samples[:0]
	if f, err = cmaf.ReadFragment(moof, u.encoding.Init, &u.samples); err != nil {
		return f, refuse(ErrBroken, "%w", err)
	}
	if u.config.Kind == config.Text {
		err = u.textFragment(f)
	} else {
		err = checkRate(&u.config.Grid, f, u.encoding.Timescale)
	}
	if err == nil && !u.Passed && !u.doubted {
		u.run.hearMedia(u.From, u.encoding, f, u.Host.Now().Mono)
	}
	if err != nil || u.config.Kind == config.Text {
		return f, err
	}
	u.next = 0
	informed := u.placer.informed
	if err = u.place(); err == nil && !informed && u.recallPlacer(u.chunks[0].slot) {
		err = u.place()
	}
	if err == nil {
		g, first := &u.config.Grid, &u.chunks[0]
		u.signalEvents(first.slot, g.DecodeTime(first.frames[0].shown))
		at, end := first.frames[0].decoded, u.frames[len(u.frames)-1].decoded+1
		length := g.FirstFrame(first.slot+u.Channel.Slots(1)) - g.FirstFrame(first.slot)
		u.filler = u.isFiller(at, end, length)
		flaws := u.Flaws | u.stypFlaws(at, length)
		for i := range u.chunks {
			u.chunks[i].flaws = flaws
		}
		u.noteMedia(first.slot)
		u.reach(u.chunks[len(u.chunks)-1].slot)
	}
	return f, err
}

func (u *Upload) place() (err error) {
	u.frames, u.chunks, err = u.placer.place(u.config, &u.encoding.Init, u.offset().Times(1), u.samples, u.frames[:0], u.chunks[:0])
	return err
}

func (u *Upload) data(p []byte) error {
	if u.config.Kind == config.Text {
		return u.textData(p)
	}
	for len(p) > 0 {
		if u.left == 0 {
			u.left, u.next = u.chunks[u.next].bytes, u.next+1
			if err := u.startChunk(&u.chunks[u.next-1]); err != nil {
				return err
			}
		}
		n := min(int64(len(p)), u.left)
		if err := u.writeChunk(p[:n]); err != nil {
			return err
		}
		if p, u.left = p[n:], u.left-n; u.left > 0 {
			continue
		}
		if err := u.endChunk(&u.chunks[u.next-1]); err != nil {
			return err
		}
	}
	return nil
}
