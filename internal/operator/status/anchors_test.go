package status

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/protocol/anchor"
)

func TestWhatTheVotersSeeOfAFeedIsNamed(t *testing.T) {
	for _, c := range []struct {
		atB   func(*anchor.Status)
		state State
		says  string
	}{
		{func(*anchor.Status) {}, OK, "The primary input is active\n  primary: offset 77 from the start\n  primary: offset 88 from slot 9\n"},
		{func(s *anchor.Status) { s.Standings[0].Delay = 3 * time.Second }, OK, "primary at b: placed, 3s behind the others"},
		{func(s *anchor.Status) { s.Standings[0].Differs = true }, Degraded, "the primary input at b differs"},
		{func(s *anchor.Status) { s.Standings[0].Declare = new(2500 * time.Millisecond) }, Degraded, "set feed.delay.b=2.5s"},
		{func(s *anchor.Status) { s.Standings[0].Behind = 9 * time.Second }, Degraded, "at b arrives too slowly, and is 9s behind"},
		{func(s *anchor.Status) { s.ClockOff = -time.Minute }, Degraded, "the clock at b is 1m0s behind"},
		{func(s *anchor.Status) { s.Decisions, s.Active = 3, "backup" }, Degraded, "the backup input is on air"},
		{func(s *anchor.Status) { s.Decisions, s.Active = 1, "backup" }, OK, "The primary input is active"},
		{func(s *anchor.Status) { s.Decisions, s.Active, s.Since, s.Pinned = 3, "backup", 12, "backup" }, OK, "since slot 12. The backup is pinned"},
	} {
		cluster := cluster()
		got := healthy(cluster)
		for _, s := range got.stores {
			anchors := []anchor.Anchor{{Offset: 77}, {From: 9, Offset: 88}}
			s.said.Channels[0].Feeds = &anchor.Status{
				Decided: anchor.Decided{Decisions: 2, Active: "primary", Inputs: []anchor.DecidedInput{{Input: "primary", Anchors: anchors}}},
				Local:   anchor.Local{Standings: []anchor.LocalInput{{Input: "primary", Standing: "placed"}}},
			}
		}
		c.atB(got.stores["b-1"].said.Channels[0].Feeds)
		ch := channels(cluster, got, now)[0]
		text := ch.Reason + ch.Feeds.text()
		if ch.State != c.state || !strings.Contains(text, c.says) {
			t.Errorf("want %s and %q, got %s and %q", c.state, c.says, ch.State, text)
		}
	}
}

func TestAPinThatKeepsAWorkingInputOffAirIsNamed(t *testing.T) {
	dead, fed := anchor.Unfed.String(), anchor.Placed.String()
	for _, c := range []struct{ pinned, primary, backup, says string }{
		{"primary", dead, fed, "the primary input is pinned and reaches no site, while the backup does"},
		{"backup", fed, dead, "the backup input is pinned and reaches no site, while the primary does"},
		{"primary", fed, dead, ""},
		{"primary", dead, dead, ""},
		{"backup", fed, fed, ""},
	} {
		site := FeedSite{"a", anchor.Local{Standings: []anchor.LocalInput{{Input: "primary", Standing: c.primary}, {Input: "backup", Standing: c.backup}}}}
		f := Feeds{anchor.Decided{Active: c.pinned, Pinned: c.pinned}, []FeedSite{site}}
		if got := strings.Join(f.troubles(), "; "); got != c.says {
			t.Errorf("for %+v it says %q", c, got)
		}
	}
}
