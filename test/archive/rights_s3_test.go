//go:build system

package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// One segment in the middle of a span goes, with its subtitles and I-frames. Its neighbours stay as they were.
func TestATakedownCoversEveryFormOfASegmentAndErasesItFromABucket(t *testing.T) {
	t.Parallel()
	s3 := startSeaweed(t)
	r := rights{t: t, Cluster: rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		c.ArchiveSpan, c.Window = 3, config.MinWindow
		c.Regions[inS3].Archive = config.Archive{S3: s3.under("region")}
		ch := c.Channels[0]
		grid, err := config.TextGrid(ch.Segment)
		rig.Must(t, err)
		ch.Tracks = append(ch.Tracks, config.Track{
			Name: "en", Kind: config.Text, Codec: config.WebVTT, Grid: grid, Bitrate: 8000, Description: config.Description{Language: "en"},
		})
	}})}
	ch := r.Config.Channels[0]
	gone := object.SpanEnd(ch, r.Config.ArchiveSpan, ch.SlotAt(time.Now()), 1) + 1
	forms := func(n timeline.Slot) []string {
		words := fmt.Sprintf("/live/%s/en/%d", ch.Name, ch.Tracks[ch.Track("en")].Grid.Name(n))
		return []string{
			segmentPath(ch, "", n), segmentPath(ch, "iframe/", n), words + ".vtt", words + ".m4s",
			strings.Replace(rangePath(ch, n, n+1), "media", "iframe/media", 1), strings.Replace(rangePath(ch, n, n+1), ch.Tracks[0].Name+"/media", "en/media", 1),
		}
	}
	before := map[string][]byte{}
	for n := gone - 1; n <= gone+1; n++ {
		for _, path := range forms(n) {
			before[path] = r.await(inS3, path, http.StatusOK)
		}
	}
	bucket, err := blob.Open(r.Config.Regions[inS3].Archive)
	rig.Must(t, err)
	own := &reader.Reader{Reader: bucket}
	// erasedAre checks every segment of the span against its digest.
	erasedAre := func(from, to timeline.Slot) error {
		x, err := own.IndexAt(t.Context(), ch, gone-1)
		for track := 0; err == nil && track < x.Tracks(); track++ {
			for _, seg := range x.Track(track).Segments {
				_, err := own.Segment(t.Context(), ch, x, track, seg)
				if erased := from <= seg.Slot && seg.Slot < to; erased && !errors.Is(err, object.ErrTakenDown) || !erased && err != nil {
					return fmt.Errorf("track %d, slot %d: erased should be %v: %w", track, seg.Slot, erased, err)
				}
			}
		}
		return err
	}
	rig.Eventually(t, time.Minute, func() error { return erasedAre(0, 0) })
	rig.Eventually(t, time.Minute, func() error {
		output, err := rig.Lockstep(t, r.takedown(ch, gone, gone+1, "--yes")...)
		if err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		return nil
	})
	rig.Eventually(t, time.Minute, func() error { return erasedAre(gone, gone+1) })
	for region := range r.Config.Regions {
		for _, path := range forms(gone) {
			r.await(region, path, http.StatusGone)
		}
		for _, path := range append(forms(gone-1), forms(gone+1)...) {
			if !bytes.Equal(r.await(region, path, http.StatusOK), before[path]) {
				t.Errorf("%s has changed in region %d", path, region)
			}
		}
	}
}
