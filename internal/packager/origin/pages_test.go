package origin_test

import (
	"regexp"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheClockThatAnMPDNamesIsTheSources(t *testing.T) {
	mpds := map[string]bool{}
	for ahead, shift := range map[time.Duration]time.Duration{0: 0, -2: 0, -30: -30, 30: 30} {
		synctest.Test(t, func(t *testing.T) {
			ch := newChannel()
			ch.Ahead = ahead * time.Second
			r := newRig(t, ch)
			offset := func(target string) time.Duration {
				return time.Until(must(time.Parse(time.RFC3339, string(r.get(target).is(200).Body))))
			}
			equal(t, "the clock with no slot at hand", offset("/time?channel=news"), shift*time.Second)
			r.decideAhead(ch.Ahead)
			r.publish(0, time.Second)
			text := string(r.get(mpd).is(200).Body)
			mpds[text] = true
			equal(t, "the MPD's clock", offset(regexp.MustCompile(`/time[^"]*`).FindString(text)), shift*time.Second)
			equal(t, "the host's clock", offset("/time"), 0)
			equal(t, "an unknown channel's clock", offset("/time?channel=other"), 0)
		})
	}
	equal(t, "different MPDs", len(mpds), 1)
}
