package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// planText returns a cluster file with so many groups, whose first is the default one, and then more text.
func planText(groups int, more string) string {
	var text strings.Builder
	text.WriteString("source: {name: source, address: 'source:1'}\nsites:\n")
	label := func(g int) string { return strings.Replace(fmt.Sprint("g", g), "g0", "default", 1) }
	for _, site := range []string{"a", "b", "c"} {
		var stores, encoders []string
		for g := range groups {
			stores = append(stores, fmt.Sprintf("{name: %s-store-%d, group: %s, address: '%[1]s%[2]d:1', data: d}", site, g, label(g)))
			encoders = append(encoders, fmt.Sprintf("{name: %s-encoder-%d, group: %s, address: '%[1]s%[2]d:2'}", site, g, label(g)))
		}
		fmt.Fprintf(&text, "  - {name: %s, stores: [%s], encoders: [%s]}\n", site, strings.Join(stores, ", "), strings.Join(encoders, ", "))
	}
	text.WriteString("regions:\n")
	for _, region := range []string{"north", "south"} {
		var packagers []string
		for g := range groups {
			packagers = append(packagers, fmt.Sprintf("{name: %s-%d, group: %s, address: '%[1]s%[2]d:1', viewers: ':80', data: d}", region, g, label(g)))
		}
		fmt.Fprintf(&text, "  - {name: %s, archive: {dir: archive, retention: 24h}, packagers: [%s]}\n", region, strings.Join(packagers, ", "))
	}
	return text.String() + `ladders:
  hd:
    - {name: 720p, kind: video, rate: 25, bitrate: 3M, width: 1280, height: 720}
    - {name: audio, kind: audio, bitrate: 96k}
channels:
  - {name: news, ladder: hd, start: 2030-01-01T00:00:00Z}
` + more
}

// cluster is a log with members that apply it only when they must, so each is as far behind as a real one can be.
type cluster struct {
	testing.TB
	members []*member

	mu      sync.Mutex
	clock   time.Time
	entries []raftlog.Entry
	// beforeCommit, if set, is called before each proposal is committed, and may commit others.
	beforeCommit func()
	// lost, if set, says whether the next proposal commits, and has its proposer hear nothing.
	lost *bool
}

type member struct {
	*cluster
	*Server
	applying sync.Mutex
	results  map[uint64][]byte
}

func newCluster(t testing.TB, text string) *cluster {
	c := newBlankCluster(t)
	c.seed(text)
	return c
}

func newBlankCluster(t testing.TB) *cluster {
	c := &cluster{TB: t, clock: time.Date(2030, 6, 1, 18, 0, 0, 0, time.UTC)}
	for range 2 {
		m := &member{cluster: c, results: map[uint64][]byte{}}
		m.Server = New(state.New(), m, c.time)
		c.members = append(c.members, m)
	}
	return c
}

func (c *cluster) seed(text string) {
	seed, err := draft.Seed(c.split(text), "format", c.time())
	c.must(err)
	c.commit(seed)
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) split(text string) *document.File {
	c.Helper()
	file, _, err := document.Split([]byte(text), "/etc/lockstep")
	c.must(err)
	return file
}

func (c *cluster) time() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clock
}

func (c *cluster) wait(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock = c.clock.Add(d)
}

// in returns the time d from now, in quotes.
func (c *cluster) in(d time.Duration) string { return `"` + c.time().Add(d).Format(time.RFC3339) + `"` }

func (c *cluster) append(data []byte) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries = append(c.entries, raftlog.Entry{Revision: uint64(len(c.entries) + 1), Generation: 1, Time: c.clock, Data: data})
	return uint64(len(c.entries))
}

func (c *cluster) commit(change *state.Change) {
	c.Helper()
	result, _ := c.members[0].Propose(c.Context(), raftlog.Proposal{Data: change.Encode()})
	if state.Outcome(result.Data) != state.Done {
		c.Fatalf("the change is %s", result.Data)
	}
}

// plan returns the state with every entry applied.
func (c *cluster) plan() *state.State {
	c.members[0].catchUp()
	return c.members[0].state
}

func (m *member) catchUp() {
	m.applying.Lock()
	defer m.applying.Unlock()
	m.mu.Lock()
	entries := m.entries[m.state.Revision():]
	m.mu.Unlock()
	for _, entry := range entries {
		m.results[entry.Revision] = m.state.Apply(entry)
	}
}

