package encodernode

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/encoder/spool"
	"lockstep/internal/plan/config"
)

type storeFunc func(*http.Request) int

func (f storeFunc) RoundTrip(r *http.Request) (*http.Response, error) {
	return (&httptest.ResponseRecorder{Code: f(r)}).Result(), nil
}

func TestLeftoversStayUntilAStoreHasThemOrSaysThatTheirChannelIsDeleted(t *testing.T) {
	s, err := spool.Open(disk.Dir(t.TempDir()), func() (int64, error) { return 1 << 40, nil })
	if err != nil {
		t.Fatal(err)
	}
	for _, channel := range []string{"archived", "deleted", "on-air"} {
		for n := range int64(2) {
			s.Save(spool.Key{Channel: channel, Track: "v", PerSegment: 1}, n, func() spool.Segment { return spool.Segment{Init: []byte("moov"), Media: []byte("moof")} })
		}
	}
	if _, err := s.Work(time.Now(), nil); err != nil {
		t.Fatal(err)
	}
	var taken []string
	stores := storeFunc(func(r *http.Request) int {
		switch body, _ := io.ReadAll(r.Body); {
		case r.URL.Host == "down":
			return http.StatusServiceUnavailable
		case strings.Contains(r.URL.Path, "deleted"):
			return http.StatusNotFound
		default:
			taken = append(taken, r.URL.Path+" "+string(body))
			return http.StatusOK
		}
	})
	plan := &config.Cluster{Channels: []*config.Channel{{Name: "on-air"}}}
	plan.Sites[0].Stores = []config.Store{{Address: "down"}, {Address: "up"}}
	l := leftovers{spool: s, client: func(string) *http.Client { return &http.Client{Transport: stores} }, log: slog.New(slog.DiscardHandler)}
	for range 2 {
		l.send(t.Context(), plan)
	}
	want := []string{"/ingest/archived/v/0.m4s moovmoof", "/ingest/archived/v/1.m4s moovmoof"}
	if left := s.Channels(); !slices.Equal(taken, want) || len(left) != 1 || !left["on-air"] {
		t.Errorf("the store has taken %q, and %v are left", taken, left)
	}
}
