package console

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"lockstep/internal/node/packagernode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
)

// forbiddenAddress fails the test if anything connects to it.
func (r *rig) forbiddenAddress(node string) string {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			r.Errorf("%s is shown as down, and was asked first", node)
		}
	}
	server.Start()
	r.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestAChangeGoesFirstToAMemberThatAnswers(t *testing.T) {
	r := newRig(t, underUp)
	down, well := &r.cluster.Sites[0].Stores[0], &r.cluster.Sites[1].Stores[0]
	down.Address = r.forbiddenAddress(down.Name)
	r.serveAPI(well)
	r.says[well.Name] = storenode.Status{}
	r.view("")
	r.expect(200, "", "POST /api/v1/channels/ch001/blackouts", "{}")
}

func TestAMemberThatWasDownIsStillTried(t *testing.T) {
	r := newRig(t, underUp)
	r.view("")
	r.expect(200, "", "POST /api/v1/channels/ch001/blackouts", "{}")
}

func TestAHighlightIsAskedFirstOfAPackagerThatAnswers(t *testing.T) {
	r := newRig(t, underUp)
	down, well := &r.cluster.Regions[0].Packagers[0], &r.cluster.Regions[1].Packagers[0]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error": "it has expired"}`, http.StatusGone)
	}))
	server.Listener = tls.NewListener(server.Listener, r.load(well.Name).ServerTLS())
	server.Start()
	defer server.Close()
	down.Address, well.Address = r.forbiddenAddress(down.Name), server.Listener.Addr().String()
	r.says[well.Name] = packagernode.Status{}
	r.view("")
	r.expect(410, "it has expired", "GET /api/channels/ch001/clip?start=1800000000&end=1800000020", "")
}

func TestTheSelectedChannelsScheduleDoesNotWaitForTheNextReport(t *testing.T) {
	r := newRig(t, underUp)
	old := r.snapshot()
	changed := *r.cluster.Channels[0]
	changed.Blackouts = []config.Blackout{{From: changed.First, To: config.Forever}}
	got := old.selected(changed.Name, &config.Cluster{Channels: []*config.Channel{&changed}})
	if len(got.Blackouts) != 1 {
		t.Errorf("the slate is in the plan, and the page gets %+v", got)
	}
}
