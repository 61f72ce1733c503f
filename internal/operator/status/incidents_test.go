package status

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/packager/incident"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/report"
)

// troubled is what a packager says whose every channel had a gap at each of some times.
func troubled(c *config.Cluster, p config.Packager, times []time.Time) []incident.Incident {
	var all []incident.Incident
	for _, ch := range c.ShareOf(p.Name).Channels {
		isFirst := c.Owners(p.Region, ch)[0] == p.Name
		for _, at := range times {
			all = append(all, incident.Of(incident.Gap, ch.Name, isFirst, incident.Run{From: at, To: at.Add(2 * time.Second), Slots: 1}))
		}
	}
	return incident.Account(p.Name, p.Region, all)
}

func TestIncidentsOfFourThousandChannelsStaySmallAndAreCountedOnce(t *testing.T) {
	c := fourThousandChannels(t)
	var times []time.Time
	for dice := rand.New(rand.NewPCG(1, 2)); len(times) < 32; {
		times = append(times, now.Add(time.Duration(len(times))*time.Minute+time.Duration(dice.IntN(20))*time.Second))
	}
	var sent atomic.Int64
	nodes := map[string]*http.Client{}
	for _, p := range c.Packagers() {
		nodes[p.Name] = &http.Client{Transport: simulated{troubled(c, p, times), &sent}}
	}
	for _, s := range c.Stores() {
		nodes[s.Name] = &http.Client{Transport: simulated{[]incident.Incident{}, &sent}}
	}
	began := time.Now()
	got := Client{Cluster: c, HTTP: func(name string) *http.Client { return nodes[name] }}.Incidents(t.Context(), nil)
	page, err := json.Marshal(got)
	t.Logf("the nodes sent %d bytes, a page gets %d, and it took %v", sent.Load(), len(page), time.Since(began))
	if err != nil || sent.Load()+int64(len(page)) > 1e6 || strings.Count(got.Text(), "and 3997 more: up to 1 slot with a gap") != len(times) {
		t.Error(err, got.Text())
	}
}

func TestIncidentsSayWhereAndWhatIsMissing(t *testing.T) {
	late := incident.Of(incident.Late, "ch002", true, incident.Run{From: now.Add(time.Microsecond), To: now.Add(4 * time.Second), Slots: 2, Lag: 5 * time.Second})
	text := sumUpIncidents(cluster(), map[string]*answer[[]incident.Incident]{
		"north-1": {said: incident.Account("north-1", "north", []incident.Incident{late})},
		"south-1": {err: errors.New("connection refused")},
	}).Text()
	for _, want := range []string{"2027-01-05T12:00:00.001Z  4s", "ch002: 2 slots late in north, with a lag of 5s", "No answer from south-1"} {
		if !strings.Contains(text, want) {
			t.Errorf("want %q in:\n%s", want, text)
		}
	}
}

func TestASlotsTimeIsSplitAmongItsSteps(t *testing.T) {
	steps := func(seconds ...time.Duration) (all []Step) {
		for i, s := range seconds {
			all = noted(all, string(rune('a'+i)), s*time.Second)
		}
		return all
	}
	for want, timing := range map[string]Timing{
		"Listed 9s after its end: 2s waiting for copies, 1s for the sites to agree, and 6s more to be listed in a.": {steps(1, 8, 2), steps(4, 3), steps(9, 4)},
		"1s waiting for copies, 4s for the sites to agree":                                                          {steps(1, 30), steps(5), steps(5)},
		"4s waiting for copies, 0s":        {nil, steps(4), steps(5)},
		"have restarted or do not answer.": {nil, steps(60), steps(1)},
		"Copy complete: b 1s, a 2s":        {steps(2, 1, 0), nil, nil},
	} {
		if got := timing.explain(); !strings.Contains(got[0], want) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func FuzzIncidents(f *testing.F) {
	f.Add([]byte(`[{"kind":"gap","from":"2027-01-05T12:00:00Z","names":["x"],"firsts":{"north-1":3}},{"kind":"?"},{}]`))
	f.Fuzz(func(t *testing.T, said []byte) {
		a := new(answer[[]incident.Incident])
		_ = json.Unmarshal(said, &a.said) // what was decoded before an error counts too
		got := sumUpIncidents(cluster(), map[string]*answer[[]incident.Incident]{"north-1": a})
		if len(got.Incidents) > min(len(a.said), incident.MaxListed) || got.Text() == "" {
			t.Errorf("%d became %d", len(a.said), len(got.Incidents))
		}
	})
}

func TestAnIncidentsChannelsAreThoseThatBeganWithIt(t *testing.T) {
	c, began := cluster(), now.Add(time.Microsecond)
	var runs []incident.Incident
	for i := range 20 {
		runs = append(runs, incident.Of(incident.Gap, fmt.Sprint("ch", i), true, incident.Run{From: began.Add(time.Duration(i%5) * time.Second), To: now.Add(time.Hour)}))
	}
	runs = append(runs,
		incident.Of(incident.Gap, "later", true, incident.Run{From: began.Add(time.Minute), To: now.Add(2 * time.Minute)}),
		incident.Of(incident.Late, "otherwise", true, incident.Run{From: began, To: now.Add(time.Minute)}))
	listed := sumUpIncidents(c, map[string]*answer[[]incident.Incident]{"north-1": {said: incident.Account("north-1", "north", runs)}})
	var counts []int
	for _, i := range listed.Incidents {
		period, _ := listed.PeriodOf(i.Kind, i.From)
		counts = append(counts, len(period.Starts(runs)))
	}
	if !slices.Equal(counts, []int{1, 1, 20}) {
		t.Errorf("the incidents have %v channels:\n%s", counts, listed.Text())
	}
}

func TestAFreedGapStillHasItsCause(t *testing.T) {
	c := cluster()
	freed := store.SlotReport{Tracks: slices.Repeat([]store.TrackReport{{Own: Absent, State: "archived"}}, 3)}
	remembered := []store.TimedSlot{{SlotReport: freed, FreedGaps: []report.FreedGap{{Track: 2, Own: Short, Why: "no site had a copy"}, {Track: 7}}}}
	history := merge(c, c.Channels[0], 0, 1, [3][]store.TimedSlot{remembered, remembered, {{SlotReport: freed}}})
	history.explainAll()
	for _, want := range []string{"audio: a gap", "(frames missing at a and b; no word from the store at c)", "The stores say: no site had a copy."} {
		if !strings.Contains(history.Text(), want) {
			t.Errorf("want %q in:\n%s", want, history.Text())
		}
	}
}
