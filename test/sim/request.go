package sim

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
)

var errNoRoom = errors.New("the disk takes no copy")

// request is one upload, which goes through the production adapter.
type request struct {
	from                          *encoderNode
	to                            *storeNode
	incarnation, storeIncarnation int
	upload                        *synthetic.Upload
	run                           string
	needs                         outcome.Digest // the init segment that it was made under

	spooled  []byte // the body, if it is from the spool
	adapter  *ingest.Upload
	ref      store.Ref
	part     synthetic.Part // the latest
	saving   int            // copies
	ended    bool           // at the store
	answered bool
}

// answer ends the request at the encoder, once.
func (r *request) answer(status int) {
	e := r.from
	if r.answered || e.incarnation != r.incarnation {
		return
	}
	r.answered = true
	e.later(ms/4, func() {
		delete(e.requests, r.upload)
		if status/100 != 2 {
			e.tracef("%s: upload of %d/%d to %s ends with %d", e.name, r.upload.Track, r.upload.Slot, r.to.name, status)
		}
		e.core.Answered(r.upload, status, "", e.instant())
	})
	if r.to.incarnation == r.storeIncarnation {
		r.to.laterIn(e.lane(), ms, r.abort)
	}
}

// abort ends the request at the store.
func (r *request) abort() {
	if r.adapter != nil && !r.ended {
		r.adapter.Abort()
	}
	r.ended = true
	r.to.requests = slices.DeleteFunc(r.to.requests, func(other *request) bool { return other == r })
}

func (r *request) refuse(err error) {
	r.abort()
	r.to.tracef("%s refuses %d/%d: %v", r.to.name, r.upload.Track, r.upload.Slot, err)
	if errors.Is(err, medialog.ErrNoRoom) {
		r.answer(http.StatusInsufficientStorage)
		return
	}
	r.answer(ingest.CauseOf(err).Status)
}

// take runs at the store, for each part of the body.
func (r *request) take(p synthetic.Part, body []byte) {
	s := r.to
	if r.ended {
		return
	}
	if r.adapter == nil {
		r.ref = store.Ref{Channel: s.loaded.Channel(p.Channel.Name), Track: p.Track}
		if r.ref.Channel == nil || p.Track >= len(r.ref.Channel.Tracks) {
			r.refuse(store.ErrNotMine)
			return
		}
		in := s.intake(r.ref.Channel)
		r.adapter = new(ingest.Upload)
		r.adapter.Reset(ingest.Request{Host: requestHost{storeHost{s}, r}, Channel: r.ref.Channel, Index: p.Track, Track: in.tracks[p.Track], ProgressSource: &in.progressSource, Run: r.run, CMSD: s.cmsd()})
	}
	r.part = p
	err := r.adapter.Write(body)
	if err == nil && p.Last {
		err = r.adapter.Close()
	}
	if err != nil {
		r.refuse(err)
	} else if p.Last {
		r.finish()
	}
	s.core.Flush(s.instant())
}

// finish answers once the adapter can. While a copy is being saved, that calls it again.
func (r *request) finish() {
	s := r.to
	if r.ended || r.saving > 0 {
		return
	}
	switch answer, ready := r.adapter.Answer(); {
	case !ready:
		s.later(ingest.RecheckEvery, r.finish)
	case answer.Err != nil:
		r.refuse(answer.Err)
	default:
		s.core.AfterSync(func() {
			if s.core.Overworked(s.instant()) {
				r.answer(http.StatusAccepted)
			} else {
				r.answer(http.StatusOK)
			}
		})
	}
	s.core.Flush(s.instant())
}

// intake is the adapter's state for one channel, in one life of a store.
type intake struct {
	progressSource ingest.ProgressSource
	tracks         []*ingest.Track
}

func (s *storeNode) intake(ch *config.Channel) *intake {
	in := s.intakes[ch.Name]
	if in == nil {
		in = new(intake)
		s.intakes[ch.Name] = in
	}
	for len(in.tracks) < len(ch.Tracks) {
		in.tracks = append(in.tracks, new(ingest.Track))
	}
	return in
}

func (s *storeNode) tickAdapter() {
	for _, ch := range s.loaded.Channels {
		in := s.intake(ch)
		in.progressSource.Tick(storeHost{s}, ch, s.loaded.MaxSourceSkew)
		for _, track := range in.tracks {
			track.Tick(storeHost{s}, ch)
		}
	}
}

// storeHost is the adapter's ingest.Host, outside any request.
type storeHost struct{ *storeNode }

func (h storeHost) Now() timeline.Instant                             { return h.instant() }
func (h storeHost) Incarnation() ingest.Incarnation                   { return h }
func (storeHost) Open(store.Ref) (ingest.Draft, error)                { return nil, errNoRoom }
func (storeHost) Kept(store.Ref, ingest.Copy)                         {}
func (storeHost) PlannedStore(store.Ref) string                       { return "" }
func (storeHost) HandOver(string, store.Ref, string, []byte) error    { return nil }
func (storeHost) Latest(ch *config.Channel) *config.Channel           { return ch }
func (storeHost) OtherStores(*config.Channel) []string                { return nil }
func (storeHost) StoreToAsk(*config.Channel) string                   { return "" }
func (storeHost) AskForRun(string, store.Ref, string) ([]byte, error) { return nil, nil }
func (storeHost) ShareRunNow(string, store.Ref, string, []byte) error { return nil }
func (storeHost) StandsBy(*config.Channel, string) bool               { return false }
func (storeHost) ShareRun(string, store.Ref, string, []byte)          {}
func (storeHost) PassOn(store.Ref) ingest.Draft                       { return nil }

