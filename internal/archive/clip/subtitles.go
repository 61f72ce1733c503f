package clip

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lockstep/internal/archive/late"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

// LateSubtitles passes write a file for each slot of [from, to) and text track that has a late copy. A clip has no text tracks, and
// no manifest lists these. It writes all that it can read, and returns the first reason why that may not be all there is.
func (a Archives) LateSubtitles(ctx context.Context, from, to timeline.Slot, takedowns config.Takedowns, write func(name string, file []byte) error) (incomplete error) {
	ch := a.Channel
	for from < to {
		page, silent := late.ListAny(ctx, a.Regions, ch, from, to)
		from, incomplete = page.To, cmp.Or(incomplete, silent)
		for _, name := range page.Names {
			copies := page.Of(name.Track, name.Slot)
			if name != copies[0] || ch.Tracks[name.Track].Kind != config.Text || takedowns.Touch(ch, name.Slot, name.Slot+1) {
				continue
			}
			filename, file, unread := a.subtitleFile(ctx, copies)
			if incomplete = cmp.Or(incomplete, unread); file == nil {
				continue
			}
			if err := write(filename, file); err != nil {
				return err
			}
		}
	}
	return incomplete
}

// subtitleFile returns the best of one slot's copies that can be read: WebVTT as text, and IMSC as an MP4 file.
func (a Archives) subtitleFile(ctx context.Context, copies []late.Name) (filename string, file []byte, failed error) {
	for _, name := range late.Rank(a.Cluster, a.Channel, copies) {
		track, suffix := &a.Channel.Tracks[name.Track], ".mp4"
		c, err := late.ReadAny(ctx, a.Regions, a.Channel, name)
		if file = slices.Concat(c.Init, c.Segment); err == nil && track.Codec == config.WebVTT {
			suffix = ".vtt"
			file, err = manifest.Subtitles(track).File(name.Slot, c.Segment)
		}
		if err != nil {
			failed = cmp.Or(failed, fmt.Errorf("%s: %w", name.Key(a.Channel), err))
			continue
		}
		if name.Origin.Doubted {
			suffix = ".doubted" + suffix
		}
		return track.Name + a.Channel.Start(name.Slot).UTC().Format("-20060102T150405.000Z") + suffix, file, nil
	}
	return "", nil, failed
}
