package ingest

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// An encoder does not send a styp again because its store has restarted, so the typing of a track's runs is kept on disk as a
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

// kept returns what goes on disk: the segments of filler, and those that end one.
func (t *typing) kept() typing {
	kept := typing{sure: t.sure, all: t.all, longest: t.longest}
	for _, s := range t.segments {
		if before := t.lastBefore(s.from - 1); s.filler || before != nil && before.filler {
			kept.segments = append(kept.segments, s)
		}
	}
	return kept
}

// typingPartialUpload has the unnamed run's typing, and then the name and typing of each run that has sent a styp.
// hasFiller is whether any has filler.
func (t *Track) typingPartialUpload() (b []byte, hasFiller bool) {
	var c codec.Coder
	unnamed := t.unnamed.typing.kept()
	codeTyping(&c, &unnamed)
	hasFiller = len(unnamed.segments) > 0
	byName := func(a, b *run) int { return strings.Compare(a.name, b.name) } // so that the bytes do not change as runs take turns
	for _, r := range slices.SortedFunc(slices.Values(t.runs), byName) {
		kept := r.typing.kept()
		if kept.all || len(kept.segments) > 0 {
			codec.Bytes(&c, &r.name)
			codeTyping(&c, &kept)
			hasFiller = hasFiller || len(kept.segments) > 0
		}
	}
	return seal(c.Buf), hasFiller
}

// readTyping returns the runs of such a partial upload, with only their typing. It returns none if that is damaged.
func readTyping(b []byte) []run {
	c, runs := unseal(b), []run{{}}
	codeTyping(c, &runs[0].typing)
	for c.More() {
		var named run
		codec.Bytes(c, &named.name)
		codeTyping(c, &named.typing)
		runs = append(runs, named)
	}
	if c.Err() != nil {
		return nil
	}
	return runs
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
	b, hasFiller := t.typingPartialUpload()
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

// recallTyping brings back the typing from before the store's start, before the track's first bytes are read.
func (u *Upload) recallTyping() {
	t := u.Track
	if t.kept.recalled || !u.mayResume() {
		return
	}
	t.kept.recalled = true
	for _, b := range slices.Backward(u.Host.PartialUploads(u.ref(WholeTrack))) {
		runs := readTyping(b)
		for _, earlier := range runs {
			r := t.hearRun(earlier.name)
			r.typing = earlier.typing
			_, _, _ = r.ownInit(u.Host.Incarnation(), u.ref(0)) // so that the next init segment is known for the same, if it is
		}
		if runs != nil {
			break
		}
	}
	t.kept.partialUpload, _ = t.typingPartialUpload() // nothing has been saved yet, so nothing holds its lock for that
}
