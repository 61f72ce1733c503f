package ingest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/cmaf"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// At 30000/1001, slot 16 has the 59 frames from 960, and slot 17 the 60 from 1019.
var track = func() *config.Track {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(30000, 1001), timeline.Ratio{}, 30000)
	return &config.Track{Name: "360p", Kind: config.Video, Grid: grid, Width: 640, Height: 360}
}()

func initOf(timescale int64, width int) []byte {
	return cmaf.AVC{Timescale: timescale, Width: width, Height: 360, SPS: []byte{0x67, 0x42, 0xc0, 0x1e, 1}, PPS: []byte{0x68, 1}}.Init()
}

var (
	goodInit = initOf(30000, 640)
	styp     = cmaf.AppendSegmentType(nil)
	slat     = cmaf.AppendSegmentType(nil, "slat")
	join     = slices.Concat[[]byte]
)

func chunk(tfdt, duration int64, samples int, key bool) []byte {
	sizes := slices.Repeat([]uint32{3}, samples)
	header := cmaf.AppendChunkHeader(nil, cmaf.Chunk{DecodeTime: tfdt, SampleDuration: duration, Sizes: sizes, FirstIsSync: key})
	return append(header, bytes.Repeat([]byte{byte(tfdt)}, 3*samples)...)
}

// frames is a fragment on the grid that starts with a keyframe if it starts a slot.
func frames(first int64, count int) []byte {
	return chunk(first*1001, 1001, count, first == track.Grid.FirstFrame(track.Grid.SlotOf(first)))
}

func box(code string, size int) []byte {
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(8+size)), code...), make([]byte, size)...)
}

// recorder is a Sink that keeps what it is told.
type recorder struct {
	noInit   bool
	events   []string
	bytes    []byte
	complete [][]byte
	progress []time.Duration
}

func (r *recorder) PutInit(segment []byte, _ cmaf.Init) error {
	r.events = append(r.events, fmt.Sprint("init ", len(segment) == len(goodInit)))
	return nil
}

func (r *recorder) Init() (cmaf.Init, bool) {
	in, _ := cmaf.ParseInit(goodInit)
	return in, !r.noInit
}

func (r *recorder) Begin(timeline.Slot) error      { r.bytes = nil; return nil }
func (r *recorder) Bytes(p []byte) error           { r.bytes = append(r.bytes, p...); return nil }
func (r *recorder) Progress(t time.Duration) error { r.progress = append(r.progress, t); return nil }

func (r *recorder) End(c Copy) error {
	r.events = append(r.events, c.String())
	if c.Verdict == Complete {
		if c.Value != outcome.Of(r.bytes) {
			return errors.New("the Value is not that of the bytes")
		}
		r.complete = append(r.complete, r.bytes)
	}
	return nil
}

func (r *recorder) upload(body []byte, piece int) error {
	in := New(track, r)
	for p := range slices.Chunk(body, piece) {
		if err := in.Write(p); err != nil {
			return err
		}
	}
	return in.Close()
}

func perFrame(first, count int64) (b []byte) {
	for k := first; k < first+count; k++ {
		b = join(b, box("prft", 24), frames(k, 1))
	}
	return b
}

func TestVerdicts(t *testing.T) {
	const complete16 = "slot 16: complete, 59 of 59 frames"
	for name, c := range map[string]struct {
		body []byte
		want string
	}{
		"whole":            {join(styp, frames(960, 59)), complete16},
		"chunks":           {join(styp, frames(960, 30), frames(990, 29)), complete16},
		"as ffmpeg's dash": {join(styp, box("sidx", 44), perFrame(960, 59), box("free", 0)), complete16},
		"59 of 60":         {join(styp, frames(1019, 59)), "slot 17: short, 59 of 60 frames"},
		"late start":       {frames(970, 49), "slot 16: short, 49 of 59 frames"},
		"hole":             {join(frames(960, 10), frames(979, 40)), "slot 16: short, 50 of 59 frames"},
		"stretched frame":  {join(frames(960, 10), chunk(970*1001, 9009, 1, false), frames(979, 40)), "slot 16: short, 51 of 59 frames"},
		"overlong last":    {join(frames(960, 58), chunk(1018*1001, 2002, 1, false)), "slot 16: short, 59 of 59 frames"},
		"filler":           {join(slat, frames(960, 59)), "slot 16: filler, 59 of 59 frames"},
		"filler later":     {join(styp, frames(960, 30), slat, frames(990, 29)), "slot 16: filler, 59 of 59 frames"},
		"init":             {goodInit, "init true"},
		"empty":            {nil, ""},
	} {
		for _, piece := range []int{1, 7, 1 << 20} {
			var r recorder
			if err := r.upload(c.body, piece); err != nil || strings.Join(r.events, "; ") != c.want {
				t.Errorf("%s in pieces of %d: %v, %v", name, piece, r.events, err)
			}
			if c.want == complete16 && !bytes.Equal(r.bytes, c.body) {
				t.Errorf("%s in pieces of %d: the copy is not the body", name, piece)
			}
		}
	}
}

