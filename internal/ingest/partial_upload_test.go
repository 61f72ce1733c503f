package ingest

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

func TestNoRequestThatWasConfirmedIsLostInARestart(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		track, samples, from, to := video, reordered(960, 1139), int64(960), int64(1139)
		if rapid.Bool().Draw(rt, "sound") {
			track, samples, from, to = audio, sound(1497, 1785), 1500, 1782
		}
		requests := slices.Collect(slices.Chunk(samples, rapid.IntRange(10, 100).Draw(rt, "frames")))
		if rapid.Bool().Draw(rt, "shuffled") {
			requests = rapid.Permutation(requests).Draw(rt, "order")
		}
		r := newNamedRig(t)
		for _, some := range requests {
			if r.put(track, fragments(some, rapid.IntRange(1, 100).Draw(rt, "chunk"))); rapid.Bool().Draw(rt, "restarts") {
				r.restart()
			}
		}
		r.expectShown(track, from, to, 0)
	})
}

func TestARequestWhosePartialUploadCannotBeSavedIsNotConfirmed(t *testing.T) {
	r := newNamedRig(t)
	r.put(video, frames(960, 980))
	r.full = true
	if _, err := r.upload(video, 100, frames(980, 1000)); err == nil || !mayPass(err) {
		t.Errorf("the answer is %v", err)
	}
}

func TestPartialUploadsNeverMixTwoEncodersFrames(t *testing.T) {
	ours := pictures(960, 1019)
	theirs := changed(ours, func(_ int, s *cmaf.Sample) { s.Data = append([]byte("F"), s.Data[1:]...) })
	for _, cut := range []int{10, len(ours)} {
		r := newRig(t, true)
		r.as("A", video).put(video, fragments(theirs[:30], 10))
		r.restart()
		r.as("B", video).put(video, fragments(ours[:cut], 10))
		if r.restart(); cut < len(ours) {
			r.put(video, fragments(ours[cut:], 10))
		}
		r.expectShown(video, 960, 1019, 0)
	}
}

func TestAnOpeningChunkThatIsSentAgainLosesNoConfirmedOne(t *testing.T) {
	requests := [][]byte{frames(960, 970), frames(970, 990), frames(1000, 1010), frames(960, 970), frames(990, 1000), frames(1010, 1019)}
	for restartAt := range requests {
		r := newNamedRig(t)
		r.put(video, requests[:restartAt]...)
		r.restart()
		r.put(video, requests[restartAt:]...)
		if r.expectShown(video, 960, 1019, 0); r.unclosed != 0 {
			t.Errorf("%d drafts are left open", r.unclosed)
		}
	}
}

func TestPartialUploadsOfEarlierVersionsAreStillRead(t *testing.T) {
	const head, emptySender, emptyRun, number, flaws = 1 + len(outcome.Digest{}), 3, 1, 1, 1
	const numberAt = head + emptySender + emptyRun
	for version, has := range map[byte]struct{ sender, number int }{1: {}, 2: {emptySender, 0}, 6: {emptySender, number}} {
		r := newRig(t, true)
		r.put(video, frames(960, 970), frames(965, 990), frames(989, 1000))
		r.restart()
		kept := r.partialUploads[store.Ref{Channel: r.ch, Track: video, Slot: 16}]
		for i, b := range kept {
			b = join([]byte{version}, b[1:head+has.sender], b[numberAt:numberAt+has.number], b[numberAt+number+flaws:len(b)-crc32.Size])
			kept[i] = binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
		}
		r.put(video, frames(999, 1019))
		r.expectShown(video, 960, 1019, 0)
	}
}

func TestADamagedPartialUploadIsNotUsed(t *testing.T) {
	r := newNamedRig(t)
	r.put(video, frames(960, 990))
	r.restart()
	partialUpload := r.partialUploads[store.Ref{Channel: r.ch, Track: video, Slot: 16}][0]
	partialUpload[bytes.Index(partialUpload, content(970))]++
	r.put(video, frames(990, 1019))
	r.expect("")
}

func FuzzPartialUpload(f *testing.F) {
	r := &rig{ch: newChannel(true), own: [2][]byte{goodInit, stereo}, partialUploads: map[store.Ref][][]byte{}}
	ref := store.Ref{Channel: r.ch, Track: video, Slot: 16}
	_, _ = r.upload(video, 100, fragments(pictures(960, 990), 10))
	good := r.partialUploads[ref][0]
	f.Add(good[:len(good)-crc32.Size])
	f.Fuzz(func(t *testing.T, b []byte) {
		r := newRig(t, true)
		ref.Channel = r.ch
		r.partialUploads[ref] = [][]byte{binary.BigEndian.AppendUint32(slices.Clone(b), crc32.Checksum(b, castagnoli))}
		if _, _ = r.upload(video, 100, frames(990, 1019)); len(r.saved) > 1 {
			t.Errorf("%d copies", len(r.saved))
		}
	})
}

func TestARestartForgetsNothingOfHowFramesArePlaced(t *testing.T) {
	cuts := func(samples []cmaf.Sample, at ...int) []cmaf.Sample {
		return changed(samples, func(i int, s *cmaf.Sample) { s.Sync = s.Sync || slices.Contains(at, i) })
	}
	midway := changed(sound(1500, 1688), func(i int, s *cmaf.Sample) { s.DecodeTime += 510 + int64(i%2*4) })
	for name, c := range map[string]struct {
		track          int
		samples        []cmaf.Sample
		from, to, late int64
	}{
		"late by offsets":       {video, moved(reordered(960, 1079), 0, 2002), 960, 1079, 2002},
		"late by tfdt":          {video, moved(reordered(960, 1079), 3003, 0), 960, 1079, 3003},
		"a cut near the start":  {video, cuts(pictures(960, 1079), 62), 960, 1079, 0},
		"a cut at the boundary": {video, cuts(moved(pictures(960, 1079), 0, 2002), 117), 960, 1079, 2002},
		"sound, midway":         {audio, midway, 1500, 1688, 0},
	} {
		t.Run(name, func(t *testing.T) {
			for at := 1; at < len(c.samples)-1; at++ {
				r := newNamedRig(t)
				r.put(c.track, fragments(c.samples[:at], 1))
				if r.restart(); c.track == audio && at == 94 {
					continue // no slot is unfinished
				}
				r.put(c.track, fragment(c.samples[at:]))
				r.expectShown(c.track, c.from, c.to, c.late)
			}
		})
	}
}

func TestALatenessIsNotRecalledForAnEncoderWithAnotherEditList(t *testing.T) {
	r := newRig(t, true)
	r.put(video, frames(960, 1030))
	r.restart()
	r.saved = nil
	r.put(video, withEdit(goodInit, 1001), fragment(moved(pictures(1019, 1079), 3003, 0)))
	if len(r.saved) != 1 {
		t.Errorf("the store heard %v", r.events)
	}
}
