package sim

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/cmaf"
	"lockstep/internal/encoder"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/store/ingest"
)

var errNoRoom = errors.New("the disk takes no copy")

// request is one upload, which the store's side handles as package storenode does.
type request struct {
	from            *encoderNode
	to              *storeNode
	life, storeLife int
	upload          *encoder.Upload
	retuned         bool

	inspector *ingest.Inspector
	ref       store.Ref
	init      []byte
	part      encoder.Part // the latest
	keep      bool
	refused   error
	ended     bool // at the store
	answered  bool
}

// answer ends the request at the encoder, once.
func (r *request) answer(status int) {
	e := r.from
	if r.answered || e.life != r.life {
		return
	}
	r.answered = true
	e.later(ms/4, func() {
		delete(e.requests, r.upload)
		if status != http.StatusOK {
			e.tracef("%s: upload of %d/%d to %s ends with %d", e.name, r.upload.Track, r.upload.Slot, r.to.name, status)
		}
		e.core.Answered(r.upload, status, "", e.instant())
	})
	if r.to.life == r.storeLife {
		r.to.later(ms, r.abort)
	}
}

// abort ends the request at the store.
func (r *request) abort() {
	r.ended = true
	r.to.requests = slices.DeleteFunc(r.to.requests, func(other *request) bool { return other == r })
}

func (r *request) refuse(err error) {
	r.abort()
	r.to.tracef("%s refuses %d/%d: %v", r.to.name, r.ref.Track, r.ref.Slot, err)
	switch {
	case errors.Is(err, ingest.ErrInit), errors.Is(err, store.ErrWrongInit):
		r.answer(http.StatusPreconditionFailed)
	case errors.Is(err, ingest.ErrBroken), errors.Is(err, ingest.ErrMisaligned), errors.Is(err, store.ErrOutOfTime):
		r.answer(http.StatusBadRequest)
	case errors.Is(err, store.ErrNotMine):
		r.answer(http.StatusNotFound)
	default:
		r.answer(http.StatusServiceUnavailable)
	}
}

// take runs at the store, for each part of the body.
func (r *request) take(p encoder.Part, body []byte) {
	s := r.to
	if r.ended {
		return
	}
	if r.inspector == nil {
		r.ref = store.Ref{Channel: s.loaded.Channel(p.Channel.Name), Track: p.Track}
		if r.ref.Channel == nil {
			r.refuse(store.ErrNotMine)
			return
		}
		r.inspector, s.requests = ingest.New(&r.ref.Channel.Tracks[p.Track], r), append(s.requests, r)
	}
	r.part = p
	err := r.inspector.Write(body)
	if err == nil && p.Last {
		err = r.inspector.Close()
	}
	if err != nil {
		r.refuse(err)
	} else if p.Last && p.Init {
		r.finish()
	} else if p.Last && r.ref.Slot != p.Slot {
		r.finish() // a copy with no frames
	}
	s.core.Flush(s.instant())
}

func (r *request) finish() {
	if r.refused != nil {
		r.refuse(r.refused)
		return
	}
	r.to.core.AfterSync(func() { r.answer(http.StatusOK) })
}

// PutInit implements ingest.Sink.
func (r *request) PutInit(segment []byte, _ cmaf.Init) error {
	return r.to.core.PutInit(r.ref.Channel, r.ref.Track, segment, r.to.instant())
}

// Init implements ingest.Sink.
func (r *request) Init() (cmaf.Init, bool) {
	r.init = r.to.core.Init(r.ref.Channel, r.ref.Track)
	in, err := cmaf.ParseInit(r.init)
	return in, err == nil
}

// Begin implements ingest.Sink.
func (r *request) Begin(slot int64) (err error) {
	r.ref.Slot = slot
	if r.keep, err = r.to.core.Begin(r.ref, r.to.instant()); errors.Is(err, store.ErrInitPending) || errors.Is(err, store.ErrHalted) {
		r.refused, err = err, nil
	} else if r.keep && r.to.disk.full+r.to.disk.mediaFails > 0 {
		r.keep, r.refused = false, errNoRoom
	}
	return err
}

// Bytes implements ingest.Sink. The simulated media log keeps only a copy's digest.
func (r *request) Bytes([]byte) error { return nil }

// Progress implements ingest.Sink.
func (r *request) Progress(mediaTime time.Duration) error {
	r.to.core.Progress(r.ref, mediaTime, r.to.instant())
	return nil
}

// End implements ingest.Sink.
func (r *request) End(c ingest.Copy) error {
	s := r.to
	s.tracef("%s ingests %s %d/%d: %s %s", s.name, r.ref.Channel.Name, r.ref.Track, c.Slot, c.Verdict, short(outcome.Decree{Value: c.Value}))
	if c.Verdict == ingest.Complete && r.keep {
		r.checkFrames(c)
		s.writeMedia(r.ref, c.Value, func(held *heldCopy, done func()) {
			held.init = held.ch.initOf(held.track, r.retuned)
			r.complete(held, done, 0)
		})
		return nil
	}
	if r.refused != nil {
		s.core.Refused(r.ref, s.instant())
	} else if c.Verdict != ingest.Complete {
		s.core.Short(r.ref, s.instant())
	}
	r.finish()
	return nil
}

// complete holds a copy that comes too soon for up to half a segment.
func (r *request) complete(held *heldCopy, done func(), waited time.Duration) {
	const again = 50 * ms
	s := r.to
	err := s.core.Complete(r.ref, held.Copy, r.init, s.instant())
	early := errors.Is(err, store.ErrInitPending) || errors.Is(err, store.ErrOutOfTime)
	if early && waited < r.ref.Channel.Duration()/2 {
		s.later(again, func() { r.complete(held, done, waited+again) })
		return
	}
	if r.refused = err; early {
		r.refused = errors.New(err.Error()) // 503, so that it is sent again
	} else if err == nil {
		s.core.AfterSync(func() { held.savedAt, held.lateBy = s.now, s.live(held.ch)-held.ch.Segment.Times(held.slot+1) })
	}
	r.finish()
	done()
	s.core.Flush(s.instant())
}
