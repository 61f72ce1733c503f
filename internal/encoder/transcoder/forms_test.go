//go:build system

package transcoder_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/transcodernode"
	"lockstep/test/rig"
)

func makeFeed(t *testing.T, rate, options string) []byte {
	args := fmt.Sprintf("-v error -f lavfi -i testsrc2=size=192x108:rate=%s -f lavfi -i sine=sample_rate=48000 -t 7.5 -threads 1 %s -f mpegts -", rate, options)
	stream, err := exec.Command("ffmpeg", strings.Fields(args)...).Output()
	rig.Must(t, err)
	return stream
}

// transcode gives a whole feed to a real ffmpeg, from its second keyframe on, which lies 0.6 s before the slot that it returns.
func transcode(t *testing.T, stream []byte, rate timeline.Ratio) (*site, timeline.Slot) {
	slot := time.Now().Unix() / 2
	return transcodeAt(t, stream, rate, slot, func(*mpegts.Unit, timeline.PTS) bool { return true }), slot
}

// transcodeAt puts that keyframe before a given slot. Edit may change each unit from there on, or withhold it.
func transcodeAt(t *testing.T, stream []byte, rate timeline.Ratio, slot timeline.Slot, edit func(u *mpegts.Unit, key timeline.PTS) bool) *site {
	s, rest := siteFor(t, stream, rate, slot, edit)
	s.give(rest)
	return s
}

// siteFor returns the site of transcodeAt, and the bytes that it is to be given.
func siteFor(t *testing.T, stream []byte, rate timeline.Ratio, slot timeline.Slot, edit func(u *mpegts.Unit, key timeline.PTS) bool) (*site, []byte) {
	var keys []timeline.PTS
	var tables, rest []byte
	var muxer mpegts.Muxer
	demuxer := mpegts.Demuxer{OnProgramme: func(all []*mpegts.Stream) { tables = muxer.AppendTables(nil, all) }, OnUnit: func(u mpegts.Unit) {
		if u.Key {
			keys = append(keys, u.PTS)
		}
		if len(keys) > 1 && edit(&u, keys[1]) {
			rest = muxer.AppendUnit(rest, u, 0)
		}
	}}
	_, _ = demuxer.Write(stream)
	offset := (timeline.PTS(2*slot*timeline.PTSRate) - 54000 - keys[1]) & (timeline.PTSWrap - 1)
	s := newSite(t, rate, offset, timeline.Now(), func(s *site, r *transcoder.Run) transcoder.Process { return transcodernode.Launch(t.Context(), s, r) })
	return s, append(tables, rest...)
}

func (s *site) give(feed []byte) {
	s.Lock()
	defer s.Unlock()
	now := timeline.Now()
	s.Receive(nil, now) // the encoder reads nothing until a store has answered it
	s.Receive(feed, now)
	s.Tick(now)
}

func (s *site) await(t *testing.T, what string, done func() bool) {
	rig.Eventually(t, time.Minute, func() error {
		s.Lock()
		defer s.Unlock()
		if s.deliver(timeline.Now()); !done() {
			return fmt.Errorf("waiting for %s: %s", what, &s.log)
		}
		return nil
	})
}

func withEachFFmpeg(t *testing.T, test func(*testing.T)) {
	for _, ffmpeg := range []string{"ffmpeg", "ffmpeg-newest"} {
		t.Run(ffmpeg, func(t *testing.T) {
			t.Setenv("FFMPEG", ffmpeg)
			test(t)
		})
	}
}

func TestUsualFeedsGiveCompleteSlots(t *testing.T) {
	for _, form := range []struct {
		name, rate, options string
		out                 timeline.Ratio
	}{
		{"interlaced MPEG-2 and 5.1 AC-3", "50", "-vf interlace -flags +ildct+ilme -c:v mpeg2video -g 12 -bf 2 -c:a ac3 -ac 6", timeline.NewRatio(50, 1)},
		{"open groups and AAC at 44.1 kHz", "24000/1001", "-c:v libx264 -preset veryfast -x264-params open-gop=1:keyint=15:b-adapt=0 -c:a aac -ar 44100", timeline.NewRatio(24000, 1001)},
		{"open groups that release pictures from before them", "25", "-c:v libx264 -preset medium -x264-params open-gop=1:keyint=25:b-adapt=0:scenecut=0 -c:a mp2", timeline.NewRatio(25, 1)},
		{"half the rate, and DVB's E-AC-3", "60000/1001", "-c:v libx264 -preset veryfast -g 30 -c:a eac3 -mpegts_flags system_b", timeline.NewRatio(30000, 1001)},
		{"PCM by SMPTE 302M", "25", "-c:v libx264 -preset veryfast -g 15 -c:a s302m -ac 2 -strict -2", timeline.NewRatio(25, 1)},
		{"HEVC and no sound", "30", "-c:v libx265 -preset ultrafast -x265-params keyint=15:log-level=error:pools=none -an", timeline.NewRatio(30, 1)},
	} {
		t.Run(form.name, func(t *testing.T) {
			stream := makeFeed(t, form.rate, form.options)
			withEachFFmpeg(t, func(t *testing.T) {
				s, slot := transcode(t, stream, form.out)
				for track := range len(s.cfg.Tracks) - strings.Count(form.options, "-an") {
					s.await(t, "two slots", func() bool { return s.copies[track][slot] != nil && s.copies[track][slot+1] != nil })
					for _, n := range []timeline.Slot{slot, slot + 1} {
						checkCopy(t, s.copies[track][n], s.cfg.Tracks[track].Grid.Name(n))
					}
				}
			})
		})
	}
}

func checkCopy(t *testing.T, chunks [][]byte, name int64) {
	init, err := cmaf.ParseInit(chunks[0])
	rig.Must(t, err)
	samples, err := cmaf.Samples(bytes.Join(chunks[1:], nil), init)
	rig.Must(t, err)
	otherKeyframe := init.Kind == cmaf.Video && slices.ContainsFunc(samples[1:], func(s cmaf.Sample) bool { return s.Sync })
	if !samples[0].Sync || otherKeyframe || samples[0].DecodeTime != name {
		t.Errorf("the %s segment %d starts at %d, or has its keyframe elsewhere", init.Kind, name, samples[0].DecodeTime)
	}
}

// No packet is missing, so only the decoder can tell. The damaged picture is frame 134, in the third slot.
// It is decoded before frame 129, the last of the second, which is predicted from it.
func TestADamagedPictureShortensItsSlot(t *testing.T) {
	stream := makeFeed(t, "25", "-c:v libx264 -preset veryfast -g 15 -bf 7 -b_strategy 0 -sc_threshold 0 -crf 10 -an")
	pictures := 0
	for packet := range slices.Chunk(stream, mpegts.PacketSize) {
		isVideo := packet[1]&0x1f == 1 && packet[2] == 0
		if isVideo && packet[1]&0x40 != 0 {
			pictures++
		} else if isVideo && pictures == 130 && packet[3]&0x20 == 0 {
			copy(packet[20:], bytes.Repeat([]byte{0xff}, 150))
		}
	}
	withEachFFmpeg(t, func(t *testing.T) {
		s, slot := transcode(t, stream, timeline.NewRatio(25, 1))
		s.await(t, "ffmpeg to end", func() bool { return strings.Contains(s.log.String(), "ffmpeg ended") })
		s.await(t, "the slot before the damage", func() bool { return s.copies[0][slot] != nil })
		if got := s.complete(0, slot); len(got) != 1 {
			t.Errorf("the complete slots are %v, want only 0", got)
		}
	})
}
