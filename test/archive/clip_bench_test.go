//go:build system

package archive_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/archive/clipapi"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// BenchmarkHighlight asks for 20 s of the reference ladder, at its real bitrate, that end with the next slot. It reports the time
// from that slot's listing to the file's last byte, and the slot's publish lag at the same packager. That is done alone, and
// while other users keep the packager at its limit of clips. Run it with -benchtime 20x.
func BenchmarkHighlight(b *testing.B) {
	const slots = 10
	c := rig.Start(b, rig.Options{BitrateScale: 1})
	ch := c.Config.Channels[0]
	north := &config.Cluster{Regions: c.Config.Regions[:1]} // so that no call goes on to another packager
	export := func(creds *pki.Credentials, end int64) (bytes int64, err error) {
		file, err := clipapi.Download(b.Context(), north, creds, clipapi.Query{Channel: ch.Name, Start: ch.Start(end - slots), End: ch.Start(end)})
		if err != nil {
			return 0, err
		}
		bytes, err = io.Copy(io.Discard, file)
		return bytes, errors.Join(err, file.Close())
	}
	others := []string{"maria", "omar"}
	for _, user := range others {
		c.Run("certs", "user", user, "--role", "operator")
	}
	time.Sleep(time.Until(ch.Start(ch.First + slots + 2)))

	for _, beside := range []int{0, clipapi.MaxCalls - 2} {
		b.Run(fmt.Sprint("beside=", beside), func(b *testing.B) {
			var done atomic.Bool
			var exporting sync.WaitGroup
			var exported atomic.Int64
			for i := range beside {
				creds := c.Credentials(others[i%len(others)])
				exporting.Go(func() {
					for !done.Load() {
						bytes, _ := export(creds, ch.SlotAt(time.Now())-2) // these are only load
						exported.Add(bytes)
					}
				})
			}
			var ready, lags []time.Duration
			for b.Loop() {
				n := ch.SlotAt(time.Now())
				listed := make(chan time.Time)
				go func() {
					status, _, err := rig.Get(b, http.DefaultClient, fmt.Sprintf("%s/live/%s/audio/media.m3u8?_HLS_msn=%d", c.Viewers(0), ch.Name, n))
					if status != http.StatusOK {
						b.Errorf("a viewer got %d: %v", status, err)
					}
					listed <- time.Now()
				}()
				bytes, err := export(c.Credentials(pki.OperatorName), n+1)
				finished, at := time.Now(), <-listed
				rig.Must(b, err)
				ready, lags = append(ready, finished.Sub(at)), append(lags, at.Sub(ch.Start(n+1)))
				b.ReportMetric(float64(bytes)/1e6, "file-MB")
			}
			b.ReportMetric(8*float64(exported.Load())/1e6/b.Elapsed().Seconds(), "beside-Mbit/s")
			done.Store(true)
			exporting.Wait()
			b.ReportMetric(1000*ready[0].Seconds(), "ready-first-ms") // alone, its media is not in the cache yet
			for name, times := range map[string][]time.Duration{"ready": ready, "lag": lags} {
				slices.Sort(times)
				b.ReportMetric(1000*times[len(times)/2].Seconds(), name+"-median-ms")
				b.ReportMetric(1000*slices.Max(times).Seconds(), name+"-worst-ms")
			}
		})
	}
}
