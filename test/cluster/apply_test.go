//go:build system

package cluster

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// startApart runs a cluster whose nodes read a copy of the operator's file, as on separate machines.
func startApart(t *testing.T, options rig.Options) operator {
	c := operate(t, rig.New(t, options))
	theirs := c.File + ".nodes"
	text, err := os.ReadFile(c.File)
	rig.Must(t, err)
	rig.Must(t, os.WriteFile(theirs, text, 0o644))
	for _, p := range c.Processes {
		p.Argv[slices.Index(p.Argv, c.File)] = theirs
	}
	c.Begin()
	return c
}

// apply runs `lockstep apply` on a cluster that preview gave.
func (o operator) apply(next *config.Cluster) (string, error) {
	file := filepath.Join(o.Dir, "new.yaml")
	rig.Must(o.t, os.WriteFile(file, config.Marshal(next), 0o644))
	return rig.Lockstep(o.t, "apply", file, "--dir", o.Dir)
}

func (o operator) mustApply(next *config.Cluster, says ...string) {
	o.t.Helper()
	output, err := o.apply(next)
	if err != nil || slices.ContainsFunc(says, func(line string) bool { return !strings.Contains(output, line) }) {
		o.t.Fatalf("apply should say %q, and gave %v:\n%s", says, err, output)
	}
}

func outage(place string, from, to time.Time) judge.Outage {
	return judge.Outage{Window: judge.Window{From: from, To: to}, Part: judge.Store, Place: place}
}

// A site is down while a match goes into extra time, and comes back on its old file.
func TestASiteThatMissedALaterEndFetchesIt(t *testing.T) {
	t.Parallel()
	c := startApart(t, rig.Options{})
	ch := c.Config.Channels[0]
	first := ch.SlotFrom(soon().Add(8 * time.Second)) // the second change needs its notice too, after the first has spread
	endAt := func(end int64) *config.Cluster {
		return preview(t, c.Cluster, func(next *config.Cluster) { next.Channels[0].End = end })
	}
	c.mustApply(endAt(first), "committed")

	end := first + 9
	verdict, down := c.Watch(endAt(end)), time.Now()
	c.Processes.At("coralline").Kill()
	c.mustApply(endAt(end), "committed")
	time.Sleep(time.Until(ch.Start(first + 1)))
	rig.Must(t, c.Processes.At("coralline").Start())
	back := time.Now()

	// With another site down, the last slots and the end itself need the late one's votes.
	time.Sleep(time.Until(ch.Start(first + 5)))
	killed := time.Now()
	c.Processes.At("ashford").Kill()
	time.Sleep(time.Until(ch.Start(end + 1)))
	expectNoGap(t, verdict(outage("coralline", down, back), outage("ashford", killed, killed.Add(time.Hour))))
	for region := range c.Config.Regions {
		text := mustFetch(t, http.DefaultClient, trackURL(c.Viewers(region), ch, "audio")+"media.m3u8")
		if parsePlaylist(text)[end-1].uri == "" || !strings.HasSuffix(string(text), "#EXT-X-ENDLIST\n") {
			t.Errorf("the channel should end before slot %d:\n%s", end, text)
		}
	}
	if output, err := c.apply(endAt(end + 100)); err == nil || !strings.Contains(output, "it has ended") {
		t.Errorf("apply revived a channel: %v\n%s", err, output)
	}
}

func TestOnlyAnOperatorChangesThePlan(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{})
	store := c.Config.Sites[0].Member()
	for name, want := range map[string]int{
		"north-packager-1": http.StatusForbidden, "coralline-store-1": http.StatusForbidden, config.IngestName("ashford"): http.StatusForbidden,
		pki.OperatorName: http.StatusOK,
	} {
		status, text := send(t, c.Credentials(name).Client(store.Name), http.MethodPatch, "https://"+store.Address+"/v1/settings", []byte(`{"retention": "2h"}`))
		if status != want {
			t.Errorf("%s got %d %s, want %d", name, status, text, want)
		}
	}
}

