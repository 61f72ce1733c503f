package status

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive"
	"lockstep/internal/node/packagernode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/store"
)

var now = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// cluster has the stores a-1, b-1 and c-1, the packagers north-1 and south-1, and two channels.
func cluster() *config.Cluster {
	c := &config.Cluster{}
	for i, name := range []string{"a", "b", "c"} {
		c.Sites[i].Name = name
		site, _ := c.SiteNamed(name)
		c.Sites[i].Stores = []config.Store{{Name: name + "-1", Site: site, Address: name + "-1:1"}}
	}
	for _, name := range []string{"north", "south"} {
		c.Regions = append(c.Regions, config.Region{Name: name, Packagers: []config.Packager{{Name: name + "-1", Address: name + "-1:1", Viewers: name + ":80"}}})
	}
	for i := range 2 {
		ch := local.ReferenceChannel(i, 1, now.Add(-time.Hour))
		ch.Tracks = ch.Tracks[3:]
		c.Channels = append(c.Channels, ch)
	}
	return c
}

func healthy(c *config.Cluster) answers {
	got := answers{map[string]*answer[storenode.Status]{}, map[string]*answer[packagernode.Status]{}}
	for _, s := range c.Stores() {
		a := &answer[storenode.Status]{}
		a.said.Voting = true
		for _, ch := range c.Channels {
			a.said.Channels = append(a.said.Channels, store.ChannelStatus{Name: ch.Name, Voting: true, Now: ch.SlotAt(now), Delivered: ch.SlotAt(now)})
		}
		for _, peer := range c.Stores() {
			a.said.Peers = append(a.said.Peers, store.PeerStatus{Name: peer.Name, Live: true})
		}
		got.stores[s.Name] = a
	}
	for _, p := range c.Packagers() {
		a := &answer[packagernode.Status]{}
		for _, ch := range c.Channels {
			a.said.Channels = append(a.said.Channels, packager.ChannelStatus{Name: ch.Name, Listed: true, Edge: ch.SlotAt(now) - 1, Lag: 200 * time.Millisecond, Still: time.Second})
		}
		got.packagers[p.Name] = a
	}
	return got
}

