package main

import (
	"testing"
	"time"
)

func TestOnlyAStoreWithSpareCoresSlowsItsMonitorFurther(t *testing.T) {
	for _, c := range []struct {
		command string
		cores   int
		want    time.Duration
	}{{"store", 4, monitorSlack}, {"store", 3, workerSlack}, {"packager", 32, workerSlack}, {"status", 32, 0}} {
		if got := slackOf(c.command, c.cores); got != c.want {
			t.Errorf("%s on %d cores gets %v; want %v", c.command, c.cores, got, c.want)
		}
	}
}
