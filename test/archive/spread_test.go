//go:build system

package archive_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/repair"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/spread"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

func TestAClusterRecordsIntoSeveralBuckets(t *testing.T) {
	const buckets = 2
	t.Parallel()
	r := &recording{s3: startSeaweed(t)}
	for n := 1; n <= buckets; n++ {
		rig.Must(t, r.s3.admin.MakeBucket(t.Context(), fmt.Sprint("part-", n), minio.MakeBucketOptions{}))
	}
	r.Cluster = rig.Start(t, rig.Options{Channels: 4, BitrateScale: 0.02, Edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan = 6, 12*time.Second, span
		c.Regions[inS3].Archive = config.Archive{S3: r.s3.under("region"), Spread: buckets}
		c.Regions[inS3].Archive.S3.Bucket = "part-{n}"
		for _, ch := range c.Channels {
			start := ch.Start(ch.First)
			ch.Segment = timeline.NewRatio(1, 1)
			ch.First = ch.SlotFrom(start)
		}
	}})
	region, used := r.Config.Regions[inS3], map[int]bool{}
	for _, ch := range r.Config.Channels {
		rig.Eventually(t, time.Minute, func() error { return r.archived(t, inS3, ch, ch.First+4*span) })
		for i, place := range region.Archive.Places() {
			store, err := blob.Open(place)
			rig.Must(t, err)
			keys, err := store.List(t.Context(), ch.Name, "", 1)
			rig.Must(t, err)
			if (len(keys) > 0) != (i == spread.PlaceOf(ch.Name, buckets)) {
				t.Errorf("bucket %s has %v of %s", place.S3.Bucket, keys, ch.Name)
			}
			used[i] = used[i] || len(keys) > 0
		}
	}
	if !used[0] || !used[1] {
		t.Errorf("the buckets that have channels are %v", used)
	}
	r.Run("archive", "verify", "--region", region.Name)
	r.Processes.Kill()
	t.Run("the catalog expires it", r.testCatalogExpires)
}

// fixedLog is a catalog that nobody else changes.
type fixedLog struct{ *catalog.State }

func (fixedLog) Sync(context.Context) error { return nil }

// testCatalogExpires imports the stopped cluster's archives, and has a worker delete all but a hold from the buckets.
func (r *recording) testCatalogExpires(t *testing.T) {
	regions := map[string]upgrade.Region{}
	for i, region := range r.Config.Regions {
		regions[region.Name] = upgrade.Region{Archive: r.backend(t, i)}
	}
	commands, err := upgrade.Import(t.Context(), r.Config, regions, time.Now())
	rig.Must(t, err)
	ch, name, store := r.Config.Channels[0], r.Config.Regions[inS3].Name, r.backend(t, inS3)
	g := reconcile.Grid{Channel: ch, Span: span}
	held, later := g.Over(ch.First+span, ch.First+span+1), catalog.At(time.Now().Add(2*catalog.Notice))
	var state catalog.State
	for _, c := range append(commands,
		catalog.Command{SetChannel: &catalog.SetChannel{Channel: ch.Name, Retention: time.Hour, Held: g.Times(held)}},
		catalog.Command{Suspend: &catalog.Suspend{}}, catalog.Command{Advance: &catalog.Advance{Mark: later, Latest: later}},
	) {
		rig.Must(t, state.Apply(c, time.Now()))
	}
	own := &reader.Reader{Reader: store}
	claim, err := ownership.Read(t.Context(), own)
	rig.Must(t, err)
	newest, err := own.Newest(t.Context(), ch)
	rig.Must(t, err)
	w := worker.Worker{
		Region: name, ArchiveID: uint64(claim.ID), Log: fixedLog{&state}, Logger: slog.New(slog.DiscardHandler),
		Archive: &spans.Archive{Repairer: repair.Repairer{Writer: &record.Writer{Store: store, Own: own, Span: span}}},
	}
	for more := true; more; {
		more, err = w.Turn(t.Context(), worker.Live{Grid: g, Decided: newest.To})
		rig.Must(t, err)
	}
	page, err := spans.List(t.Context(), own, g, ch.First)
	rig.Must(t, err)
	if !held.Within(page.Whole) || !page.Present.Within(held.Union(reconcile.Range(newest.From, newest.To))) {
		t.Errorf("%v is left, of which %v is whole, and %v is held", page.Present, page.Whole, held)
	}
	if _, err := blob.Read(t.Context(), own, object.Indexes(ch).Key(newest.From), 0, 1); err != nil {
		t.Errorf("the newest index: %v", err)
	}
}
