//go:build system

package cluster

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// At 1% loss and 60 ms a Reno connection carries 2.4 Mbit/s, and the channel has 16. With a site away there is no way round the link.
func TestLiveStaysOnTimeAtRealSizeThoughEveryLinkLosesPackets(t *testing.T) {
	rig.InOwnNetwork(t, 60*time.Millisecond, func(link *rig.LossyLink) {
		c := rig.New(t, rig.Options{BitrateScale: 1, Differ: true, Edit: func(c *config.Cluster) {
			c.Regions = c.Regions[:1]
			for i := range c.Sites {
				_, port, _ := net.SplitHostPort(c.Sites[i].Stores[0].Address)
				c.Sites[i].Stores[0].Listen = "0.0.0.0:" + port
			}
		}})
		moveStoresFarAway(t, c)
		c.Begin()
		verdict := c.Watch(c.Config)

		link.PerMille.Store(10)
		time.Sleep(8 * time.Second)
		lost, stopped := c.Config.Sites[0], time.Now()
		c.Processes.Named(lost.Stores[0].Name).Kill()
		time.Sleep(12 * time.Second)

		status, _ := rig.Lockstep(t, "status", "--dir", c.Dir) // it exits with 1 while a site is away
		if !strings.Contains(status, "makes up for that with more connections") {
			t.Errorf("status says nothing of the loss:\n%s", status)
		}
		report := verdict(judge.Outage{Window: judge.Window{From: stopped, To: time.Now().Add(time.Hour)}, Part: judge.Store, Place: lost.Name})
		if link.Lost.Load() < 300 {
			t.Errorf("only %d packets were lost, so the media did not cross the link", link.Lost.Load())
		}
		t.Log(report)
	})
}

// moveStoresFarAway has stores and packagers reach all stores over the link. Encoders and the test keep their own way.
func moveStoresFarAway(t *testing.T, c *rig.Cluster) {
	file, err := os.ReadFile(c.File)
	rig.Must(t, err)
	text, far := string(file), c.File+".far"
	for _, s := range c.Config.Stores() {
		_, port, _ := net.SplitHostPort(s.Address)
		text = strings.ReplaceAll(text, s.Address, net.JoinHostPort(rig.FarHost, port))
	}
	rig.Must(t, os.WriteFile(far, []byte(text), 0o600))
	for _, p := range c.Processes {
		if p.Role == "store" || p.Role == "packager" {
			p.Argv[slices.Index(p.Argv, c.File)] = far
			p.Argv = append(p.Argv, "--own-addresses")
		}
	}
}
