package uploader

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/spool"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
)

// planWith returns a plan in which an encoder has the channel of leaveBacklog.
func planWith(encoder string) *config.Cluster {
	cfg := &config.Channel{Name: "0", Segment: timeline.NewRatio(2, 1), End: config.Forever, Tracks: []config.Track{{Name: "v"}}, Feed: new(config.Feed)}
	cfg.Assigned.Encoders[0] = encoder
	if encoder == "new" {
		cfg.Assigned.Former = []config.Former{{Node: "old", To: config.Forever}}
	}
	c := &config.Cluster{Channels: []*config.Channel{cfg}}
	c.Sites[0] = config.Site{Encoders: []config.Encoder{{Name: "old"}, {Name: "new"}}, Stores: []config.Store{{Name: "store"}}}
	return c
}

func TestAnEncoderThatStartsWithoutAChannelSendsWhatItHadSpooled(t *testing.T) {
	const slots, now = 150, 310 * time.Second
	signal := cue.Signal{Section: "b", At: now - time.Minute, Sent: now - time.Minute, Source: 2}
	folder := leaveBacklog(t, slots, signal)
	r := newSpoolingRig(t, folder, 0, nil)
	var stated []wire.ProgressReport
	r.State = func(_ string, all []wire.ProgressReport) { stated = all }
	plan := planWith("new")
	cfg := plan.Channels[0]
	r.Follow(plan, 0, "old")
	r.Follow(plan, 0, "old")
	r.SetHostTime(cfg.Epoch.Add(now))
	r.Tick(0)
	r.Report(0)
	if len(stated) != 1 || !stated[0].Former || stated[0].Timed || !slices.Equal(stated[0].Pending[0], []wire.Pending{{From: 0, To: slots}}) ||
		!slices.Equal(stated[0].Signals, []cue.Signal{signal}) {
		t.Fatalf("its first report is %+v", stated)
	}
	if said := r.Releases(); len(said) > 0 {
		t.Errorf("it says %v, and has a backlog", said)
	}
	r.Replied("store", nil)
	if r.take(2*slots, http.StatusOK); r.gotAll[cfg] != slots {
		t.Errorf("the store got %v", r.got[cfg])
	}
	r.SetHostTime(cfg.Epoch.Add(now + 2*signalLingers))
	if said := r.Releases(); len(said) > 0 {
		t.Errorf("it says %v, and only one disk has its backlog", said)
	}
	r.say(wire.Reply{Safe: ofOneTrack(0, slots)})
	r.SetHostTime(cfg.Epoch.Add(now + 2*signalLingers))
	if finishWork(t, r.Spool); len(folder) > 0 || len(r.channels) > 0 {
		t.Errorf("%d files and %d channels are left", len(folder), len(r.channels))
	}
	if said := r.Releases(); !slices.Equal(said, []config.Release{{Channel: "0", Node: "old"}}) {
		t.Errorf("it says %v, and holds nothing more", said)
	}
}

func TestAnEncoderSaysFromWhichSlotItHasTakenAChannelOver(t *testing.T) {
	r, plan := newCrowdRig(0, nil), planWith("new")
	r.Follow(plan, 0, "new")
	r.Open(plan.Channels[0]).SetTime(200*time.Second, true)
	if said := r.Releases(); !slices.Equal(said, []config.Release{{Channel: "0", Node: "old", From: 102}}) {
		t.Errorf("it says %v", said)
	}
}

func TestAChannelThatComesBackHasOneBacklogAndOneThatLeavesThePlanKeepsItsFiles(t *testing.T) {
	const slots = 150
	folder := leaveBacklog(t, slots)
	r := newSpoolingRig(t, folder, 1, new(config.Feed))
	r.Abandoned = func(*config.Channel, int, timeline.Slot) {}
	away, back := planWith("new"), planWith("old")
	r.Follow(away, 0, "old")
	r.channels[0].Close()
	r.Follow(back, 0, "old")
	ch := r.Open(back.Channels[0])
	if len(r.channels) != 1 || ch.former != nil || !slices.Equal(ch.tracks[0].spooled.onlyOnDisk, spool.Slots{0, slots}) {
		t.Fatalf("it has %d channels, and the new one is %+v", len(r.channels), ch)
	}
	r.Follow(away, 0, "old")
	ch.Close()
	r.Follow(new(config.Cluster), 0, "old")
	if finishWork(t, r.Spool); len(folder) < slots || len(r.channels) > 0 {
		t.Errorf("%d files and %d channels are left", len(folder), len(r.channels))
	}
}

func TestBeforeTheGateOpensAnEncoderThatMayHaveHadAChannelGreetsItsStore(t *testing.T) {
	for gate, want := range map[outcome.Version]int{outcome.Corrected: 1, outcome.Recorded: 0} {
		plan := planWith("new")
		plan.Channels[0].Assigned.Former, plan.Channels[0].Gate = nil, config.GateAt(gate)
		if got := storesToGreet(plan, 0, "old"); len(got) != want {
			t.Errorf("at version %d it greets %v", gate, got)
		}
	}
}

func TestAnEncoderThatHasLostAChannelTellsItsStoreThatItHasNothing(t *testing.T) {
	r, plan, posts := newCrowdRig(0, nil), planWith("new"), 0
	r.State = func(string, []wire.ProgressReport) { posts++ }
	r.Follow(plan, 0, "old")
	if r.Report(time.Hour); posts != 1 {
		t.Errorf("it made %d posts", posts)
	}
}
