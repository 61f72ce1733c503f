package monitor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Samples takes the values of one scrape. Labels alternate between names and values.
type Samples struct {
	out    chan<- prometheus.Metric
	prefix string
}

// SamplesOf returns Samples whose names start with lockstep_ and the name of a part, such as "store".
func SamplesOf(part string, out chan<- prometheus.Metric) Samples {
	return Samples{out, "lockstep_" + part + "_"}
}

// Gauge reports a level.
func (s Samples) Gauge(name, help string, value float64, labels ...string) {
	s.send(prometheus.GaugeValue, name, help, value, labels)
}

// Counter reports a total.
func (s Samples) Counter(name, help string, value int64, labels ...string) {
	s.send(prometheus.CounterValue, name, help, float64(value), labels)
}

// Node reports what stores and packagers have in common, under the same names.
func (s Samples) Node(configRefused bool, certificateExpires time.Time) {
	s.prefix = "lockstep_"
	s.Gauge("build_info", "1, with the release that this node runs.", 1, "version", Version())
	s.Gauge("config_refused", "1 while the cluster file on disk is one that this node has refused.", One(configRefused))
	s.Gauge("certificate_expiry_timestamp_seconds", "When this node's certificate stops being valid.", float64(certificateExpires.Unix()))
}

// File reports how a node's cluster file stands with the rest of the cluster.
func (s Samples) File(edition uint64, confirmed bool) {
	s.prefix = "lockstep_config_"
	s.Gauge("edition", "A number that grows with each change to the node's share of the plan.", float64(edition))
	s.Gauge("confirmed", "1 while a control member with a quorum has nothing newer. Without that, no recording is deleted.", One(confirmed))
}

func (s Samples) send(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constant := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		constant[labels[i]] = labels[i+1]
	}
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc(s.prefix+name, help, nil, constant), kind, value)
}

// One is 1 if its argument holds, and else 0.
func One(is bool) float64 {
	if is {
		return 1
	}
	return 0
}
