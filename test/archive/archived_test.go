//go:build system

package archive_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	control "lockstep/internal/control/client"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

func TestAnArchivedChannelIsCopiedHeldErasedAndExpired(t *testing.T) {
	t.Parallel()
	r := &recording{s3: startSeaweed(t)}
	r.Cluster = rig.Start(t, rig.Options{Channels: 2, BitrateScale: 0.02, Edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan = 6, 12*time.Second, 2
		c.Regions[inS3].Archive = config.Archive{S3: r.s3.under("first")}
		for _, ch := range c.Channels {
			start := ch.Start(ch.First)
			ch.Segment = timeline.NewRatio(1, 1)
			ch.First = ch.SlotFrom(start)
		}
		c.Channels[1].End = c.Channels[1].First + 8
	}})
	match, viewer := r.Config.Channels[1], rights{r.Cluster, t}
	members := control.Of(r.Config, r.Credentials(pki.OperatorName))
	rig.Eventually(t, time.Minute, func() error {
		archived, err := members.Channels(t.Context(), string(state.Archived), "")
		if len(archived) == 0 {
			return errors.Join(errors.New("it is not archived"), err)
		}
		return nil
	})
	awaitHaving := func(want reconcile.Slots) {
		t.Helper()
		for region := range r.Config.Regions {
			rig.Eventually(t, time.Minute, func() error {
				page, err := spans.List(t.Context(), &reader.Reader{Reader: r.backend(t, region)}, reconcile.Grid{Channel: match, Span: 2}, match.First)
				if !slices.Equal(page.Whole, want) || !slices.Equal(page.Present, want) {
					return errors.Join(fmt.Errorf("region %d has %+v, and not %v", region, page, want), err)
				}
				return nil
			})
		}
	}

	r.Change(func(c *config.Cluster) {
		c.Regions[inS3].Archive = config.Archive{S3: r.s3.under("second")}
		c.Channel(match.Name).ArchiveRetention = 4 * time.Second
		c.Channel(match.Name).Holds = []config.Hold{{From: match.Start(match.First), Until: match.Start(match.First + 2)}}
	})
	if output, err := rig.Lockstep(t, viewer.takedown(match, match.First+4, match.First+5, "--yes")...); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	awaitHaving(reconcile.Range(match.First, match.End))
	rig.Eventually(t, time.Minute, func() error { // it fails while any region has the bytes that are taken down
		output, err := rig.Lockstep(t, "archive", "verify", "--channel", match.Name, "--config", r.File)
		if err != nil || !strings.Contains(output, "segments taken down") {
			return errors.Join(errors.New(output), err)
		}
		return nil
	})

	for _, region := range r.Config.Regions {
		r.Run("archive", "confirm", "--retention", "--region", region.Name, "--channel", match.Name)
	}
	awaitHaving(reconcile.Range(match.First, match.First+2))
	for region := range r.Config.Regions {
		viewer.await(region, rangePath(match, match.First, match.First+2), http.StatusOK)
		viewer.await(region, rangePath(match, match.First, match.First+3), http.StatusGone)
		images, err := r.backend(t, region).List(t.Context(), controlnode.ImagesDir, "", 1)
		if len(images) == 0 {
			t.Errorf("region %d has no copy of the plan: %v", region, err)
		}
	}
}
