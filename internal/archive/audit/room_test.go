package audit

import (
	"context"
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// fullDisk takes no write until something has been deleted.
type fullDisk struct {
	blob.Store
	freed bool
}

func (d *fullDisk) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	return d.Replace(ctx, key, size, body)
}

func (d *fullDisk) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	if !d.freed {
		return syscall.ENOSPC
	}
	return d.Store.Replace(ctx, key, size, body)
}

func (d *fullDisk) Delete(ctx context.Context, key string) error {
	d.freed = true
	return d.Store.Delete(ctx, key)
}

func confirmed(is bool) func(context.Context) bool {
	return func(context.Context) bool { return is }
}

func TestARetentionCanBeConfirmedOnAFullDisk(t *testing.T) {
	const span, spans = 5, 10
	ctx, disk := t.Context(), &fullDisk{Store: blob.NewFolder(t.TempDir())}
	ch := &config.Channel{Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever, Tracks: []config.Track{{Name: "video"}}}
	cluster, c := &config.Cluster{ArchiveSpan: span, Channels: []*config.Channel{ch}}, ownership.New(ownership.Owner{})
	for from := timeline.Slot(0); from < spans*span; from += span {
		x := object.NewIndex(ch, span, from, from+span, []outcome.Row{{From: from, To: from + span, Tracks: make([]outcome.Choice, 1)}})
		if err := blob.Write(ctx, disk.Store.Put, object.Indexes(ch).Key(from), x.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	keeping := func(d time.Duration) config.Region { return config.Region{Archive: config.Archive{Retention: d}} }

	// The clock is decades ahead of these recordings, and age counts from them.
	if err := putInForce(ctx, disk, c, cluster, keeping(time.Hour), confirmed(true)); !errors.Is(err, syscall.ENOSPC) || disk.freed {
		t.Fatalf("with nothing old enough: %v", err)
	}
	if err := putInForce(ctx, disk, c, cluster, keeping(30*time.Second), confirmed(false)); !errors.Is(err, errUnconfirmed) || disk.freed {
		t.Fatalf("with a file that may be stale: %v", err)
	}
	err := putInForce(ctx, disk, c, cluster, keeping(30*time.Second), confirmed(true))
	recorded, _ := c.Retention(ctx, disk)
	left, _ := (&reader.Reader{Reader: disk}).IndexesIn(ctx, ch, 0, spans*span)
	if err != nil || recorded.InForce != 30*time.Second || len(left) != 3 {
		t.Errorf("%v, with %+v and the indexes %v", err, recorded, left)
	}
}
