package ingest

import (
	"bytes"
	"slices"
	"sync"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// An encoder does not send a styp again because its store has restarted, so a track's typing is kept on disk as a
// partial upload. That has only what tells filler from programme, and so does not change while all is programme.
// It is saved before a request is answered. A stream may never be, so it is also saved as a segment begins.

// WholeTrack stands for the slot of a partial upload that is about all of a track.
const WholeTrack timeline.Slot = -1

// keptTyping is what the disk has of a track's typing.
type keptTyping struct {
	recalled bool // under the track's lock

	mu            sync.Mutex // held while it is saved, and taken before the track's
	partialUpload []byte     // nil if that is not known
}

func codeTyping(c *codec.Coder, t *typing) {
	codeVersion(c, typingPartialUpload)
	codec.Bool(c, &t.sure)
	codec.Bool(c, &t.all)
	codec.Int(c, &t.longest)
	codec.Slice(c, &t.segments, maxSegments, func(c *codec.Coder, at **typedSegment) {
		if c.Reading() {
			*at = &typedSegment{}
		}
		s := *at
		codec.Bool(c, &s.filler)
		codec.Int(c, &s.from)
		if s.filler {
			codec.Int(c, &s.to)
			codec.Int(c, &s.length)
			codec.Int(c, &s.came)
		}
		if c.Reading() {
			s.stale, s.paused = !s.filler, s.filler
		}
	})
}

// partial upload has the segments of filler, and those that end one. hasFiller is whether there are any.
func (t *typing) partialUpload() (b []byte, hasFiller bool) {
	kept := typing{sure: t.sure, all: t.all, longest: t.longest}
	for _, s := range t.segments {
		if before := t.lastBefore(s.from - 1); s.filler || before != nil && before.filler {
			kept.segments = append(kept.segments, s)
		}
	}
	var c codec.Coder
	codeTyping(&c, &kept)
	return seal(c.Buf), len(kept.segments) > 0
}

// keepTyping saves the track's typing if it has changed. It waits for the disk, so the track must not be locked.
func (u *Upload) keepTyping() {
	if u.retyped = false; !u.mayResume() {
		return
	}
	t, kept := u.Track, &u.Track.kept
	kept.mu.Lock()
	defer kept.mu.Unlock()
	t.mu.Lock()
	u.recallTyping()
	b, hasFiller := t.typing.partialUpload()
	t.mu.Unlock()
	if bytes.Equal(b, kept.partialUpload) {
		return
	}
	kept.partialUpload = b
	if err := u.Host.KeepPartialUpload(u.ref(WholeTrack), b); err != nil {
		if kept.partialUpload = nil; hasFiller { // programme alone needs nothing of it
			u.withhold(err)
		}
	}
}

// recallTyping brings back the typing of the store's last run, before the track's first bytes are read.
func (u *Upload) recallTyping() {
	t := u.Track
	if t.kept.recalled || !u.mayResume() {
		return
	}
	t.kept.recalled = true
	for _, b := range slices.Backward(u.Host.PartialUploads(u.ref(WholeTrack))) {
		var earlier typing
		c := unseal(b)
		if codeTyping(c, &earlier); c.Err() == nil {
			t.typing = earlier
			_, _, _ = t.ownInit(u.Host.Incarnation(), u.ref(0)) // so that the next init segment is known for the same, if it is
			break
		}
	}
	t.kept.partialUpload, _ = t.typing.partialUpload() // nothing has been saved yet, so nothing holds its lock for that
}
