package balance

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/operator/local"
)

func TestAProposalIsEvenAcceptedAndKeepsComments(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	generated, err := local.Generate(local.Plan{
		Layout: local.Loopback(local.Size{Groups: 4}.For(1)), Port: 7000, Channels: 120, BitrateScale: 0.1, Start: now.Add(-time.Hour),
		Mix: local.Mix{{Share: 9}, {Share: 1, Size: 5, Segment: 6 * time.Second}},
	})
	if err != nil {
		t.Fatal(err)
	}
	for i, ch := range generated.Channels {
		ch.Group = []string{"g1", "g2", "g3"}[i%3]
	}
	text := append([]byte("# ours\n"), config.Marshal(generated)...)
	step := func(vacate ...string) (*Proposal, *config.Cluster) {
		before, err := config.Parse(text, "/")
		if err != nil {
			t.Fatal(err)
		}
		p, err := Propose(before, now.Add(time.Minute), vacate)
		if err == nil {
			text, err = p.Write(before, text, now)
		}
		var after *config.Cluster
		if err == nil {
			after, err = config.Parse(text, "/")
		}
		if err == nil {
			err = config.CheckChange(before, after, now)
		}
		if err != nil || !strings.HasPrefix(string(text), "# ours") {
			t.Fatalf("%v\n%.200s", err, text)
		}
		now = now.Add(2 * tidyAfter)
		return p, after
	}
	p, _ := step()
	most, least := slices.MaxFunc(p.Loads, byLoad).Bitrate, slices.MinFunc(p.Loads, byLoad).Bitrate
	if len(p.To) > 30 || most*100 > least*110 {
		t.Errorf("it moves %d channels, and leaves from %d to %d bit/s", len(p.To), least, most)
	}
	if p, _ = step(); len(p.To) != 0 {
		t.Errorf("it moves %d more", len(p.To))
	}
	step("g1")
	if _, after := step("g1"); len(after.Group("g1").Channels) != 0 {
		t.Errorf("g1 keeps %d channels", len(after.Group("g1").Channels))
	}
}

func TestVacatingAGroupMovesItsEndedChannelsToo(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{Groups: 2}.For(1)), Port: 7000, Channels: 2, BitrateScale: 0.1, Start: now.Add(-48 * time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	ended := c.Channels[0]
	ended.Group, ended.End = "g1", ended.First+100
	for vacate, want := range map[string]string{"g1": "g2", "g2": ""} {
		if p, err := Propose(c, now, []string{vacate}); err != nil || p.To[ended] != want {
			t.Errorf("with %s vacated it goes to %q: %v", vacate, p.To[ended], err)
		}
	}
}
