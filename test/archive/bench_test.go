package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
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
	x, segments := referenceSpan(30, 1)
	dir := b.TempDir()
	folder := blob.NewFolder(dir)
	run := func(b *testing.B, put func(key string, size int64, body io.Reader) error) {
		var writers errgroup.Group
		writers.SetLimit(16)
		var written int64
		before := processorTime(b)
		for i := range b.N * x.Tracks() {
			key, track := fmt.Sprint(i, ".m4s"), x.Track(i%x.Tracks())
			written += track.Size
			writers.Go(func() error {
				body := track.Body(func(s object.Segment) ([]byte, error) { return segments[s.Value], nil })
				return errors.Join(put(key, track.Size, body), os.Remove(filepath.Join(dir, key)))
			})
		}
		rig.Must(b, writers.Wait())
		b.SetBytes(written / int64(b.N))
		b.ReportMetric((processorTime(b)-before).Seconds()/(float64(written)/1e9), "cpu-s/GB")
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

// BenchmarkSpanLayout reports the processor time of a channel's slot, written as it is, and as one object for
// the whole span. TMPDIR chooses the file system. journal/one-object-for-a-span.md says why the rival was not built.
func BenchmarkSpanLayout(b *testing.B) {
	for _, size := range []struct{ span, divisor int }{{5, 64}, {30, 64}, {5, 1}, {30, 1}} {
		x, segments := referenceSpan(size.span, size.divisor)
		for _, layout := range []string{"tracks", "one"} {
			b.Run(fmt.Sprintf("span=%d/bitrate=1:%d/%s", size.span, size.divisor, layout), func(b *testing.B) {
				folder, index := blob.Abandoning(blob.NewFolder(b.TempDir())), x.Encode()
				var writers errgroup.Group
				writers.SetLimit(16)
				before := processorTime(b)
				for i := range b.N {
					writers.Go(func() (err error) {
						put := func(dir string, size int64, body io.Reader) {
							err = errors.Join(err, folder.Put(b.Context(), fmt.Sprintf("ch%d/%s/0000090/000/%d", i%16, dir, i), size, body))
						}
						bodies, total := []io.Reader{bytes.NewReader(index)}, int64(len(index))
						for track := range x.Tracks() {
							t := x.Track(track)
							body := t.Body(func(s object.Segment) ([]byte, error) { return segments[s.Value], nil })
							if layout == "one" {
								bodies, total = append(bodies, body), total+t.Size
							} else {
								put(fmt.Sprint("tracks/", track), t.Size, body)
							}
						}
						put("index", total, io.MultiReader(bodies...))
						return err
					})
				}
				rig.Must(b, writers.Wait())
				b.ReportMetric(float64((processorTime(b)-before).Microseconds())/float64(b.N*size.span), "cpu-µs/slot")
			})
		}
	}
}

// referenceSpan returns so many slots of the reference ladder, at a fraction of its bitrate.
func referenceSpan(slots, divisor int) (*object.Index, map[outcome.Value][]byte) {
	x := &object.Index{Span: int64(slots), To: int64(slots)}
	segments, row := map[outcome.Value][]byte{}, []outcome.Choice{}
	for _, kbits := range []int{7500, 4500, 2400, 1100, 400, 128} {
		segment := make([]byte, kbits*250/divisor)
		_, _ = rand.NewChaCha8([32]byte{}).Read(segment) // the same in every process
		segments[outcome.Of(segment)], row = segment, append(row, outcome.Choice{Value: outcome.Of(segment)})
	}
	for n := range x.To {
		x.Rows = append(x.Rows, outcome.Row{From: n, To: n + 1, Tracks: row})
	}
	return x, segments
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	rig.Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
