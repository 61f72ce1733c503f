package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// timetable reads a scenario as far as a drill does before it starts any node.
func timetable(text string, settings ...string) ([]Step, error) {
	s, err := Parse([]byte(text), settings...)
	if err != nil {
		return nil, err
	}
	c, err := s.Generate("/drill", 9000, time.Unix(1_800_000_000, 0))
	if err != nil {
		return nil, err
	}
	if _, err := s.Wires(c); err != nil {
		return nil, err
	}
	return s.Timetable(c)
}

func shipped(t testing.TB) map[string]string {
	paths, _ := filepath.Glob("../../../../scenarios/*.yaml")
	texts := map[string]string{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		texts[path] = string(text)
	}
	return texts
}

func TestShippedScenariosAreValidAndUseEveryAction(t *testing.T) {
	used := map[Action]bool{}
	for path, text := range shipped(t) {
		steps, err := timetable(text)
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
		for _, step := range steps {
			used[step.Do] = true
		}
	}
	for action := range usages {
		if !used[action] {
			t.Errorf("no scenario has %s", action)
		}
	}
}

const head = "duration: 60s\nchannels: 10\n"

func TestASeedFixesTheTimetable(t *testing.T) {
	text := head + "faults: [{at: 1s, every: 5s, jitter: 2s, do: drop, to: [any-site, any-site], channels: 30%, for: 1s}]"
	one, err := timetable(text, "seed=1")
	if err != nil || len(one) != 12 {
		t.Fatalf("%d steps, %v", len(one), err)
	}
	for _, step := range one {
		if len(step.Sites) != 2 || len(step.Channels) != 3 {
			t.Errorf("drew %v and %v", step.Sites, step.Channels)
		}
	}
	again, _ := timetable(text, "seed=1")
	other, _ := timetable(text, "seed=2")
	if !reflect.DeepEqual(one, again) || reflect.DeepEqual(one, other) {
		t.Error("the timetable does not follow from the seed")
	}
}

func TestWhatAFaultHits(t *testing.T) {
	for fault, want := range map[string]string{
		"do: kill, to: ashford":                                         "kill ashford-store-1 ashford-encoder-1",
		"do: kill, to: [source, north]":                                 "kill north-packager-1 source",
		"do: stop, to: sites, role: encoder":                            "stop ashford-encoder-1 brennan-point-encoder-1 coralline-encoder-1",
		"do: empty-disk, to: coralline":                                 "empty-disk coralline-store-1",
		"do: cut, to: ashford, from: [north, east], for: 1s":            "cut ashford<>east ashford<>north for 1s",
		"do: cut, to: ashford, from: coralline, one_way: true, for: 1s": "cut coralline>ashford for 1s",
	} {
		if steps, err := timetable(head + "faults: [{" + fault + "}]"); err != nil || steps[0].String() != want {
			t.Errorf("%s: got %v, %v", fault, steps, err)
		}
	}
	steps, err := timetable(head + "faults: [{do: pause, to: everything, for: 1s}, {do: cut, to: [ashford, west], for: 1s}]")
	if err != nil || len(steps[0].Nodes) != 11 || len(steps[1].Paths) != 20 || slices.Contains(steps[1].Paths, Path{"ashford", "west"}) {
		t.Errorf("got %v, %v", steps, err)
	}
}

func TestAMistakeNamesItsLineAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"viewer: {count: 3}":                               `line 3: unknown key "viewer"; the keys here are about, seed`,
		"viewers: {hopping: 2}":                            "shares from 0 to 1",
		"faults: {do: kill}":                               "line 3: expected a list",
		"faults:\n- {at: 5, do: kill, to: north}":          "line 4: expected a time with its unit, such as 300ms or 20s, not `5`",
		"faults:\n- {do: explode}":                         `line 4: faults: do: "explode" is not one of`,
		"faults:\n- {do: pause, to: north}":                `line 4: faults: pause needs "for"`,
		"faults:\n- {do: kill, to: north, loss: 0.1}":      `line 4: faults: kill has no use for "loss"`,
		"faults:\n- {do: kill, to: ashfort}":               `line 4: faults: "ashfort" is not one of [ashford`,
		"faults:\n- {do: kill, to: north, for: 61s}":       "line 4: faults: it must be over by the end",
		"faults:\n- {do: drop, to: north, for: 1s}":        "line 4: faults: only sites have input",
		"faults:\n- {do: full-disk, to: north, for: 1s}":   "line 4: faults: [north] has no node with a role in [store]",
		"faults:\n- {do: jump, channels: ch011, by: 1s}":   `line 4: faults: channels: "ch011" is neither`,
		"faults:\n- {do: end, count: 11, by: 9s, for: 1s}": "only 10 channels are left to end",
		"faults:\n- {do: end, count: 1, by: 1s, for: 1s}":  "by is from 6s",
		"faults:\n- {do: starve, to: north, for: 1s}":      "starve needs either cores or share",
		"links:\n- {between: mars, round_trip: 1s}":        `line 4: links: "mars" is not one of`,
		"cluster:\n  sites: []":                            `line 4: cluster: unknown key "sites"`,
		"cluster:\n  repair_after: soon":                   "line 4: repair_after:",
		"cluster:\n  channels:\n  - {name: x, ladder: y}":  `line 5: ladder: there is no ladder "y"`,
		"inputs:\n  ashford: {loss: 7}":                    "line 4: loss:",
	} {
		if _, err := timetable(head + text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestASettingReplacesOneValue(t *testing.T) {
	s, err := Parse([]byte(head+"viewers: {count: 5, rewind: 0.5}\ncluster: {window: 7}"), "viewers.count=9", "cluster.repair_after=1s")
	if err != nil {
		t.Fatal(err)
	}
	c, err := s.Generate("/drill", 9000, time.Now())
	if err != nil || s.Viewers.Count != 9 || s.Viewers.Rewind != 0.5 || c.Window != 7 || c.RepairAfter != time.Second {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestEventsStartAndEndOnSegmentsThatTheTimetableFixes(t *testing.T) {
	steps, err := timetable(head + `part: 1/2
faults:
  - {at: 1s, do: create, count: 2, fed: true, by: 10s, for: 4s}
  - {at: 20s, every: 10s, times: 2, do: end, count: 1, by: 7s, for: 1s}`)
	if err != nil {
		t.Fatal(err)
	}
	start := time.Unix(1_800_000_100, 0)
	ch := Planned(steps, start)
	got := []time.Time{ch[0].Start(ch[0].First), ch[1].Start(ch[1].First), ch[2].Start(ch[2].End), ch[3].Start(ch[3].End)}
	for i, want := range []time.Duration{12, 14, 28, 38} {
		if got[i].Sub(start) != want*time.Second {
			t.Errorf("%s: after %v, not %d s", ch[i].Name, got[i].Sub(start), want)
		}
	}
	if ch[0].Name == ch[1].Name || ch[2].Name != "ch010" || ch[3].Name != "ch009" {
		t.Errorf("got %s, %s, %s and %s", ch[0].Name, ch[1].Name, ch[2].Name, ch[3].Name)
	}
}

func FuzzScenario(f *testing.F) {
	for _, text := range shipped(f) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		steps, err := timetable(text)
		if err == nil && slices.ContainsFunc(steps, func(s Step) bool { return s.At < 0 || s.Do.Subject() == Nodes && len(s.Nodes) == 0 }) {
			t.Errorf("got %v", steps)
		}
	})
}
