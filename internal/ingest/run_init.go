package ingest

import (
	"bytes"
	"fmt"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

// Media that comes with no init segment is read under the last one that its run sent, even a refused one. Nothing in the media
// would show a mistake. So wherever there are two candidates the store chooses neither: it answers 412, and the encoder says which.
//
//   - Uploads with no name may be two encoders'. Once two addresses have sent different init segments, the earlier one's
//     media is taken only for as long as it goes on without a break, which shows that its encoder has not restarted.
//   - While a channel has several stores at a site, a run may have given its last to any of them. A store that has not heard the run
//     without a break asks all the others. It goes on only if each answers, and none has another init segment.
//   - A store that is sent a new one also tells the others before it answers. One that stands by, since it has been released or its
//     slots are far ahead, confirms it only once the site's present store knows. So that one needs no answer from it.
//
// Invariant: only the encoder replaces an init segment. So its last is always among those that the stores have.

// Sender is what is known of where a request comes from.
type Sender struct{ Host, Agent, Connection string }

func (s Sender) sameProgram(other Sender) bool { return s.Host == other.Host && s.Agent == other.Agent }

// The store keeps the second candidates as the init segments of runs, under these names.
func sentFrom(s Sender) string {
	return fmt.Sprintf("address %x", outcome.DigestOf([]byte(s.Host+" "+s.Agent)))
}
func toldOf(run string) string { return "\x00" + run }

// Of a named run that has sent the store no init segment, it keeps the one of which other stores have told it, or else several.
func onlyToldOf(run string) string { return "\x01" + run }

var several = []byte("several")

// source names the encoder of a request, as far as anything does.
func (u *Upload) source() string {
	if u.Run == "" {
		return sentFrom(u.From)
	}
	return u.Run
}

// unbroken is a stretch of a run's media, in its own ticks, that the store has heard under an init segment of which it was sure.
type unbroken struct {
	from, to int64
	by       Sender
	awaited  bool // the run has sent an init segment, and no media since
}

func (h unbroken) reaches(f cmaf.Fragment) bool {
	rounding := f.Duration / max(f.Samples, 1) / 2
	return h.awaited || h.from < h.to && h.from-rounding <= f.DecodeTime && f.DecodeTime <= h.to+rounding
}

func (h *unbroken) add(f cmaf.Fragment, by Sender) {
	if h.awaited || !h.reaches(f) || !h.by.sameProgram(by) {
		*h = unbroken{from: f.DecodeTime, by: by}
	}
	h.to = max(h.to, f.DecodeTime+f.Duration)
}

// MissingInit is the error for media whose run has sent this store no init segment.
type MissingInit struct {
	error
	Ref store.Ref
	Run string
}

func (m MissingInit) Unwrap() error { return m.error }

func noInit(ref store.Ref, run string) error {
	track := ref.Channel.Tracks[ref.Track].Name
	err := refuse(ErrInit, "this store has none for track %s; send it, and then this segment again", track)
	if run != "" {
		err = refuse(ErrInit, "this store has none from run %q for track %s; send it under that name, and then this segment again", run, track)
	}
	return MissingInit{err, ref, run}
}

var (
	errTwoSenders = refuse(ErrInit, "another encoder has sent a different one since this one did; "+
		"send it and this segment again, and name each encoder's run in a Lockstep-Run header or with ?run=")
	errTwoStores = refuse(ErrInit, "another store of this site has been sent a different one; send it here, and then this segment again")
)

// findInit gives a request that starts with this moof its run's encoding. It may unlock the track meanwhile.
func (u *Upload) findInit(moof []byte) (err error) {
	if !u.mayResume() {
		u.encoding, u.doubted, err = u.run.ownInit(u.Host.Incarnation(), u.ref(0))
		return err
	}
	err = u.chooseInit(moof)
	others, heard := u.Host.OtherStores(u.Channel), u.run.heard
	isKnown := u.Run != "" || heard.by.sameProgram(u.From)
	if len(others) == 0 || err == nil && isKnown && u.followsOn(moof, u.encoding, heard) {
		return err
	}
	if err := u.compareInits(others); err != nil {
		return err
	}
	return u.chooseInit(moof)
}

// chooseInit goes by what this store knows.
func (u *Upload) chooseInit(moof []byte) (err error) {
	r, ref := u.run, u.ref(0)
	u.encoding, u.doubted, err = r.ownInit(u.Host.Incarnation(), ref)
	var last, senders, told []byte
	failed := u.Host.Incarnation().Do(func(s Store, _ timeline.Instant) error {
		last, _ = storedInit(s, ref, u.Run)
		if told, _ = s.RunInit(ref, toldOf(u.Run)); u.Run == "" {
			senders, _ = s.RunInit(ref, sentFrom(u.From))
		}
		return nil
	})
	switch {
	case failed != nil:
		return failed
	case u.differ(told, last):
		return errTwoStores
	case !u.differ(senders, last):
		return err
	case r.placed == nil || !bytes.Equal(r.placed.sent, senders) || !u.followsOn(moof, r.placed, unbroken{from: r.heard.to - 1, to: r.heard.to}):
		return errTwoSenders
	}
	u.encoding = r.placed
	return nil
}

func (u *Upload) followsOn(moof []byte, e *encoding, heard unbroken) bool {
	u.samples = u.samples[:0]
	f, err := cmaf.ReadFragment(moof, e.Init, &u.samples)
	return err == nil && heard.reaches(f)
}

// compareInits refuses a run of which the site's stores have two init segments, or may have. A named one that has
// sent this store none gets that of the others, or the only one of which they have told it.
func (u *Upload) compareInits(others []string) error {
	answers, err := u.askForRun(others)
	if err != nil {
		return refuse(ErrInit, "the encoder may have sent a later one to %w; send it here, and then this segment again", err)
	}
	ref := u.ref(0)
	return u.Host.Incarnation().Do(func(s Store, now timeline.Instant) error {
		own, _ := storedInit(s, ref, u.Run)
		agreed := own
		for _, h := range answers {
			if u.differ(agreed, h.init) {
				return errTwoStores
			}
			agreed = h.init
		}
		if told, sure := s.RunInit(ref, onlyToldOf(u.Run)); agreed == nil && sure && !bytes.Equal(told, several) {
			agreed = told
		}
		if own != nil || agreed == nil || u.Run == "" {
			return nil
		}
		return u.run.storeInit(s, ref, agreed, now)
	})
}

// differ reports whether both init segments exist, and media would be read in two ways under them.
func (u *Upload) differ(a, b []byte) bool {
	if a == nil || b == nil || bytes.Equal(a, b) {
		return false
	}
	one, oneErr := newEncoding(u.Channel, u.config, a)
	other, otherErr := newEncoding(u.Channel, u.config, b)
	return oneErr != nil || otherErr != nil || one.digest != other.digest || one.Init != other.Init
}

// settleInit follows an init segment from an outside encoder itself, which outranks the other candidates.
func (u *Upload) settleInit(s Store, now timeline.Instant) error {
	r, ref, from, segment := u.run, u.ref(0), u.From, u.sentInit
	r.heard.awaited, r.heard.by = true, from
	if r.name == "" {
		if err := s.PutRunInit(ref, sentFrom(from), segment, now); err != nil {
			return err
		}
	}
	if told, _ := s.RunInit(ref, toldOf(r.name)); u.differ(told, segment) {
		u.isNewInit = true
		return s.PutRunInit(ref, toldOf(r.name), segment, now)
	}
	return nil
}

// hearOfInit takes another store's word of the run's init segment. That may be older than this store's, so it replaces nothing.
func (u *Upload) hearOfInit(segment []byte) error {
	u.turnToIncarnation()
	return u.incarnation.Do(func(s Store, now timeline.Instant) error {
		ref := u.ref(0)
		own, _ := storedInit(s, ref, u.Run)
		switch told, _ := s.RunInit(ref, onlyToldOf(u.Run)); {
		case u.differ(own, segment):
			return s.PutRunInit(ref, toldOf(u.Run), segment, now)
		case own != nil || u.Run == "":
		case u.differ(told, segment):
			return s.PutRunInit(ref, onlyToldOf(u.Run), several, now)
		default:
			return s.PutRunInit(ref, onlyToldOf(u.Run), segment, now)
		}
		return nil
	})
}
