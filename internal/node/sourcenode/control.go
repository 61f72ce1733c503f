package sourcenode

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lockstep/internal/base/monitor"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const maxFaultBytes = 1 << 20

func (n *node) routes(log *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /faults", servePost(n, n.inject, func(f source.Fault) {
		log.Info("started a fault", "action", f.Action, "sites", f.Sites, "channels", len(f.Channels), "for", f.For, "by", f.By)
	}))
	mux.HandleFunc("POST /cues", servePost(n, n.core.Cue, func(c source.Cue) {
		log.Info("signalling a break", "channel", c.Channel, "in", c.In, "duration", c.Duration)
	}))
	registry := prometheus.NewRegistry()
	registry.MustRegister(monitor.Machine, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	all := http.NewServeMux()
	all.Handle("/", pki.Allow(mux, pki.Operator))
	all.Handle("GET /record", pki.Allow(http.HandlerFunc(n.serveRecord), pki.Operator, pki.Source)) // one shard asks the others
	return all
}

// servePost hands the core a request, and answers with what it makes of it.
func servePost[Request, Answer any](n *node, take func(Request, time.Time) (Answer, error), taken func(Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		var answer Answer
		body := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxFaultBytes))
		body.DisallowUnknownFields()
		err := body.Decode(&request)
		if err == nil && n.shards.Own.Of > 1 {
			err = errors.New("a source that runs in shards takes no faults or cues")
		}
		if err == nil {
			n.do(func(now time.Time) { answer, err = take(request, now) })
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		taken(request)
		mtls.Reply(w, answer)
	}
}

func (n *node) serveRecord(w http.ResponseWriter, r *http.Request) {
	var since time.Time
	if text := r.URL.Query().Get("since"); text != "" {
		if err := since.UnmarshalText([]byte(text)); err != nil {
			http.Error(w, "since must be an RFC 3339 time: "+err.Error(), http.StatusBadRequest)
			return
		}
	}
	var record source.Record
	n.do(func(time.Time) { record = n.core.Record(since) })
	record.Now = time.Now()
	for _, address := range n.shards.Others {
		other, err := source.Client{HTTP: n.client, Address: address}.Record(r.Context(), since)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		record.Join(other)
	}
	mtls.Reply(w, record)
}
