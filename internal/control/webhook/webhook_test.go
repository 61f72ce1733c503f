package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// rig is a log of one member, with one webhook and its receiver.
type rig struct {
	raftlog.Log
	state    *state.State
	now      time.Time
	noQuorum bool
	status   int
	requests int
	taken    []string
}

func (r *rig) Propose(_ context.Context, p raftlog.Proposal) (raftlog.Result, error) {
	if r.noQuorum {
		return raftlog.Result{}, raftlog.ErrNoQuorum
	}
	return raftlog.Result{Data: r.state.Apply(raftlog.Entry{Revision: r.state.Revision() + 1, Generation: 1, Time: r.now, Data: p.Data})}, nil
}

func (r *rig) commit(c *state.Change) {
	_, _ = r.Propose(context.Background(), raftlog.Proposal{Data: c.Encode()})
}

func (r *rig) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var body struct{ Events []state.Milestone }
	text, _ := io.ReadAll(request.Body)
	if r.requests++; json.Unmarshal(text, &body) == nil && r.status == http.StatusOK {
		for _, m := range body.Events {
			r.taken = append(r.taken, m.ID)
		}
	}
	w.Header().Set("Location", "/elsewhere")
	w.WriteHeader(r.status)
}

func (r *rig) setWebhooks(t *testing.T, webhooks string) {
	text := "webhooks: " + webhooks + "\nregions: [{name: r, archive: {dir: archive, retention: 24h}, packagers: [{name: p, address: 'p:1', viewers: ':80', data: d}]}]\nsites:\n"
	for _, site := range []string{"a", "b", "c"} {
		text += fmt.Sprintf("  - {name: %s, stores: [{name: %[1]s-store, address: '%[1]s:1', data: d}]}\n", site)
	}
	file, _, err := document.Split([]byte(text), "/etc/lockstep")
	if err != nil {
		t.Fatal(err)
	}
	r.commit(&state.Change{Topology: &state.Topology{Document: file.Topology}})
}

func newRig(t *testing.T, milestones int) *rig {
	r := &rig{state: state.New(), now: time.Unix(1e9, 0), status: http.StatusOK}
	server := httptest.NewServer(r)
	t.Cleanup(server.Close)
	r.setWebhooks(t, "{hook: {url: '"+server.URL+"', secret: whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIz}}")
	change := &state.Change{Webhooks: []string{"hook"}}
	for i := range milestones {
		change.Milestones = append(change.Milestones, &state.Milestone{ID: fmt.Sprint(i), Type: state.InputUp, Channel: "final"})
	}
	r.commit(change)
	return r
}

// lead has a new leader serve the webhooks for so many seconds.
func (r *rig) lead(t *testing.T, seconds int) *Sender {
	s := &Sender{State: r.state, Log: r, Now: func() time.Time { return r.now }}
	for range seconds {
		s.Send(t.Context())
		s.Wait()
		r.now = r.now.Add(time.Second)
	}
	return s
}

func TestALeaderThatIsLostAfterARequestHasOnlyThatRepeated(t *testing.T) {
	r := newRig(t, maxBatch+50)
	r.lead(t, 1)
	r.noQuorum = true
	r.lead(t, 1)
	r.noQuorum = false
	r.lead(t, 10)
	if len(r.taken) != maxBatch+100 || r.requests != 3 {
		t.Fatalf("%d requests brought %d", r.requests, len(r.taken))
	}
	for i, id := range append(r.taken[:maxBatch], r.taken[maxBatch+50:]...) {
		if id != fmt.Sprint(i) {
			t.Fatalf("%s came in place of %d", id, i)
		}
	}
}

func TestAReceiverThatFailsIsAskedEverLessOftenAndOwedOnlyTheNewest(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusTemporaryRedirect} {
		r := newRig(t, state.MaxBacklog+7)
		r.status = status
		said := r.lead(t, 100).Failures()["hook"]
		if r.requests != 8 || !strings.Contains(said, fmt.Sprint("7 have been dropped: it answers ", status)) {
			t.Errorf("after %d requests, status says %q", r.requests, said)
		}
		r.status = http.StatusOK
		if r.lead(t, 1); r.taken[0] != "7" {
			t.Errorf("it is first sent %s", r.taken[0])
		}
		r.setWebhooks(t, "{}")
		if r.lead(t, 1); len(r.state.Backlogs()) > 0 {
			t.Error("a webhook that was removed keeps its backlog")
		}
	}
}
