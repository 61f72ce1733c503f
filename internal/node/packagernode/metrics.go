package packagernode

import (
	"bytes"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/common/expfmt"

	"lockstep/internal/base/monitor"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// metrics is the page at /metrics. No label names a viewer, and only a few series name a channel.
type metrics struct {
	node      *node
	registry  *prometheus.Registry
	lag       prometheus.Histogram
	oversized *oversized
}

func newMetrics(n *node) *metrics {
	m := &metrics{
		oversized: newOversized(n.log),
		node:      n, registry: prometheus.NewRegistry(),
		lag: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "lockstep_packager_lag_seconds", Help: "From a slot's end to its listing here, by this host's clock.",
			Buckets: []float64{.1, .2, .3, .4, .5, .75, 1, 2, 4, 6, 10, 30},
		}),
	}
	m.registry.MustRegister(m, m.lag, m.oversized.count, n.archive, monitor.Machine, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// published counts a slot that has just been listed.
func (m *metrics) published(ch *config.Channel, row outcome.Row) {
	m.lag.Observe(time.Since(ch.Start(row.To)).Seconds())
	m.oversized.check(ch, row)
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

func (m *metrics) page() []byte {
	families, _ := m.registry.Gather() // it returns all that it could gather
	var page bytes.Buffer
	for _, family := range families {
		_, _ = expfmt.MetricFamilyToText(&page, family) // a bytes.Buffer cannot fail
	}
	return page.Bytes()
}

// Describe implements prometheus.Collector. The stores come and go, so it promises no fixed set.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	s := monitor.SamplesOf("packager", out)
	s.Node(m.node.config.Refusal() != nil, m.node.creds.Expires())
	file := m.node.config.Standing()
	s.File(file.Number, file.Confirmed)
	m.collectChannels(s)
	m.collectViewers(s)
}

func (m *metrics) collectChannels(s monitor.Samples) {
	n := m.node
	status := n.checkWrapping(n.follower.status())
	troubles := monitor.Troubles{"stalled": n.origin.Stalled()}
	var still time.Duration
	for _, ch := range status.Channels {
		troubles.Note("wrapping_key", ch.Name, ch.Wrapping != "")
		troubles.Note("halted", ch.Name, ch.Halted)
		troubles.Note("mismatched", ch.Name, len(ch.Mismatched) > 0)
		troubles.Note("gaps", ch.Name, ch.Gaps > 0)
		if !ch.Ended {
			still = max(still, ch.Still)
		}
	}
	s.Troubles(troubles)
	s.Gauge("channels", "Channels whose home it is.", float64(len(status.Channels)))
	s.Gauge("guest_channels", "Other channels that it follows for its viewers.", float64(status.Visiting))
	s.Gauge("bypassing_channels", "Those of them whose homes do not deliver.", float64(status.Bypassing))
	s.Gauge("stalled_channels", "Channels on air whose live edge has stopped.", troubles.Count("stalled"))
	s.Gauge("halted_channels", "Channels halted because a slot had two outcomes.", troubles.Count("halted"))
	s.Gauge("wrapping_key_wrong_channels", "Protected channels for which this host's wrapping key is missing or wrong.", troubles.Count("wrapping_key"))
	s.Gauge("mismatched_channels", "Channels that some store configures differently.", troubles.Count("mismatched"))
	s.Gauge("gapped_channels", "Channels with a gap in the live window.", troubles.Count("gaps"))
	s.Gauge("edge_still_seconds", "The longest that a live edge has not moved.", still.Seconds())
	s.Counter("gap_slots_total", "Slots with a gap on any track, live or behind the window.", status.GapSlots)
	s.Counter("questions_total", "Freshness questions asked.", status.Questions)
	s.Counter("refused_messages_total", "Messages from stores that were refused.", n.follower.refused.Load())
	for _, store := range status.Stores {
		s.Gauge("store_up", "1 if the store is being heard.", monitor.One(store.Live), "store", store.Name, "site", store.Site)
		s.Gauge("store_round_trip_seconds", "Round trip to the store.", store.RoundTrip.Seconds(), "store", store.Name, "site", store.Site)
	}
}

func (m *metrics) collectViewers(s monitor.Samples) {
	web, origin, reader := &m.node.viewers.Stats, &m.node.origin.Stats, &m.node.reader.Stats
	s.Gauge("connections", "Viewers' open connections.", float64(web.Connections.Load()))
	s.Gauge("connection_limit", "The most connections that viewers may open.", float64(m.node.viewers.Limits.Connections))
	s.Gauge("viewer_certificate_expiry_timestamp_seconds", "When viewer_cert stops being valid.", float64(m.node.viewerCertificateEnd().Unix()))
	s.Counter("refused_connections_total", "Connections over the limit.", web.Refused.Load())
	for class := 2; class < len(web.Responses); class++ {
		s.Counter("responses_total", "Responses to viewers.", web.Responses[class].Load(), "code", strconv.Itoa(class)+"xx")
	}
	if access := m.node.viewers.Access; access != nil {
		s.Counter("unlogged_responses_total", "Responses that the access log lacks, because its disk was slow or failed.", access.Lost.Load())
	}
	s.Counter("sent_bytes_total", "Bytes of bodies for viewers.", web.Bytes.Load())
	s.Gauge("strained", "1 while it is short of processors, and holds back rewinds and recording.", monitor.One(m.node.follower.overloaded()))
	s.Gauge("held_requests", "Requests waiting for a slot or for freshness.", float64(origin.Held.Load()))
	s.Counter("unconfirmed_requests_total", "Requests refused because freshness could not be confirmed.", origin.Stale.Load())
	s.Counter("shed_requests_total", "Requests refused under load.", origin.Shed.Load())
	s.Counter("rendered_manifests_total", "Manifests rendered.", origin.Rendered.Load())
	s.Gauge("cache_bytes", "Segments kept in memory.", float64(m.node.reader.Used()))
	s.Counter("fetched_segments_total", "Segments fetched.", reader.FromStores.Load(), "from", "store")
	s.Counter("fetched_segments_total", "Segments fetched.", reader.FromArchive.Load(), "from", "archive")
	s.Counter("fetched_segments_total", "Segments fetched.", reader.FromOwners.Load(), "from", "home")
	s.Counter("fetched_segments_total", "Segments fetched.", reader.FromKeeper.Load(), "from", "spool")
	s.Counter("encrypted_segments_total", "Segments and parts that this packager has encrypted.", reader.Encrypted.Load())
	s.Gauge("spool_bytes", "Segments kept on disk for the archive.", float64(m.node.spool.Used()))
	s.Counter("unspooled_segments_total", "Segments that the disk did not take, and so are fetched twice.", m.node.spool.Skipped.Load())
	s.Counter("fetched_bytes_total", "Bytes of segments fetched from stores.", reader.Bytes.Load())
	s.Counter("hedged_fetches_total", "Times a second store was asked because one was slow.", reader.Hedged.Load())
	s.Counter("corrupt_fetches_total", "Copies that did not match their digest.", reader.Corrupt.Load())
	s.Counter("failed_segment_requests_total", "Requests for a listed segment that nobody delivered.", reader.Failed.Load())
}