func TestEachTroubleIsNamed(t *testing.T) {
	refused := errors.New("connection refused")
	twoDown := func(g answers) {
		g.stores["a-1"], g.stores["b-1"] = &answer[storenode.Status]{err: refused}, &answer[storenode.Status]{err: refused}
		for _, p := range g.packagers {
			for i := range p.said.Channels {
				p.said.Channels[i].Still = 4 * time.Second
			}
		}
	}
	endedWithADown := func(g answers, archived int64) {
		for i := range 2 {
			for _, p := range g.packagers {
				p.said.Channels[i].Ended, p.said.Channels[i].Still = true, time.Hour
			}
			for _, s := range g.stores {
				s.said.Channels[i].Ended, s.said.Channels[i].Top, s.said.Channels[i].Archived = true, 100, archived
			}
		}
		g.stores["a-1"] = &answer[storenode.Status]{err: refused}
	}
	blank := func(g answers) {
		g.packagers["south-1"].said.Channels[0].Gaps, g.packagers["south-1"].said.Channels[0].Blank = 3, 3
	}
	getting := func(g answers, store, condition string) {
		input := storenode.InputStatus{Channel: "ch001", Condition: condition, Detail: "why", OnAir: true}
		g.stores[store].said.Encoders = []storenode.EncoderStatus{{Name: "encoder", Inputs: []storenode.InputStatus{input}}}
	}
	unfed := func(g answers) {
		for _, s := range g.stores {
			s.said.Channels[0].Delivered -= 4
			s.said.Channels[0].Unfed = true
		}
	}
	refusing := func(g answers, channel, cause string) {
		g.stores["a-1"].said.Refusals = []storenode.Refusal{{Channel: channel, Track: "audio", Cause: cause}}
	}
	for _, c := range []struct {
		trouble func(answers)
		state   State
		says    string
	}{
		{func(answers) {}, OK, "2 channels live and on time"},
		{func(g answers) { g.stores["a-1"] = &answer[storenode.Status]{err: refused} }, Degraded, "2 of 3 sites vote"},
		{func(g answers) { g.packagers["north-1"] = &answer[packagernode.Status]{err: refused} }, Degraded, "north is down"},
		{func(g answers) { g.stores["b-1"].said.Channels[0].Unfed = true }, Degraded, "no complete copies at b"},
		{func(g answers) { g.stores["b-1"].said.Disk.Refusal = "disk full" }, Degraded, "refuses new copies: disk full"},
		{func(g answers) {
			d := &g.stores["b-1"].said.Disk
			d.Refusal, d.Unarchived, d.LateRegions = "disk full", []string{"ch001"}, []string{"south"}
		}, Degraded, "such as ch001, that too few archives hold; get south archiving"},
		{func(g answers) { g.stores["b-1"].said.LostState = true }, Degraded, "lost its disk"},
		{func(g answers) { g.stores["b-1"].said.ConfigRefusal = "line 3\x1b[2J" }, Degraded, "refused the cluster file: line 3 [2J"},
		{func(g answers) {
			g.stores["a-1"].said.Channels[0].SourceOffset, g.stores["b-1"].said.Channels[0].SourceOffset = -time.Hour, -time.Hour
		}, Late, "its time is off by 1h0m0s"},
		{func(g answers) { g.stores["b-1"].said.CertificateExpires = now.Add(time.Hour) }, Degraded, "certificate ends on 2027-01-05"},
		{func(g answers) { g.stores["b-1"].said.Peers[2].Live = false }, Degraded, "does not hear c-1"},
		{func(g answers) { g.stores["b-1"].said.Channels[1].Mismatched = []string{"c-1"} }, Degraded, "b has it configured unlike c-1"},
		{func(g answers) { g.stores["b-1"].said.Channels[1].UnconfirmedJump = time.Minute }, Late, "has jumped 1m0s ahead"},
		{func(g answers) { g.stores["b-1"].said.Channels[1].Now += 50 }, OK, "on time"},
		{func(g answers) {
			g.packagers["south-1"].said.Archive = archive.Status{Failing: 1, Channels: []archive.ChannelStatus{{Error: "no bucket"}}}
		}, Degraded, "cannot archive 1 channel: no bucket"},
		{func(g answers) { g.packagers["south-1"].said.Archive.Problem = "it is north's" }, Degraded, "does not count: it is north's"},
		{func(g answers) { g.packagers["south-1"].said.Archive.Retention.Pending = time.Minute }, Degraded, "will delete recordings older than 1m"},
		{func(g answers) {
			g.stores["a-1"].said.Refusals = []storenode.Refusal{{Channel: "ch001", Track: "audio", Message: "it is Opus"}}
		}, Degraded, "ch001/audio: it is Opus"},
		{func(g answers) { g.packagers["south-1"].said.Channels[0].Gaps = 2 }, Gap, "2 gaps in the live window"},
		{func(g answers) { blank(g); unfed(g) }, OffAir, "OFF-AIR: 1 channel off air\n"},
		{func(g answers) {
			blank(g)
			unfed(g)
			getting(g, "a-1", "port in use")
			getting(g, "b-1", "no anchor")
			getting(g, "c-1", "no anchor")
		},
			OffAir, "port in use at a (why); no anchor at b and c (why)"},
		{func(g answers) { getting(g, "b-1", "no such stream") }, Degraded, "no such stream at b (why)"},
		{func(g answers) {
			getting(g, "b-1", "no packets")
			g.stores["b-1"].said.Encoders[0].Inputs[0].OnAir = false
		}, OK, "on time"},
		{func(g answers) { getting(g, "b-1", "working") }, OK, "on time"},
		{func(g answers) {
			g.stores["a-1"].said.Version, g.stores["b-1"].said.Version, g.packagers["north-1"].said.Version = "v2", "v3", "v3"
		}, OK, "Version v3: 2 nodes\nVersion v2: a-1\n"},
		{func(g answers) { blank(g); unfed(g); g.stores["b-1"].said.Channels[0].Behind = true }, OffAir, "the encoder at b is over max_source_skew behind"},
		{blank, Gap, "3 gaps"}, // its input is back
		{func(g answers) { unfed(g); g.packagers["south-1"].said.Channels[0].Gaps = 3 }, Gap, "3 gaps"}, // only one track is missing
		{func(g answers) { g.packagers["south-1"].said.Channels[0].Edge -= 3 }, OK, "on time"},
		{func(g answers) { g.packagers["south-1"].said.Channels[0].Edge -= 4 }, Late, "south-1 is 4 segments behind"},
		{func(g answers) { g.packagers["south-1"].said.Stalled = []string{"ch001"} }, Late, "south-1 has listed nothing for 1s"},
		{func(answers) {}, OK, "Any one site can be stopped"},
		{func(g answers) { g.stores["a-1"] = &answer[storenode.Status]{err: refused} }, Degraded, "only a can be stopped"},
		{func(g answers) { g.stores["b-1"].said.Channels[0].Delivered = 0 }, Degraded, "no complete copy of 1 channel since it started"},
		{func(g answers) { g.stores["b-1"].said.Channels[0].Delivered = 0 }, Degraded, "only b can be stopped"},
		{func(g answers) { g.stores["b-1"].said.Peers[2].Live = false }, Degraded, "only b or c can be stopped"},
		{func(g answers) { g.stores["b-1"].said.Channels[0].Unrepaired = 1 }, OK, "only b can be stopped"},
		{func(g answers) { // the only input is at a site that is full
			unfed(g)
			refusing(g, "ch001", "disk")
			g.stores["a-1"].said.Disk.Refusal = "disk full"
		}, Degraded, "No site can be stopped now. Without a, ch001 would lose its only input"},
		{func(g answers) { unfed(g); refusing(g, "ch001", "store") }, Degraded, "only b or c can be stopped"},
		{func(g answers) { unfed(g); refusing(g, "ch001", "codec") }, Degraded, "Any one site can be stopped"},
		{func(g answers) { unfed(g); refusing(g, "ch002", "disk") }, Degraded, "Any one site can be stopped"},
		{func(g answers) { g.stores["b-1"].said.Channels[0].Held = true }, Degraded, "only b can be stopped"},
		{func(g answers) { g.stores["b-1"].said.Channels[0].Held = true }, Degraded, "2 of 3 sites vote"},
		{func(g answers) { endedWithADown(g, 99) }, Degraded, "only a can be stopped"},
		{func(g answers) { endedWithADown(g, 100) }, Degraded, "Any one site can be stopped"},
		{twoDown, Paused, "paused on 2 channels: a-1 does not answer; b-1 does not answer"},
		{twoDown, Paused, "To mend it, start a-1, or start b-1."},
		{func(g answers) { twoDown(g); g.stores["c-1"] = g.stores["a-1"] }, Paused, "do two of these: start a-1; start b-1; start c-1."},
		{func(g answers) { twoDown(g); g.stores["c-1"].said.Channels[0].Voting = false }, Paused, "To mend it, start a-1, or start b-1."},
		{twoDown, Paused, "north-1  paused  0         is well"},
		{func(g answers) {
			twoDown(g)
			g.stores["b-1"] = &answer[storenode.Status]{}
			g.stores["b-1"].said.LostState = true
		}, Paused, "start a-1, or run `lockstep recover` for b-1"},
		{func(g answers) {
			twoDown(g)
			g.stores["b-1"] = &answer[storenode.Status]{}
			g.stores["b-1"].said.LostState, g.stores["b-1"].said.AwaitsHandover = true, []string{"a-0", "c-0"}
		}, Paused, "start a-0 and c-0, and failing that run `lockstep recover` for b-1"},
		{func(g answers) {
			g.stores["b-1"].said.LostState, g.stores["b-1"].said.AwaitsHandover = true, []string{"a-0"}
		}, Degraded, "is taking over channels, and waits for a-0"},
		{func(g answers) { // only this command is cut off
			g.stores["a-1"], g.stores["b-1"] = &answer[storenode.Status]{err: refused}, &answer[storenode.Status]{err: refused}
		}, Degraded, "1 of 3 sites vote"},
		{func(g answers) { g.stores["c-1"].said.Channels[0].Halted = "two outcomes" }, Halted, "c: two outcomes"},
		{func(g answers) {
			for name := range g.packagers {
				g.packagers[name] = &answer[packagernode.Status]{err: refused}
			}
		}, Down, "no packager answers"},
		{func(g answers) {
			for _, p := range g.packagers {
				p.said.Channels[0].Ended, p.said.Channels[0].Still = true, time.Hour
				p.said.Channels[1] = packager.ChannelStatus{Name: "ch002"}
			}
		}, OK, "its first slot starts at"},
		{func(g answers) {
			for _, p := range g.packagers {
				p.said.Channels[0].Ended = true
				p.said.Channels[0].Edge -= 30
			}
		}, OffAir, "its stores ended it for good at 2027-01-05T11:59:00Z"},
	} {
		got := healthy(cluster())
		c.trouble(got)
		report := sumUp(cluster(), got, now)
		serving := c.state == OK || c.state == Degraded || c.state == Gap || c.state == OffAir
		if text := report.Text(false); report.State != c.state || report.Serving() != serving || !strings.Contains(text, c.says) {
			t.Errorf("want %s and %q, got:\n%s", c.state, c.says, text)
		}
	}
}

