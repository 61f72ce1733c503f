//go:build system

package transcoder_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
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
	if silent := silenceIn(decodeSound(t, s.copies[1][slot])[2048:]); silent > 0 {
		t.Errorf("the tone breaks off for %d samples", silent)
	}
}

func silenceIn(tone []int16) (samples int) {
	for turn := range slices.Chunk(tone, 128) { // its period is 109 samples
		if slices.Max(turn) < 500 {
			samples += 128
		}
	}
	return samples
}

// The tone is at one level in the front left and right channels throughout. It changes form in slot 1, or while ffmpeg probes it.
func TestAChangeOfTheSoundsFormCostsNoSlotAndKeepsItsLevel(t *testing.T) {
	for name, c := range map[string]struct{ format, before, after string }{
		"AC-3 to 5.1":        {"ac3", "-ac 2", "-ac 6"},
		"AC-3 to stereo":     {"ac3", "-ac 6", "-ac 2"},
		"E-AC-3 to stereo":   {"eac3", "-ac 6", "-ac 2"},
		"AAC to 5.1":         {"adts", "-ac 2", "-ac 6"},
		"MP2 to 44,100 Hz":   {"mp2", "", "-ar 44100"},
		"MP2 from 44,100 Hz": {"mp2", "-ar 44100", ""},
		"MP2 at the start":   {"mp2", "-t 0.96", "-ar 44100 -t 8"},
	} {
		t.Run(name, func(t *testing.T) {
			part := func(options string) []byte {
				return pipe(t, nil, "ffmpeg", "-f lavfi -i sine=r=48000,pan=stereo|c0=c0|c1=c0,aformat=fltp:channel_layouts=stereo -t 4.48 %s -f %s -", options, c.format)
			}
			stream := pipe(t, slices.Concat(part(c.before), part(c.after)), "ffmpeg",
				"-i - -f lavfi -i color=s=192x144:r=25:d=9 -map 1 -map 0 -threads 1 -c:a copy -pes_payload_size 0 -muxdelay 0.1 %s -f mpegts -", avc)
			withEachFFmpeg(t, func(t *testing.T) {
				s, slots := play(t, stream), []int64{0, 1, 2}
				s.await(t, "three slots, or ffmpeg's end", func() bool {
					return slices.Equal(s.complete(0, first), slots) && slices.Equal(s.complete(1, first), slots) || strings.Contains(s.log.String(), "ffmpeg ended")
				})
				s.Lock()
				defer s.Unlock()
				for _, n := range slots {
					if s.copies[0][first+n] == nil || s.copies[1][first+n] == nil {
						t.Fatalf("slot %d is short\n%s", n, &s.log)
					}
					var power float64
					pcm := decodeSound(t, s.copies[1][first+n])[2048:]
					if silent := silenceIn(pcm); silent > 1024 { // each part's encoder starts with up to that much
						t.Errorf("in slot %d the tone breaks off for %d samples", n, silent)
					}
					for _, sample := range pcm {
						power += float64(sample) * float64(sample) / float64(len(pcm))
					}
					if off := 10 * math.Log10(power/(4096*4096/2)); math.Abs(off) > 0.5 {
						t.Errorf("slot %d is %.1f dB from the feed's level", n, off)
					}
				}
			})
		})
	}
}

