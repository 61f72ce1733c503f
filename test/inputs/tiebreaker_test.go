//go:build system

package inputs

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestFeedsAndBackupsNeedOnlyOneEncodingSiteAndTheTiebreaker(t *testing.T) {
	t.Parallel()
	noInputAtTheTiebreaker := func(ch *config.Channel) { ch.Feed.Inputs[0], ch.Feed.Backups[0] = "", "" }
	b := StartWith(t, func(c *config.Cluster) { c.Sites[0].Tiebreaker, c.Sites[0].Encoders = true, nil },
		Channel{Name: "steady", Backup: &Programme{Name: 1}, Edit: noInputAtTheTiebreaker},
		Channel{Name: "jumps"}, Channel{Name: "fails-over", Backup: &Programme{Name: 1}})

	b.SleepUntil(2, 0)
	b.Feeds["steady"].Primary.Stop(1)
	b.SleepUntil(2, 300*time.Millisecond)
	b.Feeds["steady"].Primary.Resume(1)
	b.SleepUntil(4, 0)
	if status := b.Run("status"); strings.Contains(status, b.Config.Sites[0].Name+" is") || !strings.Contains(status, "tiebreaker") {
		t.Errorf("the tiebreaker is not taken for well:\n%s", status)
	}
	b.Processes.At(b.Config.Sites[1].Name).Kill()
	b.SleepUntil(6, 500*time.Millisecond)
	b.Feeds["jumps"].Primary.Jump(3 * time.Hour)
	b.Feeds["fails-over"].Primary.Stop()

	disturbed := func(t *testing.T, f *Feed) {
		slots := f.Published(t, 0, 11)
		slots[:6].Expect(t, Want{})
		slots.Expect(t, Want{Lost: 2, Steps: 1, Step: aligned})
	}
	b.Tell(t, Story{Channel{Name: "steady"}, func(t *testing.T, f *Feed) { f.Published(t, 0, 11).Expect(t, Want{}) }},
		Story{Channel{Name: "jumps"}, disturbed}, Story{Channel{Name: "fails-over"}, disturbed})
}
