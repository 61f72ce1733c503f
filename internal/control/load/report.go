// Package load says how busy and how well each node is, and which has room for a channel.
//
// It joins two kinds of fact. Nodes' reports give their health, their capacity and the processor time that they use. Those are soft
// state: every control member hears them, none enters the log, and a member that restarts has them again within a second.
// The plan gives what is booked on each node and when, which includes channels that no report can show yet.
//
// Nothing here reads a clock or does I/O.
package load

import (
	"errors"
	"fmt"
	"time"

	"lockstep/internal/encoder/gateway"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	// ReportEvery is how often a node reports to each member.
	ReportEvery = time.Second
	// SilentAfter is how long a node may go unheard and still be given work.
	SilentAfter = 3 * ReportEvery
	// FailedAfter is how long a node is dead or sick before it loses its channels. That is longer than a restart.
	FailedAfter = 10 * time.Second
	// longestTick is the most that one Tick adds to a Table's time. A member that was paused has heard nobody, through no fault of theirs.
	longestTick = ReportEvery / 2
	// Smoothing is about how many reports make up a node's Busy.
	Smoothing = 20

	// A node is slow once its Stalled, averaged over about QuickSmoothing reports, has been SlowShare or more for slowReports of them.
	// So one that loses half its time is slow after 10 s, and one that pauses once is not.
	// A packager then hands over. Far less than that makes slots late at a store or encoder, so package mend compares those with each other.
	SlowShare                   = 0.25
	QuickSmoothing, slowReports = 5, 7
	// MuchQuicker is how many times less a node must be stalled to take a slow one's channels. If all are slow, their hosts share the cause.
	MuchQuicker = 3

	// MaxReport is the most bytes of a report as JSON.
	MaxReport             = 64 << 10
	maxCores, maxChannels = 1 << 16, 1 << 24
)

// Report is what a store, an encoder or a packager says of itself.
type Report struct {
	// Boot differs for each run of the process.
	Boot uint64 `json:"boot"`
	// Trouble is why it cannot do its work just now, such as a disk that has failed or is full.
	Trouble string `json:"trouble,omitempty"`
	// WellFor is how long this run has had no Trouble, and Known says that the member's store has taken one of its earlier reports.
	// They give a member that starts what it would have seen for itself.
	WellFor time.Duration `json:"well_ns,omitempty"`
	Known   bool          `json:"known,omitempty"`
	// Lapses is what a member last said in a Receipt, for the same purpose.
	Lapses []time.Duration `json:"lapses_ns,omitempty"`

	// Expires is when its credential stops working. Encoders have no metrics, so members say it for them.
	Expires time.Time `json:"expires,omitzero"`

	// Cores is how many it may use, and Busy how many it and its children did use since the last report. Other programs on its host count in neither.
	Cores float64 `json:"cores"`
	Busy  float64 `json:"busy"`

	// Stalled is the share of that time for which its work had to wait. Of c35a30af's nodes, only packagers say.
	Stalled float64 `json:"stalled,omitempty"`
	// Locked is the share of it for which a store's one lock was taken. Stores of c35a30af do not say.
	Locked float64 `json:"locked,omitempty"`
	// Behind is the age of the oldest live work that has waited for a store alone, in the last 2 to 2.5 s. It leaves out
	// waits for peers, and is not averaged. Of another node, it is the longest stall since the last report. Nodes of 9b6c3242 do not say.
	Behind time.Duration `json:"behind_ns,omitempty"`
	// Holdups names the stores of other sites that keep making a store's live slots late.
	Holdups map[string]Holdup `json:"holdups,omitempty"`

	// Disk is how many bytes of media a store can hold, with those that it has.
	Disk int64 `json:"disk,omitempty"`
	// Used is how many of those it has.
	Used int64 `json:"used,omitempty"`
	// WriteTime is how long a store's last write took, or the one under way if that is longer.
	WriteTime time.Duration `json:"write_ns,omitempty"`
	// Reads is the newest version that the node's release reads.
	Reads outcome.Version `json:"reads,omitempty"`
	// Hears names the other stores and the encoders that a store has heard lately. It is a second opinion on a node that a member does not hear.
	Hears []string `json:"hears,omitempty"`
	// Releases is a store's or an encoder's word on former holders that its plan still has.
	Releases []config.Release `json:"releases,omitempty"`
	// Senders is the latest push of each of an encoder's stream keys.
	Senders map[gateway.Digest]gateway.Sender `json:"senders,omitempty"`
}

// Holdup is how many of the channels that need a store are late.
type Holdup struct {
	Late     int `json:"late"`
	Channels int `json:"channels"`
}

// Receipt answers a Report.
type Receipt struct {
	// Lapses is how long ago the node has dropped out, each time that the member remembers. The oldest is first.
	Lapses []time.Duration `json:"lapses_ns,omitempty"`
}

// Aged returns the Lapses as they are some time later.
func (r Receipt) Aged(by time.Duration) (lapses []time.Duration) {
	for _, ago := range r.Lapses {
		lapses = append(lapses, ago+by)
	}
	return lapses
}

// Check returns why a report cannot be true.
func (r *Report) Check() error {
	if r.Cores < 1 || r.Cores > maxCores || r.Busy < 0 || r.Busy > maxCores || r.Disk < 0 || r.Used < 0 || r.WriteTime < 0 || r.WellFor < 0 || r.Behind < 0 || r.Stalled < 0 || r.Stalled > 1 || r.Locked < 0 || r.Locked > 1 {
		return errors.New("a figure of the report is out of range")
	}
	for store, h := range r.Holdups {
		if h.Late < 0 || h.Late > h.Channels || h.Channels > maxChannels {
			return fmt.Errorf("the count of channels that wait for %.100s is out of range", store)
		}
	}
	return nil
}

