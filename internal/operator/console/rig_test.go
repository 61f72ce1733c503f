package console

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// rig is a console with real credentials, and a stand-in for the control API. Its nodes are silent unless a test gives them words.
type rig struct {
	testing.TB
	*Console
	cluster *config.Cluster
	calls   chan string    // that reached the API, each with its caller's name
	says    map[string]any // by node
}

// How a rig's console is served.
const (
	forRoom  = "to a control room"
	forOne   = "on loopback"
	underUp  = "by lockstep up"
	testHost = "127.0.0.1:8443"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t testing.TB, served string) *rig {
	return newRigOf(t, served, local.Size{Encoders: 1, Stores: 1, Packagers: 1, Groups: 1}, 2)
}

func newRigOf(t testing.TB, served string, size local.Size, channels int) *rig {
	cluster, err := local.Generate(local.Plan{Layout: local.Loopback(size), Dir: t.TempDir(), Port: 20000, Channels: channels, BitrateScale: 0.01, Start: time.Now().Add(-time.Hour)})
	must(t, err)
	cluster.Place()
	r := &rig{TB: t, cluster: cluster, calls: make(chan string, 100), says: map[string]any{}}
	must(t, pki.Issue(cluster.Credentials, cluster))
	for name, role := range map[string]pki.Role{"console": pki.Reader, "wall": pki.Reader, "maria": pki.Operator} {
		must(t, pki.IssueUser(cluster.Credentials, cluster, name, role))
	}
	r.serveAPI(&cluster.Sites[0].Stores[0])

	options := Options{Config: config.Fixed(cluster), Credentials: r.load(pki.OperatorName)}
	switch served {
	case forRoom:
		options.Credentials, options.TLS = r.load("console"), r.certificateFor127()
	case underUp:
		options.Sites = new(sites)
	}
	r.Console, err = New(options)
	must(t, err)
	r.nodes = func(name string) *http.Client { return &http.Client{Transport: node{r.says[name]}} }
	return r
}

func (r *rig) load(name string) *pki.Credentials {
	creds, err := pki.Load(r.cluster.Credentials, name)
	must(r, err)
	return creds
}

func (r *rig) certificateFor127() *tls.Config {
	file := pki.NodeFile(r.cluster.Credentials, "source")
	settings, err := pki.PublicTLS(r.Context(), file, file, time.Hour, nil)
	must(r, err)
	return settings
}

// serveAPI stands in for the member that clients try first.
func (r *rig) serveAPI(member *config.Store) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		words := fmt.Sprintln(pki.Peer(request).Name, request.Method, request.RequestURI, string(body), request.Header.Get("If-Match"), request.Header.Get("Idempotency-Key"))
		r.calls <- strings.Join(strings.Fields(words), " ")
		if strings.Contains(request.URL.Path, "refused") {
			http.Error(w, `{"error": "<b>it is too late</b>"}`, http.StatusUnprocessableEntity)
			return
		}
		w.Header().Set("ETag", `"7"`)
		fmt.Fprint(w, `{"feed": {"input": "srt://truck:9000?passphrase=opensesame"}}`)
	}))
	server.Listener = tls.NewListener(server.Listener, r.load(member.Name).ServerTLS())
	server.Start()
	r.Cleanup(server.Close)
	member.Address = server.Listener.Addr().String()
}

// node answers every question alike, or not at all.
type node struct{ says any }

func (n node) RoundTrip(*http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	switch says := n.says.(type) {
	case nil:
		return nil, errors.New("connection refused")
	case []byte:
		answer.Body.Write(says)
	default:
		reply(answer, says)
	}
	return answer.Result(), nil
}

type sites struct {
	stopped, killed, started []string
	failure                  error
}

func (s *sites) Stopped(string) []string { return append([]string{}, s.stopped...) }
func (s *sites) Kill(site string)        { s.killed = append(s.killed, site) }
func (s *sites) Start(nodes []string) error {
	s.started = append(s.started, nodes...)
	return s.failure
}

// send takes a method and a path inside the console, a body, and headers' names and values.
func (r *rig) send(call, body string, headers ...string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(call, " ")
	if r.secret != "" {
		path = "/" + r.secret + path
	}
	request := httptest.NewRequest(method, "http://"+testHost+path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
		if headers[i] == "Host" {
			request.Host = headers[i+1]
		}
	}
	w := httptest.NewRecorder()
	r.ServeHTTP(w, request)
	return w
}

// expect is send, and fails unless the answer has a status and some words.
func (r *rig) expect(status int, words, call, body string, headers ...string) *httptest.ResponseRecorder {
	r.Helper()
	w := r.send(call, body, headers...)
	if w.Code != status || !strings.Contains(w.Body.String(), words) {
		r.Errorf("%s %q answers %d %.300s, and should answer %d with %q", call, headers, w.Code, w.Body, status, words)
	}
	return w
}

func (r *rig) credential(name string) string {
	text, err := os.ReadFile(pki.NodeFile(r.cluster.Credentials, name))
	must(r, err)
	return string(text)
}

// as signs a user in, and returns the header for their requests.
func (r *rig) as(name string) []string {
	var answer struct{ Token string }
	must(r, json.Unmarshal(r.expect(200, "", "POST /api/session", r.credential(name)).Body.Bytes(), &answer))
	return []string{"Authorization", "Bearer " + answer.Token}
}

func (r *rig) view(query string) (v view) {
	must(r, json.Unmarshal(r.expect(200, "", "GET /api/report?"+query, "").Body.Bytes(), &v))
	return v
}

func (r *rig) expectNoCall() {
	r.Helper()
	if len(r.calls) > 0 {
		r.Errorf("the API got %q", <-r.calls)
	}
}
