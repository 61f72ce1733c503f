package edition

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"lockstep/internal/transport/mtls"
)

// reporting plays stores that have these reports, and is cut off from the rest.
type reporting Reports

type roundTrip func(*http.Request) (*http.Response, error)

func (f roundTrip) RoundTrip(req *http.Request) (*http.Response, error) { return f(req) }

func (r reporting) Client(store string) *http.Client {
	return &http.Client{Transport: roundTrip(func(*http.Request) (*http.Response, error) {
		report, inReach := r[store]
		if !inReach {
			return nil, errors.New("connection refused")
		}
		answer := httptest.NewRecorder()
		mtls.Reply(answer, report)
		return answer.Result(), nil
	})}
}

func TestACommandsFileIsConfirmedOnlyByTwoSitesThatFollowIt(t *testing.T) {
	on := func(minutes int, number uint64) Report {
		f, err := Read([]byte(text(minutes)), "/", number)
		must(t, err)
		return State{InUse: f, Shared: true}.Report()
	}
	own, err := Read([]byte(text(90)), "/", 0)
	must(t, err)
	older, same, newer := on(60, 1), on(90, 2), on(120, 3)
	for name, c := range map[string]struct {
		stores reporting
		want   bool
	}{
		"none in reach":   {reporting{}, false},
		"one":             {reporting{"a1": same}, false},
		"two":             {reporting{"a1": same, "c1": same}, true},
		"a third behind":  {reporting{"a1": same, "b1": older, "c1": same}, true},
		"a third ahead":   {reporting{"a1": same, "b1": newer, "c1": same}, false},
		"all on the next": {reporting{"a1": newer, "b1": newer, "c1": newer}, false},
	} {
		if got := Confirms(t.Context(), c.stores, own.cluster); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
