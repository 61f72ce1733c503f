package packagernode

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

// warnOversizedEvery is how often the log names a channel whose segments are too large.
const warnOversizedEvery = 10 * time.Minute

// oversized watches for segments above the bandwidth that an MPD states for them. A live master
// playlist raises its own figure, but an MPD's and a recording's come from the cluster file.
type oversized struct {
	log      *slog.Logger
	count    prometheus.Counter
	warnedAt map[string]time.Time // guarded by the core's lock
}

func newOversized(log *slog.Logger) *oversized {
	return &oversized{log: log, warnedAt: map[string]time.Time{}, count: prometheus.NewCounter(prometheus.CounterOpts{
		Name: "lockstep_packager_oversized_segments_total", Help: "Segments of other encoders above the bandwidth that the cluster file gives their track.",
	})}
}

// check takes a row of one slot. The stand-in is spared: scaled far down, its bare frames exceed any bitrate.
func (o *oversized) check(ch *config.Channel, row outcome.Row) {
	for track := range row.Tracks {
		rate, stated := manifest.Bitrate(ch, track, row), manifest.StatedPeak(ch, track, row.From, row.To)
		if rate <= stated || !ch.External {
			continue
		}
		o.count.Inc()
		if time.Since(o.warnedAt[ch.Name]) >= warnOversizedEvery {
			o.warnedAt[ch.Name] = time.Now()
			o.log.Warn("a segment is above its track's stated bandwidth; raise bitrate or peak_bitrate",
				"channel", ch.Name, "track", ch.Tracks[track].Name, "bitrate", rate, "stated", stated)
		}
	}
}
