package archive

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lockstep/internal/monitor"
	"lockstep/internal/timeline"
)

// Status is how a packager sees its region's archive.
type Status struct {
	Region   string          `json:"region"`
	Failing  int             `json:"failing"`         // channels whose last try failed
	Waiting  float64         `json:"waiting_seconds"` // the longest that a span is overdue
	Channels []ChannelStatus `json:"channels"`
}

// ChannelStatus is how far one channel is archived.
type ChannelStatus struct {
	Channel string        `json:"channel"`
	Owner   bool          `json:"owner"`   // this packager writes it first
	Resumed bool          `json:"resumed"` // Below has been read from the archive
	Below   timeline.Slot `json:"below"`
	Until   time.Time     `json:"until,omitzero"` // when slot Below starts
	Error   string        `json:"error,omitempty"`

	dueAt time.Duration // when this packager was to write the next span; 0 if there is none
}

// Status returns the state of every channel, by name.
func (a *Archive) Status() Status {
	status := Status{Region: a.own.region}
	a.mu.Lock()
	for _, r := range a.channels {
		status.Channels = append(status.Channels, r.status)
	}
	a.mu.Unlock()
	slices.SortFunc(status.Channels, func(x, y ChannelStatus) int { return cmp.Compare(x.Channel, y.Channel) })
	for _, ch := range status.Channels {
		if ch.Error != "" {
			status.Failing++
		}
		if ch.dueAt != 0 {
			status.Waiting = max(status.Waiting, (timeline.Mono() - ch.dueAt).Seconds())
		}
	}
	return status
}

type counts struct {
	objects, bytes, copiedBytes, failures    atomic.Uint64
	remoteReads, damaged                     atomic.Uint64
	expiredSpans, failedDeletes, missedSlots atomic.Uint64
}

// Describe implements prometheus.Collector.
func (a *Archive) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(a, out) }

// Collect implements prometheus.Collector. No metric has a label.
func (a *Archive) Collect(out chan<- prometheus.Metric) {
	status, s := a.Status(), monitor.SamplesOf("archive", out)
	count := func(name, help string, n *atomic.Uint64) { s.Counter(name+"_total", help, int64(n.Load())) }
	s.Gauge("failing_channels", "Channels whose last try to record failed.", float64(status.Failing))
	s.Gauge("waiting_seconds", "The longest that a span is overdue.", status.Waiting)
	count("objects", "Objects written.", &a.counts.objects)
	count("written_bytes", "Bytes of track objects written.", &a.counts.bytes)
	count("copied_bytes", "Bytes recorded from another region and not from a store.", &a.counts.copiedBytes)
	count("failures", "Tries to record that failed.", &a.counts.failures)
	count("remote_reads", "Reads that another region answered.", &a.counts.remoteReads)
	count("damaged_reads", "Reads that met a damaged object in this region.", &a.counts.damaged)
	count("expired_indexes", "Indexes that retention deleted, with their objects.", &a.counts.expiredSpans)
	count("failed_deletes", "Passes of retention that failed.", &a.counts.failedDeletes)
	count("missed_slots", "Slots deleted everywhere before this region copied them.", &a.counts.missedSlots)
}
