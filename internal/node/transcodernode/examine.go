package transcodernode

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/encoder/ffmpeg"
	"lockstep/internal/media/hevc"
	"lockstep/internal/media/mpegts"
)

// examineWithin ends an ffmpeg that hangs, since the feed waits for it.
const examineWithin = 5 * time.Second

// Examine finds out whether a frame is whole, and answers with the lock held. If it cannot, the frame is taken to be cut.
func Examine(ctx context.Context, lock sync.Locker, log *slog.Logger, d mpegts.Doubt, answer func(whole bool)) {
	ctx, cancel := context.WithTimeout(ctx, examineWithin)
	defer cancel()
	whole, err := isWhole(ctx, d)
	if err != nil {
		log.Warn("the picture before a splice could not be decoded, so it counts as lost", "cause", err)
	}
	lock.Lock()
	defer lock.Unlock()
	answer(whole)
}

// isWhole decodes the frame twice: as it is and with damage concealed, and then with ones after it and nothing concealed. A slice
// that is cut short reads on into zeros the first time and ones the second, and blocks that no slice has reached are filled in only once.
func isWhole(ctx context.Context, d mpegts.Doubt) (bool, error) {
	input, flags, copies, sumsPerFrame := "-f mpegvideo -i pipe:0", "", 1, 1
	switch {
	case d.Stream.IsH264():
		// ffmpeg conceals nothing in field pictures. But with chunks it refuses the frame after one that has not reached its last row.
		input, flags, copies = "-f h264 -i pipe:0", "+chunks", 2
	case d.Stream.IsHEVC():
		checker := hevc.Checker{MayBePadded: true}
		if verdict := checker.Check(slices.Concat(d.Key, d.Frame)); verdict != hevc.Unknown {
			return verdict == hevc.Whole, nil
		}
		// Nor does it conceal in HEVC. A block that it has not written is zeros, which is no colour, so the last gets a sum of its own.
		input, sumsPerFrame = "-f hevc -i pipe:0 -filter_complex split[last];[last]crop=2:2:iw:ih", 2
		d.Frame = asDecodable(d.Frame)
	}
	var sums [2]strings.Builder
	var both errgroup.Group
	for i, way := range []struct {
		options string
		after   []byte
	}{{" -ec guess_mvs+deblock ", nil}, {flags + " -ec 0 ", bytes.Repeat([]byte{0xff}, 64)}} {
		cmd := ffmpeg.Command(ctx, strings.Fields(`-nostdin -loglevel error -threads 1 -filter_complex_threads 1 -strict strict -probesize 32
			-flags2 +showall+ignorecrop`+way.options+input+" -fps_mode passthrough -f framecrc pipe:1")...)
		cmd.Stdin, cmd.Stdout = bytes.NewReader(slices.Concat(d.Key, bytes.Repeat(slices.Concat(d.Frame, way.after), copies))), &sums[i]
		both.Go(func() error { return ffmpeg.Run(cmd) })
	}
	err := both.Wait()
	got, frames := sums[0].String(), min(len(d.Key), 1)+copies
	hasAll := strings.Count(got, ", 0x") == sumsPerFrame*frames && !strings.Contains(got, "0x00000000")
	return err == nil && hasAll && got == sums[1].String(), err
}

// asDecodable relabels the slices of an HEVC picture that leads its keyframe, which ffmpeg would skip.
func asDecodable(frame []byte) []byte {
	const skipped, decodable = 8, 6 // each is the first of two types
	for kind := range byte(2) {
		frame = bytes.ReplaceAll(frame, []byte{0, 0, 1, (skipped + kind) << 1}, []byte{0, 0, 1, (decodable + kind) << 1})
	}
	return frame
}
