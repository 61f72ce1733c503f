package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	first      = timeline.Slot(900_000_000)
	perSlot    = 50
	frameTicks = 3600
	keyEvery   = 20
	soundTicks = 1920
	adtsHeader = 7
	// firstPTS makes the timestamps wrap in the third slot.
	firstPTS = timeline.PTSWrap - 130*frameTicks
)

// headEnd sends 25 pictures a second, each of which holds its number, to a site whose ffmpeg conceals all that it can.
type headEnd struct {
	*site
	t       *testing.T
	muxer   mpegts.Muxer
	stream  *mpegts.Stream
	frame   int
	group   int // pictures from one keyframe to the next
	jump    timeline.PTS
	ffmpegs []*concealer
	endsAt  int // a picture that no ffmpeg decodes, or 0
	// beside, unless nil, returns what else is sent with the present frame.
	beside    func() []byte
	soundSent timeline.PTS
}

func (h *headEnd) now() timeline.Instant {
	since := time.Duration(h.frame) * 40 * time.Millisecond
	return timeline.Instant{Mono: time.Hour + since, Wall: time.Unix(2*first, 0).Add(since)}
}

func fittingOffset(jump timeline.PTS) timeline.PTS {
	return (timeline.PTS(2*first*timeline.PTSRate) - firstPTS - jump) & (timeline.PTSWrap - 1)
}

func newHeadEnd(t *testing.T) *headEnd {
	h := &headEnd{t: t, group: keyEvery, stream: &mpegts.Stream{PID: 256, Type: 0x1b}}
	h.site = newSite(t, timeline.NewRatio(25, 1), fittingOffset(0), h.now(), func(_ *site, r *transcoder.Run) transcoder.Process {
		h.ffmpegs = append(h.ffmpegs, &concealer{run: r, endsAt: h.endsAt})
		return h.ffmpegs[len(h.ffmpegs)-1]
	})
	h.Receive(h.muxer.AppendTables(nil, []*mpegts.Stream{h.stream, {PID: 0x101, Type: 0x86}}), h.now())
	return h
}

// send goes on to a frame. path, unless nil, returns what arrives of each frame's 16 packets.
func (h *headEnd) send(until int, path func(frame int, packets []byte) []byte) {
	for ; h.frame < until; h.frame++ {
		data := binary.BigEndian.AppendUint32([]byte{0, 0, 1, 1, 0x80, 0xff}, uint32(h.frame))
		if h.frame%h.group == 0 {
			data[3] = 5
		}
		pts := firstPTS + h.jump + timeline.PTS(h.frame*frameTicks)
		packets := h.muxer.AppendUnit(nil, mpegts.Unit{Stream: h.stream, Timed: true, PTS: pts, DTS: pts, Data: append(data, make([]byte, 2800)...)}, 0)
		if path != nil {
			packets = path(h.frame, packets)
		}
		if h.beside != nil {
			packets = append(packets, h.beside()...)
		}
		h.Receive(packets, h.now())
		for _, c := range h.ffmpegs {
			c.work(h.now())
		}
		h.Tick(h.now())
		h.deliver(h.now())
	}
}

// expect demands just these complete slots, each with the pictures that were due in it.
func (h *headEnd) expect(slots ...int64) {
	h.t.Helper()
	if got := h.complete(0, first); !slices.Equal(got, slots) {
		h.t.Errorf("the complete slots are %v, want %v\n%s", got, slots, &h.log)
	}
	if err := h.wrongPicture(); err != nil {
		h.t.Error(err)
	}
}

func (h *headEnd) wrongPicture() error {
	for n, chunks := range h.copies[0] {
		samples, err := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
		if err != nil {
			return err
		}
		for i, sample := range samples {
			if got, want := binary.BigEndian.Uint32(sample.Data), (n-first)*perSlot+int64(i); int64(got) != want {
				return fmt.Errorf("frame %d shows picture %d", want, got)
			}
		}
	}
	return nil
}

// concealer gives a frame for every place on the grid, and repeats a picture across a hole, as ffmpeg does.
type concealer struct {
	run        *transcoder.Run
	demuxer    mpegts.Demuxer
	input      bytes.Buffer
	shown      *mpegts.Unit
	sounded    timeline.PTS // frames of sound
	finished   bool
	killed     bool
	paused     bool
	countsFrom timeline.PTS
	endsAt     int
	failed     bool
	isSound    func() bool
	copies     bool
}

func (c *concealer) Write(p []byte)   { c.input.Write(p) }
func (c *concealer) Vet(func() error) {}
func (c *concealer) Finish()          { c.finished = true }
func (c *concealer) Kill()            { c.finished, c.killed = true, true }

