package balance

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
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
		for i, ch := range after.Channels {
			if was, is := before.EncoderOf(0, before.Channels[i]), after.EncoderOf(0, ch); was != is {
				t.Fatalf("%s goes from %s to %s", ch.Name, was, is)
			}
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

func TestChannelsThatMergeAMovedOneStayWhereTheyAre(t *testing.T) {
	text := []byte(`
sites:
- {name: a, stores: [{name: a1, address: 'a1:1', data: d}, {name: a2, group: new, address: 'a2:1', data: d}]}
- {name: b, stores: [{name: b1, address: 'b1:1', data: d}, {name: b2, group: new, address: 'b2:1', data: d}]}
- {name: c, stores: [{name: c1, address: 'c1:1', data: d}, {name: c2, group: new, address: 'c2:1', data: d}]}
regions:
- {name: n, archive: {dir: n}, packagers: [{name: p1, address: 'p1:1', viewers: ':2', data: d}, {name: p2, group: new, address: 'p2:1', viewers: ':2', data: d}]}
ladders: {l: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 64, height: 64}]}
channels:
- &usual {name: ch1, ladder: l, external: true, start: 2029-01-01T00:00:00Z}
- {<<: *usual, name: ch2}
`)
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	before, err := config.Parse(text, "/")
	if err != nil {
		t.Fatal(err)
	}
	p := &Proposal{From: now, To: map[*config.Channel]string{before.Channels[0]: "new"}}
	if text, err = p.Write(before, text, now); err != nil {
		t.Fatal(err)
	}
	if after, err := config.Parse(text, "/"); err != nil || after.Channels[0].LastGroup() != "new" || after.Channels[1].LastGroup() != "" {
		t.Fatalf("the file is %s (%v)", text, err)
	}
}

func TestVacatingAGroupNamesTheBookingsThatStay(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{Groups: 2}.For(1)), Port: 7000, Channels: 1, BitrateScale: 0.1, Start: now.Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	c.Channels[0].Group = "g1"
	for vacate, want := range map[string][]string{"g1": {c.Channels[0].Name}, "g2": nil} {
		if p, err := Propose(c, now, []string{vacate}); err != nil || !slices.Equal(p.Left, want) {
			t.Errorf("with %s vacated it leaves %q: %v", vacate, p.Left, err)
		}
	}
}
