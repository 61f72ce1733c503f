//go:build system

package cluster

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

var channels = flag.Int("channels", 10, "how many channels the test of restarted encoders runs")

func TestRestartedEncodersRejoinWithinASegment(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: *channels, BitrateScale: 0.05}))
	site := outcome.Site(rand.IntN(outcome.Sites))
	encoders := c.Processes.At(local.SiteNames[site]).Of("encoder")
	time.Sleep(rand.N(2 * time.Second))
	encoders.Kill()
	// They restart at the worst moment: exactly one segment before a slot.
	first := c.Config.Channels[0]
	from := first.SlotFrom(time.Now()) + 2
	to := from + 3
	time.Sleep(time.Until(first.Start(from - 1)))
	restarted := time.Now()
	rig.Must(t, encoders.Start())

	time.Sleep(time.Until(first.Start(to + 1))) // the other two may decide before its last upload ends
	compared, earlier := 0, 0
	for _, ch := range c.Config.Channels {
		for i, track := range ch.Tracks {
			entries := listed(t, c.Viewers(0), ch, track.Name, ch.First, to)
			if c.slot(site, ch, from-1)[i].Own == "complete" {
				earlier++
			}
			for slot := from - 3; slot < to; slot++ {
				if entries[slot].gap {
					t.Errorf("slot %d of %s/%s is a gap", slot, ch.Name, track.Name)
				}
				if slot >= from {
					c.expectOwnCopy(site, ch.Name, i, slot, entries[slot].uri)
					compared++
				}
			}
		}
	}
	t.Logf("%s restarted %s before slot %d: %d segments compared; %d tracks also made the slot before",
		local.SiteNames[site], first.Start(from).Sub(restarted).Round(time.Millisecond), from, compared, earlier)
}

// expectOwnCopy demands that the site's own encoder made a segment, and that all sites hold the same bytes.
func (o operator) expectOwnCopy(site outcome.Site, channel string, track int, slot int64, name string) {
	ch := o.Config.Channel(channel)
	path := fmt.Sprintf("/copies/%s/%s/%s", channel, ch.Tracks[track].Name, name)
	if report := o.slot(site, ch, slot)[track]; report.Own != "complete" || !report.Chosen {
		o.t.Errorf("%s at the restarted site: %+v", path, report)
	}
	own := o.mustGet(o.voter(site, ch, slot), path)
	for other := range outcome.Site(outcome.Sites) {
		if !bytes.Equal(own, o.mustGet(o.voter(other, ch, slot), path)) {
			o.t.Errorf("%s differs at site %d", path, other)
		}
	}
}

func TestPublishingGoesOnWithAnyOneSiteKilled(t *testing.T) {
	t.Parallel()
	for _, site := range local.SiteNames {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			c := rig.Start(t, rig.Options{Channels: 4})
			verdict := c.Watch(c.Config)
			time.Sleep(2*time.Second + rand.N(2*time.Second))
			down := judge.Window{From: time.Now()}
			c.Processes.At(site).Kill()
			time.Sleep(8 * time.Second)
			rig.Must(t, c.Processes.At(site).Start())
			down.To = time.Now()
			time.Sleep(6 * time.Second)
			expectNoGap(t, verdict(judge.Outage{Window: down, Part: judge.Store, Place: site}, judge.Outage{Window: down, Part: judge.Encoder, Place: site}))
		})
	}
}
