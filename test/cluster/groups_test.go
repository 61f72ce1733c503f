//go:build system

package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// withSecondGroup adds a store to each site and a packager to each region.
func (o operator) withSecondGroup(next *config.Cluster) {
	port := o.Port + 100
	address := func() string { port++; return fmt.Sprint("127.0.0.1:", port) }
	for i := range next.Sites {
		name := next.Sites[i].Name + "-store-2"
		next.Sites[i].Stores = append(next.Sites[i].Stores, config.Store{
			Name: name, Site: outcome.Site(i), Group: "second", Address: address(), Data: filepath.Join(o.Dir, "data", name),
		})
	}
	for i := range next.Regions {
		name := next.Regions[i].Name + "-packager-2"
		next.Regions[i].Packagers = append(next.Regions[i].Packagers, config.Packager{
			Name: name, Group: "second", Address: address(), Viewers: address(), Data: filepath.Join(o.Dir, "data", name),
		})
	}
}

// A cluster that names no groups gains one, and `place` moves half its channels there.
func TestChannelsMoveIntoANewGroup(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 2, Differ: true, Edit: func(c *config.Cluster) { c.ArchiveSpan = 5 }}))
	running := len(c.Processes)
	c.Change(c.withSecondGroup)
	added := c.Processes[running:]
	rig.Must(t, added.Format())
	rig.Must(t, added.Start())
	c.awaitRefusal("")

	proposal, from := filepath.Join(c.Dir, "new.yaml"), soon().Add(4*time.Second)
	c.Run("place", proposal, "--from", from.Format(time.RFC3339))
	c.Run("apply", proposal)
	next, err := config.Load(proposal)
	rig.Must(t, err)
	moved := next.Group("second").Channels
	if len(moved) != 1 {
		text, _ := os.ReadFile(proposal)
		t.Fatalf("one channel should move:\n%s", text)
	}
	ch, verdict := moved[0], c.Watch(next)
	done := ch.SlotFrom(from.Add(config.MoveTakes))
	time.Sleep(time.Until(ch.Start(done + 4)))
	expectNoGap(t, verdict())

	// The old group is no longer needed for it.
	c.Processes[:running].Of("store").Kill()
	for _, region := range next.Regions {
		viewers := region.Packagers[1].ViewerURL()
		for slot, entry := range listed(t, viewers, ch, "audio", done+4, done+7) {
			if entry.gap {
				t.Fatalf("slot %d is a gap", slot)
			}
			mustFetch(t, http.DefaultClient, trackURL(viewers, ch, "audio")+entry.uri)
		}
	}
}

// One group's two lost sites hold up neither another group's channels nor any change.
func TestAGroupThatIsDownStopsOnlyItsOwnChannels(t *testing.T) {
	t.Parallel()
	c := startApart(t, rig.Options{Channels: 2, Size: local.Size{Groups: 2}})
	well, down := c.Config.Channels[0], c.Config.Channels[1]
	for _, name := range c.Config.Voters(down)[:2] {
		local.Processes{c.Processes.Named(name)}.Kill()
	}
	ending := func(i int) *config.Cluster {
		return preview(t, c.Cluster, func(next *config.Cluster) { next.Channels[i].End = well.SlotFrom(time.Now().Add(time.Hour)) })
	}
	c.mustApply(ending(1), "committed")
	c.mustApply(ending(0), "committed")
	now := well.SlotAt(time.Now())
	for _, p := range c.Config.Regions[0].Packagers {
		if listed(t, p.ViewerURL(), well, "audio", now, now+1)[now].gap {
			t.Errorf("%s lists slot %d as a gap", p.Name, now)
		}
	}
	// Salvage needs the word of every store that may hold the channel, and of no other.
	c.Run("archive", "salvage", "--channel", well.Name)
}

func TestAStoreIsLateWhileASiteIsDown(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 4, Differ: true}))
	from := soon().Add(time.Second)
	verdict, down := c.Watch(preview(t, c.Cluster, c.withSecondStore(from))), time.Now()
	c.Processes.At("coralline").Kill()
	c.Change(c.withSecondStore(from))
	stillListed := func(at time.Time) {
		for _, ch := range c.Config.Channels {
			n := ch.SlotAt(at)
			listed(t, c.Viewers(0), ch, "audio", n, n+1)
		}
	}
	stillListed(from.Add(10 * time.Second))

	rig.Must(t, c.newcomer().Format())
	rig.Must(t, c.newcomer().Start())
	stillListed(from.Add(22 * time.Second))
	c.Processes.At("ashford").Of("store")[:1].Kill()
	for _, ch := range preview(t, c.Cluster, func(*config.Cluster) {}).Channels {
		if n := ch.SlotAt(time.Now()) + 1; c.Config.Tenures(0, ch).At(n).Store == "ashford-store-2" {
			defer listed(t, c.Viewers(0), ch, "audio", n, n+2)
		}
	}
	expectNoGap(t, verdict(outage("coralline", down, down.Add(time.Hour)), outage("ashford", time.Now().Add(-time.Second), down.Add(time.Hour))))
}

// Each call follows the last at once, so the stores are still taking that one.
func TestAMatchThatIsRebookedOffDrainedStoresAirsWithoutThem(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 1}))
	running := len(c.Processes)
	c.Change(c.withSecondGroup)
	rig.Must(t, c.Processes[running:].Format())
	rig.Must(t, c.Processes[running:].Start())
	c.awaitRefusal("")

	keys := func(group string, start time.Time) string {
		return `{"ladder": "ladder-1", "external": true, "slate": true, "group": "` + group + `", "start": ` + stamp(start) + `}`
	}
	const path = "/v1/channels/match"
	later := time.Now().Add(time.Hour)
	rig.Must(t, c.call(http.MethodPut, path, keys("default", later)))
	rig.Must(t, c.call(http.MethodDelete, path, ""))
	rig.Must(t, c.call(http.MethodPut, path, keys("second", later.Add(time.Minute))))
	drained := c.Processes[running:].Of("store")
	for _, store := range drained {
		rig.Must(t, c.call(http.MethodPatch, "/v1/nodes/"+store.Name, `{"drain": true}`))
	}
	rig.Must(t, c.call(http.MethodPatch, path, `{"start": `+stamp(later.Add(2*time.Minute))+`}`))
	start := soon().Add(2 * time.Second)
	rig.Must(t, c.call(http.MethodPatch, path, `{"start": `+stamp(start)+`}`))

	time.Sleep(time.Until(start))
	drained.Kill()
	rig.Eventually(t, 20*time.Second, func() error {
		text, err := fetch(t, http.DefaultClient, c.Config.Regions[0].Packagers[1].ViewerURL()+"/live/match/audio/media.m3u8")
		if err == nil && len(parsePlaylist(text)) == 0 {
			return fmt.Errorf("nothing is listed:\n%s", text)
		}
		return err
	})
}
