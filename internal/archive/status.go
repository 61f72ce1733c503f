package archive

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/repair"
	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Status is how a packager sees its region's archive.
type Status struct {
	Region    string              `json:"region"`
	ID        ownership.ID        `json:"id,omitzero"`
	Problem   string              `json:"problem,omitempty"` // why the stores are told nothing of this archive
	Refused   bool                `json:"refused,omitempty"` // it is not this region's
	Retention ownership.Retention `json:"retention"`
	Releasing []string            `json:"releasing,omitempty"` // channels on which a shorter retention, or the lapse of a hold, is waiting
	Unfreed   string              `json:"unfreed,omitempty"`   // why deleting frees no space

	Waiting     float64 `json:"waiting_seconds"` // the longest that a span is overdue
	Failing     int     `json:"failing"`         // channels with an Error
	Filling     int     `json:"filling"`         // channels that are Filling
	Holed       int     `json:"holed"`           // channels with a Hole
	Disagreeing int     `json:"disagreeing"`     // channels with a Disagreement

	Channels []ChannelStatus `json:"channels"` // those that this packager records now
}

// ChannelStatus is how far one channel is archived.
type ChannelStatus struct {
	Channel string        `json:"channel"`
	Owner   bool          `json:"owner"`   // this packager is its first owner
	Resumed bool          `json:"resumed"` // Below has been read from the archive
	Below   timeline.Slot `json:"below"`
	Until   time.Time     `json:"until,omitzero"` // when slot Below starts

	Error        string `json:"error,omitempty"`        // why recording or repairing last failed
	Filling      bool   `json:"filling,omitempty"`      // some slots are yet to be copied, and until then it does not count
	Hole         string `json:"hole,omitempty"`         // recordings that no region could supply
	Disagreement string `json:"disagreement,omitempty"` // with the stores or another region
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// Status returns the state of the archive, and of its channels by name.
func (a *Archive) Status() Status {
	region, _ := regionOf(a.config.Current(), a.packager)
	status := Status{Region: region.Name}
	if trouble := a.trouble.Load(); trouble != nil {
		status.Problem, status.Refused = trouble.cause.Error(), errors.Is(trouble.cause, ownership.ErrRefused)
	}
	t := a.session.Load()
	if t == nil {
		return status
	}
	if status.ID = t.writer.Claim.ID; t.retention.Load() != nil {
		status.Retention, status.Releasing = t.retention.Load().own, t.retention.Load().releasing(a.config.Current())
	}
	if t.freesNothing.Load() {
		status.Unfreed = blob.ErrKeepsVersions.Error()
	}
	for _, d := range *t.channelWorkers.Load() {
		ch, overdue := d.status()
		status.Channels, status.Waiting = append(status.Channels, ch), max(status.Waiting, overdue.Seconds())
		status.Failing += int(monitor.One(ch.Error != ""))
		status.Filling += int(monitor.One(ch.Filling))
		status.Holed += int(monitor.One(ch.Hole != ""))
		status.Disagreeing += int(monitor.One(ch.Disagreement != ""))
	}
	slices.SortFunc(status.Channels, func(x, y ChannelStatus) int { return cmp.Compare(x.Channel, y.Channel) })
	return status
}

func (d *channelWorker) status() (status ChannelStatus, overdue time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ch := d.channel.Load()
	status = ChannelStatus{
		Channel: ch.Name, Owner: d.first, Error: text(cmp.Or(d.failure, d.obstacle, d.setback)),
		Hole: text(d.findings.Hole), Disagreement: text(d.findings.Disagreement),
	}
	if extent, ok := d.recorder.Extent(); ok {
		status.Resumed, status.Below, status.Filling = true, extent.End, extent.Filled != config.Forever
		if extent.End > ch.First {
			status.Until = ch.Start(extent.End).UTC()
		}
	}
	if d.due != 0 {
		overdue = timeline.Mono() - d.due
	}
	return status, overdue
}

type counts struct {
	written                                 record.Stats
	repaired                                repair.Stats
	failures, expiredIndexes, failedDeletes atomic.Uint64
}

// Describe implements prometheus.Collector.
func (a *Archive) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(a, out) }

// Collect implements prometheus.Collector. No metric has a label.
func (a *Archive) Collect(out chan<- prometheus.Metric) {
	status, s := a.Status(), monitor.SamplesOf("archive", out)
	s.Gauge("unclaimed", "1 if the archive is refused, or its claim cannot be checked.", monitor.One(status.Problem != ""))
	s.Gauge("retention_pending", "1 while a shorter retention, or the lapse of a hold, waits to take effect.", monitor.One(status.Retention.Pending != 0 || len(status.Releasing) > 0))
	s.Gauge("frees_nothing", "1 if the bucket keeps versions of all that retention deletes.", monitor.One(status.Unfreed != ""))
	s.Gauge("waiting_seconds", "The longest that a span is overdue.", status.Waiting)
	s.Gauge("failing_channels", "Channels whose last try to record or mend failed.", float64(status.Failing))
	s.Gauge("filling_channels", "Channels that do not count as archived here until more is copied.", float64(status.Filling))
	s.Gauge("holed_channels", "Channels that lack recordings which no region could supply.", float64(status.Holed))
	s.Gauge("disagreeing_channels", "Channels on which this archive differs from the stores or another region.", float64(status.Disagreeing))

	count := func(name, help string, n *atomic.Uint64) { s.Counter(name+"_total", help, int64(n.Load())) }
	count("objects", "Objects written.", &a.counts.written.Objects)
	count("written_bytes", "Bytes of track objects written.", &a.counts.written.Bytes)
	count("copied_bytes", "Bytes recorded from another region and not from a store.", &a.counts.written.CopiedBytes)
	count("mended_indexes", "Indexes that were missing or damaged, and have been written.", &a.counts.repaired.Indexes)
	count("mended_objects", "Damaged track objects and init segments that have been replaced.", &a.counts.repaired.Objects)
	count("failures", "Tries to record that failed.", &a.counts.failures)
	count("remote_reads", "Reads that another region answered.", &a.Stats.Remote)
	count("damaged_reads", "Reads that met a damaged object in this region.", &a.Stats.Damaged)
	count("expired_indexes", "Indexes that retention deleted, with their objects.", &a.counts.expiredIndexes)
	count("failed_deletes", "Passes of retention that failed.", &a.counts.failedDeletes)
}
