package console

import (
	"errors"
	"slices"
	"testing"

	"lockstep/internal/node/storenode"
)

func TestBadOrdersAreRefusedWithTheirCause(t *testing.T) {
	r := newRig(t, underUp)
	r.cluster.Channels[0].External = true
	r.expect(404, `no site "paris"`, "POST /api/sites/paris/kill", "")
	r.expect(404, `no site "paris"`, "POST /api/sites/paris/start", "")
	r.expect(404, `no channel "ch9"`, "POST /api/channels/ch9/drop", "length=1s&site=ashford")
	r.expect(400, "up to 1m0s", "POST /api/channels/ch001/drop", "length=1h&site=ashford")
	r.expect(400, "choose one or more", "POST /api/channels/ch001/drop", "length=1s")
	r.expect(400, "choose one or more", "POST /api/channels/ch001/drop", "length=1s&site=paris")
	r.expect(409, "other encoders feed", "POST /api/channels/ch001/drop", "length=1s&site=ashford")
	r.send("GET /api/sites/ashford/kill", "")
	r.send("POST /api/sites/ashford/kill", "")
	if killed := r.Sites.(*sites).killed; !slices.Equal(killed, []string{"ashford"}) {
		t.Errorf("killed %v, want ashford once", killed)
	}
}

func TestStartLeavesAloneWhatWasRestartedFromOutside(t *testing.T) {
	r := newRig(t, underUp)
	control := r.Sites.(*sites)
	control.stopped = []string{"ashford-store-1", "ashford-encoder-1"}
	r.says["ashford-store-1"] = storenode.Status{Encoders: []storenode.EncoderStatus{{Name: "ashford-encoder-1"}}}
	if offer := r.view("").Offers["ashford"]; offer != "none" {
		t.Errorf("it offers %q", offer)
	}
	r.expect(409, "running already", "POST /api/sites/ashford/start", "")

	r.says["ashford-store-1"], control.failure = storenode.Status{}, errors.New("address already in use")
	r.expect(500, "address already in use", "POST /api/sites/ashford/start", "")
	if !slices.Equal(control.started, []string{"ashford-encoder-1"}) {
		t.Errorf("it started %v", control.started)
	}
}
