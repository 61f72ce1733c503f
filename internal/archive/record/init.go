package record

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// EnsureInits archives the init segments that a track of a span needs. Without lookAgain it trusts
// that those which this Writer has seen are still there.
// If a track's first is lost or out of reach with the rest of its early history, media that names another goes on.
func (w *Writer) EnsureInits(ctx context.Context, ch *config.Channel, track int, x *object.Index, lookAgain bool) error {
	for _, digest := range x.Inits(track) {
		if _, known := w.archivedInits().Get(object.InitKey(ch, track, digest)); known && !lookAgain {
			continue
		}
		if !lookAgain && w.putNewInit(ctx, ch, track, digest) {
			continue
		}
		_, err := w.CheckInit(ctx, ch, track, digest)
		if lostEarly := !x.Names(track, digest) && errors.As(err, new(Unobtainable)) && w.Live.LowWatermark(ch) > ch.First; err != nil && !lostEarly {
			return err
		}
	}
	return nil
}

// putNewInit writes an init segment without looking for it first, and reports whether that is done. A channel whose keys
// rotate has a new one in each span. A track's first is not named by its bytes, so CheckInit must choose those.
func (w *Writer) putNewInit(ctx context.Context, ch *config.Channel, track int, digest outcome.Digest) bool {
	if digest.IsZero() {
		return false
	}
	key, init := object.InitKey(ch, track, digest), w.Live.Init(ch, outcome.InitName{Track: track, Digest: digest})
	if init == nil || blob.Write(ctx, w.Store.Put, key, init) != nil {
		return false
	}
	w.archivedInits().Add(key, struct{}{})
	return true
}

// CheckInit reads an init segment, and writes it if it is missing or damaged. One that is whole is
// never replaced, so a track's first stays its first whatever the stores say after a recovery.
func (w *Writer) CheckInit(ctx context.Context, ch *config.Channel, track int, digest outcome.Digest) (wrote bool, err error) {
	reading, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	key := object.InitKey(ch, track, digest)
	_, err = w.Own.Init(reading, ch, track, digest)
	if wrote = reader.NeedsRewrite(err); wrote {
		var init []byte
		if init, err = w.findInit(reading, ch, track, digest); err != nil {
			return false, Unobtainable{fmt.Errorf("%s: %w", key, err)}
		}
		err = WriteInit(ctx, w.Store, ch, track, digest, init)
	} else if err == nil {
		err = w.Store.Settle(reading, key)
	}
	if err != nil {
		return false, err
	}
	w.archivedInits().Add(key, struct{}{})
	return wrote, nil
}

// findInit asks the stores first, except for the first init segment of a channel that has history
// in the archives: those have the older word on it.
func (w *Writer) findInit(ctx context.Context, ch *config.Channel, track int, digest outcome.Digest) ([]byte, error) {
	live, proved := w.Live.Init(ch, outcome.InitName{Track: track, Digest: digest}), true
	if digest.IsZero() && live != nil {
		fits, known := w.Own.FitsFirstInit(ctx, ch, track)
		if proved = known || w.Live.LowWatermark(ch) == ch.First; known && !fits(live) {
			live = nil
		}
	}
	if live != nil && proved {
		return live, nil
	}
	init, err := w.Others().InitFor(ctx, w.Own, ch, track, digest)
	if reader.Lacking(err) && live != nil {
		return live, nil
	}
	return init, err
}

// WriteInit stores an init segment over whatever has its name.
func WriteInit(ctx context.Context, store blob.Store, ch *config.Channel, track int, digest outcome.Digest, init []byte) error {
	if digest.IsZero() {
		checksum := []byte(outcome.ChecksumOf(init).String() + "\n")
		if err := blob.Write(ctx, store.Replace, object.InitChecksumKey(ch, track), checksum); err != nil {
			return err
		}
	}
	return blob.Write(ctx, store.Replace, object.InitKey(ch, track, digest), init)
}
