package status

import (
	"regexp"
	"slices"
	"testing"
	"time"
)

func TestMatchesOnAirAreListedBeforeBookings(t *testing.T) {
	c := cluster()
	report := sumUp(c, healthy(c), now)
	report.Channels = []Channel{
		{Name: "match-over", Health: Health{State: Ended}},
		{Name: "match-friday", Health: Health{State: Starting}, bookedFor: now.Add(72 * time.Hour)},
		{Name: "match-tonight", Health: Health{State: Starting}, bookedFor: now.Add(time.Hour)},
		{Name: "match-live", Health: Health{State: OK}},
		{Name: "match-late", Health: Health{State: Late}},
	}
	got := regexp.MustCompile(`match-\w+`).FindAllString(report.Text(false), -1)
	if !slices.Equal(got, []string{"match-late", "match-live", "match-tonight", "match-friday", "match-over"}) {
		t.Errorf("it lists %v", got)
	}
}