// TestHistoryAsksEachSlotsOwnStore moves the channel from a-1 to a-2 in mid-range, with c-1 down.
func TestHistoryAsksEachSlotsOwnStore(t *testing.T) {
	c := cluster()
	ch := c.Channels[0]
	n := ch.SlotAt(now)
	c.Sites[0].Stores[0].Until = ch.Start(n + 1)
	c.Sites[0].Stores = append(c.Sites[0].Stores, config.Store{Name: "a-2", Address: "a-2:1", From: ch.Start(n + 1)})
	chosen, other := store.TrackReport{Own: Complete, State: "media", Chosen: true}, store.TrackReport{Own: Complete, State: "media"}
	short, absent := store.TrackReport{Own: Short, State: "gap"}, store.TrackReport{Own: Absent, State: "open"}
	pages := map[string][]store.SlotReport{
		fmt.Sprintf("https://a-1:1/slots/ch001?from=%d&to=%d", n, n+1):   {{Slot: n, Tracks: []store.TrackReport{chosen, chosen, chosen}}},
		fmt.Sprintf("https://a-2:1/slots/ch001?from=%d&to=%d", n+1, n+2): {{Slot: n + 1, Tracks: []store.TrackReport{short, short, chosen}}},
		fmt.Sprintf("https://b-1:1/slots/ch001?from=%d&to=%d", n, n+2): {
			{Slot: n, Tracks: []store.TrackReport{other, other, other}},
			{Slot: n + 1, Tracks: []store.TrackReport{absent, absent, chosen}},
			{Slot: n + 2, Tracks: []store.TrackReport{other, other, other}},
		},
	}
	client := Client{Cluster: c, HTTP: func(string) *http.Client { return &http.Client{Transport: site(pages)} }}
	history := client.History(t.Context(), ch, n, n+2)
	got := fmt.Sprintf("%q", [][]string{history.Slots[0].Why, history.Slots[1].Why})
	want := fmt.Sprintf("%q", [][]string{
		{"Every track: published as encoded at a (complete but other bytes at b; no word from the store at c)."},
		{
			"360p and 180p: a gap, because no site delivered a complete copy in time (frames missing at a; nothing from the encoder at b; no word from the store at c).",
			"audio: published as encoded at a and b (no word from the store at c).",
		},
	})
	if got != want || !strings.Contains(history.Text(), "gap+media") {
		t.Errorf("got  %s\nwant %s\n%s", got, want, history.Text())
	}
}

