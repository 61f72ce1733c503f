package transcoder

import (
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/plan/config"
)

// A channel that starts with its push has no first slot until the control log's leader gives it one, and the push may come while
// there is no leader. Until then the transcoder takes no store's answer, since those are about the slot at which the booking is parked.
// So it keeps its input as one does that starts while its store is away, and makes those slots once the started channel's store answers.

// AwaitsStart reports whether a push can still start the channel.
func (t *Transcoder) AwaitsStart() bool {
	return t.cfg.AwaitsPush() && !t.follower.Answered() && t.hostNow() < t.cfg.Segment.Times(t.cfg.First)
}

// KeptSince returns when the oldest input came that an earlier process has left, if there is any.
func (t *Transcoder) KeptSince() (since time.Time, hasKept bool) {
	for _, rec := range t.unaired.recorders {
		if len(rec.pieces) > 0 && rec.pieces[0].closedAt == 0 && (!hasKept || rec.pieces[0].label.Began.Before(since)) {
			since, hasKept = rec.pieces[0].label.Began, true
		}
	}
	return since, hasKept
}

// Start goes on as the channel that a push has started, which has another fingerprint. Call Configure next.
func (t *Transcoder) Start(cfg *config.Channel, out *uploader.Channel) {
	t.out.Close()
	t.sendTo(out)
	for _, f := range t.feeds {
		f.encodingAt = t.now.Mono
	}
	for _, rec := range t.unaired.recorders {
		rec.open.Fingerprint = cfg.Fingerprint()
		for _, p := range rec.pieces {
			p.label.Fingerprint = cfg.Fingerprint()
		}
	}
}

// noteWait leaves in files, as the wait ends, whatever came before the first slot.
func (t *Transcoder) noteWait() {
	waited := t.unaired.awaitsStart
	if t.unaired.awaitsStart = t.AwaitsStart(); !waited || t.unaired.awaitsStart {
		return
	}
	for _, rec := range t.unaired.recorders {
		rec.closePiece()
		for _, p := range rec.pieces {
			p.label.Left = p.label.Left || p.label.Began.Before(t.cfg.Start(t.cfg.First))
		}
	}
}
