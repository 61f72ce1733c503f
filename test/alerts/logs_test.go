//go:build system

package alerts

import (
	"strings"
	"testing"
	"time"

	"lockstep/test/rig"
)

// TestLogsStayQuietThroughASiteLoss would see hundreds of lines from anything that logs for each channel.
func TestLogsStayQuietThroughASiteLoss(t *testing.T) {
	const maxLines = 40
	c := rig.Start(t, rig.Options{Channels: 400, BitrateScale: 0.002})
	ashford := c.Processes.At("ashford")
	ashford.Kill()
	time.Sleep(15 * time.Second)
	rig.Must(t, ashford.Start())
	rig.Eventually(t, time.Minute, func() error {
		_, err := rig.Lockstep(t, "status", "--dir", c.Dir)
		return err
	})
	time.Sleep(10 * time.Second)
	for _, p := range c.Processes {
		log := read(t, p.Log)
		lines := strings.Count(log, "\n")
		if t.Logf("%s: %d lines", p.Name, lines); lines == 0 || lines > maxLines {
			t.Errorf("%s wrote %d lines, want 1 to %d:\n%.4000s", p.Name, lines, maxLines, log)
		}
	}
}
