package importer

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// testdata/answers.json is what the nodes of a real cluster of 01d3ce3 answered, by node and path. It had started on
// testdata/host.yaml, and then:
//
//   - North's retention went from 48h to 1h, and that of the channel `held` from 72h to 2h. One of its holds was taken out.
//   - The channel `booked` was added, `removed` was removed, and three segments of `erased` were taken down.
//   - The store c-2 was stopped, so c-1 went on voting on `moved` after its move.
var (
	started  = time.Date(2027, 1, 8, 12, 25, 36, 0, time.UTC)
	imported = started.Add(2 * time.Minute)
)

type answers map[string]map[string]string

type replay struct{ paths map[string]string }

func (r replay) RoundTrip(request *http.Request) (*http.Response, error) {
	body, known := r.paths[request.URL.RequestURI()]
	status, header := http.StatusOK, http.Header{}
	if r.paths == nil {
		return nil, errors.New("connection refused")
	} else if !known {
		status = http.StatusNotFound
		header.Set("Lockstep-Missing", "1")
	}
	return &http.Response{StatusCode: status, Header: header, ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body))}, nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func survey(t *testing.T, edit func(answers)) Survey {
	text, err := os.ReadFile("testdata/answers.json")
	must(t, err)
	var all answers
	must(t, json.Unmarshal(text, &all))
	edit(all)
	known, err := config.Load("testdata/host.yaml")
	must(t, err)
	return Survey{Known: known, File: "/srv/cluster.yaml", Client: func(node string) *http.Client { return &http.Client{Transport: replay{all[node]}} }}
}

// patch changes some stores' answers at a path by a JSON merge patch.
func (all answers) patch(path, patch string, stores ...string) {
	for _, store := range stores {
		patched, _ := document.Document(all[store][path]).Patched(document.Document(patch))
		all[store][path] = string(patched)
	}
}

func commit(t *testing.T, s *state.State, change *state.Change, err error) {
	t.Helper()
	must(t, err)
	result := s.Apply(raftlog.Entry{Revision: s.Revision() + 1, Generation: 1, Time: imported, Data: change.Encode()})
	if state.Outcome(result) != state.Done {
		t.Fatalf("the change is %s", result)
	}
}

func TestARunningClusterOfTheLastReleaseIsImported(t *testing.T) {
	in, err := survey(t, func(answers) {}).Run(t.Context(), imported)
	must(t, err)
	s := state.New()
	change, err := draft.Import(in, "import", imported)
	commit(t, s, change, err)

	if !s.Channel("booked").Exists() || s.Channel("removed").Exists() {
		t.Error("the plan is the host's file, and not the one in force")
	}
	if ch := s.Channel("moved"); ch.FirstVoters != (config.VoterSet{"a-2", "b-2", "c-1"}) || !ch.Imported {
		t.Errorf("the channel whose new store is down has the voters %v", ch.FirstVoters)
	}
	if got := s.Takedowns("erased").Value; len(got) != 1 || got[0].From != started.Unix()/2+2 || got[0].To != got[0].From+3 {
		t.Errorf("the takedowns are %v", got)
	}
	s.ReadCatalog(func(c *catalog.State) {
		for _, want := range []struct {
			channel, region string
			keeps           time.Duration
			notice          bool
		}{{"moved", "north", 48 * time.Hour, true}, {"moved", "south", 48 * time.Hour, false}, {"held", "south", 72 * time.Hour, true}} {
			duty, _ := c.Terms(want.channel).Of(want.region)
			if duty.Keeps != want.keeps || duty.MayDelete || len(duty.Archives) != 1 || want.notice && duty.Due < catalog.At(imported.Add(catalog.Notice)) {
				t.Errorf("%s in %s: %+v", want.channel, want.region, duty)
			}
		}
		if held, gone := c.Channels["held"].Holds, c.Channels["removed"].Holds; len(held) != 2 || held[1].From != catalog.At(started.Add(30*time.Second)) || len(gone) != 1 {
			t.Errorf("the holds are %+v, and those of the removed channel %+v", held, gone)
		}
	})

	// The removed channel's name is still taken, but it can be put back as it was.
	d := draft.New(s, "maria", imported)
	_, err = d.CreateChannel("removed", document.Keys{"ladder": "small"})
	must(t, err)
	if _, err = d.Finish(); err == nil || !strings.Contains(err.Error(), "choose a new name") {
		t.Errorf("its name was used again: %v", err)
	}
	d = draft.New(s, "maria", imported)
	must(t, d.SetChannel("removed", document.Keys{"ladder": "small", "start": started.Format(time.RFC3339), "end": started.Add(12 * time.Second).Format(time.RFC3339)}))
	change, err = d.Finish()
	commit(t, s, change, err)
	if stage := s.Channel("removed").Stage; stage != state.Archived {
		t.Errorf("it has come back as %s", stage)
	}

	// Stores rank plans by their editions, and the file in force was the third.
	d = draft.New(s, "maria", imported)
	parts := d.Parts()
	parts[0].Keys["standby"] = true
	must(t, d.SetParts(parts))
	change, err = d.Finish()
	commit(t, s, change, err)
	var share state.Share
	must(t, share.Apply(s.Changes("a-1", 0)))
	if got := share.Cluster(new(config.Cluster)).Edition; got != 3+s.Revision() {
		t.Errorf("at revision %d a store has the edition %d", s.Revision(), got)
	}
}

