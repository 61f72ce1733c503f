package archive

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/repair"
	"lockstep/internal/archive/schedule"
	"lockstep/internal/base/monitor"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
)

// Status is how a packager sees its region's archive.
type Status struct {
	Region    string          `json:"region"`
	ID        ownership.ID    `json:"id,omitzero"`
	Problem   string          `json:"problem,omitempty"` // why the stores are told nothing of this archive
	Refused   bool            `json:"refused,omitempty"` // it is not this region's
	Retention catalog.InForce `json:"retention"`
	Releasing []string        `json:"releasing,omitempty"` // channels on which a shorter retention, or the lapse of a hold, is waiting
	Unfreed   string          `json:"unfreed,omitempty"`   // why deleting frees no space

	// Suspended says that nothing is deleted until an admin resumes that, and ExpiryWaits that more is kept than should be for want of the control log.
	Suspended   bool `json:"suspended,omitempty"`
	ExpiryWaits bool `json:"expiry_waits,omitempty"`
	// KeptFor names a region that is not known to have recordings which have expired here. They stay until it does.
	KeptFor string `json:"kept_for,omitempty"`
	// ReprievedUntil is when deleting begins in an archive that was found with recordings.
	ReprievedUntil time.Time `json:"spared_until,omitzero"`
	// Departures is the regions that have left the plan with recordings that no other keeps.
	Departures []catalog.Departure `json:"departures,omitempty"`

	Waiting     float64 `json:"waiting_seconds"` // the longest that a span is overdue
	Failing     int     `json:"failing"`         // channels with an Error
	Filling     int     `json:"filling"`         // channels that are Filling
	Holed       int     `json:"holed"`           // channels with a Hole
	Disagreeing int     `json:"disagreeing"`     // channels with a Disagreement

	Channels []ChannelStatus `json:"channels"`          // those that this packager records now, and the archived ones that are in trouble
	Archived int             `json:"archived_channels"` // that it looks after
}

// ChannelStatus is how far one channel is archived.
type ChannelStatus struct {
	Channel  string        `json:"channel"`
	Owner    bool          `json:"owner"`              // this packager is its first owner
	Archived bool          `json:"archived,omitempty"` // it has ended, and only the archives have it
	Resumed  bool          `json:"resumed"`            // Below has been read from the archive
	Below    timeline.Slot `json:"below"`
	Until    time.Time     `json:"until,omitzero"` // when slot Below starts

	Error        string `json:"error,omitempty"`        // why recording or repairing last failed
	Filling      bool   `json:"filling,omitempty"`      // some slots are yet to be copied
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
	status.ID = t.writer.Claim.ID
	t.describeRules(&status)
	if t.freesNothing() {
		status.Unfreed = blob.ErrKeepsVersions.Error()
	}
	for _, d := range *t.channelWorkers.Load() {
		ch, overdue := d.status()
		status.Channels, status.Waiting = append(status.Channels, ch), max(status.Waiting, overdue.Seconds())
		status.ExpiryWaits = status.ExpiryWaits || d.expiryWaits()
		status.KeptFor = max(status.KeptFor, d.worker.Status().KeptFor)
	}
	var troubled map[string]schedule.Visit
	status.Archived, troubled = t.archived.Status()
	for name, visit := range troubled {
		status.KeptFor = max(status.KeptFor, visit.KeptFor)
		status.Channels = append(status.Channels, ChannelStatus{Channel: name, Archived: true, Error: text(visit.Obstacle), Filling: visit.Filling, Hole: text(visit.Hole)})
	}
	if failures := t.unownedLate.Load(); failures != nil {
		for name, err := range failures.Range {
			status.Channels = append(status.Channels, ChannelStatus{Channel: name.(string), Archived: true, Error: text(err.(error))})
		}
	}
	status.ExpiryWaits = status.ExpiryWaits && !status.Suspended // the mark stands still then too
	for _, ch := range status.Channels {
		status.Failing += int(monitor.One(ch.Error != ""))
		status.Filling += int(monitor.One(ch.Filling))
		status.Holed += int(monitor.One(ch.Hole != ""))
		status.Disagreeing += int(monitor.One(ch.Disagreement != ""))
	}
	slices.SortFunc(status.Channels, func(x, y ChannelStatus) int { return cmp.Compare(x.Channel, y.Channel) })
	return status
}

