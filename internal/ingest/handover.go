package ingest

import (
	"bytes"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// When a channel moves, an encoder may turn from one store of its site to the other at any request. So a store hands
// over what a named run has left with it. Its init segment, timing and filler go to every store that the site has for the
// channel, since even one that only passes slots on must judge them. Each partial upload goes, with those three, to the
// store that the plan gives its slot. A store that has none of the channel's slots is told nothing, and asks before each request.
//
// The receiver takes a partial upload as if the run had sent it there, so the halves of a slot may reach it in either order.
// Uploads that name no run are never handed over, since nothing would show that two stores had heard the same encoder.

const (
	handoverVersion = 8 // among those of partial uploads
	// handedSegments is how many of a run's newest segments a handover describes.
	handedSegments = 4
	// MaxHandover is the size of the largest handover, in bytes.
	MaxHandover = 3 * MaxCopy
)

type handover struct {
	init    []byte
	initUse initUse
	placing placing
	typing  typing

	slot          timeline.Slot
	partialUpload []byte // of that slot; it may be empty
}

func (h *handover) code(c *codec.Coder) {
	codeVersion(c, handoverVersion)
	codec.Bytes(c, &h.init)
	h.initUse.code(c)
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
	// One with a partial upload is kept on disk, and replaces no init segment. Earlier releases neither write nor read this.
	if len(h.partialUpload) == 0 && (!c.Reading() || c.More()) {
		h.initUse.sent.code(c)
	}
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

// shareInit follows a request that has ended with a new init segment. The run's next request may go to another store
// at once, so this one's answer waits for those that are in reach.
func (u *Upload) shareInit() {
	u.Track.mu.Lock()
	isNew := u.stream && !u.hadMedia && u.run.initUse.unused
	u.Track.mu.Unlock()
	if !isNew || u.Run == "" || !u.mayResume() {
		return
	}
	for _, to := range u.Host.OtherStores(u.Channel) {
		u.Host.ShareRunNow(to, u.ref(0), u.Run, u.handoverOf(0, nil))
	}
}

// askForRun comes before a request's first bytes. What it cannot take is missed later, with an error that the encoder can act on.
func (u *Upload) askForRun() {
	if u.Run == "" || !u.mayResume() {
		return
	}
	body := u.Host.AskForRun(u.ref(0), u.Run)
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

// DescribeRun takes the place of Write, for another store's question. It returns a handover, or nil if the run is not known.
func (u *Upload) DescribeRun() []byte {
	u.Track.mu.Lock()
	u.recallTyping()
	u.turnToRun()
	u.handed = true
	u.encoding, u.doubted, _ = u.run.ownInit(u.Host.Incarnation(), u.ref(0))
	u.Track.mu.Unlock()
	if u.encoding == nil || u.doubted {
		return nil
	}
	return u.handoverOf(0, nil)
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
	if u.encoding == u.run.encoding { // otherwise a later request has brought another
		h.initUse = u.run.initUse
	}
	h.typing.segments = h.typing.segments[max(0, len(h.typing.segments)-handedSegments):]
	var c codec.Coder
	h.code(&c)
	return seal(c.Buf)
}

// Adopt takes the place of Write, for a request whose whole body is a handover from another store of the site.
func (u *Upload) Adopt(body []byte) error {
	var h handover
	c := unseal(body)
	h.code(c)
	switch {
	case c.Err() != nil:
		return refuse(ErrBroken, "%w", c.Err())
	case u.Run == "" || !u.mayResume():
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
	if err := u.adoptInit(h); err != nil {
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

// adoptInit makes an init segment the request's, and its run's unless the encoder has given this store a later one.
// One that comes with a partial upload may have waited long for this store, and so replaces none.
func (u *Upload) adoptInit(h *handover) (err error) {
	ref, segment := u.ref(0), h.init
	mayBeOld := len(h.partialUpload) > 0 || (u.run.direct || u.run.initUse.last != 0) && !h.initUse.follows(u.run.initUse)
	u.turnToIncarnation()
	var stored []byte
	var sure bool
	err = u.incarnation.Do(func(s Store, _ timeline.Instant) error { stored, sure = s.RunInit(ref, u.Run); return nil })
	switch same := bytes.Equal(stored, segment); {
	case err != nil:
	case same && sure:
		u.encoding, err = u.run.read(ref, segment)
		u.run.initUse.add(h.initUse)
	case !same && stored != nil && mayBeOld:
		u.encoding, err = newEncoding(u.Channel, u.config, segment)
	default:
		u.encoding, err = u.Track.putInit(u.incarnation, ref, u.run, u.From, segment)
		u.run.initUse = h.initUse
	}
	return err
}

func (u *Upload) adoptChunk(p *parked, slot timeline.Slot) error {
	g := &u.config.Grid
	first, end := g.FirstFrame(slot), g.FirstFrame(slot+1)
	p.slot, p.reached = slot, first
	for _, f := range p.frames {
		p.reached = max(p.reached, min(f.shown-u.placer.late, end-1))
	}
	u.From, u.events = p.from, slices.Clone(p.events)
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