func TestTracksBitratesAndTheSlateChangeOnAir(t *testing.T) {
	t.Parallel()
	c := startApart(t, rig.Options{Differ: true, Edit: shortMemory})
	next := preview(t, c.Cluster, func(*config.Cluster) {})
	ch := next.Channels[0]
	from := ch.SlotFrom(soon())
	plan, added := ch.PlanAt(from), ch.Tracks[1]
	added.Name, added.From, ch.Tracks[0].Until = "added", from, from
	plan.From, plan.Slate = from, true
	plan.Bitrates[0], plan.Bitrates[2], plan.Bitrates[len(ch.Tracks)] = 0, 2*plan.Bitrates[2], added.Bitrate
	ch.Tracks, ch.Changes = append(ch.Tracks, added), []config.Change{plan}
	c.mustApply(next)
	verdict := c.Watch(next)

	for region := range c.Config.Regions {
		for track, slots := range map[string][2]int64{ch.Tracks[0].Name: {from - 2, from}, ch.Tracks[2].Name: {from - 2, from + 4}, added.Name: {from, from + next.Window + 1}} {
			for slot, entry := range listed(t, c.Viewers(region), ch, track, slots[0], slots[1]) {
				if entry.gap {
					t.Fatalf("slot %d of %s is a gap", slot, track)
				}
				mustFetch(t, http.DefaultClient, trackURL(c.Viewers(region), ch, track)+entry.uri)
			}
		}
		master := string(mustFetch(t, http.DefaultClient, c.Viewers(region)+"/live/"+ch.Name+"/master.m3u8"))
		if !strings.Contains(master, added.Name+"/") || strings.Contains(master, ch.Tracks[0].Name+"/") {
			t.Errorf("the master playlist should have %s in place of %s:\n%s", added.Name, ch.Tracks[0].Name, master)
		}
	}
	expectNoGap(t, verdict())
}

func (o operator) withSecondStore(from time.Time) func(*config.Cluster) {
	return func(next *config.Cluster) {
		const name = "ashford-store-2"
		next.Sites[0].Stores = append(next.Sites[0].Stores[:1], config.Store{
			Name: name, Address: fmt.Sprint("127.0.0.1:", o.Port+100), Data: filepath.Join(o.Dir, "data", name), From: from,
		})
	}
}

func (o operator) newcomer() local.Processes { return o.Processes.At("ashford").Of("store")[1:] }

func TestAMoveIsCalledOffAndThenMadeWhileASiteIsDown(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 4}))
	calledOff := soon().Add(4 * time.Second)
	made := calledOff.Add(12 * time.Second)
	verdict, down := c.Watch(preview(t, c.Cluster, c.withSecondStore(made))), time.Now()
	c.Processes.At("coralline").Kill()

	c.Change(c.withSecondStore(calledOff))
	rig.Must(t, c.newcomer().Format())
	rig.Must(t, c.newcomer().Start())
	time.Sleep(time.Until(calledOff.Add(-config.MinNotice - time.Second)))
	c.Change(func(next *config.Cluster) { next.Sites[0].Stores = next.Sites[0].Stores[:1] })
	time.Sleep(time.Until(calledOff.Add(4 * time.Second)))

	c.Change(c.withSecondStore(made))
	time.Sleep(time.Until(made.Add(8 * time.Second)))
	expectNoGap(t, verdict(outage("coralline", down, down.Add(time.Hour))))
	if output := c.Run("where"); !strings.Contains(output, "ashford-store-2") {
		t.Errorf("no channel has moved:\n%s", output)
	}
}

func TestAStoreWithNoFromDoesNotStartAndARestartDoesNotAcceptIt(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 4}))
	verdict := c.Watch(c.Config)
	err := c.TryChange(c.withSecondStore(time.Time{}))
	if err == nil || !strings.Contains(err.Error(), "would change its share") {
		t.Fatalf("apply gave %v", err)
	}
	_, err = local.Save(c.File, preview(t, c.Cluster, c.withSecondStore(time.Time{})))
	rig.Must(t, err)
	_, err = rig.Lockstep(t, "format", "--config", c.File, "--name", "ashford-store-2")
	rig.Must(t, err)
	newcomer := rig.Background(t, rig.Binary(t), "store", "--config", c.File, "--name", "ashford-store-2")
	down, restarted := time.Now(), c.Processes.At("brennan-point").Of("store")
	restarted.Kill()
	rig.Must(t, restarted.Start())
	back := time.Now()
	rig.Eventually(t, 30*time.Second, func() error {
		log, _ := os.ReadFile(newcomer.Log)
		if !bytes.Contains(log, []byte("waiting until the plan has this node")) {
			return fmt.Errorf("the new store logs:\n%s", log)
		}
		return nil
	})
	c.awaitRefusal("use `lockstep apply`")
	expectNoGap(t, verdict(outage("brennan-point", down, back)))
}

