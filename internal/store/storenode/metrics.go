package storenode

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const metricPrefix = "lockstep_store_"

// metrics has no label that a channel or a request can add a value to.
type metrics struct {
	handler http.Handler

	uploads                     answers
	reads                       [priorities]answers
	ingested, served            prometheus.Counter
	votesWritten, votesFailures prometheus.Counter
	votesSync                   prometheus.Histogram
}

// answers counts requests by status code.
type answers struct {
	ok     prometheus.Counter
	byCode *prometheus.CounterVec
}

func newAnswers(byCode *prometheus.CounterVec) answers {
	return answers{byCode.WithLabelValues("200"), byCode}
}

func (a answers) add(status int) {
	if status == http.StatusOK {
		a.ok.Inc()
	} else {
		a.byCode.WithLabelValues(strconv.Itoa(status)).Inc()
	}
}

func newMetrics(n *node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{n})
	auto := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return auto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	perLog := func(name, help string, media func() int64) (votes prometheus.Counter) {
		auto.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"log": "media"}}, func() float64 { return float64(media()) })
		return auto.NewCounter(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"log": "votes"}})
	}
	m := &metrics{
		handler:       promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}),
		uploads:       newAnswers(counter("uploads_total", "Uploads, by status code.", "code")),
		ingested:      counter("ingested_bytes_total", "Bytes of segments from this site's encoders.").WithLabelValues(),
		served:        counter("served_bytes_total", "Bytes of segments sent to packagers and peers.").WithLabelValues(),
		votesWritten:  perLog("written_bytes_total", "Bytes written to disk.", func() int64 { return n.media.Stats().Written }),
		votesFailures: perLog("write_failures_total", "Writes that the disk failed.", func() int64 { return n.media.Stats().Failures }),
		votesSync: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "votes_sync_seconds", Help: "Time to make a write of the votes log durable.", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
	reads := counter("reads_total", "Reads of copies, by status code.", "priority", "code")
	for p := range priorities {
		m.reads[p] = newAnswers(reads.MustCurryWith(prometheus.Labels{"priority": p.String()}))
	}
	return m
}

// statusCollector turns one Status into metrics at each scrape.
type statusCollector struct{ *node }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value int64) {
		emit(prometheus.GaugeValue, metricPrefix+name, help, float64(value), nil)
	}
	counter := func(name, help string, value int64, labels prometheus.Labels) {
		emit(prometheus.CounterValue, metricPrefix+name, help, float64(value), labels)
	}

	s := c.status()
	var halted, mismatched, unfed, open, unrepaired int64
	var offset time.Duration
	for _, ch := range s.Channels {
		halted += one(ch.Halted != "")
		mismatched += one(len(ch.Mismatched) > 0)
		unfed += one(ch.Unfed)
		open += ch.Open
		unrepaired += int64(ch.Unrepaired)
		offset = max(offset, ch.SourceOffset.Abs())
	}
	gauge("healthy", "1 if /healthz succeeds.", one(len(s.Problems) == 0))
	gauge("voting", "1 if the store votes on every channel of its share.", one(s.Voting))
	gauge("forgot", "1 if the store lost its disk and waits for its peers to admit it.", one(s.Forgot))
	gauge("channels", "Channels of this store's share.", int64(len(s.Channels)))
	gauge("channels_stalled", "Channels whose live edge has stopped.", int64(len(s.Stalled)))
	gauge("channels_halted", "Channels halted because a slot had two outcomes.", halted)
	gauge("channels_mismatched", "Channels that another node configures differently.", mismatched)
	gauge("channels_unfed", "Channels for which this site's encoders deliver no complete copies.", unfed)
	gauge("open_slots", "Undecided slots, summed over tracks.", open)
	gauge("unrepaired_copies", "Decided segments that this store has yet to fetch.", unrepaired)
	gauge("disk_used_bytes", "Size of the data folder.", s.Disk.Used)
	gauge("disk_free_bytes", "Room left, on the file system or under max_disk.", s.Disk.Free)
	gauge("disk_filling", "1 if archived segments are freed ahead of their retention.", one(s.Disk.Filling))
	gauge("disk_refusing", "1 if new copies are refused.", one(s.Disk.Refusal != ""))
	gauge("connections", "Open connections from other nodes.", c.listener.Open())
	emit(prometheus.GaugeValue, "lockstep_config_refused", "1 if the cluster file on disk is not the one in use.", float64(one(s.ConfigRefusal != "")), nil)
	emit(prometheus.GaugeValue, "lockstep_certificate_expiry_timestamp_seconds", "When this node's certificate ends.", float64(s.CertificateExpires.Unix()), nil)
	emit(prometheus.GaugeValue, metricPrefix+"source_offset_max_seconds", "Largest distance between a source and this host's clock.", offset.Seconds(), nil)
	for _, p := range s.Peers {
		emit(prometheus.GaugeValue, metricPrefix+"peer_up", "1 if the peer is heard.", float64(one(p.Live)), prometheus.Labels{"peer": p.Name, "role": p.Role})
	}

	const slots, copies = "Decided slots, counting each track.", "Copies from this site's encoders."
	counter("slots_total", slots, s.Counters.Media, prometheus.Labels{"outcome": "media"})
	counter("slots_total", slots, s.Counters.Gaps, prometheus.Labels{"outcome": "gap"})
	counter("copies_total", copies, s.Counters.Complete, prometheus.Labels{"verdict": "complete"})
	counter("copies_total", copies, s.Counters.Short, prometheus.Labels{"verdict": "short"})
	counter("ballots_total", "Slots that needed a ballot above 0.", s.Counters.Ballots, nil)
	counter("fetches_total", "Fetches of a peer's copy.", s.Counters.Fetches, nil)
	counter("failed_fetches_total", "Fetches that failed.", s.Counters.FailedFetches, nil)
	counter("fetched_bytes_total", "Bytes of segments fetched from other sites.", s.Counters.FetchedBytes, nil)
	counter("corrupt_copies_total", "Copies that failed their check when read.", s.Counters.Corrupt, nil)
	counter("failed_deletes_total", "Attempts to delete a media file that failed.", c.media.Stats().FailedDeletes, nil)
	counter("link_sent_bytes_total", "Bytes of messages sent to peers and packagers.", int64(c.mesh.Stats().SentBytes), nil)
}

func one(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
