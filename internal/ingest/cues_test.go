package ingest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/cue"
)

// The time in the section is that of the encoder's own input, and means nothing here.
var splice, scheme = scte35.Insert(scte35.Action{Event: 7}, 12345), []byte("urn:scte:scte35:2013:bin\x00\x00")

func absoluteEvent(ms int64, data []byte) []byte {
	return box("emsg", words(1<<24, 1000, 0, ms, 6000, 7), scheme, data)
}

func relativeEvent(ms int64) []byte {
	return box("emsg", words(0), scheme, words(1000, ms, 6000, 7), splice)
}

var eventInit = bytes.Replace(stereo, []byte("soun"), []byte("meta"), 1)

func eventFragment(second int64, samples ...[]byte) []byte {
	chunk := cmaf.Chunk{Sequence: 1, DecodeTime: second * 48000, SampleDuration: 48000}
	for _, s := range samples {
		chunk.Sizes = append(chunk.Sizes, uint32(len(s)))
	}
	return join(cmaf.AppendChunkHeader(nil, chunk), join(samples...))
}

func (r *rig) putEvents(tracks *EventTracks, body []byte) error {
	return r.putEventsAt(tracks, "scte.cmfm", body)
}

func (r *rig) putEventsAt(tracks *EventTracks, path string, body []byte) (failed error) {
	u := NewEventUpload(r, r.ch, tracks, EventName{Path: path}, func(err error) { failed = err })
	for p := range slices.Chunk(body, 7) {
		if err := u.Write(p); err != nil {
			return err
		}
	}
	return errors.Join(u.Close(), failed)
}

func (r *rig) expectSplice(at, sent time.Duration) {
	r.Helper()
	if want := (cue.Signal{Section: string(splice), At: at, Sent: sent, Lasts: 6 * time.Second}); !slices.Equal(r.signals, []cue.Signal{want}) {
		r.Errorf("the store heard %+v; want %+v", r.signals, want)
	}
}

func TestAnEventTrackBringsCues(t *testing.T) {
	idle := box("emeb")
	for name, sample := range map[string][]byte{
		"emib, half a second old": box("emib", words(0, 0, -1, -24000, 6*48000, 7), scheme, splice),
		"emsg, beside another's":  join(box("emsg", words(0), []byte("urn:other\x00\x00"), words(1, 0, 0, 0)), absoluteEvent(32500, splice)),
	} {
		t.Run(name, func(t *testing.T) {
			r, track := newRig(t, true), new(EventTracks)
			r.ch.Offset = timeline.NewRatio(100, 1)
			if err := r.putEvents(track, eventFragment(32, idle)); !errors.Is(err, ErrInit) {
				t.Errorf("before the init segment: %v", err)
			}
			if err := errors.Join(r.putEvents(track, eventInit), r.putEvents(track, eventFragment(32, idle, sample, idle))); err != nil {
				t.Fatal(err)
			}
			r.expectSplice(132500*time.Millisecond, 133*time.Second)
		})
	}
}

func TestNeitherAnotherEventTrackNorARestartCostsACue(t *testing.T) {
	inMilliseconds := bytes.Replace(cmaf.TextInit(cmaf.WebVTT, 1000), []byte("text"), []byte("meta"), 1)
	for _, paths := range [][3]string{ // the cues' init segment, the other's, and the cue
		{"Streams(scte.cmfm)", "Streams(id3.cmfm)", "Streams(scte.cmfm)"},
		{"init-scte.cmfm", "init-id3.cmfm", "scte-16.cmfm"},
		{"1/init.cmfm", "2/init.cmfm", "1/2.cmfm"},
		{"ads-init.cmfm", "id3-16.cmfm", "ads-16.cmfm"}, // the other sends its own with each segment
		{"init-scte.cmfm", "chunk-id3-16.cmfm", "chunk-scte-16.cmfm"},
		{"adsinit.cmfm", "id3init.cmfm", "ads16.cmfm"},
	} {
		r := newRig(t, true)
		r.ch.Offset = timeline.NewRatio(100, 1)
		cue := eventFragment(32, box("emeb"), box("emib", words(0, 0, -1, -24000, 6*48000, 7), scheme, splice))
		for i, body := range [][]byte{eventInit, inMilliseconds, cue} {
			tracks := new(EventTracks) // the store has restarted
			if err := r.putEventsAt(tracks, paths[i], body); err != nil {
				t.Fatalf("%s: %v", paths[i], err)
			}
		}
		r.expectSplice(132500*time.Millisecond, 133*time.Second)
	}
}

