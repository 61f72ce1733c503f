//go:build system

package upgrade_test

// This file upgrades a cluster that already has a control log, so its members are of both releases for a while.

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// ask returns a node's answer to an operator, which must be 200.
func (c running) ask(node *local.Process, path string) (body []byte) {
	c.t.Helper()
	client := c.Credentials(pki.OperatorName).Client(node.Name)
	rig.Eventually(c.t, 20*time.Second, func() (err error) {
		var status int
		status, body, err = rig.Get(c.t, client, "https://"+node.Address+path)
		if err == nil && status != http.StatusOK {
			return fmt.Errorf("%s answers %s with %d %s", node.Name, path, status, body)
		}
		return err
	})
	return body
}

// leaderAmong waits until one of some stores leads the control log.
func (c running) leaderAmong(stores local.Processes) (leader *local.Process) {
	c.t.Helper()
	rig.Eventually(c.t, 30*time.Second, func() error {
		for _, leader = range stores {
			var status controlnode.Status
			rig.Must(c.t, json.Unmarshal(c.ask(leader, controlnode.StatusPath), &status))
			if status.Member != nil && status.Member.Leads() {
				return nil
			}
		}
		return errors.New("the log has no leader")
	})
	return leader
}

func (c running) gateIsOpen() error {
	c.t.Helper()
	if !strings.Contains(string(c.ask(c.Processes.Of("store")[0], "/v1/history")), `"action":"upgrade"`) {
		return errors.New("the version gate is shut")
	}
	return nil
}

func (c running) awaitArchived(ch *config.Channel) {
	c.t.Helper()
	rig.Eventually(c.t, 2*time.Minute, func() error {
		if said := c.ask(c.Processes.Of("store")[0], "/v1/channels?stage=archived"); !strings.Contains(string(said), `"`+ch.Name+`"`) {
			return fmt.Errorf("%s is not archived: %s", ch.Name, said)
		}
		return nil
	})
}

// editExport applies a program's export of the plan, with one piece of text replaced.
func (c running) editExport(program, was, is string) {
	c.t.Helper()
	text, err := exec.CommandContext(c.t.Context(), program, "export", "--dir", c.Dir).Output()
	if err != nil || !strings.Contains(string(text), was) {
		c.t.Fatalf("the export lacks %q: %v\n%s", was, err, text)
	}
	file := filepath.Join(c.Dir, "edited.yaml")
	rig.Must(c.t, os.WriteFile(file, []byte(strings.Replace(string(text), was, is, 1)), 0o600))
	c.succeeds(program, "apply", file)
}

// expectOnePlan checks that all members have the same plan and history, and that the plan has some words.
func (c running) expectOnePlan(words ...string) {
	c.t.Helper()
	rig.Eventually(c.t, 20*time.Second, func() error { // the cluster may make a change of its own between two answers
		var plans []string
		for _, member := range c.Processes.Of("store") {
			var exported struct{ File json.RawMessage }
			rig.Must(c.t, json.Unmarshal(c.ask(member, "/v1/export"), &exported))
			for _, word := range words {
				if !strings.Contains(string(exported.File), word) {
					c.t.Fatalf("the plan at %s lacks %q:\n%s", member.Name, word, exported.File)
				}
			}
			plans = append(plans, string(exported.File)+string(c.ask(member, "/v1/history")))
		}
		if plans = slices.Compact(plans); len(plans) > 1 {
			return fmt.Errorf("the members differ:\n%s", strings.Join(plans, "\n"))
		}
		return nil
	})
}

func TestAClusterWithAControlLogIsUpgradedNodeByNode(t *testing.T) {
	t.Parallel()
	for _, release := range []string{fourthRelease, lastRelease} {
		t.Run(release, func(t *testing.T) { upgradeNodeByNode(t, release) })
	}
}

