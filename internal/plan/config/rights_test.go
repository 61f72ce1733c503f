package config

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestRetentionAndHoldsArePartOfThePlan(t *testing.T) {
	plain, with := mustParse(t, example(t)), mustParse(t, example(t))
	from := time.Date(2030, 6, 1, 18, 40, 0, 0, time.UTC)
	with.Channels[0].ArchiveRetention, with.Channels[0].Holds = 168*time.Hour, []Hold{{From: from, Until: from.Add(time.Hour)}, {From: from}}
	text := string(Marshal(with))
	if back := mustParse(t, text).Channels[0]; !reflect.DeepEqual(back, with.Channels[0]) {
		t.Errorf("it was read back as %+v", back)
	}
	if err := CheckChange(plain, with, from.Add(time.Hour)); err != nil {
		t.Errorf("a hold on the past was refused: %v", err)
	}
	for _, mistake := range [][3]string{{"168h0m0s", "0s", "must be above 0"}, {"19:40:00Z", "18:40:00Z", "must be after from"}} {
		if _, err := Parse([]byte(strings.Replace(text, mistake[0], mistake[1], 1)), "/"); err == nil || !strings.Contains(err.Error(), mistake[2]) {
			t.Errorf("%s gave %v", mistake[1], err)
		}
	}
}
