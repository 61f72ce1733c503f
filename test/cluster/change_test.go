//go:build system

package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// soon returns a time that gives running nodes enough notice, though the file takes three seconds to reach them.
func soon() time.Time { return time.Now().Add(config.MinNotice + 4*time.Second).Truncate(time.Second) }

// preview returns the cluster as it will be after an edit, so that one watch can span the change.
func preview(t *testing.T, c *rig.Cluster, edit func(*config.Cluster)) *config.Cluster {
	next, err := config.Load(c.File)
	rig.Must(t, err)
	edit(next)
	return next
}

// shortMemory lets a test outlast the stores' retention.
func shortMemory(c *config.Cluster) { c.Window, c.ArchiveSpan, c.Retention = 6, 2, 24*time.Second }

// awaitRefusal waits until every running store and packager complains of its own file with those words, or
// with none is content with it.
func (o operator) awaitRefusal(cause string) {
	o.t.Helper()
	time.Sleep(time.Second) // a node looks at the file four times a second
	for _, p := range slices.Concat(o.Processes.Of("store"), o.Processes.Of("packager")) {
		rig.Eventually(o.t, 5*time.Second, func() error {
			if !p.Running() {
				return nil
			}
			status, err := o.get(p.Name, "/status") // a node that has just been started first fetches its share
			if err != nil {
				return err
			}
			if _, refusal, refused := strings.Cut(string(status), `"config_refus`); refused != (cause != "") || !strings.Contains(refusal, cause) {
				return fmt.Errorf("%s should have the refusal %q, and has %q", p.Name, cause, refusal)
			}
			return nil
		})
	}
}

func TestChannelIsAddedEndedAndRemoved(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 2, Edit: shortMemory}))
	at := soon()
	ended, added := c.Config.Channels[1], local.ReferenceChannel(2, 0.02, at)
	end := ended.SlotFrom(at)
	edit := func(next *config.Cluster) { next.Channels[1].End, next.Channels = end, append(next.Channels, added) }
	verdict := c.Watch(preview(t, c.Cluster, edit))
	c.Change(edit)
	c.awaitRefusal("")

	for region := range c.Config.Regions {
		for _, track := range added.Tracks {
			for slot, entry := range listed(t, c.Viewers(region), added, track.Name, added.First, added.First+3) {
				if entry.gap {
					t.Errorf("slot %d of the new channel's %s is a gap", slot, track.Name)
				}
			}
		}
		text := mustFetch(t, http.DefaultClient, trackURL(c.Viewers(region), ended, "audio")+"media.m3u8")
		entries := parsePlaylist(text)
		if entries[end-1].uri == "" || entries[end].uri != "" || !strings.HasSuffix(string(text), "#EXT-X-ENDLIST\n") {
			t.Errorf("the channel should end before slot %d:\n%s", end, text)
		}
	}
	expectNoGap(t, verdict())

	edit = func(next *config.Cluster) { next.Channels = slices.Delete(next.Channels, 1, 2) }
	verdict = c.Watch(preview(t, c.Cluster, edit))
	time.Sleep(time.Until(ended.Start(end).Add(c.Config.Retention + time.Second)))
	c.Change(edit)
	c.awaitRefusal("")
	if status, _, err := rig.Get(t, http.DefaultClient, c.Viewers(0)+"/live/"+ended.Name+"/master.m3u8"); status != http.StatusNotFound {
		t.Errorf("the removed channel answers %d, %v", status, err)
	}
	time.Sleep(4 * time.Second)
	expectNoGap(t, verdict())
}