// Sleep is only for an encoder that sends a segment's chunks side by side.
func (storeHost) Sleep(time.Duration) {}

// A simulated encoder sends each slot in one request, and again from its start, so partial uploads are of no use.
func (storeHost) KeepPartialUpload(store.Ref, []byte) error { return nil }
func (storeHost) PartialUploads(store.Ref) [][]byte         { return nil }

func (h storeHost) Do(call func(ingest.Store, timeline.Instant) error) error {
	return call(watchedCore{h.core, h.storeNode}, h.instant())
}

func (h storeHost) Dropped(ref store.Ref, err error) {
	h.tracef("%s drops %d/%d: %v", h.name, ref.Track, ref.Slot, err)
}

// watchedCore notes what the adapter tells a store, for the trace and the checks.
type watchedCore struct {
	*store.Store
	node *storeNode
}

func (c watchedCore) Short(ref store.Ref, now timeline.Instant) {
	c.node.tracef("%s ingests %s %d/%d: short", c.node.name, ref.Channel.Name, ref.Track, ref.Slot)
	c.Store.Short(ref, now)
}

func (c watchedCore) Complete(ref store.Ref, saved store.Copy, init []byte, now timeline.Instant) error {
	saved.Value = c.node.weighed(saved.Value)
	saved.Provenance = c.node.provenanceAt(c.node.site, ref)
	if flaws := c.node.flawsAt(c.node.site, ref.Slot); flaws != 0 {
		c.NoteFlaws(ref, flaws)
	}
	s, err := c.node, c.Store.Complete(ref, saved, init, now)
	if err != nil {
		return err
	}
	for _, held := range slices.Backward(s.media.copies) {
		if held.At == saved.At {
			held.Provenance = saved.Provenance
			c.AfterSync(func() { held.savedAt, held.lateBy = s.now, s.live(held.ch)-held.ch.Segment.Times(held.slot+1) })
			break
		}
	}
	return nil
}

type requestHost struct {
	storeHost
	request *request
}

func (h requestHost) Open(ref store.Ref) (ingest.Draft, error) {
	refusal := h.core.LateRefusal(ref)
	purpose := h.purposeOf(ref)
	if refusal == nil && h.lacksRoom(purpose) {
		refusal = medialog.ErrNoRoom
	}
	if refusal == nil && h.disk.full+h.disk.mediaFails > 0 {
		refusal = errNoRoom
	}
	if refusal != nil && !h.core.MayLend(ref) {
		return nil, refusal
	}
	return &draft{request: h.request, ref: ref, purpose: purpose, unpin: func() {}, refusal: refusal, reserve: h.core.MayReserve(ref, h.instant())}, nil
}

// draft is an ingest.Draft. The simulated media log keeps only a copy's digest.
type draft struct {
	*request
	ref     store.Ref // its own: the request may have gone on to the next part
	purpose medialog.Purpose
	unpin   func()
	reserve bool
	refusal error // of the disk, so that it can only be lent
}

func (*draft) Write([]byte) error { return nil }
func (*draft) Pause() error       { return nil }
func (d *draft) Close()           { d.unpin() }

func (d *draft) Save(c ingest.Copy, done func(store.Location, error)) {
	s := d.to
	s.tracef("%s ingests %s %d/%d: complete %s", s.name, d.ref.Channel.Name, d.ref.Track, c.Slot, short(outcome.Decree{Value: c.Value}))
	d.checkFrames(c)
	d.saving++
	d.settle(c, func(at store.Location) {
		done(at, d.refusal)
		if d.saving--; d.part.Last {
			d.finish()
		}
		s.core.Flush(s.instant())
	})
}

// settle writes a copy, unless it is a reserve that the store turns out not to need.
func (d *draft) settle(c ingest.Copy, done func(store.Location)) {
	s, need := d.to, store.Needed
	if s.overruns(d.purpose, s.weighed(c.Value).Size) {
		d.refusal = medialog.ErrNoRoom
	}
	if d.refusal != nil {
		loan := &heldCopy{Copy: store.Copy{Value: s.weighed(c.Value)}, at: s, init: d.needs}
		c.Value.Provenance = s.provenanceAt(s.site, d.ref)
		loan.Provenance = c.Value.Provenance
		s.channel(d.ref.Channel.ID()).update(d.ref.Track, c.Slot, c.Slot+1, func(f *fate, _, _ timeline.Slot) { f.loans = append(slices.Clip(f.loans), loan) })
		d.refusal = cmp.Or(s.core.Lend(d.ref, store.Loan{Value: s.weighed(c.Value)}, c.Init, s.instant()), d.refusal)
		s.later(0, func() { done(store.Location{}) })
		return
	}
	if d.reserve {
		need = s.core.NeedOf(d.ref, c.Value.Checksum, s.instant())
	}
	switch need {
	case store.NotYet:
		s.later(store.TickEvery, func() { d.settle(c, done) })
	case store.Superseded:
		s.later(0, func() { done(store.Location{}) })
	case store.Needed:
		s.writeMedia(d.ref, s.weighed(c.Value), func(held *heldCopy, unpin func()) {
			held.init, d.unpin = d.needs, unpin
			done(held.At)
		})
	}
}
