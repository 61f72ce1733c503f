//go:build system

package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// says runs an operator's command until it says all of some things, and returns whether it then succeeded.
func (o operator) says(command string, words ...string) (succeeded bool) {
	o.t.Helper()
	rig.Eventually(o.t, 30*time.Second, func() error {
		output, err := rig.Lockstep(o.t, append(strings.Fields(command), "--dir", o.Dir)...)
		for _, word := range words {
			if !strings.Contains(output, word) {
				return fmt.Errorf("%s should say %q:\n%s", command, word, output)
			}
		}
		succeeded = err == nil
		return nil
	})
	return succeeded
}

// The documented rolling restart, with encoders that come back after their stores.
func TestCanStopPacesARollingRestart(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Differ: true}))
	verdict := c.Watch(c.Config)
	var outages []judge.Outage
	for i, site := range local.SiteNames {
		c.Run("status", "--can-stop", site, "--wait", "1m")
		next, nodes, down := local.SiteNames[(i+1)%len(local.SiteNames)], c.Processes.At(site), judge.Window{From: time.Now()}
		nodes.Kill()
		if c.says("status --can-stop "+next, "would pause", site+"-store-1 does not answer") {
			t.Errorf("%s can be stopped while %s is down", next, site)
		}
		rig.Must(t, nodes.Of("store").Start())
		if c.says("status --can-stop "+next, "would lack an encoder", site+"-store-1") {
			t.Errorf("%s can be stopped while the encoder of %s is down", next, site)
		}
		rig.Must(t, nodes.Of("encoder").Start())
		down.To = time.Now()
		outages = append(outages, judge.Outage{Window: down, Part: judge.Store, Place: site}, judge.Outage{Window: down, Part: judge.Encoder, Place: site})
	}
	c.Run("status", "--can-stop", local.SiteNames[0], "--wait", "1m")
	expectNoGap(t, verdict(outages...))
}

func TestStatusSaysWhyPublishingIsPausedAndPackagersStayHealthy(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{}))
	stores := c.Processes.Of("store")
	stores[:2].Kill()
	if c.says("status", "PAUSED", stores[0].Name+" does not answer", "start "+stores[1].Name) {
		t.Error("status succeeds while publishing is paused")
	}
	mustFetch(t, http.DefaultClient, c.Viewers(0)+"/healthz")
	c.Processes.Kill()
	if c.says("status", "DOWN") {
		t.Error("status succeeds on a stopped cluster")
	}
}

// oldestIndex returns the path of a channel's first index in a region's folder, once there is one.
func (o operator) oldestIndex(region int) (path string) {
	o.t.Helper()
	ch := o.Config.Channels[0]
	path = filepath.Join(o.Config.Regions[region].Archive.Dir, object.Indexes(ch).Key(ch.First))
	rig.Eventually(o.t, 30*time.Second, func() error { _, err := os.Stat(path); return err })
	return path
}

func TestAMistypedRetentionDeletesNothingUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	const typo = 28 * time.Second
	c := startApart(t, rig.Options{Edit: func(c *config.Cluster) {
		shortMemory(c)
		for i := range c.Regions {
			c.Regions[i].Archive.Retention = 720 * time.Hour
		}
	}})
	ch, north, oldest := c.Config.Channels[0], c.Config.Regions[0].Name, c.oldestIndex(0)
	c.mustApply(preview(t, c.Cluster, func(next *config.Cluster) {
		for i := range next.Regions {
			next.Regions[i].Archive.Retention = typo
		}
	}))
	c.says("status", "will delete recordings older than 28s", "archive confirm --retention --region "+north)
	time.Sleep(time.Until(ch.Start(ch.First + 4*c.Config.ArchiveSpan).Add(typo)))
	_, err := os.Stat(oldest)
	rig.Must(t, err)

	c.Run("archive", "confirm", "--retention", "--region", north)
	rig.Eventually(t, 30*time.Second, func() error {
		log, err := c.Processes.At(north)[0].LogTail()
		if _, kept := os.Stat(oldest); err != nil || kept == nil || !strings.Contains(log, "deleted recordings") {
			return fmt.Errorf("%s should be deleted, and that logged (%w):\n%s", oldest, err, log)
		}
		return nil
	})
	c.oldestIndex(1)

	// Once every region has let its start go, a URL is gone whole in each, though its end is still kept.
	for _, region := range c.Config.Regions[1:] {
		c.Run("archive", "confirm", "--retention", "--region", region.Name)
	}
	for region := range c.Config.Regions {
		url := trackURL(c.Viewers(region), ch, ch.Tracks[0].Name) + "media.m3u8?start=" + ch.Start(ch.First).Format(time.RFC3339)
		rig.Eventually(t, 30*time.Second, func() error {
			if status, body, err := rig.Get(t, http.DefaultClient, url); status != http.StatusGone {
				return fmt.Errorf("%s answers %d, %w:\n%s", url, status, err, body)
			}
			return nil
		})
	}
}

