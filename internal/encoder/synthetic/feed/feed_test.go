package feed

import (
	"bytes"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func codecOf(key string) *Codec { return NewCodec(func() []byte { return []byte(key) }) }

func someFrames(count int) []Frame {
	frames := make([]Frame, count)
	for i := range frames {
		frames[i] = Frame{Channel: Mix(1, uint64(i)), Stream: uint8(i), Timestamp: timeline.PTSWrap - 1 - timeline.PTS(i), Token: TokenOf(2, int64(i))}
	}
	return frames
}

func TestAFullDatagramComesBack(t *testing.T) {
	datagram := codecOf("key").Append(nil, someFrames(MaxFrames))
	got, err := codecOf("key").Parse(nil, datagram)
	if err != nil || !slices.Equal(got, someFrames(MaxFrames)) || len(datagram) > MaxDatagram {
		t.Errorf("%d bytes gave %d frames, %v", len(datagram), len(got), err)
	}
}

func TestOnlyTheKeysHolderIsHeard(t *testing.T) {
	datagram := codecOf("key").Append(nil, someFrames(2))
	refused := func(what string, c *Codec, b []byte) {
		if got, err := c.Parse(nil, b); err == nil || len(got) > 0 {
			t.Errorf("%s gave %d frames, %v", what, len(got), err)
		}
	}
	refused("another key", codecOf("other"), datagram)
	refused("no key at either end", codecOf(""), codecOf("").Append(nil, someFrames(2)))
	for i := range datagram {
		damaged := slices.Clone(datagram)
		damaged[i] ^= 1
		refused("a changed bit", codecOf("key"), damaged)
		refused("a part", codecOf("key"), datagram[:i])
	}
}

func TestARenewedKeyTakesEffect(t *testing.T) {
	key := "old"
	c := NewCodec(func() []byte { return []byte(key) })
	old := c.Append(nil, someFrames(1))
	key = "new"
	if _, err := c.Parse(nil, old); err == nil || !bytes.Equal(c.Append(nil, nil), codecOf("new").Append(nil, nil)) {
		t.Error("the old key is still in use")
	}
}

// FuzzParse also signs its input, since no fuzzer finds a valid tag.
func FuzzParse(f *testing.F) {
	c := codecOf("key")
	valid := c.Append(nil, someFrames(3))
	f.Add(valid[:len(valid)-tagSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, datagram := range [][]byte{body, slices.Concat(body, c.tag(body))} {
			frames, err := c.Parse(nil, datagram)
			if err != nil && len(frames) > 0 || err == nil && !bytes.Equal(c.Append(nil, frames), datagram) {
				t.Fatalf("%x gave %v, %v", datagram, frames, err)
			}
		}
	})
}

func TestTracksShareTheFewestStreams(t *testing.T) {
	track := func(kind config.Kind, num, den int64, phase timeline.Ratio) config.Track {
		g, err := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(num, den), phase, 0)
		if err != nil {
			t.Fatal(err)
		}
		return config.Track{Kind: kind, Grid: g}
	}
	var none timeline.Ratio
	ch := &config.Channel{Tracks: []config.Track{
		track(config.Audio, 375, 8, none), track(config.Video, 25, 1, timeline.NewRatio(1, 50)),
		track(config.Video, 50, 1, none), track(config.Video, 30, 1, none), track(config.Video, 25, 1, none),
	}}
	want := [][]Tap{{{2, 1, 0}, {1, 2, 1}, {4, 2, 0}}, {{3, 1, 0}}, {{0, 1, 0}}}
	streams := Streams(ch)
	if !slices.EqualFunc(streams, want, func(s Stream, taps []Tap) bool { return slices.Equal(s.Taps, taps) }) {
		t.Fatalf("got %+v", streams)
	}
	for _, s := range streams {
		for _, tap := range s.Taps {
			k := tap.StreamFrame(1001)
			if j, exact := tap.TrackFrame(k); j != 1001 || !exact || s.Grid.FrameTime(k) != ch.Tracks[tap.Track].Grid.FrameTime(j) {
				t.Errorf("%+v: frame 1001 is the stream's %d, which is frame %d", tap, k, j)
			}
		}
	}
}