func TestAnEndedChannelComesBackAfterEveryStoreLostItsDisk(t *testing.T) {
	t.Parallel()
	t.Run("from the archives' plan", func(t *testing.T) { comesBack(t, false) })
	t.Run("from a file that lacks the epochs", func(t *testing.T) { comesBack(t, true) })
}

func comesBack(t *testing.T, onlyFile bool) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 2, Edit: func(c *config.Cluster) {
		shortMemory(c)
		for _, ch := range c.Channels {
			if c.SpreadEpochs = onlyFile; onlyFile {
				ch.Epoch = ch.NthEpoch(3) // a new deal would not give both the same
			}
		}
	}}))
	end := c.Config.Channels[1].SlotFrom(soon().Add(8 * time.Second))
	c.Change(func(next *config.Cluster) { next.Channels[1].End = end })
	live, ended := c.Config.Channels[0], c.Config.Channels[1]
	last := listed(t, c.Viewers(0), ended, "audio", end-1, end)[end-1]
	bodies := map[string][]byte{}
	for _, path := range []string{"master.m3u8", "audio/media.m3u8", "audio/init.mp4", "audio/" + last.uri} {
		url := c.Viewers(0) + "/live/" + ended.Name + "/" + path
		bodies[url] = mustFetch(t, http.DefaultClient, url)
	}
	for _, region := range c.Config.Regions {
		rig.Eventually(t, time.Minute, func() error {
			_, err := os.Stat(filepath.Join(region.Archive.Dir, object.EndKey(ended)))
			return err
		})
	}

	lost := slices.Concat(c.Processes.Of("store"), c.Processes.Of("packager"))
	if onlyFile {
		lost = c.Processes
	}
	lost.Kill()
	for _, p := range lost {
		rig.Must(t, os.RemoveAll(p.Data))
	}
	if onlyFile {
		for _, region := range c.Config.Regions {
			rig.Must(t, os.RemoveAll(filepath.Join(region.Archive.Dir, controlnode.ImagesDir)))
		}
		text, err := os.ReadFile(c.File)
		rig.Must(t, err)
		rig.Must(t, os.WriteFile(c.File, regexp.MustCompile(`, epoch: [^,}]*`).ReplaceAll(text, nil), 0o644))
	}
	rig.Must(t, lost.Start())
	rig.Eventually(t, 20*time.Second, func() error {
		if output, _ := rig.Lockstep(t, "recover", "--dir", c.Dir); strings.Count(output, "forgot, and is waiting") != 3 || !strings.Contains(output, "control log: it has no quorum") {
			return fmt.Errorf("not every node is back:\n%s", output)
		}
		return nil
	})
	c.Run("recover", "--yes")
	for url, before := range bodies {
		rig.Eventually(t, 30*time.Second, func() error {
			if after, err := fetch(t, http.DefaultClient, url); err != nil || !bytes.Equal(after, before) {
				return fmt.Errorf("%s has another body: %w", url, err)
			}
			return nil
		})
	}
	now := live.SlotAt(time.Now()) + 2
	if listed(t, c.Viewers(0), live, "audio", now, now+1)[now].gap {
		t.Error("the live channel has not come back")
	}
}

func TestAStartIsPutOff(t *testing.T) {
	t.Parallel()
	c := startApart(t, rig.Options{})
	added := local.ReferenceChannel(1, 0.02, soon().Add(4*time.Second))
	withAdded := func(next *config.Cluster) { next.Channels = append(next.Channels[:1], added) }
	c.mustApply(preview(t, c.Cluster, withAdded))
	added.First += 2
	next := preview(t, c.Cluster, withAdded)
	c.mustApply(next)
	verdict := c.Watch(next)
	for region := range c.Config.Regions {
		if listed(t, c.Viewers(region), added, "audio", added.First, added.First+3)[added.First].gap {
			t.Error("the first slot is a gap")
		}
	}
	expectNoGap(t, verdict())
}
