package takedown

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

var earlier, latest = config.Takedown{Channel: "news", From: 1, To: 2}, config.Takedown{Channel: "news", From: 5, To: 9}

// hearsAt is a node that learns of the latest takedown at some time.
type hearsAt time.Time

func (h hearsAt) RoundTrip(*http.Request) (*http.Response, error) {
	obeyed, w := config.Takedowns{earlier}, httptest.NewRecorder()
	if !time.Now().Before(time.Time(h)) {
		obeyed = obeyed.With(latest)
	}
	mtls.Reply(w, obeyed)
	return w.Result(), nil
}

func TestATakedownIsAwaitedAtSlowNodesAndNamesThoseThatDoNotHear(t *testing.T) {
	nodes := []config.Node{{Role: "encoder", Name: "e"}, {Role: "store", Name: "s"}, {Role: "packager", Name: "p"}}
	for lag, want := range map[time.Duration][]string{0: nil, time.Second: nil, time.Hour: {"p"}} {
		synctest.Test(t, func(t *testing.T) {
			began, lags := time.Now(), map[string]time.Duration{"e": time.Hour, "p": lag}
			clientOf := func(node string) *http.Client { return &http.Client{Transport: hearsAt(began.Add(lags[node]))} }
			unaware := Await(t.Context(), nodes, clientOf, latest)
			if !slices.Equal(unaware, want) || time.Since(began) != min(lag, spreadWithin) {
				t.Errorf("with a packager %v behind, it names %v after %v", lag, unaware, time.Since(began))
			}
		})
	}
}
