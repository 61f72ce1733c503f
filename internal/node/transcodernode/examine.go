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
	if d.Stream.IsHEVC() {
		return new(hevc.Checker).Check(d.Data) == hevc.Whole, nil
	}
	input, sumsPerFrame := "-f mpegvideo -i pipe:0", 1
	if d.Stream.IsH264() {
		// ffmpeg conceals nothing in field pictures. A block that it has not written has one value in all
		// planes, so the last corner of each field gets a sum of its own, which is then 0.
		const corner = "crop=2:2:iw:ih,geq=lum='abs(lum(X,Y)-cb(0,0))':cb='abs(cb(0,0)-cr(0,0))':cr=0"
		input, sumsPerFrame = "-f h264 -i pipe:0 -filter_complex split=3[a][b];[a]field=top,"+corner+";[b]field=bottom,"+corner, 3
	}
	var sums [2]strings.Builder
	var both errgroup.Group
	for i, way := range []struct {
		conceal string
		after   []byte
	}{{"guess_mvs+deblock", nil}, {"0", bytes.Repeat([]byte{0xff}, 64)}} {
		cmd := ffmpeg.Command(ctx, strings.Fields(`-nostdin -loglevel error -threads 1 -filter_complex_threads 1 -flags2 +showall+ignorecrop
			-strict strict -probesize 32 -ec `+way.conceal+" "+input+" -fps_mode passthrough -f framecrc pipe:1")...)
		cmd.Stdin, cmd.Stdout = bytes.NewReader(slices.Concat(d.Data, way.after)), &sums[i]
		both.Go(func() error { return ffmpeg.Run(cmd) })
	}
	err := both.Wait()
	got := sums[0].String()
	hasAll := strings.Count(got, ", 0x") == sumsPerFrame*d.Frames && !strings.Contains(got, "0x00000000")
	return err == nil && hasAll && got == sums[1].String(), err
}
