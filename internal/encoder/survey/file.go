package survey

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"lockstep/internal/encoder/ffmpeg"
)

// File returns the rate of a video file, and whether it has sound. A relay gives it the offset 0.
func File(ctx context.Context, path string) (Feed, error) {
	// The list's header has the time base of the pictures, which is one frame.
	cmd := ffmpeg.Command(ctx, "-nostdin", "-loglevel", "error", "-i", "file:"+path, "-map", "0:V:0", "-map", "0:a:0?", "-t", "1", "-f", "framecrc", "-")
	var list bytes.Buffer
	cmd.Stdout = &list
	if err := ffmpeg.Run(cmd); err != nil {
		return Feed{}, fmt.Errorf("cannot play %s as a video: %w", path, err)
	}
	var seconds, frames float64
	_, base, _ := strings.Cut(list.String(), "#tb 0: ")
	if _, err := fmt.Sscanf(base, "%g/%g", &seconds, &frames); err != nil {
		return Feed{}, fmt.Errorf("%s has no pictures", path)
	}
	return Feed{Rate: UsualRate(frames / seconds), HasSound: strings.Contains(base, "#tb 1: ")}, nil
}
