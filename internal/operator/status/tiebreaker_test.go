package status

import "testing"

func TestATiebreakerIsWellWithNoEncoderAndCannotReplaceOne(t *testing.T) {
	c := cluster()
	c.Sites[2].Tiebreaker = true
	got := healthy(c)
	for i := range c.Channels {
		got.stores["c-1"].said.Channels[i].Delivered = 0
	}
	mayStop := func() (sites string) {
		for _, site := range sumUp(c, got, now).Sites {
			if site.Needed == "" {
				sites += site.Name
			}
		}
		return sites
	}
	if report := sumUp(c, got, now); report.State != OK || mayStop() != "abc" {
		t.Errorf("%q may stop:\n%s", mayStop(), report.Text(false))
	}
	got.stores["b-1"].said.Channels[0].Delivered -= 10
	if mayStop() != "bc" {
		t.Errorf("with only a's encoder at work, %q may stop", mayStop())
	}
}