func TestASlotIsNoGapOnATrackThatHadNothingDue(t *testing.T) {
	c := cluster()
	tracks := []store.TrackReport{
		{Own: Complete, State: "media", Chosen: true}, {Own: Absent, State: "gap", Marks: outcome.Absent}, {Own: Absent, State: "gap", Marks: outcome.Text},
	}
	said := []store.TimedSlot{{SlotReport: store.SlotReport{Slot: 0, Tracks: tracks}}}
	history := merge(c, c.Channels[0], 0, 1, [3][]store.TimedSlot{said, said, said})
	history.explainAll()
	if text := history.Text(); strings.Contains(text, "gap") || strings.Contains(text, Absent) || !strings.Contains(text, "180p: not in the channel's ladder") {
		t.Error(text)
	}
}

func TestASlotHasTheGapRulesReasonOnce(t *testing.T) {
	c := cluster()
	gap := store.SlotReport{Tracks: slices.Repeat([]store.TrackReport{{Own: Absent, State: "gap"}}, 3)}
	said := []store.TimedSlot{{SlotReport: gap, Timing: store.Timing{Why: "the third site was presumed down"}}}
	history := merge(c, c.Channels[0], 0, 1, [3][]store.TimedSlot{said, said})
	history.explainAll()
	if text := history.Text(); !strings.Contains(text, "The stores say: the third site was presumed down.\n") {
		t.Error(text)
	}
}

