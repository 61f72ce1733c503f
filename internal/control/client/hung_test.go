package client

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// connected is a member whose connection is already open. It takes so long over a call, and over a probe.
type connected struct{ call, probe time.Duration }

func (c connected) RoundTrip(r *http.Request) (*http.Response, error) {
	if trace := httptrace.ContextClientTrace(r.Context()); trace != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	takes := c.call
	if r.Method == http.MethodOptions {
		takes = c.probe
	}
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-time.After(takes):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
}

func TestAHungMemberIsPassedOverAndABusyOneIsNot(t *testing.T) {
	for first, want := range map[connected]time.Duration{{time.Hour, time.Hour}: 1500 * time.Millisecond, {4 * time.Second, 0}: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			member := func(c connected) Member { return Member{URL: "https://member", HTTP: &http.Client{Transport: c}} }
			began := time.Now()
			_, err := New(member(first), member(connected{})).Do(t.Context(), Request{Method: http.MethodPost, Path: "channels/x/blackouts"}, new(any))
			if took := time.Since(began); err != nil || took != want {
				t.Errorf("with %v first, the call took %v, and not %v: %v", first, took, want, err)
			}
		})
	}
}