// freesNothing reports whether the bucket keeps what a retention deletes, be that the region's or a channel's own.
func (t *session) freesNothing() bool {
	if !t.keepsVersions.Load() {
		return false
	}
	for _, ch := range t.catalog().Channels {
		if ch.Retention.Planned != 0 {
			return true
		}
	}
	region, _ := regionOf(t.config.Current(), t.packager)
	return region.Archive.Retention != 0
}

// describeRules adds what the catalog says of the region.
func (t *session) describeRules(status *Status) {
	rules, region := t.catalog(), t.region.Name
	if !rules.Known() {
		if record := t.oldRecord.Load(); record != nil {
			status.Retention.Keeps = record.Own.Keeps
		}
		return
	}
	status.Retention, status.Suspended = rules.InForce(region, ""), rules.Suspended
	status.Departures = rules.Departures()
	if until := rules.ReprievedUntil(region); until != 0 {
		status.ReprievedUntil = until.UTC()
	}
	for _, name := range slices.Sorted(maps.Keys(rules.Channels)) {
		if rules.Releasing(region, name) && t.config.Current().Channel(name) != nil {
			status.Releasing = append(status.Releasing, name)
		}
	}
	status.Releasing = append(status.Releasing, t.archived.Releasing()...)
}

// expiryPatience is how long deleting may wait for the log before that is reported. It is more than an election takes.
const expiryPatience = 30 * time.Second

func (d *channelWorker) expiryWaits() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waitingSince != 0 && timeline.Mono()-d.waitingSince >= expiryPatience
}

func (d *channelWorker) status() (status ChannelStatus, overdue time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ch := d.channel.Load()
	status = ChannelStatus{
		Channel: ch.Name, Owner: d.first, Error: text(cmp.Or(d.failure, d.obstacle, d.setback, d.lateFailure)),
		Hole: text(d.hole), Disagreement: text(d.disagreement),
	}
	if d.unreadable.Load() {
		status.Error = cmp.Or(status.Error, "its recordings cannot be read")
	}
	if end, ok := d.recorder.End(); ok {
		_, lacksLate := d.lacksLate()
		status.Resumed, status.Below, status.Filling = true, end, lacksLate || len(d.worker.Status().Missing) > 0
		if end > ch.First {
			status.Until = ch.Start(end).UTC()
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
	s.Gauge("retention_pending", "1 while a shorter retention, the lapse of a hold, or the removal of the only region that kept something waits to take effect.",
		monitor.One(status.Retention.Pending != 0 || len(status.Releasing)+len(status.Departures) > 0))
	s.Gauge("expiry_waits", "1 while recordings that have passed their retention are kept for want of the control log.", monitor.One(status.ExpiryWaits))
	s.Gauge("deleting_suspended", "1 while nothing is deleted until an admin resumes that.", monitor.One(status.Suspended))
	s.Gauge("archived_channels", "Archived channels that this packager looks after.", float64(status.Archived))
	s.Gauge("frees_nothing", "1 if the bucket keeps versions of all that retention deletes.", monitor.One(status.Unfreed != ""))
	s.Gauge("waiting_seconds", "The longest that a span is overdue.", status.Waiting)
	s.Gauge("failing_channels", "Channels whose last try to record or mend failed.", float64(status.Failing))
	s.Gauge("filling_channels", "Channels of which more is yet to be copied.", float64(status.Filling))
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
	count("failed_deletes", "Tries to delete or erase that failed.", &a.counts.failedDeletes)
}