type site map[string][]store.SlotReport

func (s site) RoundTrip(r *http.Request) (*http.Response, error) {
	page, ok := s[r.URL.String()]
	if !ok {
		return nil, errors.New("connection refused")
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(page)
	return w.Result(), err
}

// FuzzAnswers gives the report and the history anything that a node might say.
func FuzzAnswers(f *testing.F) {
	f.Add([]byte(`{"voting":true,"peers":[{"name":"x"}],"channels":[{"name":"ch001","now":5,"listed":true,"edge":-9}]}`))
	f.Add([]byte(`[{"slot":1,"tracks":[{"own":"short","state":"gap"},{"state":"?"},{}]}]`))
	f.Fuzz(func(t *testing.T, said []byte) {
		c := cluster()
		got, reports := healthy(c), [3][]store.TimedSlot{}
		for _, into := range []any{&got.stores["a-1"].said, &got.packagers["north-1"].said, &reports[1]} {
			_ = json.Unmarshal(said, into) // what was decoded before an error counts too
		}
		report, history := sumUp(c, got, now), merge(c, c.Channels[0], 0, 3, reports)
		if len(report.Channels) != 2 || len(history.Slots) != 3 || report.Text(true) == "" || history.Text() == "" {
			t.Errorf("lost channels or slots: %+v %+v", report, history)
		}
	})
}

func TestASiteIsNeededWhileAnEarlierStoreThereHasTheLastCopyOfASegment(t *testing.T) {
	c := cluster()
	c.Sites[0].Stores = append(c.Sites[0].Stores, config.Store{Name: "a-0", Until: now.Add(-time.Minute)})
	ch := c.Channels[0]
	old := holdings.Slots{ch.First, ch.First + 5}
	for name, test := range map[string]struct {
		other  holdings.Statement
		needed bool
	}{
		"no other copy":        {holdings.Statement{}, true},
		"another track's copy": {holdings.Statement{Copies: []holdings.Slots{nil, old}}, true},
		"a copy at a site":     {holdings.Statement{Copies: []holdings.Slots{old}}, false},
		"a copy in an archive": {holdings.Statement{Archived: holdings.Proof{Once: old}}, false},
	} {
		got := healthy(c)
		got.stores["a-0"].said.Channels = nil
		got.stores["a-0"].said.Holdings = map[string]holdings.Statement{ch.Name: {Copies: []holdings.Slots{old}}}
		got.stores["b-1"].said.Holdings = map[string]holdings.Statement{ch.Name: test.other}
		got.stores["a-1"].said.Holdings = map[string]holdings.Statement{ch.Name: {}}
		got.stores["c-1"].said.Holdings = map[string]holdings.Statement{ch.Name: {}}
		r := sumUp(c, got, now)
		if (r.Sites[0].Needed != "") != test.needed || (r.Channels[0].State == Degraded) != test.needed || r.Sites[2].Needed != "" {
			t.Errorf("with %s, the channel is %+v, and the sites are %+v", name, r.Channels[0].Health, r.Sites)
		}
	}
}

func TestTheFirstUpgradedSiteIsNotTakenForTheLastHolder(t *testing.T) {
	c := cluster()
	ch, got := c.Channels[0], healthy(c)
	got.stores["b-1"].said.Holdings, got.stores["c-1"].said.Holdings = nil, nil
	got.stores["a-1"].said.Holdings = map[string]holdings.Statement{ch.Name: {Copies: []holdings.Slots{{ch.First, ch.First + 5}}}}
	if r := sumUp(c, got, now); r.Sites[0].Needed != "" || r.Channels[0].State == Degraded {
		t.Errorf("the channel is %+v, and the sites are %+v", r.Channels[0].Health, r.Sites)
	}
}
