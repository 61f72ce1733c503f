package storenode

import (
	"bytes"
	"errors"
	"net/http"
	"time"

	"lockstep/internal/cmaf"
	"lockstep/internal/config"
	"lockstep/internal/store"
	"lockstep/internal/store/ingest"
	"lockstep/internal/store/medialog"
	"lockstep/internal/timeline"
)

const (
	progressEvery = 500 * time.Millisecond
	recheckEvery  = 50 * time.Millisecond

	// A segment must end this long after the time that it covers. A stream gets longer, since its
	// encoder may not reconnect.
	segmentGrace, streamGrace = 10 * time.Second, time.Minute

	// A copy may be this many times its configured size, or minCopyLimit if that is more, so that
	// one encoder cannot take the disk from the others.
	oversize, minCopyLimit = 10, 8 << 20
)

func copyLimit(ch *config.Channel, track int) int64 {
	return max(oversize*segmentSize(ch, track), minCopyLimit)
}

// upload takes what the Inspector finds in one request to the media log and the core.
//
// When the store cannot keep a copy, the upload goes on and the answer says so at its end: the
// site's clock needs the frames' times, and a stream's later slots may fare better.
type upload struct {
	node    *node
	intake  *intake
	control *http.ResponseController
	ref     store.Ref
	life    *life  // the last one that was told something; nil if none was
	init    []byte // the init segment that the body is read with
	stream  bool   // the body began with an init segment

	stager      stager // its Copy is nil if the bytes are not being kept
	draft       *draft // set while the stager has a Copy
	size, limit int64
	paced       int64 // the size at the last Progress
	refused     error // why the current copy is not kept

	mediaTime, reported time.Duration
	reportAt            time.Duration

	note string
}

func (u *upload) patience() time.Duration {
	if u.stream {
		return u.ref.Channel.Duration() + streamGrace
	}
	return u.ref.Channel.Duration() + segmentGrace
}

func (u *upload) extendDeadline() { _ = u.control.SetReadDeadline(time.Now().Add(u.patience())) }

// PutInit implements ingest.Sink.
func (u *upload) PutInit(segment []byte, _ cmaf.Init) error {
	u.life, u.stream, u.init = u.node.voter.current(), true, segment
	u.extendDeadline()
	return u.life.do(func(core *store.Store, now timeline.Instant) error {
		return core.PutInit(u.ref.Channel, u.ref.Track, segment, now)
	})
}

// Init implements ingest.Sink.
func (u *upload) Init() (cmaf.Init, bool) {
	var segment []byte
	u.node.voter.current().read(func(core *store.Store, _ timeline.Instant) { segment = core.Init(u.ref.Channel, u.ref.Track) })
	u.init = segment
	if known := u.intake.init.Load(); known != nil && bytes.Equal(known.segment, segment) {
		return known.Init, true
	}
	in, err := cmaf.ParseInit(segment)
	if err == nil {
		u.intake.init.Store(&parsedInit{segment, in})
	}
	return in, err == nil
}

// Begin implements ingest.Sink.
func (u *upload) Begin(slot timeline.Slot) error {
	if u.stream {
		u.extendDeadline()
	}
	u.life, u.ref.Slot, u.reportAt = u.node.voter.current(), slot, 0
	u.size, u.paced, u.limit = 0, 0, copyLimit(u.ref.Channel, u.ref.Track)

	var keep bool
	u.refused = u.life.do(func(core *store.Store, now timeline.Instant) (err error) {
		keep, err = core.Begin(u.ref, now)
		return err
	})
	if u.refused != nil && ingestStatus(u.refused) < http.StatusInternalServerError {
		return u.refused
	}
	if u.refused == nil && keep {
		u.stager = stager{size: pieceSize(segmentSize(u.ref.Channel, u.ref.Track))}
		if u.stager.Copy, u.refused = u.node.media.Begin(medialog.Ingest); u.refused == nil {
			u.draft = u.intake.drafts.begin(slot, u.stager.Copy)
		}
	}
	return nil
}

