package archive_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/outcome"
	"lockstep/test/rig"
)

// BenchmarkWriteSpan writes a minute of the reference ladder to a folder, checked and synced, and
// reports processor time. The rival writes the same objects through the page cache.
func BenchmarkWriteSpan(b *testing.B) {
	x := &object.Index{Span: 30, To: 30}
	segments, row := map[outcome.Value][]byte{}, []outcome.Choice{}
	for _, kbits := range []int{7500, 4500, 2400, 1100, 400, 128} {
		segment := randomBytes(kbits * 250)
		segments[outcome.Of(segment)], row = segment, append(row, outcome.Choice{Value: outcome.Of(segment)})
	}
	for n := range x.To {
		x.Rows = append(x.Rows, outcome.Row{From: n, To: n + 1, Tracks: row})
	}
	dir := b.TempDir()
	folder := blob.NewFolder(dir)
	run := func(b *testing.B, put func(key string, size int64, body io.Reader) error) {
		var writers errgroup.Group
		writers.SetLimit(16)
		var bytes int64
		before := processorTime(b)
		for i := range b.N * len(row) {
			key, track := fmt.Sprint(i, ".m4s"), x.Track(i%len(row))
			bytes += track.Size
			writers.Go(func() error {
				body := track.Body(func(s object.Segment) ([]byte, error) { return segments[s.Value], nil })
				return errors.Join(put(key, track.Size, body), os.Remove(filepath.Join(dir, key)))
			})
		}
		rig.Must(b, writers.Wait())
		b.SetBytes(bytes / int64(b.N))
		b.ReportMetric((processorTime(b)-before).Seconds()/(float64(bytes)/1e9), "cpu-s/GB")
	}
	b.Run("direct", func(b *testing.B) {
		run(b, func(key string, size int64, body io.Reader) error { return folder.Put(b.Context(), key, size, body) })
	})
	b.Run("buffered", func(b *testing.B) {
		run(b, func(key string, _ int64, body io.Reader) error {
			file, err := os.Create(filepath.Join(dir, key))
			if err != nil {
				return err
			}
			_, err = io.CopyBuffer(struct{ io.Writer }{file}, body, make([]byte, 1<<20))
			return errors.Join(err, file.Sync(), file.Close())
		})
	})
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	rig.Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