// zero returns the timestamp from which a filter counts.
func (c *concealer) zero(filter string) timeline.PTS {
	if c.countsFrom != 0 {
		return c.countsFrom
	}
	_, rest, _ := strings.Cut(strings.Join(slices.Concat(c.run.Arguments(), c.run.SoundArguments(c.run.Outputs()-1)), " "), "]"+filter+"=PTS-")
	_, _ = fmt.Sscanf(rest, "%d", &c.countsFrom)
	return c.countsFrom
}

func (c *concealer) work(now timeline.Instant) {
	if c.paused {
		return
	}
	if c.isSound == nil {
		c.copies = slices.Contains(c.run.Arguments(), "copy")
		c.isSound = sync.OnceValue(func() bool { return c.run.SoundArguments(0) != nil })
	}
	isSound := c.isSound()
	if !isSound {
		c.run.Init(0, []byte("init"), cmaf.Init{Timescale: 25000})
	}
	show := func() {
		if c.failed = c.failed || c.endsAt != 0 && int(binary.BigEndian.Uint32(c.shown.Data[6:])) == c.endsAt; c.failed {
			c.finished = true
		} else if c.shown.PTS >= c.zero("setpts") {
			c.run.Samples(0, []cmaf.Sample{{Data: c.shown.Data[6:10]}}, now)
		}
	}
	c.demuxer.OnUnit = func(u mpegts.Unit) {
		if u.Stream.Kind == mpegts.Sound {
			c.run.Init(0, []byte("init"), cmaf.Init{Timescale: 48000})
			for zero := c.zero("asetpts"); zero+(c.sounded-1)*soundTicks <= u.PTS; c.sounded++ {
				c.run.Samples(0, []cmaf.Sample{{Data: u.Data[adtsHeader:]}}, now)
			}
			return
		}
		if c.copies {
			c.run.Samples(0, []cmaf.Sample{{DecodeTime: int64(u.PTS) * 1000 / frameTicks, Sync: u.Key, Data: u.Data[6:10]}}, now)
			return
		}
		if c.shown == nil { // the first picture is repeated back to where the count starts
			c.shown = new(u)
			c.shown.PTS -= max(u.PTS-c.zero("setpts"), 0) / frameTicks * frameTicks
		}
		for ; c.shown.PTS < u.PTS; c.shown.PTS += frameTicks {
			show()
		}
		c.shown = &u
	}
	_, _ = c.input.WriteTo(&c.demuxer)
	if c.finished && c.shown != nil {
		show()
	}
	if c.finished && (c.shown != nil || isSound || c.copies) {
		c.run.Ended(nil, now)
	}
}

func TestAnUnbrokenFeedCrossesTheWrapInOneRun(t *testing.T) {
	h := newHeadEnd(t)
	h.send(5*perSlot+2, nil)
	if h.expect(0, 1, 2, 3, 4); len(h.ffmpegs) != 1 || strings.Contains(h.log.String(), "lost") {
		t.Errorf("%d ffmpegs were started\n%s", len(h.ffmpegs), &h.log)
	}
}

func TestALossShortensItsSlotsUpToTheNextKeyframe(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"a packet":                         func(p []byte) []byte { return slices.Delete(p, 188, 2*188) },
		"as many as the counter has turns": func([]byte) []byte { return nil },
		"some bytes":                       func(p []byte) []byte { return slices.Delete(p, 300, 310) },
		"flagged":                          func(p []byte) []byte { p[188+1] |= 0x80; return p },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHeadEnd(t)
			h.send(7*perSlot+2, func(frame int, p []byte) []byte {
				if frame == 65 || frame == 245 { // the next keyframes are 80, and 260 in the slot after
					return damage(p)
				}
				return p
			})
			h.expect(0, 2, 3, 6)
		})
	}
}

func TestNoLossPutsAWrongPictureInACompleteSlot(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		h := newHeadEnd(t)
		from := rapid.IntRange(16*perSlot, 16*2*perSlot).Draw(rt, "first packet")
		to := from + rapid.OneOf(rapid.IntRange(1, 800), rapid.SampledFrom([]int{16, 32, 160})).Draw(rt, "packets")
		h.send(5*perSlot+2, func(frame int, p []byte) []byte {
			return slices.Delete(p, 188*min(max(from-16*frame, 0), 16), 188*min(max(to-16*frame, 0), 16))
		})
		if err := h.wrongPicture(); err != nil {
			rt.Fatal(err)
		}
		if got := h.complete(0, first); slices.Contains(got, int64(from/16/perSlot)) || !slices.Contains(got, 4) {
			rt.Fatalf("the complete slots are %v", got)
		}
	})
}

func TestAStoreThatWasAwayGetsEverySlot(t *testing.T) {
	h := newHeadEnd(t)
	h.send(perSlot+10, nil)
	h.away = true
	h.send(5*perSlot, nil)
	h.away = false
	h.send(6*perSlot+2, nil)
	h.expect(0, 1, 2, 3, 4, 5)
}