// Health is what a member knows of one node. Its durations count only time in which the member ran.
type Health struct {
	// Report is the last one, but that Busy, Stalled and Locked are averages.
	Report
	// Slow says that its work has been waiting steadily.
	Slow bool
	// LastStalled is the Stalled of the last report alone.
	LastStalled float64
	// Shunned says that it is, or lately was, slower than others of its site. It gets only channels that none of them can take.
	Shunned bool
	// Heard is false for a node that has not reported since the member started. It may be down, or run an earlier release.
	Heard bool
	// Outlasted says that it went on running while the member restarted. The two did not start together, as after a power cut.
	Outlasted bool
	// Silent is the time since its last report, or else since the member first saw it in the plan.
	Silent time.Duration
	// Troubled is for how long every report has had a Trouble.
	Troubled time.Duration
	// Steady is for how long it has reported with no trouble, silence or restart. The node vouches for the time before the member started.
	Steady time.Duration
}

// Well reports whether the node is in touch and able to work.
func (h Health) Well() bool { return h.Heard && h.Silent < SilentAfter && h.Trouble == "" }

// Unfit reports whether the node is known not to be. One that the member has had no time to hear is neither.
func (h Health) Unfit() bool { return h.Silent >= SilentAfter || h.Trouble != "" }

// Outpaces reports whether another node is slow, and this one much quicker.
func (h Health) Outpaces(other Health) bool {
	return other.Slow && other.Stalled >= SlowShare && MuchQuicker*h.Stalled < other.Stalled
}

// Slowness describes a node that is slow.
func (h Health) Slowness(node string) string {
	return fmt.Sprintf("%s is short of processor time: its work waits %.0f%% of the time", node, 100*h.Stalled)
}

// Table has the last report of each node of the plan. The zero Table has no nodes.
type Table struct {
	ticked  time.Time
	running time.Duration
	rows    map[string]*row
}

// row has its times by Table.running.
type row struct {
	report      Report
	heard       bool
	outlasted   bool
	heardAt     time.Duration
	since       time.Duration // when its present trouble or steadiness began
	slowFor     int           // in reports; it falls again with each that is not slow
	slow        bool          // from when slowFor reaches slowReports until it is 0
	lastStalled float64
	shunned     bool
}

// Tick advances the table's time. Call it several times in each ReportEvery.
func (t *Table) Tick(now time.Time) {
	if !t.ticked.IsZero() {
		t.running += min(max(now.Sub(t.ticked), 0), longestTick)
	}
	t.ticked = now
}

// SetNodes says which nodes the plan has.
func (t *Table) SetNodes(names []string) {
	rows := make(map[string]*row, len(names))
	for _, name := range names {
		rows[name] = t.rows[name]
		if rows[name] == nil {
			rows[name] = &row{heardAt: t.running}
		}
	}
	t.rows = rows
}

// Hear takes a node's report. It ignores a node that the plan lacks.
func (t *Table) Hear(node string, report Report) {
	r := t.rows[node]
	if r == nil {
		return
	}
	unbroken := r.heard && r.report.Boot == report.Boot && t.running-r.heardAt < SilentAfter
	troubled, wasTroubled := report.Trouble != "", r.report.Trouble != ""
	if troubled != wasTroubled || !troubled && !unbroken {
		r.since = t.running
	}
	if !r.heard && !troubled && t.running-r.heardAt < FailedAfter { // any later, it may have been cut off
		r.since -= report.WellFor
	}
	r.outlasted = !r.heard && report.Known || r.outlasted && unbroken
	report.Busy = r.report.Busy + (report.Busy-r.report.Busy)/Smoothing
	r.lastStalled = report.Stalled
	report.Stalled = r.report.Stalled + (report.Stalled-r.report.Stalled)/QuickSmoothing
	report.Locked = r.report.Locked + (report.Locked-r.report.Locked)/QuickSmoothing
	r.report, r.heard, r.heardAt = report, true, t.running
	if report.Stalled >= SlowShare {
		r.slowFor = min(r.slowFor+1, slowReports)
	} else {
		r.slowFor = max(r.slowFor-1, 0)
	}
	r.slow = r.slowFor == slowReports || r.slow && r.slowFor > 0
}

// Shun sets a node's Health.Shunned.
func (t *Table) Shun(node string, shunned bool) {
	if r := t.rows[node]; r != nil {
		r.shunned = shunned
	}
}

// Quickest returns the Health of the least stalled of some nodes that is well. If none is, it outpaces nobody.
func (t *Table) Quickest(nodes []string) Health {
	quickest := Health{Report: Report{Stalled: 1}}
	for _, node := range nodes {
		if h := t.Health(node); h.Well() && h.Stalled < quickest.Stalled {
			quickest = h
		}
	}
	return quickest
}

// SlowNodes returns the Stalled of each node that is slow and in touch.
func (t *Table) SlowNodes() map[string]float64 {
	slow := map[string]float64{}
	for name, r := range t.rows {
		if r.slow && t.running-r.heardAt < SilentAfter {
			slow[name] = r.report.Stalled
		}
	}
	return slow
}

// Health describes a node. It is zero for one that the plan lacks.
func (t *Table) Health(node string) Health {
	r := t.rows[node]
	if r == nil {
		return Health{}
	}
	h := Health{Report: r.report, Slow: r.slow, LastStalled: r.lastStalled, Shunned: r.shunned, Heard: r.heard, Outlasted: r.outlasted, Silent: t.running - r.heardAt}
	switch {
	case h.Well():
		h.Steady = t.running - r.since
	case h.Trouble != "":
		h.Troubled = t.running - r.since
	}
	return h
}
