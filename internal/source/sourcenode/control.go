package sourcenode

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"lockstep/internal/mtls"
	"lockstep/internal/pki"
	"lockstep/internal/source"
)

const maxFaultBytes = 1 << 20

func (n *node) routes(log *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /faults", func(w http.ResponseWriter, r *http.Request) { n.serveFault(w, r, log) })
	mux.HandleFunc("GET /record", n.serveRecord)
	return pki.Allow(mux, pki.Operator)
}

func (n *node) serveFault(w http.ResponseWriter, r *http.Request, log *slog.Logger) {
	var f source.Fault
	var applied source.Applied
	body := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxFaultBytes))
	body.DisallowUnknownFields()
	err := body.Decode(&f)
	if err == nil {
		n.do(func(now time.Time) { applied, err = n.core.Inject(f, now) })
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	log.Info("started a fault", "action", f.Action, "sites", f.Sites, "channels", len(f.Channels), "for", f.For, "by", f.By)
	mtls.Reply(w, applied)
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
	mtls.Reply(w, record)
}