func (h *headEnd) newOffset(from timeline.Slot) {
	next := *h.cfg
	next.Feed = &config.Feed{Inputs: h.cfg.Feed.Inputs, Offsets: append(slices.Clone(h.cfg.Feed.Offsets), config.FeedOffset{From: first + from, Ticks: fittingOffset(h.jump)})}
	h.Configure(&next, time.Minute, tenures)
}

func TestAJumpIsSaidAndANewOffsetEndsIt(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, -time.Hour, -30 * time.Second} {
		h := newHeadEnd(t)
		h.send(perSlot+10, nil)
		h.jump = timeline.PTSOf(by)
		h.send(2*perSlot, nil)
		h.newOffset(6)
		h.send(8*perSlot+2, nil)
		if want := fmt.Sprint("by=", by); !strings.Contains(h.log.String(), want) {
			t.Errorf("the log lacks %q:\n%s", want, &h.log)
		}
		for n := range h.copies[0] {
			if n < first { // a feed within max_source_skew is followed
				delete(h.copies[0], n)
			}
		}
		h.expect(0, 6, 7)
	}
}

func TestOneRunTakesOverFromAnotherWithNoFrameMissing(t *testing.T) {
	h := newHeadEnd(t)
	h.send(perSlot, nil)
	h.newOffset(3)
	h.send(6*perSlot+2, nil)
	if h.expect(0, 1, 2, 3, 4, 5); len(h.ffmpegs) != 2 || !h.ffmpegs[0].finished {
		t.Errorf("%d ffmpegs were started, or the first goes on", len(h.ffmpegs))
	}
}

func TestACueIsStatedAtItsTimeBeyondTheWrap(t *testing.T) {
	h := newHeadEnd(t)
	h.send(perSlot, nil)
	section := scte35.Insert(scte35.Action{Verb: scte35.Out}, (firstPTS+4*perSlot*frameTicks)%timeline.PTSWrap)
	for i, s := range [][]byte{append(slices.Clone(section[:len(section)-1]), ^section[len(section)-1]), section} {
		packet := slices.Concat([]byte{0x47, 0x41, 0x01, 0x10 + byte(i), 0}, s, bytes.Repeat([]byte{0xff}, mpegts.PacketSize))
		h.Receive(packet[:mpegts.PacketSize], h.now())
	}
	var stated []wire.ProgressReport
	h.uploader.State = func(_ string, all []wire.ProgressReport) { stated = all }
	h.uploader.Report(h.now().Mono)
	if signals := stated[0].Signals; len(signals) != 1 || signals[0].At != h.cfg.Segment.Times(first+4) || !strings.Contains(h.log.String(), "SCTE-35") {
		t.Errorf("the signals are %+v\n%s", signals, &h.log)
	}
	h.send(2*perSlot+2, nil)
	h.expect(0, 1)
}

func TestACueIsStatedUntilAStoreHasTakenItsSlot(t *testing.T) {
	h := newHeadEnd(t)
	h.send(perSlot, nil)
	section := scte35.Insert(scte35.Action{Verb: scte35.Out}, firstPTS+2*perSlot*frameTicks)
	h.Receive(slices.Concat([]byte{0x47, 0x41, 0x01, 0x10, 0}, section, bytes.Repeat([]byte{0xff}, mpegts.PacketSize))[:mpegts.PacketSize], h.now())
	signals := 0
	h.uploader.State = func(_ string, all []wire.ProgressReport) { signals = len(all[0].Signals) }
	for slot := 2; slot <= 30; slot++ {
		h.away = slot <= 20
		h.send(slot*perSlot, nil)
		if h.uploader.Report(h.now().Mono); slot <= 22 && signals != 1 || slot == 30 && signals != 0 {
			t.Fatalf("in slot %d, with the store away until 20, %d cues are stated", slot, signals)
		}
	}
}

func TestAnEncoderThatWasPausedLosesNothingThatItsSocketKept(t *testing.T) {
	h := newHeadEnd(t)
	h.send(perSlot+10, nil)
	h.frame += 2 * perSlot
	h.Tick(h.now())
	h.frame -= 2 * perSlot
	h.send(4*perSlot+2, nil)
	h.expect(0, 1, 2, 3)
}

func TestLossesJustBeforeAHandoverCostOnlyTheirSlots(t *testing.T) {
	h := newHeadEnd(t)
	h.newOffset(7)
	h.send(9*perSlot+2, func(frame int, p []byte) []byte {
		if frame == 65 || frame == 245 {
			return nil
		}
		return p
	})
	h.expect(0, 2, 3, 6, 7, 8)
}
