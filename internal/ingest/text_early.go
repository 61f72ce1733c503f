package ingest

import (
	"cmp"
	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Subtitles may come long before their time, and their sender is told that they are held. The store cannot take
// their copy yet, so they go to the disk as a partial upload too, from which the copy is made again after a restart.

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

// keepEarlyText saves the request's copies that the store has not taken. It waits for the disk, so the track must not be locked.
func (u *Upload) keepEarlyText() {
	if u.config.Kind != config.Text {
		return
	}
	var held []partialUpload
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

// ResumeText takes the place of a whole request. It offers the store what an earlier incarnation held of slot n, if anything.
// After an error it may be tried again.
func (u *Upload) ResumeText(n timeline.Slot) error {
	for _, b := range u.Host.PartialUploads(u.ref(n)) {
		var held earlyText
		c := unseal(b)
		if held.code(c); c.Err() != nil {
			continue
		}
		if u.encoding, _ = newEncoding(u.Channel, u.config, held.init); u.encoding == nil {
			continue // the booking has changed
		}
		u.Track.mu.Lock()
		err := u.keepText(&textSlot{slot: n, samples: held.samples, flaws: held.flaws})
		u.Track.mu.Unlock()
		return cmp.Or(u.save(err), u.refused)
	}
	return nil
}
