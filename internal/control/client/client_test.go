package client

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/plan/config"
)

// scripted is a member that always gives one answer, or none if its status is 0.
type scripted struct {
	status int
	body   string
	keys   *[]string
}

func (s scripted) RoundTrip(r *http.Request) (*http.Response, error) {
	*s.keys = append(*s.keys, r.Header.Get("Idempotency-Key"))
	if s.status == 0 {
		return nil, errors.New("connection reset")
	}
	return &http.Response{StatusCode: s.status, Body: io.NopCloser(strings.NewReader(s.body))}, nil
}

func TestAChangeGoesOnToTheNextMemberUnderOneKey(t *testing.T) {
	const failure = `{"error": "why"}`
	outdated := scripted{status: 400, body: `{"error": "unknown field \"origin\""}`}
	for _, test := range []struct {
		members     []scripted
		asked, exit int
	}{
		{[]scripted{{}, {status: 503, body: failure}, {status: 404, body: "404 page not found"}, {status: 200, body: "{}"}, {}}, 4, 0},
		{[]scripted{{}, {status: 412, body: failure}, {}}, 2, ExitConflict},
		{[]scripted{outdated, {status: 200, body: "{}"}, {}}, 2, 0},
		{[]scripted{outdated, outdated}, 2, ExitMistake},
		{[]scripted{{}, outdated}, 2, ExitUnknown},
		{[]scripted{{status: 400, body: failure}, {}}, 1, ExitMistake},
		{[]scripted{{status: 409, body: failure}, {}}, 1, ExitConflict},
		{[]scripted{{status: 422, body: failure}, {}}, 1, ExitMistake},
		{[]scripted{{status: 403, body: failure}, {}}, 1, ExitForbidden},
		{[]scripted{{status: 404, body: failure}, {}}, 1, ExitNotFound},
		{[]scripted{{}, {status: 503, body: failure}}, 2, ExitUnknown},
	} {
		var keys []string
		var members []Member
		for _, s := range test.members {
			s.keys = &keys
			members = append(members, Member{URL: "https://member", HTTP: &http.Client{Transport: s}})
		}
		_, err := New(members...).Do(t.Context(), Request{Method: http.MethodPatch, Path: "channels/x"}, new(any))
		exit := 0
		if refusal, ok := errors.AsType[*Error](err); ok {
			exit = refusal.ExitCode()
		}
		if exit != test.exit || len(keys) != test.asked || keys[0] == "" || keys[0] != keys[len(keys)-1] {
			t.Errorf("%v: got %v, which exits with %d, after the keys %q", test.members, err, exit, keys)
		}
	}
}

// slow is a member whose handshake takes this long.
type slow time.Duration

func (s slow) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-time.After(time.Duration(s)):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
}

func TestAMemberThatIsSlowToConnectIsTriedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshake = 4 * time.Second
		for status, want := range map[int]time.Duration{200: connectWithin, 0: connectWithin + handshake} {
			c := New(
				Member{URL: "https://slow", HTTP: &http.Client{Transport: slow(handshake)}},
				Member{URL: "https://other", HTTP: &http.Client{Transport: scripted{status, "{}", new([]string)}}},
			)
			began := time.Now()
			_, err := c.Do(t.Context(), Request{Method: http.MethodGet, Path: "channels"}, new(any))
			if err != nil || time.Since(began) != want {
				t.Errorf("the other member gives %d: the call takes %v, not %v: %v", status, time.Since(began), want, err)
			}
		}
	})
}

// stores has each store's answer, by its name. Any other is dead.
type stores map[string]scripted

func (s stores) Client(peer string) *http.Client {
	answer := s[peer]
	answer.keys = new([]string)
	return &http.Client{Transport: answer}
}

func TestAFileWhoseMembersHaveAllBeenReplacedStillLeadsToTheAPI(t *testing.T) {
	var file config.Cluster
	for i, site := range []string{"a", "b", "c"} {
		for _, name := range []string{site + "1", site + "2", site + "3"} {
			file.Sites[i].Stores = append(file.Sites[i].Stores, config.Store{Name: name, Address: name})
		}
	}
	c := Of(&file, stores{"a2": {status: 503, body: `{"error": "no member", "members": ["a3", "b9", "c3"]}`}, "c3": {status: 200, body: "{}"}})
	_, err := c.Do(t.Context(), Request{Method: http.MethodGet, Path: "channels"}, new(any))
	if err != nil {
		t.Error(err)
	}
}

func TestACredentialThatMembersRefuseIsNoLostQuorum(t *testing.T) {
	member := httptest.NewUnstartedServer(nil)
	member.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	member.StartTLS()
	defer member.Close()
	refusing := Member{URL: member.URL, HTTP: member.Client()}
	unsure := Member{URL: "https://member", HTTP: &http.Client{Transport: scripted{keys: new([]string)}}}
	for exit, c := range map[int]*Client{ExitForbidden: New(refusing), ExitUnknown: New(refusing, unsure)} {
		_, err := c.Do(t.Context(), Request{Method: http.MethodPatch, Path: "channels/x"}, new(any))
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.ExitCode() != exit {
			t.Errorf("got %v, and want the exit code %d", err, exit)
		}
	}
}
