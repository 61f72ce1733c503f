package inputs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/test/rig"
)

const (
	audioFrame = 1024
	// mostSkew is how far sound may be from its picture. The codecs alone blur a mark's edge by a few milliseconds.
	mostSkew = 12 * time.Millisecond
)

func (f *Feed) decode(t testing.TB, from int, video, audio []segment) (slots Slots) {
	t.Helper()
	grid := f.Channel.Tracks[1].Grid
	pictures, err := decodeEach(video, fmt.Sprintf("-fps_mode passthrough -vf scale=%d:1:flags=area,format=gray -f rawvideo", bars),
		func(int) int { return PerSlot * bars })
	rig.Must(t, err)
	sounds, err := decodeEach(audio, "-af pan=mono|c0=c0 -f s16le", func(i int) int { return 2 * audioFrame * int(grid.Frames(f.Slot(from+i))) })
	rig.Must(t, err)
	for i := range video {
		s := Slot{Number: from + i, NoPictures: pictures[i] == nil, NoSound: sounds[i] == nil}
		if !s.NoPictures {
			s.readPictures(pictures[i])
		}
		if !s.NoSound {
			s.readSound(sounds[i], soundStart(grid, f.Slot(from+i)))
		}
		slots = append(slots, s)
	}
	return slots
}

// soundStart returns how long after a slot's first picture its first sample is.
func soundStart(grid timeline.Grid, n timeline.Slot) time.Duration {
	return grid.FrameTime(grid.FirstFrame(n)) - grid.Segment.Times(n)
}

// decodeEach returns what each segment decodes to, which must be of the size given. Segments that follow each other are decoded as one file.
func decodeEach(segments []segment, output string, size func(int) int) ([][]byte, error) {
	decoded := make([][]byte, len(segments))
	for from := range segments {
		if segments[from].media == nil || decoded[from] != nil {
			continue
		}
		file, want, to := slices.Clone(segments[from].init), 0, from
		for ; to < len(segments) && segments[to].media != nil && bytes.Equal(segments[to].init, segments[from].init); to++ {
			file, want = append(file, segments[to].media...), want+size(to)
		}
		raw, err := ffmpeg(file, "-threads 1 -f mp4 -i - "+output)
		if err != nil {
			return nil, err
		}
		if len(raw) != want {
			return nil, fmt.Errorf("%d segments from %s decode to %d bytes, want %d", to-from, segments[from].name, len(raw), want)
		}
		for i := from; i < to; i++ {
			decoded[i], raw = raw[:size(i)], raw[size(i):]
		}
	}
	return decoded, nil
}

// picture is what one shows.
type picture struct {
	name, number   int
	black, damaged bool
}

func readPicture(levels []byte) picture {
	const slack = 32
	if slices.Max(levels) < slack/2 {
		return picture{black: true}
	}
	bits, damaged := 0, false
	for i, level := range levels {
		want := dark
		if level > (dark+light)/2 {
			bits, want = bits|1<<i, light
		}
		damaged = damaged || max(int(level)-want, want-int(level)) > slack
	}
	return picture{name: bits >> numberBits % (1 << nameBits), number: bits % (1 << numberBits), damaged: damaged || bits>>(bars-1) == 0}
}

func (s *Slot) readPictures(levels []byte) {
	first := readPicture(levels[:bars])
	s.Name, s.First = first.name, first.number
	for i := range PerSlot {
		switch p := readPicture(levels[i*bars:][:bars]); {
		case p.black:
			s.Black++
		case p.damaged:
			s.fault("picture %d is damaged", i)
		case p.number == 0:
			s.Frozen++
		case s.Black+s.Frozen == i:
			s.Name, s.First = p.name, p.number-i
		case p.name != s.Name || p.number != s.First+i:
			s.fault("picture %d is number %d of programme %d", i, p.number, p.name)
		}
	}
}

// readSound checks the tone against the pictures, if there are any with numbers. Its first sample is so long after the first picture.
func (s *Slot) readSound(pcm []byte, start time.Duration) {
	const window = 96 // two turns of the lowest tone
	sample := func(i int) float64 { return float64(int16(binary.LittleEndian.Uint16(pcm[2*i:]))) / 32768 }
	numbered := !s.NoPictures && s.Black+s.Frozen < PerSlot
	crossings, heard := 0, 0
	// The first frame overlaps one of the slot before, and the last runs on into the next slot's time.
	for at := audioFrame; at+window <= len(pcm)/2-audioFrame; at += window {
		peak, turns := 0.0, 0
		for i := at; i < at+window; i++ {
			peak = max(peak, math.Abs(sample(i)))
			if sample(i-1) < 0 && sample(i) >= 0 {
				turns++
			}
		}
		if peak < 0.06 {
			s.Silent += window * time.Second / sampleRate
			continue
		}
		crossings, heard = crossings+turns, heard+window
		position := time.Duration(s.First)*frame + start + time.Duration(at+window/2)*time.Second/sampleRate
		loud := peak > 0.3
		if numbered && loud != isMarked(position-mostSkew) && loud != isMarked(position+mostSkew) {
			s.fault("the sound is out of sync: %v into the programme its level is %.2f", position, peak)
		}
	}
	if numbered && heard > sampleRate/10 && math.Abs(float64(crossings*sampleRate/heard-pitch(s.Name))) > 100 {
		s.fault("the tone is of %d Hz", crossings*sampleRate/heard)
	}
}

func isMarked(position time.Duration) bool {
	return position%time.Second < markLength(int(position/time.Second))
}
