package storenode

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAStoreIsBookedForItsPartOfTheHostsCores(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		hostCores int
		own, want float64
	}{{12, 12, 4}, {12, 2, 2}, {2, 2, 1}, {0, 8, 8}} {
		n := &node{hostCores: c.hostCores}
		n.lineup.Store(&lineup{neighbours: []config.Store{{}, {From: now}, {From: now.Add(time.Minute)}}})
		if got := n.partOfCores(c.own, now); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