func (m *member) Barrier(context.Context) error {
	if m.lost != nil {
		return raftlog.ErrNoQuorum
	}
	m.catchUp()
	return nil
}

func (m *member) Propose(_ context.Context, p raftlog.Proposal) (raftlog.Result, error) {
	if hook := m.beforeCommit; hook != nil {
		m.beforeCommit = nil
		hook()
	}
	if m.lost != nil {
		if *m.lost {
			m.append(p.Data)
		}
		return raftlog.Result{}, raftlog.ErrNoQuorum
	}
	revision := m.append(p.Data)
	m.catchUp()
	m.applying.Lock()
	defer m.applying.Unlock()
	return raftlog.Result{Revision: revision, Data: m.results[revision]}, nil
}

// recordedToNow has every region's archive reach the present.
func (c *cluster) recordedToNow() {
	var commands []catalog.Command
	for i, region := range []string{"north", "south"} {
		commands = append(commands, catalog.Command{Claim: &catalog.Claim{Region: region, Archive: uint64(i + 1)}},
			catalog.Command{Reach: &catalog.Reach{Region: region, Archive: uint64(i + 1), Reached: catalog.At(c.time())}})
	}
	c.commit(&state.Change{Catalog: commands})
}

// user is a caller at one member.
type user struct {
	*member
	name, unit string
}

func (c *cluster) admin() user    { return user{c.members[0], "root", "operator"} }
func (c *cluster) operator() user { return user{c.members[0], "maria", "limited-operator"} }
func (c *cluster) reader() user   { return user{c.members[0], "watcher", "reader"} }

// elsewhere returns the user at the second member.
func (u user) elsewhere() user { return user{u.members[1], u.name, u.unit} }

type answer struct {
	*httptest.ResponseRecorder
	keys document.Keys
}

func (a answer) etag() string { return a.Header().Get("ETag") }

// call makes a request such as "GET /v1/channels". headers are names and values in turn.
func (u user) call(request, body string, headers ...string) answer {
	method, path, _ := strings.Cut(request, " ")
	r := httptest.NewRequest(method, path, strings.NewReader(body))
	r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: u.name, OrganizationalUnit: []string{u.unit}}}}}
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	w := httptest.NewRecorder()
	u.ServeHTTP(w, r)
	return answer{w, document.Document(w.Body.String()).Keys()}
}

// expect is call for a request that must get a status.
func (u user) expect(status int, request, body string, headers ...string) answer {
	u.Helper()
	a := u.call(request, body, headers...)
	if a.Code != status {
		u.Fatalf("%s %.300s as %s: got %d %s, want %d", request, body, u.name, a.Code, a.Body, status)
	}
	return a
}

// refused is expect for an error that must name its cause, and change nothing.
func (u user) refused(status int, cause, request, body string, headers ...string) {
	u.Helper()
	before := len(u.plan().History("", "", 0))
	a := u.expect(status, request, body, headers...)
	if !strings.Contains(document.Text(a.keys["error"]), cause) {
		u.Errorf("%s %.300s: got %s, want %q", request, body, a.Body, cause)
	}
	if after := len(u.plan().History("", "", 0)); after != before {
		u.Errorf("%s %.300s was refused, and made %d events", request, body, after-before)
	}
}

// application returns the body that applies a file. base may be empty.
func (c *cluster) application(text, base string) string {
	c.Helper()
	a := draft.Application{File: c.split(text), Origin: OriginOf([]byte(text))}
	if base != "" {
		a.Base = c.split(base)
		a.BaseIsExport = IsExport([]byte(base), a.Base)
	}
	return string(document.Of(a))
}

func (c *cluster) expectKeys(channel, want string) {
	c.Helper()
	got := c.reader().expect(http.StatusOK, "GET /v1/channels/"+channel, "").keys
	for key, value := range document.Document(want).Keys() {
		if document.Of(got[key]) != document.Of(value) {
			c.Errorf("%s has %s %s, want %s", channel, key, document.Of(got[key]), document.Of(value))
		}
	}
}

// shareOf returns a node's whole share.
func (c *cluster) shareOf(node string) *state.Share {
	c.Helper()
	share := new(state.Share)
	c.must(share.Apply(c.plan().Changes(node, 0)))
	return share
}

func (c *cluster) snapshot(m *member) []byte {
	var b bytes.Buffer
	m.catchUp()
	c.must(m.state.Snapshot()(&b))
	return b.Bytes()
}
