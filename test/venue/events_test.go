//go:build system

package venue

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/state"
	"lockstep/internal/operator/local"
	"lockstep/test/rig"
)

// silence is both what ends an event, and how long a lost site is waited for.
const silence = 10 * time.Second

// receiver is a scheduler's end of a webhook.
type receiver struct {
	mu     sync.Mutex
	isDown bool
	events []state.Milestone
}

// receive gives the cluster a webhook that works, and one that never answers.
func (c *cluster) receive(t *testing.T) *receiver {
	r, key := new(receiver), []byte("the venue test's own signing key")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return // its sender has been killed
		}
		if request.URL.Path == "/hung" {
			<-request.Context().Done()
			return
		}
		signature := hmac.New(sha256.New, key)
		signature.Write([]byte(request.Header.Get("Webhook-Id") + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
		var sent struct{ Events []state.Milestone }
		if json.Unmarshal(body, &sent) != nil || request.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)) {
			t.Errorf("a webhook was sent %s with %v", body, request.Header)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.isDown {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			r.events = append(r.events, sent.Events...)
		}
	}))
	t.Cleanup(func() { server.CloseClientConnections(); _ = server.Config.Close() })
	secret := "whsec_" + base64.StdEncoding.EncodeToString(key)
	c.call(t, http.MethodPatch, "settings", object{"webhooks": object{
		"scheduler": object{"url": server.URL, "secret": secret}, "hung": object{"url": server.URL + "/hung", "secret": secret},
	}}, new(any))
	return r
}

func (r *receiver) setDown(isDown bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isDown = isDown
}

// await returns a channel's events by type, once it is recorded. They must be in an order that want matches, but for repeats.
func (r *receiver) await(e *event, want string) map[state.Turn]state.Milestone {
	e.t.Helper()
	var turns, ids []string
	last := map[state.Turn]state.Milestone{}
	rig.Eventually(e.t, 2*time.Minute, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, m := range r.events {
			if m.Channel == e.name && !slices.Contains(ids, m.ID) {
				turns, ids, last[m.Type] = append(turns, string(m.Type)), append(ids, m.ID), m
			}
		}
		if !slices.Contains(turns, string(state.Recorded)) {
			return fmt.Errorf("%s has had %v", e.name, turns)
		}
		return nil
	})
	if got := strings.Join(turns, " "); got != want {
		e.t.Errorf("%s has had %s, want %s", e.name, got, want)
	}
	return last
}

func (e *event) state() (s api.ChannelState) {
	e.t.Helper()
	e.call(e.t, http.MethodGet, client.ChannelPath(e.name)+"/state", nil, &s)
	return s
}

// leadingSite returns the position of the site whose member leads the control log.
func (c *cluster) leadingSite(t *testing.T) int {
	var report struct{ Control struct{ Leader string } }
	rig.Must(t, json.Unmarshal([]byte(c.Run("status", "--json")), &report))
	return slices.Index(local.SiteNames[:], c.Config.NodeNamed(report.Control.Leader).Place)
}
