package relay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/encoder/ffmpeg"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// startsIn is how long ffmpeg has to open a file before its first picture is due.
const startsIn = 500 * time.Millisecond

// play sends a file in a loop, as a head end would: at a constant rate, and with timestamps that the offset
// 0 fits. It is encoded anew, since a file may have any codec, a varying rate, and a seam where it loops.
func play(ctx context.Context, ch *config.Channel, grid timeline.Grid, send func([]byte)) error {
	tallest := slices.MaxFunc(ch.Tracks, func(a, b config.Track) int { return a.Height - b.Height })
	first := timeline.PTSOf(grid.FrameTime(grid.NearestFrame(time.Since(ch.Epoch) + startsIn)))
	options := fmt.Sprintf(`-map 0:V:0 -map 0:a:0? -vf yadif=deint=interlaced,fps=%s,scale=%d:%d,format=yuv420p
		-c:v libx264 -preset ultrafast -tune zerolatency -threads 2 -crf 18 -maxrate %d -bufsize %[4]d -g %d
		-af aresample=48000:async=1 -ac 2 -c:a mp2 -b:a 256k -pes_payload_size 0 -max_interleave_delta 500000
		-mpegts_copyts 1 -output_ts_offset %.6f -flush_packets 1 -f mpegts -`,
		grid.Rate, tallest.Width, tallest.Height, 4*tallest.Bitrate, grid.Rate.Num/grid.Rate.Den/2+1, float64(first)/timeline.PTSRate)
	cmd := ffmpeg.Command(ctx, append([]string{"-nostdin", "-loglevel", "error", "-stream_loop", "-1", "-i", "file:" + ch.Feed.Relay}, strings.Fields(options)...)...)
	p := &pacer{send: send}
	p.demuxer.OnUnit = func(u mpegts.Unit) {
		if u.Timed && u.Stream.Kind == mpegts.Pictures {
			time.Sleep(min(mpegts.Between(timeline.PTSOf(time.Since(ch.Epoch)), u.DTS), 2*startsIn))
		}
	}
	cmd.Stdout = p
	return ffmpeg.Run(cmd)
}

// pacer holds each picture until it is due, and so holds ffmpeg too.
type pacer struct {
	demuxer mpegts.Demuxer
	send    func([]byte)
}

func (p *pacer) Write(b []byte) (int, error) {
	for datagram := range slices.Chunk(b, mpegts.Datagram) {
		_, _ = p.demuxer.Write(datagram) // it never fails
		p.send(datagram)
	}
	return len(b), nil
}
