package ingest

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// Subtitles may come long before their time, and their sender is told that they are held. The store cannot take
// their copy yet, so they go to the disk as a partial upload too, from which the copy is made again after a restart
// or a change of plan. So do those of a slot to come that the plan lacks, since the booking may yet grow.

// maxTextLead is how long before its start a slot's subtitles may be voted on. A vote rules out an end, a new ladder or
// another start there, which the plan accepts until config.MinNotice before, by a time that may be a second off.
const maxTextLead = config.MinNotice - time.Second

var errTextAhead = refuse(store.ErrOutOfTime, "subtitles may be at most %d segments early", maxTextSlots)

func mayBeReplanned(s Store, ref store.Ref) bool {
	_, endsIn := s.Booking(ref)
	return endsIn-ref.Channel.Duration() > maxTextLead
}

// earlyText is a whole slot of subtitles, with the init segment that they came under.
type earlyText struct {
	init    []byte
	samples []cmaf.Sample
	flaws   outcome.Flaws
}

func (e *earlyText) code(c *codec.Coder) {
	codeVersion(c, earlyTextPartialUpload)
	codec.Bytes(c, &e.init)
	codeTextPartialUpload(c, &e.samples, &e.flaws)
}

// earlyTextOf returns nil for a slot that ResumeText has brought back.
func (u *Upload) earlyTextOf(t *textSlot) []byte {
	if !t.made {
		return nil
	}
	var c codec.Coder
	(&earlyText{u.encoding.sent, t.samples, t.flaws}).code(&c)
	return seal(c.Buf)
}

// beginText is Store.Begin for a whole slot of subtitles.
func (u *Upload) beginText(s Store, t *textSlot, now timeline.Instant) (keep bool, err error) {
	ref := u.ref(t.slot)
	keep, err = s.Begin(ref, now)
	if booked, endsIn := s.Booking(ref); err == nil && t.made && !booked && endsIn > 0 {
		u.unbooked = append(u.unbooked, partialUpload{ref, u.earlyTextOf(t)})
		return false, nil
	}
	return keep, err
}

// keepEarlyText saves the request's copies that the store has not taken. It waits for the disk, so the track must not be locked.
func (u *Upload) keepEarlyText() {
	if u.config.Kind != config.Text {
		return
	}
	held := u.unbooked
	u.unbooked = nil
	u.Track.mu.Lock()
	for _, d := range u.deliveries {
		if d.saved && !d.settled && d.text != nil {
			held, d.text = append(held, partialUpload{d.ref, d.text}), nil
		}
	}
	u.Track.mu.Unlock()
	for _, p := range held {
		if err := u.Host.KeepPartialUpload(p.Ref, p.bytes); err != nil {
			u.withhold(err)
		}
	}
}

// ResumeText takes the place of a whole request. It offers the store what is held on disk of slot n, if anything.
// After an error it may be tried again.
func (u *Upload) ResumeText(n timeline.Slot) error {
	if u.isWaiting(n) {
		return nil
	}
	for _, b := range u.Host.PartialUploads(u.ref(n)) {
		var held earlyText
		c := unseal(b)
		if held.code(c); c.Err() != nil {
			continue
		}
		if u.encoding, _ = newEncoding(u.Channel, u.config, held.init); u.encoding == nil {
			continue // the booking has changed
		}
		if err := u.Host.Incarnation().Do(func(s Store, _ timeline.Instant) error { return u.checkDue(s, n) }); err != nil {
			return err
		}
		u.Track.mu.Lock()
		err := u.keepText(&textSlot{slot: n, samples: held.samples, flaws: held.flaws})
		u.Track.mu.Unlock()
		return cmp.Or(u.save(err), u.refused)
	}
	return nil
}

// isWaiting reports whether a copy of slot n that the store can still take is in memory. To replace it would count as a refusal.
func (u *Upload) isWaiting(n timeline.Slot) bool {
	u.Track.mu.Lock()
	defer u.Track.mu.Unlock()
	return slices.ContainsFunc(u.Track.early, func(d *delivery) bool {
		return d.ref.Slot == n && d.ref.Track == u.Index && d.incarnation == u.Host.Incarnation()
	})
}

// checkDue returns ErrEarly unless the store's plan has slot n, and that is near enough for its copy to wait in memory.
func (u *Upload) checkDue(s Store, n timeline.Slot) error {
	if booked, endsIn := s.Booking(u.ref(n)); !booked || endsIn > maxTextSlots*u.Channel.SegmentDuration() {
		return ErrEarly
	}
	return nil
}
