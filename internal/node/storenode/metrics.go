package storenode

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lockstep/internal/base/monitor"
	"lockstep/internal/protocol/wire"
)

// metrics has no label that a channel or a request can add a value to.
type metrics struct {
	handler http.Handler

	uploads                     answers
	reads                       [wire.Priorities]answers
	ingested, served, scrubbed  prometheus.Counter
	votesWritten, votesFailures prometheus.Counter
	refusals                    *prometheus.CounterVec
	votesSync, turns            prometheus.Histogram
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
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), monitor.Machine, statusCollector{n})
	auto := promauto.With(prometheus.WrapRegistererWithPrefix("lockstep_store_", registry))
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
		scrubbed:      counter("scrubbed_bytes_total", "Bytes of copies read back to check them.").WithLabelValues(),
		votesWritten:  perLog("written_bytes_total", "Bytes written to disk.", func() int64 { return n.media.Stats().Written }),
		votesFailures: perLog("write_failures_total", "Writes that the disk failed.", func() int64 { return n.media.Stats().Failures }),
		votesSync: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "votes_sync_seconds", Help: "Time to make a write of the votes log durable.", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
		turns: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "turn_seconds", Help: "Time for which one piece of work held up all the store's votes.", Buckets: []float64{0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1},
		}),
	}
	m.refusals = counter("refusals_total", "Uploads, slots of streams and connections that were refused, by cause.", "cause")
	for _, cause := range refusalCauses {
		m.refusals.WithLabelValues(cause) // so that the first one is an increase
	}
	reads := counter("reads_total", "Reads of copies, by status code.", "priority", "code")
	for p := range wire.Priorities {
		m.reads[p] = newAnswers(reads.MustCurryWith(prometheus.Labels{"priority": p.String()}))
	}
	return m
}

// statusCollector turns one Status into metrics at each scrape.
type statusCollector struct{ *node }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	s, m := c.status(), monitor.SamplesOf("store", out)
	if s.Control != nil {
		s.Control.Collect(monitor.SamplesOf("control", out))
	}
	troubles := monitor.Troubles{}
	var open, unrepaired float64
	var offset time.Duration
	for _, ch := range s.Channels {
		troubles.Note("halted", ch.Name, ch.Halted != "")
		troubles.Note("mismatched", ch.Name, len(ch.Mismatched) > 0)
		troubles.Note("unfed", ch.Name, ch.Unfed)
		open += float64(ch.Open)
		unrepaired += float64(ch.Unrepaired)
		offset = max(offset, ch.SourceOffset.Abs())
	}
	sampleEncoders(m, s.Encoders, troubles)
	sampleMissingEncoders(m, c.lineup.Load(), s.Encoders, time.Now(), troubles)
	sampleAnchors(m, s.Channels, troubles)
	sampleKeys(m, s.Channels, troubles)
	c.sampleBlackouts(m, troubles)
	sampleEvidence(m, &s.Status, troubles)
	m.Troubles(troubles)
	m.Gauge("healthy", "1 if /healthz succeeds.", monitor.One(len(s.Problems) == 0))
	m.Gauge("voting", "1 if the store votes on every channel of its share.", monitor.One(s.Voting && !s.Abstains()))
	m.Gauge("forgot", "1 if the store lost its disk and waits for its peers to admit it.", monitor.One(s.LostState))
	m.Gauge("channels", "Channels of this store's share.", float64(len(s.Channels)))
	m.Gauge("channels_stalled", "Channels whose live edge has stopped.", float64(len(s.Stalled)))
	m.Gauge("channels_halted", "Channels halted because a slot had two outcomes.", troubles.Count("halted"))
	m.Gauge("channels_mismatched", "Channels that another node configures differently.", troubles.Count("mismatched"))
	m.Gauge("channels_unfed", "Channels for which this site's encoders deliver no complete copies.", troubles.Count("unfed"))
	m.Gauge("open_slots", "Undecided slots, summed over tracks.", open)
	m.Gauge("behind_seconds", "Age of the oldest live work that has lately waited for this store alone.", s.Behind.Seconds())
	m.Gauge("unrepaired_copies", "Decided segments that this store has yet to fetch.", unrepaired)
	m.Gauge("disk_used_bytes", "Size of the data folder.", float64(s.Disk.Used))
	m.Gauge("disk_free_bytes", "Room left, on the file system or under max_disk.", float64(s.Disk.Free))
	m.Gauge("disk_filling", "1 if the store is making room, by moving copies and giving up spare ones.", monitor.One(s.Disk.Filling))
	m.Gauge("channels_unarchived", "While the disk is under pressure, channels whose older media stays because too few archives hold it.", float64(len(s.Disk.Unarchived)))
	m.Gauge("suspect_copies", "Copies that cannot be read, and are not replaced yet.", float64(s.Disk.Suspects))
	m.Counter("moved_copies_total", "Copies moved out of media files that were mostly unused.", s.Disk.Moved)
	for held, copies := range s.Disk.GivenUp {
		m.Counter("given_up_copies_total", "Copies given up for room, by where else they were.", copies, "held", held)
	}
	m.Counter("lost_late_copies_total", "Late copies of gaps that were dropped before any archive had one.", s.Disk.Late.GivenUp)
	m.Gauge("disk_refusing", "1 if new copies are refused.", monitor.One(s.Disk.Refusal != ""))
	m.Gauge("connections", "Open connections from other nodes.", float64(c.listener.Open()))
	m.Node(s.ConfigRefusal != "", s.CertificateExpires)
	m.File(s.File.Number, s.File.Confirmed)
	m.Gauge("source_offset_max_seconds", "Largest distance between a source and this host's clock.", offset.Seconds())
	for _, p := range s.Peers {
		m.Gauge("peer_up", "1 if the peer is heard.", monitor.One(p.Live), "peer", p.Name, "role", p.Role)
	}

	const slots, copies = "Decided slots, counting each track.", "Copies from this site's encoders."
	m.Counter("slots_total", slots, s.Counters.Media, "outcome", "media")
	m.Counter("slots_total", slots, s.Counters.Gaps, "outcome", "gap")
	m.Counter("slots_total", slots, s.Counters.NoText, "outcome", "no_subtitles")
	m.Counter("copies_total", copies, s.Counters.Complete, "verdict", "complete")
	m.Counter("copies_total", copies, s.Counters.Short, "verdict", "short")
	m.Counter("flawed_copies_total", "Complete copies from this site's encoders that ranked last.", s.Counters.Flawed)
	m.Counter("contested_total", "Slots that left the straight path, which costs the least.", s.Counters.Contested)
	m.Counter("ballots_total", "Slots that needed a ballot above 0.", s.Counters.Ballots)
	m.Counter("fetches_total", "Fetches of a peer's copy.", s.Counters.Fetches)
	m.Counter("failed_fetches_total", "Fetches that failed.", s.Counters.FailedFetches)
	m.Counter("fetched_bytes_total", "Bytes of segments fetched from other sites.", s.Counters.FetchedBytes)
	m.Counter("corrupt_copies_total", "Copies that failed their check when read.", s.Counters.Corrupt)
	m.Counter("failed_deletes_total", "Attempts to delete a media file that failed.", c.media.Stats().FailedDeletes)
	m.Counter("link_sent_bytes_total", "Bytes of messages sent to peers and packagers.", int64(c.mesh.Stats().SentBytes))
}