// Reading a pipe that nobody writes to hangs as a dead mount does.
func TestARenamedRegionWhoseArchiveHangsServesRecordingsFromAnother(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Edit: shortMemory}))
	ch, folder := c.Config.Channels[0], c.Config.Regions[0].Archive.Dir
	track := trackURL(c.Viewers(0), ch, ch.Tracks[0].Name)
	first := listed(t, c.Viewers(1), ch, ch.Tracks[0].Name, ch.First, ch.First+2)
	want := mustFetch(t, http.DefaultClient, track+first[ch.First].uri)
	index, packager := c.oldestIndex(0), c.Processes.At(c.Config.Regions[0].Name)
	c.Change(func(next *config.Cluster) { next.Regions[0].Name = "renamed" })
	for site := range outcome.Site(outcome.Sites) {
		rig.Eventually(t, time.Minute, func() error {
			if _, err := c.get(c.voter(site, ch, ch.First), fmt.Sprintf("/copies/%s/%s/%s", ch.Name, ch.Tracks[0].Name, first[ch.First].uri)); err == nil {
				return errors.New("a store still has the segment")
			}
			return nil
		})
	}
	c.Run("archive", "verify", "--region", "renamed")

	packager.Kill()
	rig.Must(t, os.RemoveAll(packager[0].Data))
	for _, path := range []string{index, filepath.Join(folder, object.TrackKey(ch, 0, ch.First, object.SpanEnd(ch, c.Config.ArchiveSpan, ch.First, 1)))} {
		rig.Must(t, os.Remove(path))
		rig.Must(t, syscall.Mkfifo(path, 0o600))
	}
	rig.Must(t, packager.Start())
	c.AwaitLive()
	if got := mustFetch(t, http.DefaultClient, track+first[ch.First].uri); !bytes.Equal(got, want) {
		t.Error("the recording has other bytes")
	}
}

// One region is pointed at another's folder by a second name, and one at another cluster's.
func TestAnArchiveThatIsAnothersIsRefusedByNameAndLiveGoesOn(t *testing.T) {
	t.Parallel()
	other := operate(t, rig.Start(t, rig.Options{Edit: shortMemory}))
	c := operate(t, rig.Start(t, rig.Options{Edit: shortMemory}))
	other.oldestIndex(0)
	other.Processes.Kill()
	c.oldestIndex(0)
	verdict, alias := c.Watch(c.Config), filepath.Join(c.Dir, "alias")
	rig.Must(t, os.Symlink(c.Config.Regions[0].Archive.Dir, alias))
	for _, place := range [][2]string{{alias, "region " + c.Config.Regions[0].Name}, {other.Config.Regions[0].Archive.Dir, other.creds.ClusterID()}} {
		c.Change(func(next *config.Cluster) { next.Regions[1].Archive.Dir = place[0] })
		c.says("status", "its archive does not count", place[1])
		if c.says("archive verify --region "+c.Config.Regions[1].Name, place[1]) {
			t.Errorf("verify passes %s", place[0])
		}
	}
	time.Sleep(4 * time.Second)
	expectNoGap(t, verdict())
}