// The stream lists two languages, and the track takes the first. A 5.1 stream has its speech in the centre.
func TestATrackKeepsItsSpeechFromAStreamThatListsTwoLanguages(t *testing.T) {
	for pan, isHeard := range map[string]bool{"stereo|FL=c0": true, "stereo|FR=c0": false, "5.1|FC=c0": true} {
		t.Run(pan, func(t *testing.T) {
			s := play(t, pipe(t, nil, "ffmpeg", "-f lavfi -i color=s=192x144:r=25 -f lavfi -i sine=r=48000,pan=%s -t 5 -threads 1 "+
				"-c:a aac -metadata:s:a language=eng,fra -pes_payload_size 0 -muxdelay 0.1 %s -f mpegts -", pan, avc))
			s.await(t, "a slot of sound", func() bool { return slices.Contains(s.complete(1, first), 0) })
			s.Lock()
			defer s.Unlock()
			if silent := silenceIn(decodeSound(t, s.copies[1][first])[2048:]); silent == 0 != isHeard {
				t.Errorf("%d samples are silent", silent)
			}
		})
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

// Each loudspeaker of the feed has a tone of its own, which starts 2 s into the feed's sound.
func TestSoundIsMadeInItsDeclaredFormatAndStaysInStep(t *testing.T) {
	const tones = "aevalsrc='0.2*gte(t,2)*cos(2*PI*400*t)|0.2*gte(t,2)*cos(2*PI*600*t)|0.2*gte(t,2)*cos(2*PI*800*t)|0.2*gte(t,2)*cos(2*PI*60*t)|" +
		"0.2*gte(t,2)*cos(2*PI*1000*t)|0.2*gte(t,2)*cos(2*PI*1200*t)':c=5.1:s=48000"
	surround := []int{400, 600, 800, 60, 1000, 1200}
	for name, c := range map[string]struct {
		feed     string
		declared config.Format
		hertz    []int // of each channel; 0 for silence
	}{
		"5.1 AC-3 to AAC":   {"-c:a ac3", config.Format{Layout: config.Surround51}, surround},
		"5.1 AAC to AC-3":   {"-c:a aac", config.Format{Layout: config.Surround51, Codec: config.AC3}, surround},
		"5.1 stays E-AC-3":  {"-c:a eac3", config.Format{Layout: config.Surround51, Codec: config.EAC3}, surround},
		"stereo within 5.1": {"-af pan=stereo|c0=c0|c1=c1 -c:a mp2", config.Format{Layout: config.Surround51}, []int{400, 600, 0, 0, 0, 0}},
		"5.1 within 7.1":    {"-c:a aac", config.Format{Layout: config.Surround71}, append(surround, 0, 0)},
		"mono":              {"-af pan=stereo|c0=c0|c1=c0 -c:a mp2", config.Format{Layout: config.Mono}, []int{400}},
	} {
		t.Run(name, func(t *testing.T) {
			stream := pipe(t, nil, "ffmpeg", "-f lavfi -i color=s=160x90:r=25 -f lavfi -i %s -t 5 -threads 1 %s %s -pes_payload_size 0 -muxdelay 0.1 -f mpegts -", tones, avc, c.feed)
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, stream, func(ch *config.Channel) {
					track := &ch.Tracks[1]
					track.Format, track.Bitrate = c.declared, 384_000
					if c.declared.Codec != "" {
						track.Grid, _ = timeline.NewGrid(ch.Segment, timeline.NewRatio(125, 4), timeline.Ratio{}, 48000)
					}
				})
				s.await(t, "a slot of sound", func() bool { return s.copies[1][first] != nil })
				s.Lock()
				file := bytes.Join(s.copies[1][first], nil)
				s.Unlock()
				stated := strings.TrimSpace(string(pipe(t, file, "ffprobe", "-show_entries stream=codec_name,channels -of default=nw=1:nk=1 -")))
				if want := fmt.Sprintf("%s\n%d", cmp.Or(c.declared.Codec, config.AAC), len(c.hertz)); stated != want {
					t.Fatalf("the track states %q, want %q", stated, want)
				}
				raw := pipe(t, file, "ffmpeg", "-i - -f s16le -")
				sample := func(i, channel int) int16 { return int16(binary.LittleEndian.Uint16(raw[2*(i*len(c.hertz)+channel):])) }
				for channel, want := range c.hertz {
					turns := 0
					for i, high := 44000, false; i < 92000; i++ {
						if v := sample(i, channel); v > 1000 && !high || v < -1000 && high {
							turns, high = turns+1, !high
						}
					}
					if got := turns / 2; got < want-2 || got > want+2 {
						t.Errorf("channel %d has %d Hz, want %d", channel, got, want)
					}
				}
				const onset, tolerance = 48000 * 8 / 10, 48 // the slot starts 1.2 s into the feed
				began := 0
				for began < 2*onset && sample(began, 0) < 3000 {
					began++
				}
				if began < onset-tolerance || began > onset+tolerance {
					t.Errorf("the tones start at sample %d, want %d", began, onset)
				}
			})
		})
	}
}
