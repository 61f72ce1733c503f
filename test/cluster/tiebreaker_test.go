//go:build system

package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// awaitWell returns the status once it says that all is well, and that any site can be stopped.
func awaitWell(t *testing.T, c *rig.Cluster) (status string) {
	t.Helper()
	rig.Eventually(t, 30*time.Second, func() error {
		if status = c.Run("status"); !strings.HasPrefix(status, "OK") || !strings.Contains(status, "Any one site can be stopped") {
			return fmt.Errorf("the cluster is not well:\n%s", status)
		}
		return nil
	})
	return status
}

func TestARunningClusterGoesFromThreeEncodingSitesToTwoAndBack(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 4})
	verdict, encoders := c.Watch(c.Config), c.Config.Sites[2].Encoders
	encoder := c.Processes.Named(encoders[0].Name)

	c.Change(func(next *config.Cluster) { next.Sites[2].Tiebreaker, next.Sites[2].Encoders = true, nil })
	encoder.Kill()
	time.Sleep(10 * time.Second) // an ordinary site with no encoder is called unfed by then
	if status := awaitWell(t, c); !strings.Contains(status, "tiebreaker") {
		t.Errorf("the status does not name the tiebreaker:\n%s", status)
	}
	c.Run("status", "--can-stop", "ashford", "--wait", "10s")
	if slots := c.Run("status", "--channel", "ch001"); strings.Contains(slots, "nothing from the encoder") {
		t.Errorf("the tiebreaker is blamed:\n%s", slots)
	}

	killed := time.Now()
	c.Processes.At("ashford").Kill()
	time.Sleep(6 * time.Second)
	for _, site := range []string{"brennan-point", "coralline"} {
		if output, err := rig.Lockstep(t, "status", "--dir", c.Dir, "--can-stop", site); err == nil {
			t.Errorf("a second site may be stopped: %s", output)
		}
	}
	rig.Must(t, c.Processes.At("ashford").Start())
	back := time.Now()
	awaitWell(t, c)

	c.Change(func(next *config.Cluster) { next.Sites[2].Tiebreaker, next.Sites[2].Encoders = false, encoders })
	rig.Must(t, c.Processes.Named(encoders[0].Name).Start())
	if status := awaitWell(t, c); strings.Contains(status, "tiebreaker") {
		t.Errorf("the status still names a tiebreaker:\n%s", status)
	}
	expectNoGap(t, verdict(outage("ashford", killed, back)))
}
