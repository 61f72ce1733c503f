package inputs

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Stories of what head ends do. Players are taken through some of them too.
var (
	SmallJumps = Story{Channel{Name: "jumps-of-seconds"}, jumps(3*time.Second+7*time.Millisecond, -5*time.Second)}
	LargeJumps = Story{Channel{Name: "jumps-of-hours", Offset: true}, jumps(-2*time.Hour, 11*time.Hour+13*time.Millisecond)}
	Drift      = Story{Channel{Name: "drift", Offset: true, MaxSourceSkew: 10 * time.Second, Edit: Ahead(6800 * time.Millisecond)}, drift}
	Failover   = Story{Channel{Name: "failover", Backup: &Programme{Name: 1, MPEG2: true}}, failover}
	StraySite  = Story{Channel{Name: "stray-site", Others: []Programme{{Name: 1}}}, straySite}
)

// aligned is how many pictures may be skipped or repeated where two time bases meet. They are aligned by when they arrive.
const aligned = 12

func jumps(by ...time.Duration) func(*testing.T, *Feed) {
	return func(t *testing.T, f *Feed) {
		for i, jump := range by {
			f.SleepUntil(1+5*i, time.Duration(300+1400*i)*time.Millisecond)
			f.Primary.Jump(jump)
		}
		f.ExpectSitesAgree(t, 5*len(by))
		for i := range by {
			f.Published(t, 5*i, 5*i+5).Expect(t, Want{Lost: 2, Steps: 1, Step: aligned})
		}
	}
}

// ExpectSitesAgree feeds each site alone for a slot, starting no sooner than a given one. The programme must not step from one site's copy to the next.
func (f *Feed) ExpectSitesAgree(t *testing.T, from int) {
	t.Helper()
	from = max(from, f.Now()+1)
	next := from
	for site := range 3 {
		others := []int{(site + 1) % 3, (site + 2) % 3}
		f.SleepUntil(next, 500*time.Millisecond)
		f.Primary.Stop(others...)
		time.Sleep(200 * time.Millisecond)
		f.Primary.Resume(others...)
		time.Sleep(time.Second) // for a keyframe
		next = max(next+2, f.Now()+1)
	}
	f.Published(t, from-1, next).Expect(t, Want{})
}

// Ahead returns an edit that adds to the offset of a channel's feed.
func Ahead(by time.Duration) func(*config.Channel) {
	return func(ch *config.Channel) {
		ch.Feed.Offsets[0].Ticks = (ch.Feed.Offsets[0].Ticks + timeline.PTSOf(by)) % timeline.PTSWrap
	}
}

// Voters let a channel be ahead by half of max_source_skew if its offset asks for that, and by 2 s more of drift.
// This one starts 0.2 s short of that, and its head end's clock is 2% fast.
func drift(t *testing.T, f *Feed) {
	f.Primary.Gain(600*time.Millisecond, 30*time.Second)
	slots := f.Published(t, 2, 20)
	slots.Expect(t, Want{Steps: 1, Step: 13})
	if slots[len(slots)-1].Shift() <= slots[0].Shift() {
		t.Errorf("no pictures were skipped to make up for the drift:\n%s", slots)
	}
}

// In failover the primary dies, works for a few seconds, dies again, and then stays.
func failover(t *testing.T, f *Feed) {
	for i, slot := range []int{1, 3, 5, 6} {
		f.SleepUntil(slot, 800*time.Millisecond)
		[]func(...int){f.Primary.Stop, f.Primary.Resume}[i%2]()
	}
	slots := f.Published(t, 0, 19)
	slots[:4].Expect(t, Want{Lost: 2, Steps: 1, Step: aligned})
	slots[3:].Expect(t, Want{Steps: 1, Step: aligned})
	if slots[0].Name != 0 || slots[3].Name != 1 || slots[13].Name != 1 || slots[18].Name != 0 || slots[18].Shift() != slots[0].Shift() {
		t.Errorf("want the backup from slot 3 to 13 at least, and then the primary as it was placed before:\n%s", slots)
	}
}

// Pin has an operator put the backup on air, and then the primary.
var Pin = Story{Channel{Name: "pin", Backup: &Programme{Name: 1, MPEG2: true}}, func(t *testing.T, f *Feed) {
	for i, use := range []config.FeedUse{config.UseBackup, config.UsePrimary} {
		from := f.Now()
		f.ChangeFeed(func(feed *config.Feed) { feed.Use = use })
		slots := f.Published(t, from, f.Now()+7)
		slots.Expect(t, Want{Steps: 1, Step: aligned})
		if slots[0].Name != i || slots[len(slots)-1].Name != 1-i {
			t.Errorf("the %s did not take over:\n%s", use, slots)
		}
	}
}}

func straySite(t *testing.T, f *Feed) {
	f.SleepUntil(1, 500*time.Millisecond)
	f.Primary.Jump(40*time.Minute, 0)
	f.Primary.Replace(Programme{Name: 1}, 0)
	f.Published(t, 0, 8).Expect(t, Want{})
	f.ExpectStatus(t, "ashford: no anchor")
}
