//go:build system

package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/test/rig"
)

// An AAC frame is decoded by overlapping it with the one before, which may be another site's. If the two
// have the sound at different places, they cancel each other there.
func TestSitesPlaceSoundAlikeWhereverTheyFirstHearIt(t *testing.T) {
	const (
		gridAfterKey = 240  // ticks from the keyframe to the nearest audio frame, in every fourth slot
		unitTicks    = 2160 // of MPEG audio
	)
	stream := makeFeed(t, "25", "-c:v libx264 -preset veryfast -g 15 -c:a mp2 -pes_payload_size 0 -muxdelay 0.1")
	withEachFFmpeg(t, func(t *testing.T) {
		for _, offGrid := range []timeline.PTS{-45, 45} {
			// hear returns a slot's sound from a site that misses it until some units after the one nearest the keyframe.
			hear := func(late timeline.PTS) []int16 {
				slot := time.Now().Unix() / 2 &^ 3
				s := transcodeAt(t, stream, timeline.NewRatio(25, 1), slot, func(u *mpegts.Unit, key timeline.PTS) bool {
					if u.Stream.Kind != mpegts.Sound {
						return true
					}
					nearest := key + gridAfterKey + offGrid
					u.PTS -= (u.PTS - nearest + 1000*unitTicks) % unitTicks
					u.DTS = u.PTS
					return u.PTS >= nearest+late*unitTicks
				})
				s.await(t, "a slot of sound", func() bool { return s.copies[1][slot] != nil })
				return decodeSound(t, s.copies[1][slot])
			}
			usual := hear(3)
			for _, late := range []timeline.PTS{-1, 0} {
				if lag := lagOf(hear(late), usual); lag < -1 || lag > 1 { // ffmpeg rounds a timestamp to a sample
					t.Errorf("with sound %d ticks off the grid, a site that starts at its unit %d has it %d samples from one that starts at 3", offGrid, late, lag)
				}
			}
		}
	})
}

func TestJitterInAFeedsTimestampsLeavesItsSoundWhole(t *testing.T) {
	stream := makeFeed(t, "25", "-c:v libx264 -preset veryfast -g 15 -c:a mp2 -pes_payload_size 0 -muxdelay 0.1")
	slot, units := time.Now().Unix()/2, timeline.PTS(0)
	s := transcodeAt(t, stream, timeline.NewRatio(25, 1), slot, func(u *mpegts.Unit, _ timeline.PTS) bool {
		if u.Stream.Kind == mpegts.Sound {
			units++
			u.PTS += units / 8 % 2 * 15 * 90 // by turns on time and 15 ms late
			u.DTS = u.PTS
		}
		return true
	})
	s.await(t, "a slot of sound", func() bool { return s.copies[1][slot] != nil })
	silent := 0
	for turn := range slices.Chunk(decodeSound(t, s.copies[1][slot])[2048:], 128) { // the tone's period is 109 samples
		if slices.Max(turn) < 500 {
			silent++
		}
	}
	if silent > 0 {
		t.Errorf("the tone breaks off for %d samples", 128*silent)
	}
}

func decodeSound(t *testing.T, chunks [][]byte) []int16 {
	cmd := exec.Command("ffmpeg", strings.Fields("-v error -f mp4 -i - -ac 1 -f s16le -")...)
	cmd.Stdin = bytes.NewReader(bytes.Join(chunks, nil))
	raw, err := cmd.Output()
	rig.Must(t, err)
	pcm := make([]int16, len(raw)/2)
	_, err = binary.Decode(raw, binary.LittleEndian, pcm)
	rig.Must(t, err)
	return pcm
}

// lagOf returns the shift at which two recordings of the feed's tone are most alike, within half its period.
func lagOf(a, b []int16) (lag int) {
	var best int64
	for shift := -54; shift <= 54; shift++ {
		var alike int64
		for i := 4800; i < 4800+48000; i++ {
			alike += int64(a[i+shift]) * int64(b[i])
		}
		if alike > best {
			best, lag = alike, shift
		}
	}
	return lag
}

// The units are cut anew, so that frames and their headers straddle them, as some multiplexers have it.
func TestOneMissingFrameIsFoundInEveryCodec(t *testing.T) {
	for _, codec := range []string{
		"mp2", "mp2 -ar 24000 -b:a 64k", "libmp3lame -ar 44100", "libmp3lame -ar 22050", "aac -ar 44100", "aac -mpegts_flags latm", "ac3 -ar 44100", "eac3 -mpegts_flags system_b",
	} {
		var frames []mpegts.Unit
		demuxer := mpegts.Demuxer{OnUnit: func(u mpegts.Unit) { frames = append(frames, u) }}
		_, _ = demuxer.Write(makeFeed(t, "25", "-vn -pes_payload_size 0 -muxdelay 0 -c:a "+codec))
		for _, size := range []int{0, 997, 2930} {
			for lost, want := range []int{0, 1} {
				var meter mpegts.SoundMeter
				holes := 0
				for _, u := range recut(slices.Concat(frames[:100], frames[100+lost:]), size) {
					if meter.Missing(u) > 0 {
						holes++
					}
				}
				if holes != want {
					t.Errorf("%s in units of %d bytes, with %d frames lost, has %d holes", codec, size, lost, holes)
				}
			}
		}
	}
}

// recut packs frames into units of one size, unless that is 0. Each has the time of the first frame that begins in it.
func recut(frames []mpegts.Unit, size int) []mpegts.Unit {
	if size == 0 {
		return frames
	}
	units := []mpegts.Unit{{Stream: frames[0].Stream}}
	for _, frame := range frames {
		for i, b := range frame.Data {
			if len(units[len(units)-1].Data) == size {
				units = append(units, mpegts.Unit{Stream: frame.Stream})
			}
			u := &units[len(units)-1]
			if u.Data = append(u.Data, b); i == 0 && !u.Timed {
				u.Timed, u.PTS = true, frame.PTS
			}
		}
	}
	return units
}
