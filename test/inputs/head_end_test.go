//go:build system

package inputs

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

func TestAChannelStaysOnAirWhateverItsHeadEndsDo(t *testing.T) {
	t.Parallel()
	Tell(t, SmallJumps, LargeJumps, Drift, Failover, Pin, StraySite,
		Story{Channel{Name: "booked-before-its-feed", Unfed: true}, startsLate},
		Story{Channel{Name: "new-input", Backup: &Programme{Name: 1}, Edit: withoutBackup}, newInput},
		inParts(Story{Channel{Name: "parts", Backup: &Programme{Name: 1}}, jumpsAndDies}),
		Story{Channel{Name: "primary-at-one-site", Backup: &Programme{Name: 1}, Edit: inPlainOrder}, primaryAtOneSlowSite},
		Story{Channel{Name: "two-senders", Others: []Programme{{Name: 1}}}, twoSenders},
		Story{Channel{Name: "off-the-grid", Offset: true, Edit: Ahead(10 * time.Millisecond)}, unbroken}, // pictures are shown 30 ms late
		Story{Channel{Name: "spliced", Offset: true, Others: []Programme{{Name: 1}}}, spliced},
	)
}

func unbroken(t *testing.T, f *Feed) { f.Published(t, 0, 4).Expect(t, Want{}) }

func withoutBackup(ch *config.Channel) { clear(ch.Feed.Backups[:]) }

// The two inputs may share a segment that has parts, so only those after each fault are checked.
func jumpsAndDies(t *testing.T, f *Feed) {
	f.SleepUntil(1, 200*time.Millisecond)
	f.Primary.Jump(time.Hour)
	f.SleepUntil(5, 200*time.Millisecond)
	f.Primary.Stop()
	slots := f.Published(t, 0, 9)
	slots[3:5].Expect(t, Want{})
	slots[6:].Expect(t, Want{})
}

// The other two fill every slot from the backup, and sooner.
func primaryAtOneSlowSite(t *testing.T, f *Feed) {
	f.Primary.Delay(600*time.Millisecond, 2)
	f.SleepUntil(1, 500*time.Millisecond)
	f.Primary.Stop(0, 1)
	f.Published(t, 0, 6).Expect(t, Want{})
}

// spliced shows that the check notices a wrong picture.
func spliced(t *testing.T, f *Feed) {
	f.SleepUntil(1, 100*time.Millisecond)
	f.Primary.Splice(Programme{Name: 1})
	slots := f.Published(t, 0, 4)
	if slots[1].Lost() || slots[1].Fault == "" || slots[2].Name != 1 || slots[2].Shift() != slots[0].Shift() {
		t.Errorf("want a change of programme within slot 1, and no gap:\n%s", slots)
	}
}

// The first keyframe comes in slot 1.
func startsLate(t *testing.T, f *Feed) {
	f.SleepUntil(1, 500*time.Millisecond)
	f.Primary.Resume()
	f.Published(t, 3, 6).Expect(t, Want{})
	f.ExpectSitesAgree(t, 8)
}

func newInput(t *testing.T, f *Feed) {
	f.SleepUntil(1, 0)
	f.ChangeFeed(func(feed *config.Feed) { feed.Inputs = f.Backup.Inputs() })
	slots := f.Published(t, 0, f.Now()+6)
	slots.Expect(t, Want{Steps: 1, Step: aligned})
	if slots[len(slots)-1].Name != 1 {
		t.Errorf("the new input is not on air:\n%s", slots)
	}
}

func twoSenders(t *testing.T, f *Feed) {
	f.SleepUntil(1, 0)
	newSender(t, Programme{Name: 1}, time.Now(), 0, f.Primary.paths[0].address.Port).play()
	f.Published(t, 0, 5).Expect(t, Want{})
	f.ExpectStatus(t, "two senders")
}

func TestASiteThatMissesAJumpComesBackInStep(t *testing.T) {
	t.Parallel()
	b := Start(t, Channel{Name: "forward"}, Channel{Name: "back", Offset: true}, Channel{Name: "on-its-backup", Backup: &Programme{Name: 1}})
	forward, back, onBackup := b.Feeds["forward"], b.Feeds["back"], b.Feeds["on-its-backup"]
	site := b.Processes.At(b.Config.Sites[0].Name)
	encoder := b.Processes.Named(b.Config.Sites[1].Encoders[0].Name)

	b.SleepUntil(0, 500*time.Millisecond)
	site.Kill()
	b.SleepUntil(1, 500*time.Millisecond)
	forward.Primary.Jump(3 * time.Hour)
	back.Primary.Jump(-8 * time.Second)
	onBackup.Primary.Stop()
	b.SleepUntil(3, 0)
	rig.Must(t, site.Start())

	b.SleepUntil(7, 400*time.Millisecond)
	encoder.Kill()
	forward.Primary.Jump(4 * time.Second)
	back.Primary.Jump(-5 * time.Hour)
	rig.Must(t, encoder.Start())

	b.SleepUntil(9, 0)
	onBackup.Backup.Stop(1, 2)
	b.Tell(t, Story{Channel{Name: "forward"}, afterTwoJumps}, Story{Channel{Name: "back"}, afterTwoJumps},
		Story{Channel{Name: "on-its-backup"}, func(t *testing.T, f *Feed) {
			f.Published(t, 0, 12).Expect(t, Want{Lost: 2, Steps: 1, Step: aligned})
		}})
}

func afterTwoJumps(t *testing.T, f *Feed) {
	f.ExpectSitesAgree(t, 11)
	f.Published(t, 0, 6).Expect(t, Want{Lost: 2, Steps: 1, Step: aligned})
	f.Published(t, 5, 11).Expect(t, Want{Lost: 2, Steps: 1, Step: aligned})
}