// Bytes implements ingest.Sink.
func (u *upload) Bytes(p []byte) error {
	if u.size += int64(len(p)); u.size > u.limit {
		return refuse(http.StatusBadRequest, "the segment is over %d bytes; expected about %d, at the track's configured %d bit/s",
			u.limit, segmentSize(u.ref.Channel, u.ref.Track), u.ref.Channel.Tracks[u.ref.Track].Bitrate)
	}
	if u.stager.Copy != nil {
		_, err := u.stager.Write(p)
		u.check(err)
	}
	return nil
}

// Progress implements ingest.Sink.
func (u *upload) Progress(mediaTime time.Duration) error {
	if u.mediaTime = mediaTime; timeline.Mono() >= u.reportAt {
		u.report()
	}
	if u.stager.Copy != nil {
		u.publish(u.stager.pause(), growing)
	}
	if u.size > u.paced && u.refused == nil {
		u.paced = u.size
		u.intake.lookout.advance(u.node, u.ref, mediaTime)
	}
	return nil
}

func (u *upload) report() {
	if u.reported == u.mediaTime {
		return
	}
	_ = u.life.do(func(core *store.Store, now timeline.Instant) error {
		core.Progress(u.ref, u.mediaTime, now)
		u.reported, u.reportAt = u.mediaTime, now.Mono+progressEvery
		return nil
	})
}

// End implements ingest.Sink.
func (u *upload) End(c ingest.Copy) error {
	defer u.release()
	u.report()
	u.node.metrics.ingested.Add(float64(u.size))
	if u.refused == nil { // or its slot was never checked
		u.intake.lookout.end(u.node, u.ref, c)
	}
	if c.Verdict == ingest.Complete && u.stager.Copy != nil {
		u.publish(u.stager.flush(1), complete) // a peer that is reading it syncs at the same time
	}
	if c.Verdict == ingest.Complete && u.stager.Copy != nil {
		at, err := u.stager.commit()
		if u.check(err); err == nil {
			return u.complete(store.Copy{Value: c.Value, At: at})
		}
	}
	if c.Verdict != ingest.Complete {
		u.note = c.String()
	}
	if u.refused != nil {
		u.life.tell(func(core *store.Store, now timeline.Instant) { core.Refused(u.ref, now) })
	} else if c.Verdict != ingest.Complete {
		u.life.tell(func(core *store.Store, now timeline.Instant) { core.Short(u.ref, now) })
	}
	u.complain()
	return nil
}

// complete hands the core a durable copy. Not every encoder resends, so a copy that comes too soon
// is held for up to half a segment.
func (u *upload) complete(c store.Copy) error {
	defer wake(u.node.voter.unflushed)
	for waited := time.Duration(0); ; waited += recheckEvery {
		err := u.life.do(func(core *store.Store, now timeline.Instant) error { return core.Complete(u.ref, c, u.init, now) })
		switch early := errors.Is(err, store.ErrInitPending) || errors.Is(err, store.ErrOutOfTime); {
		case early && waited < u.ref.Channel.Duration()/2:
			time.Sleep(recheckEvery)
			continue
		case early:
			u.refused = refusal{http.StatusServiceUnavailable, err}
		case ingestStatus(err) >= http.StatusInternalServerError:
			u.refused = err
		default:
			return err
		}
		u.complain()
		return nil
	}
}

// complain logs a refusal that no answer will carry soon.
func (u *upload) complain() {
	if u.stream && u.refused != nil {
		u.node.complaints.Add("dropped a slot of a stream", "channel", u.ref.Channel.Name, "slot", u.ref.Slot, "error", u.refused)
	}
}

// check stops keeping the copy if the media log has failed it.
func (u *upload) check(err error) {
	if err != nil {
		u.refused = err
		u.release()
	}
}

// publish lets peers read what a flush has put in the log, if it succeeded.
func (u *upload) publish(flushErr error, state draftState) {
	if u.check(flushErr); flushErr == nil {
		u.intake.drafts.update(u.draft, u.stager.appended, state)
	}
}

func (u *upload) release() {
	if u.stager.Copy != nil {
		u.intake.drafts.update(u.draft, u.stager.appended, abandoned)
		u.stager.close()
		u.stager.Copy = nil
	}
}

// finish returns nil once the last copy is durable, and known to be.
func (u *upload) finish() error {
	if u.refused != nil || u.life == nil {
		return u.refused
	}
	return u.life.awaitSync()
}