func TestATrackThatRepeatsItsInitSegmentDisplacesNoOther(t *testing.T) {
	inMilliseconds := bytes.Replace(cmaf.TextInit(cmaf.WebVTT, 1000), []byte("text"), []byte("meta"), 1)
	r, tracks := newRig(t, true), new(EventTracks)
	r.ch.Offset = timeline.NewRatio(100, 1)
	put := func(path string, body []byte) {
		if err := r.putEventsAt(tracks, path, body); err != nil {
			t.Fatalf("%s: %v", path, err)
		}
	}
	put("ads/init.cmfm", eventInit)
	for n := range 2 * maxEventInits {
		put("id3/"+strconv.Itoa(n)+".cmfm", inMilliseconds)
	}
	put("ads/16.cmfm", eventFragment(32, box("emeb"), box("emib", words(0, 0, -1, -24000, 6*48000, 7), scheme, splice)))
	r.expectSplice(132500*time.Millisecond, 133*time.Second)
}

func TestABadCueDoesNotEndAnEventStream(t *testing.T) {
	r := newRig(t, true)
	body := join(eventInit, eventFragment(31, absoluteEvent(1, splice[1:]), []byte("junk")), eventFragment(33, relativeEvent(250)))
	if err := r.putEvents(new(EventTracks), body); !errors.Is(err, ErrBroken) {
		t.Errorf("the bad cues got %v", err)
	}
	r.expectSplice(33250*time.Millisecond, 33*time.Second)
}

func TestEventsAmongMediaBringCuesAndCostNoPicture(t *testing.T) {
	start := newChannel(true).Tracks[audio].Grid.FrameTime(1500)
	for name, event := range map[string][]byte{"relative": relativeEvent(4000), "absolute": absoluteEvent(36000, splice)} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, true)
			sound := cmaf.Chunk{Sequence: 1, DecodeTime: 1500 * 1024, SampleDuration: 1024, Sizes: slices.Repeat([]uint32{1}, 94)}
			r.put(audio, join(styp, absoluteEvent(1, splice[1:]), event, cmaf.AppendChunkHeader(nil, sound), make([]byte, 94)))
			r.expect("dropped 16: broken, complete 16")
			r.expectSplice(36*time.Second, start)
		})
	}
}

func FuzzEventTrack(f *testing.F) {
	f.Add(join(eventInit, eventFragment(32, relativeEvent(1), box("emib", words(0, 0, 0, 0, 1, 7), scheme, splice))))
	f.Add(absoluteEvent(1, splice))
	f.Fuzz(func(t *testing.T, body []byte) {
		r := newRig(t, true)
		_ = r.putEvents(new(EventTracks), body)
		for _, s := range r.signals {
			if _, err := scte35.Parse([]byte(s.Section)); err != nil {
				t.Errorf("a bad section reached the store: %v", err)
			}
		}
	})
}

