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

	"lockstep/internal/monitor"
	"lockstep/internal/packager"
	"lockstep/internal/timeline"
)

// metrics is the page at /metrics. No label names a channel or a viewer.
type metrics struct {
	node     *node
	registry *prometheus.Registry
	lag      prometheus.Histogram
	gaps     prometheus.Counter
	edges    map[string]timeline.Slot // guarded by the core's lock
}

func newMetrics(n *node) *metrics {
	m := &metrics{
		node: n, registry: prometheus.NewRegistry(), edges: map[string]timeline.Slot{},
		lag: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "lockstep_packager_lag_seconds", Help: "From a slot's end to its listing here, by this host's clock.",
			Buckets: []float64{.1, .2, .3, .4, .5, .75, 1, 2, 4, 6, 10, 30},
		}),
		gaps: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "lockstep_packager_gap_slots_total", Help: "Slots listed live with a gap on any track.",
		}),
	}
	m.registry.MustRegister(m, m.lag, m.gaps, n.archive, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// published counts the slots that a View lists for the first time. A channel's first View says how
// late this packager started, not how late the slots were, so it is left out.
func (m *metrics) published(view packager.View) {
	last, seen := m.edges[view.Channel.Name]
	if len(view.Rows) == 0 || seen && last == view.Edge {
		return
	}
	m.edges[view.Channel.Name] = view.Edge
	for i := len(view.Rows) - 1; seen && i >= 0 && view.Rows[i].From > last; i-- {
		m.lag.Observe(time.Since(view.Channel.Start(view.Rows[i].To)).Seconds())
		if view.Rows[i].HasGap() {
			m.gaps.Inc()
		}
	}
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
	m.collectChannels(s)
	m.collectViewers(s)
}

func (m *metrics) collectChannels(s monitor.Samples) {
	n := m.node
	status := n.follower.status()
	var halted, mismatched, gapped float64
	var still time.Duration
	for _, ch := range status.Channels {
		halted += monitor.One(ch.Halted)
		mismatched += monitor.One(len(ch.Mismatched) > 0)
		gapped += monitor.One(ch.Gaps > 0)
		if !ch.Ended {
			still = max(still, ch.Still)
		}
	}
	s.Gauge("channels", "Channels configured.", float64(len(status.Channels)))
	s.Gauge("stalled_channels", "Channels on air whose live edge has stopped.", float64(len(n.origin.Stalled())))
	s.Gauge("halted_channels", "Channels halted because a slot had two outcomes.", halted)
	s.Gauge("mismatched_channels", "Channels that some store configures differently.", mismatched)
	s.Gauge("gapped_channels", "Channels with a gap in the live window.", gapped)
	s.Gauge("edge_still_seconds", "The longest that a live edge has not moved.", still.Seconds())
	s.Counter("questions_total", "Freshness questions asked.", status.Questions)
	s.Counter("refused_messages_total", "Messages from stores that were refused.", n.follower.refused.Load())
	for _, store := range status.Stores {
		s.Gauge("store_up", "1 if the store is being heard.", monitor.One(store.Live), "store", store.Name, "site", store.Site)
		s.Gauge("store_round_trip_seconds", "Round trip to the store.", store.RoundTrip.Seconds(), "store", store.Name, "site", store.Site)
	}
}

func (m *metrics) collectViewers(s monitor.Samples) {
	web, origin, shelf := &m.node.viewers.Stats, &m.node.origin.Stats, &m.node.shelf.Stats
	s.Gauge("connections", "Viewers' open connections.", float64(web.Connections.Load()))
	s.Gauge("connection_limit", "The most connections that viewers may open.", float64(m.node.viewers.Limits.Connections))
	s.Counter("refused_connections_total", "Connections over the limit.", web.Refused.Load())
	for class := 2; class < len(web.Responses); class++ {
		s.Counter("responses_total", "Responses to viewers.", web.Responses[class].Load(), "code", strconv.Itoa(class)+"xx")
	}
	s.Counter("sent_bytes_total", "Bytes of bodies for viewers.", web.Bytes.Load())
	s.Gauge("held_requests", "Requests waiting for a slot or for freshness.", float64(origin.Held.Load()))
	s.Counter("unconfirmed_requests_total", "Requests refused because freshness could not be confirmed.", origin.Stale.Load())
	s.Counter("shed_requests_total", "Requests refused under load.", origin.Shed.Load())
	s.Counter("rendered_manifests_total", "Manifests rendered.", origin.Rendered.Load())
	s.Gauge("cache_bytes", "Segments kept in memory.", float64(m.node.shelf.Used()))
	s.Counter("fetched_segments_total", "Segments fetched.", shelf.FromStores.Load(), "from", "store")
	s.Counter("fetched_segments_total", "Segments fetched.", shelf.FromArchive.Load(), "from", "archive")
	s.Counter("fetched_bytes_total", "Bytes of segments fetched from stores.", shelf.Bytes.Load())
	s.Counter("hedged_fetches_total", "Times a second store was asked because one was slow.", shelf.Hedged.Load())
	s.Counter("corrupt_fetches_total", "Copies that did not match their digest.", shelf.Corrupt.Load())
	s.Counter("failed_segment_requests_total", "Requests for a listed segment that nobody delivered.", shelf.Failed.Load())
}
