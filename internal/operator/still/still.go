// Package still codes an operator's picture as a channel's slate, with ffmpeg.
package still

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"lockstep/internal/encoder/ffmpeg"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/plan/config"
)

// Limits on a picture's file.
const (
	MaxFileBytes = 64 << 20
	MaxPixels    = 64_000_000
)

// leastBudget lets a plain picture through on a test channel of a few kilobits a second.
const leastBudget = 4 << 10

// quantizers run from the sharpest to the smallest.
var quantizers = []int{22, 26, 30, 34, 38, 42, 46, 51}

// target is a rendition that a channel needs.
type target struct {
	track  *config.Track
	format config.Format
	frames int64
	budget int64 // bytes, so that a slate is no larger than the manifests say that a segment is
}

// Code returns the slate of a channel that shows a picture file, and the names of the video tracks that stay grey.
func Code(ctx context.Context, file []byte, ch *config.Channel) (_ slate.Picture, grey []string, err error) {
	targets, grey := targetsOf(ch)
	if len(targets) == 0 {
		return "", grey, errors.New("the channel has no video track that can show a picture")
	}
	pixels, err := decode(ctx, file)
	if err != nil {
		return "", nil, err
	}
	var lines int64
	for _, t := range targets {
		lines += int64(t.track.Height)
	}
	// Room is shared by height, since a small picture needs more bits for each pixel. The small go first, and leave what they do not need.
	slices.SortStableFunc(targets, func(a, b target) int { return a.track.Height - b.track.Height })
	var all []slate.Rendition
	for _, t := range targets {
		own, room := int64(t.track.Height), slate.MaxPictureBytes-int64(len(slate.NewPicture(all)))
		t.budget, lines = min(t.budget, room*own/lines), lines-own
		r, err := t.fit(ctx, pixels)
		if err != nil {
			return "", nil, fmt.Errorf("track %s: %w", t.track.Name, err)
		}
		all = append(all, r)
	}
	return slate.NewPicture(all), grey, nil
}

func targetsOf(ch *config.Channel) (all []target, grey []string) {
	for i := range ch.Tracks {
		track := &ch.Tracks[i]
		if track.Kind != config.Video {
			continue
		}
		format := ch.FormatAt(i, config.Forever)
		// x265 cannot give its parameter sets other ids, and they would replace those of the parts that follow.
		if format.Colour == config.PQ || format.Colour == config.HLG || format.Codec == config.HEVC && ch.HasParts() {
			grey = append(grey, track.Name)
			continue
		}
		bits := ch.HighestBitrate(i, ch.First, config.Forever) * ch.Duration().Milliseconds() / 1000
		all = append(all, target{track, format, track.Grid.Frames(0) + 1, max(bits/8, leastBudget)})
	}
	return all, grey
}

func run(ctx context.Context, input io.Reader, args string) ([]byte, error) {
	var output bytes.Buffer
	cmd := ffmpeg.Command(ctx, strings.Fields("-v error -xerror "+args+" pipe:1")...)
	cmd.Stdin, cmd.Stdout = input, &output
	err := ffmpeg.Run(cmd)
	return output.Bytes(), err
}

// fit codes the sharpest rendition that keeps to the budget.
func (t target) fit(ctx context.Context, pixels []byte) (best slate.Rendition, err error) {
	// Most pictures fit at the first try. The rest are searched by halves.
	for low, high, try := 0, len(quantizers), 0; low < high; try = (low + high) / 2 {
		r, err := t.code(ctx, pixels, quantizers[try])
		switch {
		case err != nil:
			return r, err
		case int64(len(slate.NewPicture([]slate.Rendition{r}))) <= t.budget:
			best, high = r, try
		default:
			low = try + 1
		}
	}
	if best.Frames == nil {
		return best, fmt.Errorf("the picture has too much detail for %d bytes; use a plainer one", t.budget)
	}
	return best, nil
}

// code makes one slot of it, with black bars where its shape is not the track's.
func (t target) code(ctx context.Context, pixels []byte, quantizer int) (slate.Rendition, error) {
	width, height, rate := int64(t.track.Width), int64(t.track.Height), t.track.Grid.Rate
	r, shownWidth := slate.Rendition{Width: width, Height: height, HEVC: t.format.Codec == config.HEVC}, width
	if aspect := t.format.Aspect; aspect.Height > 0 {
		shownWidth = height * aspect.Width / aspect.Height
	}
	// The parameter sets take ids that encoders and the grey slate leave free.
	coder := fmt.Sprintf("libx264 -preset veryfast -profile:v baseline -x264-params qp=%d:ipratio=1:sps-id=30:ref=1:keyint=infinite:scenecut=0 -bsf:v filter_units=remove_types=6", quantizer)
	if r.HEVC {
		coder = fmt.Sprintf("libx265 -tag:v hvc1 -x265-params qp=%d:ipratio=1:bframes=0:keyint=-1:scenecut=0:open-gop=0:wpp=0:info=0:log-level=error", quantizer)
	}
	filters := fmt.Sprintf("scale=%[1]d:%[2]d:force_original_aspect_ratio=decrease,pad=%[1]d:%[2]d:-1:-1,"+
		"scale=%[3]d:%[2]d:out_color_matrix=bt709:out_range=tv,format=yuv420p,setsar=%[1]d/%[3]d,loop=%[4]d:1", shownWidth, height, width, t.frames)
	mp4, err := run(ctx, bytes.NewReader(pixels), fmt.Sprintf("-f ppm_pipe -framerate %d/%d -i pipe:0 -vf %s -frames:v %d -c:v %s", rate.Num, rate.Den, filters, t.frames, coder)+
		" -colorspace bt709 -color_primaries bt709 -color_trc bt709 -f mp4 -movflags empty_moov+default_base_moof+frag_custom+skip_trailer")
	if err == nil {
		r.Frames, err = framesOf(mp4)
	}
	return r, err
}

// framesOf returns those of a fragmented MP4.
func framesOf(mp4 []byte) (frames []string, err error) {
	var head int
	for box, err := range cmaf.Boxes(mp4) {
		if err != nil || box.Type == cmaf.Moof {
			break
		}
		head += len(box.Bytes)
	}
	init, err := cmaf.ParseInit(mp4[:head])
	if err != nil {
		return nil, err
	}
	samples, err := cmaf.Samples(mp4[head:], init)
	for i, sample := range samples {
		if i == 0 {
			sample.Data = cmaf.WithParameterSets(sample.Data, init)
		}
		frames = append(frames, string(sample.Data))
	}
	return frames, err
}
