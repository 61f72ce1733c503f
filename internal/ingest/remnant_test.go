package ingest

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lockstep/internal/media/cmaf"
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
		r := newRig(t, true)
		for _, some := range requests {
			if r.put(track, fragments(some, rapid.IntRange(1, 100).Draw(rt, "chunk"))); rapid.Bool().Draw(rt, "restarts") {
				r.restart()
			}
		}
		r.expectShown(track, from, to, 0)
	})
}

func TestARequestWhoseRemnantCannotBeSavedIsNotConfirmed(t *testing.T) {
	r := newRig(t, true)
	r.put(video, frames(960, 980))
	r.full = true
	if _, err := r.upload(video, 100, frames(980, 1000)); err == nil || !mayPass(err) {
		t.Errorf("the answer is %v", err)
	}
}

func TestRemnantsNeverMixTwoEncodersFrames(t *testing.T) {
	ours := pictures(960, 1019)
	theirs := changed(ours, func(_ int, s *cmaf.Sample) { s.Data = append([]byte("F"), s.Data[1:]...) })
	for _, cut := range []int{10, len(ours)} {
		r := newRig(t, true)
		r.put(video, fragments(theirs[:30], 10))
		r.restart()
		r.put(video, fragments(ours[:cut], 10))
		if r.restart(); cut < len(ours) {
			r.put(video, fragments(ours[cut:], 10))
		}
		r.expectShown(video, 960, 1019, 0)
	}
}

func TestADamagedRemnantIsNotUsed(t *testing.T) {
	r := newRig(t, true)
	r.put(video, frames(960, 990))
	r.restart()
	remnant := r.remnants[store.Ref{Channel: r.ch, Track: video, Slot: 16}][0]
	remnant[bytes.Index(remnant, content(970))]++
	r.put(video, frames(990, 1019))
	r.expect("")
}

func FuzzRemnant(f *testing.F) {
	r := &rig{ch: newChannel(true), own: [2][]byte{goodInit, stereo}, remnants: map[store.Ref][][]byte{}}
	ref := store.Ref{Channel: r.ch, Track: video, Slot: 16}
	_, _ = r.upload(video, 100, fragments(pictures(960, 990), 10))
	good := r.remnants[ref][0]
	f.Add(good[:len(good)-crc32.Size])
	f.Fuzz(func(t *testing.T, b []byte) {
		r := newRig(t, true)
		ref.Channel = r.ch
		r.remnants[ref] = [][]byte{binary.BigEndian.AppendUint32(slices.Clone(b), crc32.Checksum(b, castagnoli))}
		if _, _ = r.upload(video, 100, frames(990, 1019)); len(r.saved) > 1 {
			t.Errorf("%d copies", len(r.saved))
		}
	})
}
