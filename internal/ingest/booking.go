package ingest

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"slices"
)

// Until a channel starts, anything in its booking may change, and its encoders may be lined up by then.

var errRebooked = refuse(ErrInit, "the channel has been given other tracks or timing since this upload began; start again")

// followPlan has a request go on under the channel's newest edition, or ends it if its track is no longer the same there.
func (u *Upload) followPlan() error {
	latest := u.Host.Latest(u.Channel)
	if latest == u.Channel {
		return nil
	}
	at := config.SameTrack(u.Channel, u.Index, latest)
	if at < 0 {
		return errRebooked
	}
	u.Channel, u.Index, u.config = latest, at, &latest.Tracks[at]
	return nil
}

// givenInit is the init segment that a run last gave the store, and the fingerprint that its channel had then.
type givenInit struct {
	segment     []byte
	fingerprint uint64
}

func (r *run) storeInit(s Store, ref store.Ref, segment []byte, now timeline.Instant) error {
	r.given = givenInit{slices.Clone(segment), ref.Channel.Fingerprint()}
	if r.name != "" {
		return s.PutRunInit(ref, r.name, segment, now)
	}
	return s.PutInit(ref.Channel, ref.Track, segment, now)
}

// carryInit gives the store the run's init segment again, if it has begun the channel afresh since. It does so
// when a start is moved, and many encoders send theirs only once.
func (r *run) carryInit(s Store, ref store.Ref, now timeline.Instant) error {
	if stored, _ := storedInit(s, ref, r.name); stored != nil || r.given.segment == nil || r.given.fingerprint == ref.Channel.Fingerprint() {
		return nil
	}
	return r.storeInit(s, ref, r.given.segment, now)
}
