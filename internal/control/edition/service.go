package edition

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"lockstep/internal/control/takedown"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	reportWithin = 3 * time.Second
	fileWithin   = 30 * time.Second

	maxRemovedBytes = 8 << 20 // more than the longest list takes
)

// routes answers under config.ServicePath. Any node of the cluster may read; only an operator or an admin may change.
func (k *keeper) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+config.ServicePath+"report", k.serveReport)
	mux.Handle("GET "+config.ServicePath+"file", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s, _ := k.current()
		mtls.Reply(w, s.InUse.shownTo(pki.Peer(r)))
	}))
	mux.Handle("PUT "+config.ServicePath+"file", pki.Allow(http.HandlerFunc(k.serveOffer), pki.Operator))
	mux.Handle("POST "+config.ServicePath+"removed", pki.Allow(http.HandlerFunc(k.serveRemoved), pki.Admin))
	mux.Handle("POST "+config.ServicePath+"vouch", pki.Allow(http.HandlerFunc(k.serveVouch), pki.Admin))
	if k.takedowns != nil {
		mux.Handle("GET "+takedown.BookPath, k.takedowns)
	}
	return mux
}

func (k *keeper) serveReport(w http.ResponseWriter, r *http.Request) {
	if number, err := strconv.ParseUint(r.URL.Query().Get("number"), 10, 40); err == nil {
		k.noteFollowed(number)
	}
	if era, err := strconv.ParseUint(r.URL.Query().Get("era"), 10, 40); err == nil {
		k.noteEra(Era(era))
	}
	k.mu.Lock()
	report := k.state.Report()
	if peer, text := pki.Peer(r), r.URL.Query().Get("using"); peer.Role.IsUser() {
		report.Followers = recent(k.followers)
	} else if len(text) == len(report.InUse.Text) {
		k.followers[peer.Name] = lately[string]{text, time.Now()}
	}
	k.mu.Unlock()
	if k.takedowns != nil {
		report.Takedowns = k.takedowns.Digest()
	}
	mtls.Reply(w, report)
}

func (k *keeper) noteFollowed(number uint64) {
	if s, _ := k.current(); number > max(s.Seen, s.InUse.Number) {
		_ = k.change(func(s *State, _ Reports) error {
			s.Seen = max(s.Seen, number)
			return nil
		})
	}
}

func (k *keeper) noteEra(era Era) {
	if s, _ := k.current(); era > max(s.SeenEra, s.era()) {
		_ = k.change(func(s *State, _ Reports) error {
			s.SeenEra = max(s.SeenEra, era)
			return nil
		})
	}
}

func (k *keeper) serveOffer(w http.ResponseWriter, r *http.Request) {
	f, err := k.readOffer(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	status := http.StatusConflict
	err = k.change(func(s *State, _ Reports) error {
		if err := MayOffer(pki.Peer(r), s.InUse.cluster, f.cluster, time.Now()); err != nil {
			status = http.StatusForbidden
			return err
		}
		return k.accept(s, f, time.Now())
	})
	if err != nil {
		http.Error(w, err.Error(), status)
		return
	}
	s, _ := k.current()
	mtls.Reply(w, s.Report())
}

func (k *keeper) serveRemoved(w http.ResponseWriter, r *http.Request) {
	var removed []config.Removal
	if err := json.NewDecoder(io.LimitReader(r.Body, maxRemovedBytes)).Decode(&removed); err != nil {
		http.Error(w, "expected a list of removed channels: "+err.Error(), http.StatusBadRequest)
		return
	}
	_ = k.change(func(s *State, _ Reports) error {
		s.RecallRemovals(removed, time.Now())
		return nil
	})
	s, _ := k.current()
	mtls.Reply(w, s.Report())
}

func (k *keeper) serveVouch(w http.ResponseWriter, _ *http.Request) {
	_ = k.change(func(s *State, _ Reports) error {
		s.Vouch(time.Now())
		return nil
	})
	s, _ := k.current()
	mtls.Reply(w, s.Report())
}

func (k *keeper) readOffer(r *http.Request) (*File, error) {
	number, err := strconv.ParseUint(r.URL.Query().Get("number"), 10, 48)
	if err != nil {
		return nil, fmt.Errorf("expected ?number=N, above that of the file in use: %w", err)
	}
	content, err := io.ReadAll(io.LimitReader(r.Body, config.MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	return Read(content, k.dir(), number)
}

// Client asks one store or packager about its cluster file.
type Client struct {
	Name string
	url  string
	http *http.Client
}

// Credentials is how the asker proves who it is.
type Credentials interface {
	Client(peer string) *http.Client
}

// NewClient returns a Client for the named node.
func NewClient(creds Credentials, name, address string) Client {
	return Client{name, "https://" + address + config.ServicePath, creds.Client(name)}
}

// Report asks what the node has.
func (c Client) Report(ctx context.Context) (Report, error) { return c.report(ctx, "", 0, 0) }

func (c Client) report(ctx context.Context, using string, number uint64, era Era) (r Report, err error) {
	err = c.call(ctx, reportWithin, http.MethodGet, fmt.Sprint("report?using=", using, "&number=", number, "&era=", era), nil, &r)
	return r, err
}

// File fetches the file that the node has in use. Its relative paths start from dir.
func (c Client) File(ctx context.Context, dir string) (*File, error) {
	var f File
	if err := c.call(ctx, fileWithin, http.MethodGet, "file", nil, &f); err != nil {
		return nil, err
	}
	return f.reread(dir)
}

// Offer hands the node a file, and returns why it was not accepted. It needs an operator's credential.
func (c Client) Offer(ctx context.Context, f *File) error {
	text, err := f.Content.Text()
	if err != nil {
		return err
	}
	return c.call(ctx, config.MinNotice+f.ReadingTime(), http.MethodPut, fmt.Sprint("file?number=", f.Number), text, new(Report))
}

// RecallRemovals hands a store the removed channels that the archives list. It needs an operator's credential.
func (c Client) RecallRemovals(ctx context.Context, removed []config.Removal) error {
	body, err := json.Marshal(removed)
	if err != nil {
		return err
	}
	return c.call(ctx, reportWithin, http.MethodPost, "removed", body, new(Report))
}

// Vouch tells a store that is to be recovered that its file stands. It needs an operator's credential.
func (c Client) Vouch(ctx context.Context) error {
	return c.call(ctx, reportWithin, http.MethodPost, "vouch", nil, new(Report))
}

func (c Client) call(ctx context.Context, within time.Duration, method, path string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return mtls.Call(ctx, c.http, method, c.url+path, body, answer)
}