func upgradeNodeByNode(t *testing.T, release string) {
	t.Parallel()
	old, current := rig.Release(t, release), rig.Binary(t)
	c := layOut(t, old, rig.Options{Channels: 4, Differ: true, Edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan, c.Regions = config.MinWindow, 12*time.Second, 4, c.Regions[:2]
		c.Outputs = []config.Output{{Name: config.LiveOutput}, {Name: "uk"}}
		for _, ch := range c.Channels {
			start := ch.Start(ch.First)
			ch.Segment = timeline.NewRatio(1, 1)
			ch.First = ch.SlotFrom(start)
		}
		c.Channels[0].ArchiveRetention = 100 * time.Hour
		c.Channels[1].Protect = config.Protection{Keys: config.BuiltInKeys, Rotate: 5 * time.Second}
		c.Channels[1] = inParts(t, c.Channels[1])
	}})
	c.Begin()
	plain, protected, archived, ended := c.Config.Channels[0], c.Config.Channels[1], c.Config.Channels[2], c.Config.Channels[3]
	first := plain.SlotAt(time.Now())
	c.succeeds(old, "channel", "end", archived.Name)
	c.succeeds(old, "channel", "blackout", "start", protected.Name, "--outputs", "uk")
	c.succeeds(old, "cue", "--channel", plain.Name, "--duration", "4s")
	c.succeeds(old, "takedown", "--channel", ended.Name, "--start", stamp(ended, first), "--end", stamp(ended, first+1), "--yes")
	c.awaitArchived(archived)
	c.succeeds(old, "channel", "end", ended.Name)

	seen := published{running: c, from: first + 1, bodies: map[string]string{}}
	seen.read(0, recording(ended, first+1, first+3600)) // which is whole once the channel has ended
	seen.add(c.Config.Channels...)
	clip := c.clip(old, protected, plain.Start(first+1))
	onAir := *c.Config
	onAir.Channels = []*config.Channel{plain, protected}
	verdict := c.Watch(&onAir)

	hours := 100
	change := func() {
		for _, program := range []string{old, current} {
			c.editExport(program, fmt.Sprint(hours, "h"), fmt.Sprint(hours+1, "h"))
			hours++
			match := fmt.Sprint("match-", hours)
			c.succeeds(program, "channel", "create", match, "ladder=ladder-1", "segment=1", "start="+stamp(plain, first+3600))
			c.succeeds(program, "channel", "set", match, "start="+stamp(plain, first+7200))
			c.expectOnePlan(fmt.Sprint(hours, "h"), match)
			c.succeeds(program, "channel", "delete", match)
		}
		seen.add(plain, protected)
		seen.expectUnchanged()
		c.answers(map[string]int{segment(ended, first): http.StatusGone})
	}

	var outages []judge.Outage
	restartRegion := func(program string, region config.Region) {
		outages = append(outages, judge.Outage{Window: c.restart(program, c.Processes.At(region.Name)), Part: judge.Packager, Place: region.Name})
	}
	restartRegion(current, c.Config.Regions[0])
	stores := c.Processes.Of("store")
	last := c.leaderAmong(stores)
	others := stores.Where(func(n config.Node) bool { return n.Name != last.Name })
	outages = append(outages, c.upgradeAt(current, others[0].Place, judge.Store))
	change() // under the old leader
	outages = append(outages, c.upgradeAt(current, others[1].Place, judge.Store))
	outages = append(outages, c.upgradeAt(current, last.Place, judge.Store))

	// Until the gate opens, a store and a packager can go back, on what this release has written to their disks.
	c.succeeds(current, "status", "--can-stop", last.Place)
	down := time.Now()
	last.Stop()
	c.leaderAmong(others)
	back := c.restart(old, local.Processes{last}).To
	outages = append(outages, judge.Outage{Window: judge.Window{From: down, To: back}, Part: judge.Store, Place: last.Place})
	restartRegion(old, c.Config.Regions[0])
	c.succeeds(current, "channel", "blackout", "end", protected.Name, "--outputs", "uk")
	change() // under a new one

	restartRegion(current, c.Config.Regions[0])
	outages = append(outages, c.upgradeAt(current, last.Place, judge.Store))
	if c.gateIsOpen() == nil {
		t.Error("the gate has opened while a packager runs the earlier release")
	}
	restartRegion(current, c.Config.Regions[1])
	rig.Eventually(t, 30*time.Second, c.gateIsOpen)
	time.Sleep(3 * plain.Duration()) // in the changelog's order, every encoder is still the earlier release's
	for _, site := range c.Config.Sites {
		outages = append(outages, c.upgradeAt(current, site.Name, judge.Encoder))
	}
	change()
	if report := verdict(outages...); report.Seen.Gaps > 0 || report.Seen.Slots == 0 {
		t.Errorf("%d gaps in %d slots", report.Seen.Gaps, report.Seen.Slots)
	}
	if c.clip(current, protected, plain.Start(first+1)) != clip {
		t.Error("the clip has other bytes")
	}
	c.succeeds(current, "archive", "verify")
}
