//go:build system

package encoders

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

func TestStatusSaysWhyEachSiteMakesNothingAndAnEndedChannelLetsGoOfItsPort(t *testing.T) {
	t.Parallel()
	port := rig.Ports(t) + 1
	address := func(site int) string { return fmt.Sprint("127.0.0.1:", port+site) }
	taken, err := net.ListenPacket("udp", address(0))
	rig.Must(t, err)
	defer taken.Close()
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		sites := c.Sites
		makeExternal(t, c, timeline.NewRatio(25, 1))
		feed := &config.Feed{Offsets: []config.FeedOffset{{}}}
		for site := range feed.Inputs {
			feed.Inputs[site] = "udp://" + address(site)
		}
		c.Sites, c.Channels[0].Feed = sites, feed
	}})
	babbler, err := net.Dial("udp", address(1))
	rig.Must(t, err)
	defer babbler.Close()
	rig.Eventually(t, time.Minute, func() error {
		_, _ = babbler.Write([]byte("no transport stream"))
		report, _ := rig.Lockstep(t, "status", "--dir", c.Dir)
		for _, cause := range []string{"port in use at ashford", "not MPEG-TS at brennan-point", "no packets at coralline"} {
			if !strings.Contains(report, cause) {
				return fmt.Errorf("status does not say %q:\n%s", cause, report)
			}
		}
		return nil
	})

	c.Change(func(c *config.Cluster) {
		ch := c.Channels[0]
		ch.End = ch.SlotAt(time.Now().Add(config.MinNotice)) + 3
	})
	rig.Eventually(t, time.Minute, func() error {
		freed, err := net.ListenPacket("udp", address(2))
		if err == nil {
			err = freed.Close()
		}
		return err
	})
	if ch := c.Config.Channels[0]; time.Now().Before(ch.Start(ch.End)) {
		t.Error("the port was free before the channel's end")
	}
}