func TestAnImportInDoubtFails(t *testing.T) {
	const (
		reportPath, bookPath = "/edition/report", "/edition/takedowns"
		pending, sealed      = `{"accepted": {"plan": "later"}}`, `{"sealed": [{"channel": "held", "from": 1, "to": 2}]}`
	)
	for what, test := range map[string]struct {
		edit      func(answers)
		cause     string
		takedowns int
	}{
		"a store is behind":         {func(a answers) { a.patch(reportPath, `{"in_use": {"plan": "earlier", "number": 1}}`, "b-2") }, "follows another", 0},
		"the stores have forgotten": {func(a answers) { a.patch(reportPath, `{"seen": 99}`, "a-1") }, "may have lost", 0},
		"a group is out of reach":   {func(a answers) { a["b-2"] = nil }, "group two has stores in reach at fewer", 0},
		"a change is under way":     {func(a answers) { a.patch(reportPath, pending, "a-1", "b-1") }, "accepted a later", 0},
		"one host has an edit":      {func(a answers) { a.patch(reportPath, pending, "c-1") }, "", 1},
		"a region is out of reach":  {func(a answers) { a["south-1"] = nil }, "archive of south", 0},
		"one site has sealed":       {func(a answers) { a.patch(bookPath, sealed, "a-1") }, "", 1},
		"two sites have sealed":     {func(a answers) { a.patch(bookPath, sealed, "a-1", "c-1") }, "", 2},
		"a silent site may have":    {func(a answers) { a.patch(bookPath, sealed, "a-1"); a["c-1"] = nil }, "may have been decided", 0},
		"only archives remember":    {func(a answers) { a.patch(bookPath, `{"decided": null}`, "a-1", "b-1", "c-1", "a-2", "b-2") }, "", 1},
	} {
		in, err := survey(t, test.edit).Run(t.Context(), imported)
		switch {
		case test.cause != "" && (err == nil || !strings.Contains(err.Error(), test.cause)):
			t.Errorf("%s: got %v, want %q", what, err, test.cause)
		case test.cause == "" && (err != nil || len(in.Takedowns) != test.takedowns):
			t.Errorf("%s: got %v, with the takedowns %v", what, err, in.Takedowns)
		}
	}
}

func TestAnImportGoesOnWithoutARegionThatIsGivenUp(t *testing.T) {
	s := survey(t, func(a answers) { a["south-1"] = nil })
	s.Without = []string{"south"}
	in, err := s.Run(t.Context(), imported)
	must(t, err)
	change, err := draft.Import(in, "root", imported)
	must(t, err)
	plan := state.New()
	outcome := plan.Apply(raftlog.Entry{Revision: 1, Generation: 1, Time: imported, Data: change.Encode()})
	plan.ReadCatalog(func(c *catalog.State) {
		if _, known := c.Regions["south"]; state.Outcome(outcome) != state.Done || !known || !c.Suspended {
			t.Errorf("the import is %s, with the catalog %+v", outcome, c)
		}
	})
}
