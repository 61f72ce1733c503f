//go:build system

package inputs

import (
	"testing"
	"time"
)

func TestFaultsOfOneHeadEndsPaths(t *testing.T) {
	t.Parallel()
	Tell(t, Story{Channel{Name: "two-paths-cut"}, func(t *testing.T, f *Feed) {
		f.SleepUntil(1, 700*time.Millisecond)
		f.Primary.Stop(0, 1)
		f.Published(t, 0, 4).Expect(t, Want{})
		f.Copies(t, 2, 1, 4).Expect(t, Want{})
	}}, Story{Channel{Name: "mpeg2", Primary: Programme{Name: 3, MPEG2: true}}, func(t *testing.T, f *Feed) {
		f.Published(t, 0, 4).Expect(t, Want{})
	}}, Story{Channel{Name: "spliced", Offset: true, Others: []Programme{{Name: 1}}}, func(t *testing.T, f *Feed) {
		f.SleepUntil(1, 300*time.Millisecond)
		f.Primary.Splice(Programme{Name: 1})
		slots := f.Published(t, 0, 4)
		if slots[1].Lost() || slots[1].Fault == "" || slots[2].Name != 1 || slots[2].Shift() != slots[0].Shift() {
			t.Errorf("want a change of programme within slot 1, and no gap:\n%s", slots)
		}
		slots[2:].Expect(t, Want{})
	}})
}
