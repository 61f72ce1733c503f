// Package feed makes a contribution feed for tests, with ffmpeg, and checks what is made of it. Every
// picture shows its own number, and the sound marks every second.
package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"os/exec"
	"slices"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
)

const (
	bits     = 12 // in a picture's number, each an upright bar
	muxRate  = 600_000
	datagram = 7 * 188
	// firstPTS makes the 33-bit timestamps wrap 20 s into the feed.
	firstPTS = int64(timeline.PTSWrap) - 20*90000

	sampleRate = 48000
	audioFrame = 1024
)

// Feed is an MPEG-TS of constant bitrate, with B-frames and with keyframes that follow no slot.
type Feed struct {
	Rate timeline.Ratio
	// First is the number, on the epoch's grid, of the picture that shows 0.
	First int64

	stream []byte
	mu     sync.Mutex
	losses []loss
}

type loss struct {
	receivers []int
	from, to  time.Time
}

// Make encodes a feed of a given length.
func Make(ctx context.Context, rate timeline.Ratio, length time.Duration) (*Feed, error) {
	picture := fmt.Sprintf("color=size=%dx2:rate=%s,format=gray,geq='255*mod(floor(N/pow(2,X)),2)',scale=192:108:flags=neighbor", bits, rate)
	// A steeper mark has a pre-echo in AAC that can cancel the tone for a moment.
	sound := "aevalsrc='sin(2*PI*1000*t)*if(lt(mod(t,1),0.2),0.6,0.2)':sample_rate=48000"
	stream, err := ffmpeg(ctx, nil, "-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", sound, "-t", fmt.Sprint(length.Seconds()),
		"-c:v", "libx264", "-preset", "veryfast", "-pix_fmt", "yuv420p", "-g", "23", "-bf", "2", "-sc_threshold", "0", "-c:a", "mp2", "-b:a", "128k",
		"-output_ts_offset", fmt.Sprintf("%.6f", float64(firstPTS)/90000), "-mpegts_copyts", "1", "-pes_payload_size", "0",
		"-muxdelay", "0.15", "-muxrate", fmt.Sprint(muxRate), "-f", "mpegts")
	return &Feed{Rate: rate, stream: stream}, err
}

func ffmpeg(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, "ffmpeg", slices.Concat([]string{"-v", "error", "-xerror"}, args, []string{"-"})...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("ffmpeg: %w: %s", err, &complaints)
	}
	return out, nil
}

// Play sends the feed in real time from start on, to each address, until it ends or ctx does.
func (f *Feed) Play(ctx context.Context, start time.Time, addresses []*net.UDPAddr) error {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	f.First = timeline.NewRatio(f.Rate.Den, f.Rate.Num).Into(start.Sub(time.Unix(0, 0)))
	go func() {
		defer conn.Close()
		for at := 0; at < len(f.stream) && ctx.Err() == nil; at += datagram {
			due := start.Add(time.Duration(at) * 8 * time.Second / muxRate)
			time.Sleep(time.Until(due))
			for i, address := range addresses {
				if !f.lost(i, due) {
					_, _ = conn.WriteToUDP(f.stream[at:min(at+datagram, len(f.stream))], address) // nobody may be listening
				}
			}
		}
	}()
	return nil
}

// Offset returns the time since 1970 less the feed's PTS, in 90 kHz ticks, once it plays.
func (f *Feed) Offset() int64 { return f.First*f.Rate.Den*90000/f.Rate.Num - firstPTS }

// Lose withholds what is due in a span of time from some of Play's addresses.
func (f *Feed) Lose(from time.Time, length time.Duration, receivers ...int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.losses = append(f.losses, loss{receivers, from, from.Add(length)})
}

func (f *Feed) lost(receiver int, due time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.losses, func(l loss) bool {
		return slices.Contains(l.receivers, receiver) && !due.Before(l.from) && due.Before(l.to)
	})
}

// CheckPictures decodes an MP4 file, which must show the frames [from, to) of the epoch's grid, each once.
func (f *Feed) CheckPictures(ctx context.Context, file []byte, from, to int64) error {
	bars, err := ffmpeg(ctx, file, "-f", "mp4", "-i", "-", "-fps_mode", "passthrough",
		"-vf", fmt.Sprintf("scale=%d:1:flags=area,format=gray", bits), "-f", "rawvideo")
	if err != nil {
		return err
	}
	if got := int64(len(bars) / bits); got != to-from {
		return fmt.Errorf("it decodes to %d pictures, want %d", got, to-from)
	}
	for frame := from; frame < to; frame, bars = frame+1, bars[bits:] {
		want := (frame - f.First) % (1 << bits)
		for bit, level := range bars[:bits] {
			if miss := int(level) - int(want>>bit&1)*255; max(miss, -miss) > 48 {
				return fmt.Errorf("picture %d of the feed has the bars %v", want, bars[:bits])
			}
		}
	}
	return nil
}

// CheckSound decodes an MP4 file whose first sample is at the given frame of the epoch's audio grid.
// The tone must never break off, and each second's mark must be within one audio frame of its picture.
func (f *Feed) CheckSound(ctx context.Context, file []byte, from, to int64) error {
	pcm, err := ffmpeg(ctx, file, "-f", "mp4", "-i", "-", "-af", "pan=mono|c0=c0", "-f", "s16le")
	if err != nil {
		return err
	}
	if got := int64(len(pcm) / 2); got != (to-from)*audioFrame {
		return fmt.Errorf("it decodes to %d samples, want %d", got, (to-from)*audioFrame)
	}
	const window, mark = 96, sampleRate / 5 // two turns of the tone; the length of a mark
	zero := f.First * f.Rate.Den * sampleRate / f.Rate.Num
	for at := int64(audioFrame); at+window <= int64(len(pcm)/2); at += window { // the first frame has nothing to overlap with
		var peak float64
		for i := range int64(window) {
			peak = max(peak, math.Abs(float64(int16(binary.LittleEndian.Uint16(pcm[2*(at+i):])))/32768))
		}
		sample := from*audioFrame + at - zero
		phase := sample % sampleRate
		marked := phase >= audioFrame && phase+window <= mark-audioFrame
		plain := phase >= mark+audioFrame && phase+window <= sampleRate-audioFrame
		if peak < 0.06 || marked && peak < 0.3 || plain && peak > 0.3 {
			return fmt.Errorf("%.3f s into the feed, the sound's level is %.2f", float64(sample)/sampleRate, peak)
		}
	}
	return nil
}