func TestStoreIsReplacedByTwoOthers(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 4, Edit: shortMemory}))
	joins := soon()
	leaves := joins.Add(6 * time.Second)
	edit := func(next *config.Cluster) {
		site := &next.Sites[0]
		site.Stores[0].Until = leaves
		for i := 2; i <= 3; i++ {
			name := fmt.Sprint("ashford-store-", i)
			site.Stores = append(site.Stores, config.Store{
				Name: name, Address: fmt.Sprint("127.0.0.1:", c.Port+100+i), Data: filepath.Join(c.Dir, "data", name), From: joins,
			})
		}
	}
	verdict := c.Watch(preview(t, c.Cluster, edit))
	c.Change(edit)
	newcomers := c.Processes.At("ashford").Of("store")[1:]
	rig.Must(t, newcomers.Format())
	rig.Must(t, newcomers.Start())
	c.awaitRefusal("")
	time.Sleep(time.Until(leaves.Add(6 * time.Second)))
	expectNoGap(t, verdict())

	edit = func(next *config.Cluster) {
		next.Sites[0].Stores = next.Sites[0].Stores[1:]
		for i := range next.Sites[0].Stores {
			next.Sites[0].Stores[i].From = time.Time{}
		}
	}
	verdict = c.Watch(preview(t, c.Cluster, edit))
	time.Sleep(time.Until(leaves.Add(c.Config.Retention + time.Second)))
	c.Change(edit)
	c.awaitRefusal("")
	c.Processes.Named("ashford-store-1").Stop()

	// With another site down, every slot needs the newcomers' votes.
	down := judge.Window{From: time.Now()}
	c.Processes.At("coralline").Kill()
	time.Sleep(10 * time.Second)
	down.To = time.Now().Add(time.Hour)
	expectNoGap(t, verdict(judge.Outage{Window: down, Part: judge.Store, Place: "coralline"}))
}

func TestPackagerIsReplaced(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 4, Edit: shortMemory}))
	const old, newcomer = "north-packager-1", "north-packager-2"
	verdict := c.Watch(c.Config)
	c.Change(func(next *config.Cluster) {
		next.Regions[0].Packagers = append(next.Regions[0].Packagers, config.Packager{
			Name: newcomer, Address: fmt.Sprint("127.0.0.1:", c.Port+100), Viewers: fmt.Sprint("127.0.0.1:", c.Port+101), Data: filepath.Join(c.Dir, "data", newcomer),
		})
	})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	time.Sleep(4 * time.Second)
	expectNoGap(t, verdict())

	edit := func(next *config.Cluster) { next.Regions[0].Packagers = next.Regions[0].Packagers[1:] }
	verdict = c.Watch(preview(t, c.Cluster, edit))
	time.Sleep(2 * time.Second)
	c.Change(edit)
	c.Processes.Named(old).Stop()
	c.awaitRefusal("")
	time.Sleep(c.Config.Retention)
	expectNoGap(t, verdict())

	for _, ch := range c.Config.Channels {
		rig.Eventually(t, 20*time.Second, func() error {
			if state := c.slot(0, ch, ch.First+1)[0].State; state != "archived" {
				return fmt.Errorf("the stores still have the oldest slots of %s, as %s", ch.Name, state)
			}
			return nil
		})
		for _, entry := range listed(t, c.Viewers(0), ch, "audio", ch.First+1, ch.First+8) {
			mustFetch(t, http.DefaultClient, trackURL(c.Viewers(0), ch, "audio")+entry.uri)
		}
	}
}

// expectPictures demands that the slots [from, to) show, or do not show, the site's own pictures.
func (o operator) expectPictures(site outcome.Site, ch *config.Channel, from, to int64, chosen bool) {
	o.t.Helper()
	listed(o.t, o.Viewers(0), ch, "audio", from, to)
	for slot := from; slot < to; slot++ {
		for i, track := range o.slot(site, ch, slot) {
			if track.State != "media" || track.Chosen != chosen {
				o.t.Errorf("slot %d of %s/%s should have chosen=%v at site %d: %+v", slot, ch.Name, ch.Tracks[i].Name, chosen, site, track)
			}
		}
	}
}

// inSiteOrder makes every channel prefer the first site's pictures, and then the second's.
func inSiteOrder(c *config.Cluster) {
	for _, ch := range c.Channels {
		ch.Order = [outcome.Sites]outcome.Site{0, 1, 2}
	}
}

func TestDrainedSiteCanBeStopped(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Differ: true, Edit: inSiteOrder}))
	verdict := c.Watch(c.Config)
	ch, at := c.Config.Channels[0], soon()
	c.Change(func(next *config.Cluster) { next.Sites[0].DrainFrom = at })
	from := ch.SlotFrom(at)
	c.expectPictures(0, ch, from-2, from, true)
	c.expectPictures(1, ch, from, from+2, true)

	down := judge.Window{From: time.Now(), To: time.Now().Add(time.Hour)}
	c.Processes.At("ashford").Stop()
	c.expectPictures(1, ch, from+2, from+5, true)
	expectNoGap(t, verdict(judge.Outage{Window: down, Part: judge.Store, Place: "ashford"}))
}

