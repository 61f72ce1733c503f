package config

import (
	"strings"
	"testing"
	"time"
)

func TestARemovedChannelComesBackOnlyAsItsStoresKnowIt(t *testing.T) {
	const (
		goes     = "- {name: goes, ladder: l, external: true, start: 2029-01-01T00:00:00Z, MORE}\n"
		ended    = "- {name: goes, ladder: l, external: true, start: 2029-01-01T00:00:00Z, end: 2029-01-02T00:00:00Z}\n"
		planned  = "- {name: goes, ladder: l, external: true, start: 2031-01-01T00:00:00Z}\n"
		putOff   = "- {name: goes, ladder: l, external: true, start: 2031-02-01T00:00:00Z}\n"
		oldStore = "{name: a1, address: 'a1:1', data: d}"
		replaced = "{name: a1, address: 'a1:1', data: d, until: 2030-01-01T13:00:00Z}, {name: a3, address: 'a3:1', data: d, from: 2030-01-01T13:00:00Z}"
		tidied   = "{name: a3, address: 'a3:1', data: d}"
	)
	file := func(channel, stores string) *Cluster {
		return mustParse(t, strings.NewReplacer(goes, channel, oldStore, stores).Replace(twoGroups))
	}
	for name, c := range map[string]struct{ was, between, is, stores, refusal string }{
		"an ended one, as it was":           {ended, "", ended, oldStore, ""},
		"though a store has a successor":    {ended, "", ended, replaced, ""},
		"but not once that store has gone":  {ended, "", ended, tidied, "its stores have changed"},
		"with another end":                  {ended, "", strings.Replace(ended, "01-02", "01-03", 1), oldStore, "as it was"},
		"with a slate":                      {ended, "", strings.Replace(ended, "}", ", slate: true}", 1), oldStore, "as it was"},
		"with a slate in part":              {ended, "", strings.Replace(ended, "}", ", changes: [{from: 2029-01-01T12:00:00Z, slate: true}]}", 1), oldStore, "as it was"},
		"its name, for a new channel":       {ended, "", planned, oldStore, "choose a new name"},
		"or that in other letters":          {ended, "", strings.Replace(planned, "goes", "Goes", 1), oldStore, "letter case"},
		"in the same change":                {ended, ended, strings.Replace(planned, "goes", "Goes", 1), oldStore, "letter case"},
		"unless it never started":           {planned, "", strings.Replace(planned, "goes", "Goes", 1), oldStore, ""},
		"a planned one, as it was":          {planned, "", planned, oldStore, ""},
		"after its store was replaced":      {planned, "", planned, replaced, "another `start`"},
		"and has gone":                      {planned, "", planned, tidied, "another `start`"},
		"with another start":                {planned, "", putOff, replaced, ""},
		"with the start that it had before": {planned, putOff, planned, replaced, "another `start`"},
	} {
		removed := Removals(file(c.was, oldStore), file(c.between, oldStore), noon, nil)
		err := CheckChange(file(c.between, c.stores), file(c.is, c.stores), noon.Add(2*time.Hour), removed...)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want the refusal %q", name, err, c.refusal)
		}
	}
}

func TestAnEndedChannelChangesItsGroupOnlyByAMove(t *testing.T) {
	const ended = "end: 2029-01-02T00:00:00Z, "
	if err := CheckChange(withGoes(t, ended), withGoes(t, ended+"group: new"), noon); err == nil || !strings.Contains(err.Error(), "`moves`") {
		t.Errorf("stores that never had it may take it on: %v", err)
	}
	for _, step := range [][2]string{{"", moveAtNoon}, {moveAtNoon, "group: new"}} {
		if err := CheckChange(withGoes(t, ended+step[0]), withGoes(t, ended+step[1]), noon.Add(time.Hour)); err != nil {
			t.Errorf("from %q to %q: %v", step[0], step[1], err)
		}
	}
}

func TestAChannelThatHasStartedKeepsItsKindOfEncoder(t *testing.T) {
	const ended = "end: 2029-01-02T00:00:00Z"
	fed, standIn, without := withGoes(t, ended), withGoes(t, ended), withGoes(t, ended)
	standIn.Channel("goes").External = false
	without.Channels = without.Channels[:1]
	without = mustParse(t, string(Marshal(without)))
	if err := CheckChange(fed, standIn, noon); err == nil || !strings.Contains(err.Error(), "cannot change between") {
		t.Errorf("an edit gave %v", err)
	}
	if err := CheckChange(without, standIn, noon, Removals(fed, without, noon, nil)...); err == nil || !strings.Contains(err.Error(), "as it was") {
		t.Errorf("putting it back gave %v", err)
	}
	if err := CheckChange(standIn, fed, noon); err == nil || !strings.Contains(err.Error(), "cannot change between") {
		t.Errorf("real encoders after the stand-in gave %v", err)
	}
}
