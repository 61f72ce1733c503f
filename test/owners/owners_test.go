//go:build system

package owners

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

const packagers = 5

// start runs two regions of five packagers, and encoders that differ.
func start(t *testing.T, channels int, edit func(*config.Channel)) *rig.Cluster {
	t.Parallel()
	return rig.Start(t, rig.Options{
		Channels: channels, BitrateScale: 0.05, Differ: true, Size: local.Size{Packagers: packagers, Groups: 1},
		Edit: func(c *config.Cluster) {
			c.Regions, c.ArchiveSpan = c.Regions[:2], 5
			c.ManualPlacement = true // so that a channel can be left with no owner, as while the control log is out
			for i := range c.Regions[0].Packagers {
				c.Regions[0].Packagers[i].Cache = 1 << 20 // the archive finds little in memory, as at real size
			}
			for _, ch := range c.Channels {
				edit(ch)
			}
		},
	})
}

// sum adds up a metric over some packagers.
func sum(t *testing.T, metric string, over ...config.Packager) (total float64) {
	line := regexp.MustCompile(`(?m)^lockstep_` + regexp.QuoteMeta(metric) + ` (\S+)$`)
	for _, p := range over {
		_, page, err := rig.Get(t, http.DefaultClient, p.ViewerURL()+"/metrics")
		rig.Must(t, err)
		found := line.FindSubmatch(page)
		if found == nil {
			t.Fatalf("%s has no %s", p.Name, metric)
		}
		value, err := strconv.ParseFloat(string(found[1]), 64)
		rig.Must(t, err)
		total += value
	}
	return total
}

func TestEachByteEntersARegionOnceHoweverViewersAreSpread(t *testing.T) {
	const slots = 14
	c := start(t, 4, func(ch *config.Channel) { ch.End = ch.First + slots })
	region, viewers := c.Config.Regions[0].Packagers, newAudience(t)
	for _, ch := range c.Config.Channels {
		for track := range ch.Tracks {
			for _, p := range region {
				viewers.watch(t.Context(), p, ch, track, ch.First, ch.End)
			}
		}
	}
	viewers.running.Wait()
	var published float64
	for _, body := range viewers.bodies {
		published += float64(body.Size)
	}
	rig.Eventually(t, 40*time.Second, func() error {
		if written := sum(t, "archive_written_bytes_total", region...); written < published {
			return fmt.Errorf("%.0f of %.0f bytes are archived", written, published)
		}
		return nil
	})
	ratio := sum(t, "packager_fetched_bytes_total", region...) / published
	spooled := sum(t, `packager_fetched_segments_total{from="spool"}`, region...)
	if t.Logf("%.3f bytes entered for each one published; %.0f segments came from spools", ratio, spooled); ratio > 1.1 || spooled == 0 {
		t.Fail()
	}
	if owners := sum(t, "packager_channels", region...); owners != float64(2*len(c.Config.Channels)) {
		t.Errorf("the region's packagers follow the stores of %.0f channels", owners)
	}
}

func TestAHotChannelOutlivesItsOwners(t *testing.T) {
	c := start(t, 3, func(*config.Channel) {})
	region, hot := c.Config.Regions[0], c.Config.Channels[0]
	owners := c.Config.Owners(region.Name, hot)
	proxies := slices.DeleteFunc(slices.Clone(region.Packagers), func(p config.Packager) bool { return slices.Contains(owners[:], p.Name) })
	second := *c.Config.Packager(owners[1])

	// It has half of the viewers. The others' channels have owners among the same two packagers.
	const each, slots = 20, 17
	from, viewers := hot.SlotAt(time.Now()), newAudience(t)
	for _, p := range proxies {
		for i := range each {
			viewers.watch(t.Context(), p, hot, i%len(hot.Tracks), from, from+slots)
			viewers.watch(t.Context(), p, c.Config.Channels[1+i%2], i%len(hot.Tracks), from, from+slots)
		}
	}
	during := func(n timeline.Slot) { time.Sleep(time.Until(hot.Start(from + n).Add(-50 * time.Millisecond))) }

	during(3)
	c.Processes.Named(owners[0]).Kill()
	during(6)
	if n := sum(t, "packager_bypassing_channels", proxies...); n > 0 {
		t.Errorf("with one home left, guests follow the stores of %.0f channels", n)
	}
	if n := sum(t, `packager_responses_total{code="2xx"}`, second); n > each {
		t.Errorf("the second home has answered %.0f viewers' requests", n)
	}

	frozen := c.Processes.Named(owners[1])
	frozen.Signal(syscall.SIGSTOP)
	thaw, cancel := context.WithCancel(t.Context())
	context.AfterFunc(thaw, func() { frozen.Signal(syscall.SIGCONT) })
	during(10)
	if n := sum(t, "packager_bypassing_channels", proxies...); n < float64(len(proxies)) {
		t.Errorf("with no home left, only %.0f guests follow the stores", n)
	}
	cancel()
	viewers.leave(hot.Duration())
	rig.Eventually(t, 10*time.Second, func() error {
		if n := sum(t, "packager_bypassing_channels", proxies...); n > 0 {
			return fmt.Errorf("a home is back, and guests still follow the stores of %.0f channels", n)
		}
		return nil
	})
}