// distrust rules out the first site's pictures of the first channel for two slots, or for good, and returns the first of them.
func (o operator) distrust(forGood bool) (from int64) {
	o.t.Helper()
	o.Change(func(next *config.Cluster) {
		ch := next.Channels[0]
		from = ch.SlotFrom(soon())
		to := from + 2
		if forGood {
			to = config.Forever
		}
		ch.Distrust = append(ch.Distrust, config.Distrust{Site: 0, From: from, To: to})
	})
	o.awaitRefusal("")
	return from
}

// Which of several good copies is chosen depends on timing. So the edges of a distrust are judged while
// the site has the only copy, which must then be published in just the slots in which it is trusted.
func TestDistrustedPicturesAreNeverPublished(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 2, Differ: true, Edit: inSiteOrder}))
	verdict := c.Watch(c.Config)
	ch, other := c.Config.Channels[0], c.Config.Channels[1]
	from := c.distrust(false)
	c.expectPictures(0, ch, from, from+2, false)
	expectNoGap(t, verdict())

	c.Run("drop", "--sites", "brennan-point,coralline", "--channel", ch.Name+","+other.Name, "--for", "1h")
	from = c.distrust(false)
	c.expectPictures(0, ch, from-2, from, true)
	c.expectWithheld(ch, from, from+2)
	lasting := c.distrust(true)
	c.expectPictures(0, ch, from+2, lasting, true)
	c.expectWithheld(ch, lasting, lasting+3)
	c.expectPictures(0, other, from, lasting+3, true)
}

// expectWithheld demands a gap on every track in the slots [from, to), whose only copy is distrusted.
func (o operator) expectWithheld(ch *config.Channel, from, to int64) {
	o.t.Helper()
	for _, track := range ch.Tracks {
		for slot, entry := range listed(o.t, o.Viewers(0), ch, track.Name, from, to) {
			if !entry.gap {
				o.t.Errorf("a distrusted copy was published in slot %d of %s", slot, track.Name)
			}
		}
	}
}

func TestCertificatesAreRotated(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 2})
	before := t.TempDir()
	rig.Must(t, os.CopyFS(before, os.DirFS(c.Config.Credentials)))
	verdict := c.Watch(c.Config)
	for _, step := range []string{"add-authority", "renew", "retire-authority"} {
		time.Sleep(4 * time.Second)
		c.Run("certs", step)
	}
	time.Sleep(36 * time.Second) // until even the busiest connection has been checked again
	expectNoGap(t, verdict())

	stale := trustingClient(t, pki.NodeFile(before, pki.OperatorName))
	for _, p := range c.Processes.Where(func(n config.Node) bool { return n.Role != "encoder" }) {
		expectShutOut(t, stale, "https://"+p.Address+"/status")
	}
}

func TestChangeOfATimelineIsRefused(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{}))
	verdict := c.Watch(c.Config)
	good, err := os.ReadFile(c.File)
	rig.Must(t, err)
	running := filepath.Join(c.Dir, "running.yaml")
	rig.Must(t, os.WriteFile(running, good, 0o644))
	for _, change := range []struct{ old, wrong, cause string }{
		{"name: ch001,", "name: ch001, segment: 4,", "its timeline"},
		{"name: ch001,", "name: ch002,", "stores still hold it"},
		{"rate: 60000/1001", "rate: 60", "its timeline"},
		{"name: ch001,", "name: ch001, sgment: 2,", "unknown key"},
	} {
		rig.Must(t, os.WriteFile(c.File, []byte(strings.Replace(string(good), change.old, change.wrong, 1)), 0o644))
		if output, err := rig.Lockstep(t, "validate", c.File, "--running", running); err == nil || !strings.Contains(output, change.cause) {
			t.Errorf("validate gave %v: %s", err, output)
		}
		output, err := rig.Lockstep(t, "apply", c.File, "--config", running)
		if err == nil || !strings.Contains(output, change.cause) {
			t.Errorf("apply gave %v: %s", err, output)
		}
		c.awaitRefusal(c.File)
		time.Sleep(time.Second)
	}
	rig.Must(t, os.WriteFile(c.File, good, 0o644))
	c.awaitRefusal("")
	expectNoGap(t, verdict())
}