func TestARelativeCueInALaterChunksOwnRequestCountsFromItsSegment(t *testing.T) {
	pictures, sounds := newChannel(true).Tracks[video].Grid.FrameTime(960), newChannel(true).Tracks[audio].Grid.FrameTime(1530)
	for name, c := range map[string]struct {
		track       int
		first, rest []byte
		start       time.Duration
	}{
		"after a styp":                 {video, join(styp, frames(960, 990)), frames(990, 1019), pictures},
		"from an encoder with no styp": {video, frames(960, 990), frames(990, 1019), pictures},
		"before its segment's start":   {video, join(styp, frames(1019, 1079)), frames(990, 1019), pictures},
		"in sound that is cut late":    {audio, join(styp, fragment(sound(1530, 1560))), fragment(sound(1560, 1590)), sounds},
	} {
		t.Run(name, func(t *testing.T) {
			r := newNamedRig(t)
			r.put(c.track, c.first, join(relativeEvent(4000), c.rest))
			sent := r.ch.Tracks[c.track].Grid.FrameTime(map[int]int64{video: 990, audio: 1560}[c.track])
			r.expectSplice(c.start+4*time.Second, sent)
		})
	}
}

func TestARelativeEventKeepsItsTimeWhereverItsSegmentStarts(t *testing.T) {
	g := newChannel(true).Tracks[audio].Grid
	for _, start := range []int64{1495, 1530} { // slot 16 starts with frame 1500
		r := newRig(t, true)
		r.put(audio, join(styp, fragment(sound(1450, start))), join(styp, fragment(sound(start, 1540)), relativeEvent(4000), fragment(sound(1540, 1594))))
		due := g.FrameTime(start) + 4*time.Second
		r.expectSplice(due, g.FrameTime(1540))
		segment := r.saved[len(r.saved)-1].segment
		box := segment[bytes.Index(segment, []byte("emsg"))-4:]
		events, _ := cmaf.Events(box[:binary.BigEndian.Uint32(box)], g.FrameTime(1500), g.Timescale)
		if len(events) != 1 || (events[0].Time-due).Abs() > time.Millisecond || !bytes.Equal(events[0].Data, splice) {
			t.Errorf("viewers get %+v, want one at %v", events, due)
		}
	}
}

func FuzzAbsoluteEvents(f *testing.F) {
	f.Add(join(relativeEvent(1), absoluteEvent(2, splice)))
	f.Fuzz(func(t *testing.T, boxes []byte) {
		if once := cmaf.AbsoluteEvents(boxes, 96000, 48000); !bytes.Equal(cmaf.AbsoluteEvents(once, 1, 1), once) {
			t.Errorf("%x still counts from its segment", once)
		}
	})
}

func TestALaterEventInOneSegmentIsTheNewerWord(t *testing.T) {
	out := absoluteEvent(44_000, splice)
	cancel := absoluteEvent(40_000, scte35.Insert(scte35.Action{Verb: scte35.Cancel, Event: 7}, 0))
	earlier := absoluteEvent(40_000, scte35.Insert(scte35.Action{Event: 7}, 999))
	for name, c := range map[string]struct {
		body [][]byte
		want []time.Duration
	}{
		"a cancel in a later chunk": {[][]byte{out, frames(960, 990), cancel, frames(990, 1019)}, nil},
		"a move in a later chunk":   {[][]byte{out, frames(960, 990), earlier, frames(990, 1019)}, []time.Duration{40 * time.Second}},
		"a cancel in the next box":  {[][]byte{out, cancel, frames(960, 1019)}, nil},
		"both in every chunk":       {[][]byte{out, cancel, frames(960, 990), out, cancel, frames(990, 1019)}, nil},
	} {
		r := newRig(t, true)
		r.put(video, join(c.body...))
		var board cue.Board
		for _, s := range r.signals {
			board.Hear(s)
		}
		var starts []time.Duration
		for _, b := range cue.Unpack(board.Propose(0, time.Minute, cue.Neighbours{})) {
			starts = append(starts, b.Start)
		}
		if len(r.signals) < 2 || !slices.Equal(starts, c.want) {
			t.Errorf("%s: of %d signals come breaks at %v, want %v", name, len(r.signals), starts, c.want)
		}
	}
}
