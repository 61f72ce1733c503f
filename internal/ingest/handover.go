package ingest

import (
	"fmt"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// When a channel moves, an encoder may turn from one store of its site to the other at any request. So a store hands
// over what a named run has left with it. Its timing and filler go to every store that the site has for the channel, since even one
// that only passes slots on must judge them. Its init segment goes along, only to read those by (run_init.go). Each partial upload goes to the
// store that the plan gives its slot. A store that has none of the channel's slots is told nothing, and asks before each request.
//
// The receiver takes a partial upload as if the run had sent it there, so the halves of a slot may reach it in either order.
// Of uploads that name no run only the init segment is compared, since nothing would show that two stores had heard the same encoder.

const (
	handoverVersion = 8 // among those of partial uploads
	// handedSegments is how many of a run's newest segments a handover describes.
	handedSegments = 4
	// MaxHandover is the size of the largest handover, in bytes.
	MaxHandover = 3 * MaxCopy
)

type handover struct {
	init    []byte
	placing placing
	typing  typing

	// Stores before outcome.Recorded take an init segment that no media has followed, or that has had later media than theirs.
	unused   bool
	lastSlot timeline.Slot

	slot          timeline.Slot
	partialUpload []byte // of that slot; it may be empty
}

func (h *handover) code(c *codec.Coder) {
	codeVersion(c, handoverVersion)
	codec.Bytes(c, &h.init)
	codec.Bool(c, &h.unused)
	codec.Int(c, &h.lastSlot)
	codePlacing(c, &h.placing)
	codec.Bool(c, &h.typing.sure)
	codec.Bool(c, &h.typing.all)
	codec.Int(c, &h.typing.longest)
	codec.Slice(c, &h.typing.segments, handedSegments, func(c *codec.Coder, at **typedSegment) {
		if c.Reading() {
			*at = &typedSegment{}
		}
		s := *at
		for _, v := range []*bool{&s.filler, &s.stale, &s.paused} {
			codec.Bool(c, v)
		}
		for _, v := range []*int64{&s.from, &s.to, &s.length, &s.came} {
			codec.Int(c, v)
		}
	})
	codec.Int(c, &h.slot)
	codec.Bytes(c, &h.partialUpload)
	c.Check(len(h.init) <= MaxHeld && h.slot >= 0, "a handover's init segment or slot")
}

// handsOver reports whether the request has something to tell the site's other stores.
func (u *Upload) handsOver() bool {
	return u.Run != "" && u.mayResume() && !u.handed && !u.doubted && u.hadMedia
}

// shareRun follows each styp, since a stream may never end well, and the end of each request.
func (u *Upload) shareRun() {
	if !u.handsOver() {
		return
	}
	for _, to := range u.Host.OtherStores(u.Channel) {
		u.Host.ShareRun(to, u.ref(u.lastSlot), u.Run, u.handoverOf(u.lastSlot, nil))
	}
}

// shareInit follows an init segment that is new, or that comes with no media. The run's next request may go to another store
// at once, so this one's answer waits for those that are in reach.
func (u *Upload) shareInit() {
	segment := u.sentInit
	if u.sentInit, u.isNewInit = nil, false; segment == nil || !u.mayResume() {
		return
	}
	for _, to := range u.Host.OtherStores(u.Channel) {
		if err := u.Host.ShareRunNow(to, u.ref(0), u.Run, (&handover{init: segment, unused: true}).sealed()); err != nil {
			u.withhold(err)
		}
	}
}

// catchUpOnRun comes before a request's first bytes, at a store that is told nothing of the channel's runs.
// With no answer, filler is judged as after a lost styp.
func (u *Upload) catchUpOnRun() {
	if !u.mayResume() {
		return
	}
	owner := u.Host.StoreToAsk(u.Channel)
	if owner == "" {
		return
	}
	body, _ := u.Host.AskForRun(owner, u.ref(0), u.Run)
	if len(body) == 0 {
		return
	}
	var answer Upload
	answer.Reset(u.Request)
	defer answer.Abort()
	if answer.Adopt(body) == nil {
		_ = answer.Close()
	}
}

// askForRun returns the handovers of those stores that know the request's run, or an error that names one whose answer is
// needed and missing. It unlocks the track meanwhile.
func (u *Upload) askForRun(stores []string) (answers []handover, err error) {
	u.Track.mu.Unlock()
	defer u.turnToRun()
	defer u.Track.mu.Lock()
	for _, name := range stores {
		var h handover
		body, err := u.Host.AskForRun(name, u.ref(0), u.source())
		if len(body) > 0 {
			h, err = readHandover(body)
			answers = append(answers, h)
		}
		if err != nil && (len(body) > 0 || !u.Host.StandsBy(u.Channel, name)) {
			return nil, fmt.Errorf("store %s, which does not answer", name)
		}
	}
	return answers, nil
}

// DescribeRun takes the place of Write, for another store's question. It returns a handover, or nil if the run is not known.
func (u *Upload) DescribeRun() ([]byte, error) {
	var segment []byte
	var sure bool
	u.Track.mu.Lock()
	u.recallTyping()
	u.turnToRun()
	u.handed = true
	err := u.Host.Incarnation().Do(func(s Store, _ timeline.Instant) error { segment, sure = storedInit(s, u.ref(0), u.Run); return nil })
	if segment != nil {
		u.encoding, _ = u.run.read(u.ref(0), segment)
	}
	u.Track.mu.Unlock()
	switch {
	case err != nil || segment == nil:
		return nil, err
	case !sure:
		return nil, errDoubt
	case u.encoding == nil: // it was refused
		return (&handover{init: segment}).sealed(), nil
	}
	return u.handoverOf(0, nil), nil
}

// handOver follows a request that has ended well.
func (u *Upload) handOver() {
	for _, p := range u.partialUploads {
		to := u.Host.PlannedStore(p.Ref)
		if to == "" || !u.handsOver() {
			continue
		}
		err := u.Host.HandOver(to, p.Ref, u.Run, u.handoverOf(p.Slot, p.bytes))
		if err != nil {
			u.withhold(err)
		}
	}
}

func (u *Upload) handoverOf(slot timeline.Slot, partialUpload []byte) []byte {
	u.Track.mu.Lock()
	defer u.Track.mu.Unlock()
	h := handover{init: u.encoding.sent, placing: placing{u.run.placer, u.encoding.Edit}, typing: u.run.typing, slot: slot, partialUpload: partialUpload}
	h.lastSlot = u.lastSlot
	h.typing.segments = h.typing.segments[max(0, len(h.typing.segments)-handedSegments):]
	return h.sealed()
}

func (h *handover) sealed() []byte {
	var c codec.Coder
	h.code(&c)
	return seal(c.Buf)
}

func readHandover(body []byte) (h handover, err error) {
	c := unseal(body)
	h.code(c)
	return h, c.Err()
}

// Adopt takes the place of Write, for a request whose whole body is a handover from another store of the site.
func (u *Upload) Adopt(body []byte) error {
	h, err := readHandover(body)
	switch {
	case err != nil:
		return refuse(ErrBroken, "%w", err)
	case !u.mayResume():
		return refuse(ErrRun, "expected the run of an outside encoder")
	}
	u.handed, u.retyped = true, true
	return u.save(u.adopt(&h))
}

func (u *Upload) adopt(h *handover) (err error) {
	u.Track.mu.Lock()
	defer u.Track.mu.Unlock()
	u.recallTyping()
	u.turnToRun()
	if len(h.partialUpload) == 0 { // otherwise it may have waited long for this store
		err = u.hearOfInit(h.init)
	}
	if err != nil || h.unused || u.Run == "" {
		return err
	}
	u.run.heard.awaited = false // the media that followed this store's init segment may have gone there
	if u.encoding, err = newEncoding(u.Channel, u.config, h.init); err != nil {
		return err
	}
	// What the encoder has sent here itself is newer.
	if !u.run.direct || !u.run.placer.informed {
		u.run.placer, u.run.placed = h.placing.placer, u.encoding
	}
	u.run.typing.merge(&h.typing)
	if u.config.Kind == config.Text {
		return u.adoptText(h.partialUpload)
	}
	chunks, _ := readPartialUpload(h.partialUpload, u.encoding)
	for i := range chunks {
		if err := u.adoptChunk(&chunks[i], h.slot); err != nil {
			return err
		}
	}
	return nil
}

func (u *Upload) adoptChunk(p *parked, slot timeline.Slot) error {
	g := &u.config.Grid
	first, end := g.FirstFrame(slot), g.FirstFrame(slot+1)
	p.slot, p.reached = slot, first
	for _, f := range p.frames {
		p.reached = max(p.reached, min(f.shown-u.placer.late, end-1))
	}
	u.events = slices.Clone(p.events)
	if err := u.startChunk(&p.chunk); err != nil {
		return err
	}
	if err := u.writeChunk(p.data); err != nil {
		return err
	}
	return u.endChunk(&p.chunk)
}

func (u *Upload) adoptText(partialUpload []byte) error {
	var samples []cmaf.Sample
	c := unseal(partialUpload)
	codeTextPartialUpload(c, &samples, &u.textFlaws)
	if c.Err() != nil || len(samples) == 0 {
		return nil //nolint:nilerr // the handover has none
	}
	u.samples = samples
	return u.cutText(endOf(samples[len(samples)-1]))
}

// merge adds what another store has heard from the same run.
func (t *typing) merge(other *typing) {
	t.sure, t.all, t.longest = t.sure || other.sure, t.all || other.all, max(t.longest, other.longest)
	for _, theirs := range other.segments {
		own := t.lastBefore(theirs.from)
		if own != nil && own.from == theirs.from && !own.stale {
			own.came = max(own.came, theirs.came)
		} else {
			t.add(theirs)
		}
	}
}