func TestRefusalsSayWhatWasExpectedAndCloseNothing(t *testing.T) {
	whole := frames(960, 59)
	moof := whole[:len(whole)-8-59*3]
	audio := cmaf.AAC{Timescale: 30000, SampleRate: 48000, Channels: 2, Config: []byte{0x11, 0x90}}.Init()
	for name, c := range map[string]struct {
		body []byte
		kind error
		says string
	}{
		"60 of 59":        {frames(960, 60), ErrMisaligned, "expected 59 frames from tfdt 960960"},
		"two slots":       {join(whole, frames(1019, 60)), ErrMisaligned, "a new segment at tfdt 1020019"},
		"off the grid":    {chunk(960000, 1001, 59, true), ErrMisaligned, "expected 959959 or 960960"},
		"rate 30":         {chunk(960960, 1000, 59, true), ErrMisaligned, "frames last 1000 ticks; expected 1001"},
		"half rate":       {chunk(960960, 2002, 30, true), ErrMisaligned, "frames last 2002 ticks; expected 1001"},
		"no keyframe":     {chunk(960960, 1001, 59, false), ErrMisaligned, "expected one at tfdt 960960"},
		"repeated frames": {join(frames(960, 30), frames(989, 29)), ErrMisaligned, "expected 990990 or later"},
		"wild tfdt":       {chunk(1<<62, 1001, 59, true), ErrBroken, "too large"},
		"cut in the data": {whole[:len(whole)-1], ErrBroken, "1 bytes before the end"},
		"cut in a header": {join(whole, styp[:5]), ErrBroken, "header"},
		"no mdat":         {moof, ErrBroken, "expected an mdat"},
		"small mdat":      {join(moof, box("mdat", 10)), ErrBroken, "mdat"},
		"huge mdat":       {join(moof, []byte("\x7f\x00\x00\x00mdat")), ErrBroken, "limit"},
		"no moof":         {box("mdat", 10), ErrBroken, "expected fragmented MP4"},
		"no frames":       {styp, ErrBroken, "no frames"},
		"text":            {[]byte("<?xml version=\"1.0\"?>"), ErrBroken, "expected CMAF"},
		"endless boxes":   {bytes.Repeat(box("free", 1000), 300), ErrBroken, "at most"},
		"init in a copy":  {join(frames(960, 30), goodInit), ErrBroken, "within a media segment"},
		"timescale":       {initOf(90000, 640), ErrInit, "timescale 90000; expected 30000"},
		"picture size":    {initOf(30000, 320), ErrInit, "320x360; expected 640x360"},
		"kind":            {audio, ErrInit, "audio; expected video"},
	} {
		var r recorder
		if err := r.upload(c.body, 100); !errors.Is(err, c.kind) || !strings.Contains(err.Error(), c.says) || len(r.events) > 0 {
			t.Errorf("%s: %v, %v", name, r.events, err)
		}
	}
	if err := (&recorder{noInit: true}).upload(whole, 100); !errors.Is(err, ErrInit) {
		t.Errorf("with no init segment: %v", err)
	}
}

func TestWholeStreamIsSplitBySlot(t *testing.T) {
	slot16, slot18 := perFrame(960, 59), join(box("prft", 24), frames(1079, 60))
	r := recorder{noInit: true}
	in := New(track, &r)
	if err := in.Write(join(goodInit, frames(950, 10), slot16)); err != nil || len(r.complete) != 1 {
		t.Fatalf("a slot's last frame did not end its copy: %v, %v", r.events, err)
	}
	err := errors.Join(in.Write(join(frames(1019, 20), slot18, frames(1139, 5), box("mfra", 2*MaxHeld))), in.Close())
	want := []string{"init true", "slot 15: short, 10 of 60 frames", "slot 16: complete, 59 of 59 frames",
		"slot 17: short, 20 of 60 frames", "slot 18: complete, 60 of 60 frames", "slot 19: short, 5 of 60 frames"}
	if err != nil || !slices.Equal(r.events, want) || !slices.EqualFunc(r.complete, [][]byte{slot16, slot18}, bytes.Equal) {
		t.Fatalf("%v, %v", r.events, err)
	}
	if !slices.IsSorted(r.progress) || r.progress[0] != track.Grid.FrameTime(959) || len(r.progress) != 63 {
		t.Fatalf("progress: %v", r.progress)
	}
}

// The judgement may not depend on how the bytes were cut, and a complete copy must parse as one.
func FuzzInspector(f *testing.F) {
	f.Add(join(styp, frames(960, 30), frames(990, 29)), uint8(9))
	f.Add(join(goodInit, frames(960, 59), slat, frames(1019, 3), box("mfra", 4)), uint8(0))
	f.Fuzz(func(t *testing.T, body []byte, piece uint8) {
		var whole, cut recorder
		wholeErr, cutErr := whole.upload(body, len(body)+1), cut.upload(body, int(piece)+1)
		if fmt.Sprint(whole.events, wholeErr) != fmt.Sprint(cut.events, cutErr) {
			t.Fatalf("whole: %v, %v; cut: %v, %v", whole.events, wholeErr, cut.events, cutErr)
		}
		if len(whole.complete) == 0 || strings.HasPrefix(whole.events[0], "init") {
			return
		}
		in, _ := whole.Init()
		fragments, err := cmaf.ParseSegment(whole.complete[0], in)
		if err != nil {
			t.Fatal(err)
		}
		slot, named := track.Grid.SlotNamed(fragments[0].DecodeTime)
		next := fragments[0].DecodeTime
		for _, f := range fragments {
			named = named && f.DecodeTime == next && f.SampleDuration == 1001
			next += f.Duration
		}
		if !named || next != track.Grid.Name(slot+1) || !fragments[0].FirstIsSync {
			t.Fatalf("called complete: %+v", fragments)
		}
	})
}
