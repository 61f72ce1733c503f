package raftlog

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/transport/mtls"
)

const (
	// Prefix begins the paths of Handler, which only stores may use.
	Prefix   = "/control/member/"
	raftPath = Prefix + "raft"
	// ExchangePath is where members exchange their reports.
	ExchangePath = Prefix + "exchange"
	entriesPath  = Prefix + "entries"
	proposePath  = Prefix + "propose"
	probePath    = Prefix + "probe"
	imagePath    = Prefix + "image"

	// A request at entriesPath with awaitParameter gets appliedAnswer if the leader soon applies the entry. Earlier releases never say that.
	awaitParameter, appliedAnswer = "await", "applied"

	maxReport = 64 << 10
	maxReason = 1 << 10
	// MaxImage is the size of the largest image that a recovery takes. It is compressed.
	MaxImage = 1 << 30
)

// Handler answers the other members. Its host must check that the caller is a store.
func (m *Member) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+raftPath, m.serveRaft)
	mux.HandleFunc("POST "+ExchangePath, m.serveExchange)
	mux.HandleFunc("POST "+entriesPath, m.serveEntry)
	mux.HandleFunc("POST "+proposePath, m.serveProposal)
	mux.HandleFunc("POST "+probePath, m.serveProbe)
	mux.HandleFunc("GET "+imagePath, m.ServeImage)
	return mux
}

func (m *Member) serveRaft(w http.ResponseWriter, r *http.Request) {
	c := m.running()
	if c == nil {
		http.Error(w, "this store takes no part in the control log for now", http.StatusServiceUnavailable)
		return
	}
	c.stream.ServeHTTP(w, r)
}

// reply answers one member's report with another's.
type reply struct {
	membership.Report
	Forked bool `json:"forked,omitempty"` // the asker has applied a revision that differs from the answerer's
}

func (m *Member) serveExchange(w http.ResponseWriter, r *http.Request) {
	var other membership.Report
	if !Decode(w, r, maxReport, &other) {
		return
	}
	self, known := m.report()
	if !known { // to answer would be to say that the folder is lost
		http.Error(w, "this store's control log is not open", http.StatusServiceUnavailable)
		return
	}
	select {
	case m.heard <- other:
	default: // it will ask again
	}
	answer := reply{Report: self}
	m.View(func(h *chain.History) { answer.Forked = h.Relate(other.Applied) == chain.Forked })
	mtls.Reply(w, answer)
}

func (m *Member) exchange(ctx context.Context, store string, self membership.Report) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var answer reply
	err := CallJSON(ctx, m.client, store, ExchangePath, self, &answer)
	return answer, err
}

func (m *Member) serveEntry(w http.ResponseWriter, r *http.Request) {
	encoded, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxCommand))
	var entry command
	if err == nil {
		entry, err = decodeCommand(encoded) // one that no member could apply would stop them all
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	c := m.running()
	if c == nil || string(c.id) != r.URL.Query().Get("to") {
		http.Error(w, "this store does not run that member", http.StatusGone)
		return
	}
	applied, stop := m.replica.expect(entry.id)
	defer stop()
	err = m.lead(encoded)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if r.URL.Query().Has(awaitParameter) {
		select {
		case <-applied:
			_, _ = io.WriteString(w, appliedAnswer) // without it, the proposer makes a barrier
		case <-time.After(appliedWait):
		}
	}
}

// ServeImage answers with the member's whole state, for a recovery or for an archive to keep.
func (m *Member) ServeImage(w http.ResponseWriter, _ *http.Request) {
	var f *folder
	m.update(func() { f = m.folder })
	if f == nil {
		http.Error(w, errNoState.Error(), http.StatusServiceUnavailable)
		return
	}
	captured, err := f.image(m.replica)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	captured.head.Cluster = m.Cluster
	w.Header().Set("Content-Type", "application/zstd")
	if captured.write(w) != nil {
		panic(http.ErrAbortHandler) // so that half of it does not pass for the whole
	}
}

// NewClient returns an HTTP client for Call, which reaches nodes by their names.
func NewClient(dial func(ctx context.Context, node string) (net.Conn, error)) *http.Client {
	return &http.Client{Transport: stating{&http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			node, _, _ := net.SplitHostPort(address) // the transport has joined them
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			return dial(ctx, node)
		},
		MaxIdleConnsPerHost: batchEntries, MaxConnsPerHost: batchEntries, IdleConnTimeout: 30 * time.Second,
	}}}
}

// Call sends a request to a node, and returns the body of its answer. Any status but 200 is an error.
func Call(ctx context.Context, client *http.Client, method, node, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+node+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	err = expectStatus(response, http.StatusOK)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node, err)
	}
	return io.ReadAll(io.LimitReader(response.Body, MaxImage))
}

// CallJSON posts a value to a node, and decodes its answer.
func CallJSON(ctx context.Context, client *http.Client, node, path string, question, answer any) error {
	body, err := json.Marshal(question)
	if err != nil {
		return err
	}
	return mtls.Call(ctx, client, http.MethodPost, "http://"+node+path, body, answer)
}

func expectStatus(response *http.Response, status int) error {
	if response.StatusCode == status {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReason)) // the status says enough without it
	return fmt.Errorf("it answered %s: %s", response.Status, bytes.TrimSpace(reason))
}

// Decode reads a request's JSON body of at most limit bytes. If it cannot, it answers 400 and returns false.
func Decode(w http.ResponseWriter, r *http.Request, limit int64, into any) bool {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if err == nil {
		err = json.Unmarshal(body, into)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return err == nil
}
