//go:build system

// Package disks fills the disks of real stores.
package disks

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/report"
	"lockstep/internal/transport/pki"
	"lockstep/test/needs"
	"lockstep/test/rig"
	"lockstep/test/sample"
)

type cluster struct {
	*rig.Cluster
	t     *testing.T
	creds *pki.Credentials
}

func newCluster(t *testing.T, options rig.Options) cluster {
	t.Parallel()
	c := rig.New(t, options)
	return cluster{c, t, c.Credentials(pki.OperatorName)}
}

func (c cluster) channel() *config.Channel { return c.Config.Channels[0] }
func (c cluster) now() timeline.Slot       { return c.channel().SlotAt(time.Now()) }

func (c cluster) segmentPath(slot timeline.Slot) string {
	track := c.channel().Tracks[0]
	return fmt.Sprintf("/%s/%s/%d.m4s", c.channel().Name, track.Name, track.Grid.Name(slot))
}

// copyAt returns a store's copy of the first track, or nil.
func (c cluster) copyAt(s config.Store, slot timeline.Slot) []byte {
	status, body, err := rig.Get(c.t, c.creds.Client(s.Name), "https://"+s.Address+"/copies"+c.segmentPath(slot))
	if err != nil || status != http.StatusOK {
		return nil
	}
	return body
}

func (c cluster) health(s config.Store) int {
	status, _, _ := rig.Get(c.t, c.creds.Client(s.Name), "https://"+s.Address+"/healthz")
	return status
}

// awaitHealth waits until a store's /healthz has that status and text.
func (c cluster) awaitHealth(s config.Store, want int, says string) {
	c.t.Helper()
	rig.Eventually(c.t, 90*time.Second, func() error {
		status, body, err := rig.Get(c.t, c.creds.Client(s.Name), "https://"+s.Address+"/healthz")
		if err != nil || status != want || !strings.Contains(string(body), says) {
			return fmt.Errorf("%s answers %d %q, %w", s.Name, status, body, err)
		}
		return nil
	})
}

// awaitServed waits until every region serves a slot, with the given bytes unless they are nil.
func (c cluster) awaitServed(slot timeline.Slot, want []byte) {
	c.t.Helper()
	for region := range c.Config.Regions {
		rig.Eventually(c.t, 30*time.Second, func() error {
			status, body, err := rig.Get(c.t, http.DefaultClient, c.Viewers(region)+"/live"+c.segmentPath(slot))
			if err != nil || status != http.StatusOK || want != nil && !bytes.Equal(body, want) {
				return fmt.Errorf("region %d answers slot %d with %d and %d bytes, %w", region, slot, status, len(body), err)
			}
			return nil
		})
	}
}

// copiesOf returns the stores' copies of a slot.
func (c cluster) copiesOf(slot timeline.Slot) (copies [][]byte) {
	for _, s := range c.Config.Stores() {
		if segment := c.copyAt(s, slot); segment != nil {
			copies = append(copies, segment)
		}
	}
	return copies
}

// reportsOf returns what each store says of a slot.
func (c cluster) reportsOf(slot timeline.Slot) (all []byte) {
	for _, s := range c.Config.Stores() {
		_, body, _ := rig.Get(c.t, c.creds.Client(s.Name), fmt.Sprintf("https://%s/slots/%s?from=%d&to=%d", s.Address, c.channel().Name, slot, slot+1))
		all = append(all, body...)
	}
	return all
}

// With no region archiving, a store may give up only third copies, and must then refuse.
func TestStoresFillWhileNoRegionArchives(t *testing.T) {
	c := newCluster(t, rig.Options{BitrateScale: 0.75, Edit: func(c *config.Cluster) {
		c.Window, c.ArchiveSpan = config.MinWindow, 2
		for i := range c.Sites {
			c.Sites[i].Stores[0].MaxDisk = 64 << 20
		}
	}})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	c.Processes.Of("packager").Kill()
	from, stores := c.now(), c.Config.Stores()

	for _, s := range stores {
		c.awaitHealth(s, http.StatusServiceUnavailable, "max_disk of 64 MiB")
	}
	full := c.now()
	rig.Eventually(t, time.Minute, func() error {
		var answers []string
		for _, s := range stores {
			slot := c.now()
			track := &c.channel().Tracks[0]
			upload := append(sample.Init(track), sample.Segment{Track: track, Slot: slot}.Bytes()...)
			if c.health(s) == http.StatusOK {
				continue
			}
			response, err := c.creds.Client(s.Name).Post("https://"+s.Address+"/ingest"+c.segmentPath(slot), "video/mp4", bytes.NewReader(upload))
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode == http.StatusInsufficientStorage {
				return nil
			}
			answers = append(answers, response.Status)
		}
		return fmt.Errorf("full stores answer an upload with %q", answers)
	})

	// A crash on a full disk loses nothing either. Only a decided slot need be at two sites, and the last is not tied to when the stores say that they are full.
	time.Sleep(time.Until(c.channel().Start(full + 8)))
	decided := slices.DeleteFunc(slotsBetween(from, c.now()), func(slot timeline.Slot) bool { return !c.isDecided(slot) })
	t.Logf("slots %d were decided, and the last store was full at %d", decided, full)
	if !slices.Contains(decided, from+1) {
		t.Fatal("no store reports a slot from when all had room, so the crash would test nothing")
	}
	c.Processes.Of("store").Kill()
	rig.Must(t, c.Processes.Of("store").Start())
	saved := map[timeline.Slot][]byte{}
	for _, slot := range decided {
		rig.Eventually(t, 10*time.Second, func() error {
			copies := c.copiesOf(slot)
			if len(copies) < 2 {
				return fmt.Errorf("%d sites give slot %d: %s", len(copies), slot, c.reportsOf(slot))
			}
			saved[slot] = copies[0]
			return nil
		})
	}
	if len(saved) < 8 || len(c.copiesOf(from)) != 2 {
		t.Fatalf("%d slots fitted, and the oldest is at %d sites", len(saved), len(c.copiesOf(from)))
	}

	rig.Must(t, c.Processes.Of("packager").Start())
	for _, s := range stores {
		c.awaitHealth(s, http.StatusOK, "ok")
	}
	c.awaitServed(c.now()+2, nil)
	if len(c.copiesOf(from)) > 1 {
		t.Error("the oldest slot was not freed")
	}
	for _, slot := range slices.Concat(decided, slotsBetween(from, full-1)) {
		c.awaitServed(slot, saved[slot])
	}
}

func slotsBetween(from, to timeline.Slot) (slots []timeline.Slot) {
	for slot := from; slot < to; slot++ {
		slots = append(slots, slot)
	}
	return slots
}

// isDecided reports whether any store knows that the first track has media in a slot.
func (c cluster) isDecided(slot timeline.Slot) bool {
	for line := range bytes.Lines(c.reportsOf(slot)) {
		var reports []report.SlotReport
		rig.Must(c.t, json.Unmarshal(line, &reports))
		if len(reports) > 0 && reports[0].Tracks[0].State == "media" {
			return true
		}
	}
	return false
}

// With one of two regions down, nothing expires. Stores share out what one archive holds, and then refuse and say why.
func TestFullStoresKeepWhatOnlyOneOfTwoRegionsHolds(t *testing.T) {
	c := newCluster(t, rig.Options{BitrateScale: 0.75, Edit: func(c *config.Cluster) {
		c.Regions, c.Window, c.ArchiveSpan = c.Regions[:2], config.MinWindow, 2
		ch := c.Channels[0]
		start := ch.Start(ch.First)
		ch.Segment = timeline.NewRatio(1, 1)
		ch.First = ch.SlotFrom(start)
		for i := range c.Sites {
			c.Sites[i].Stores[0].MaxDisk = 64 << 20
		}
	}})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	away := c.Processes.At(c.Config.Regions[1].Name)
	away.Kill()
	from, stores := c.now()+1, c.Config.Stores()
	time.Sleep(time.Until(c.channel().Start(from + 2)))
	first := c.copiesOf(from)[0]

	rig.Eventually(t, 2*time.Minute, func() error {
		if copies := len(c.copiesOf(from)); copies > 1 {
			return fmt.Errorf("the first slot that only one archive holds is at %d sites", copies)
		}
		return nil
	})
	last := c.now() - 1 // the stores are only beginning to share out, so none has refused a copy yet
	rig.Eventually(t, 3*time.Minute, func() error {
		for _, s := range stores {
			status, body, _ := rig.Get(t, c.creds.Client(s.Name), "https://"+s.Address+"/healthz")
			if status == http.StatusServiceUnavailable && bytes.Contains(body, []byte("get "+c.Config.Regions[1].Name+" archiving")) {
				return nil
			}
		}
		return errors.New("no store refuses copies and names the region")
	})
	for slot := from; slot <= last; slot++ {
		// A copy may change sites between two questions. One that no store has never comes back.
		rig.Eventually(t, 10*time.Second, func() error {
			if len(c.copiesOf(slot)) == 0 {
				return fmt.Errorf("slot %d, of %d to %d, is at no store; they say:\n%s", slot, from, last, c.reportsOf(slot))
			}
			return nil
		})
	}
	rig.Must(t, away.Start())
	for _, s := range stores {
		c.awaitHealth(s, http.StatusOK, "ok")
	}
	c.awaitServed(from, first)
	for slot := from; slot <= last; slot++ {
		c.awaitServed(slot, nil)
	}
}

// Another program takes every byte of one store's file system, and later gives it back.
func TestFileSystemIsFilledBySomethingElse(t *testing.T) {
	small := t.TempDir()
	needs.Require(t, "the right to mount a file system", syscall.Mount("tmpfs", small, "tmpfs", 0, "size=256m"))
	t.Cleanup(func() { rig.Must(t, syscall.Unmount(small, 0)) })
	c := newCluster(t, rig.Options{BitrateScale: 0.75, Edit: func(c *config.Cluster) {
		c.Sites[0].Stores[0].Data = filepath.Join(small, "store")
	}})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	s, first := c.Config.Stores()[0], c.now()
	c.awaitServed(first+1, nil)
	saved := c.copyAt(s, first)

	filler := filepath.Join(small, "filler")
	if err := os.WriteFile(filler, make([]byte, 256<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk: %v", err)
	}
	c.awaitHealth(s, http.StatusServiceUnavailable, "nearly full")
	c.Processes.Named(s.Name).Kill()
	_ = os.WriteFile(filler+"2", make([]byte, 64<<20), 0o600) // whatever has come free
	rig.Must(t, c.Processes.Named(s.Name).Start())
	c.awaitHealth(s, http.StatusServiceUnavailable, "no space left")
	if saved == nil || !bytes.Equal(c.copyAt(s, first), saved) {
		t.Fatal("a saved segment is not served from the full disk")
	}
	c.awaitServed(c.now()+1, nil)

	rig.Must(t, errors.Join(os.Remove(filler), os.Remove(filler+"2")))
	c.awaitHealth(s, http.StatusOK, "ok")
	status, err := storenode.NewClient(c.creds, s).Status(t.Context())
	if err != nil || status.LostState {
		t.Fatalf("%+v, %v", status, err)
	}
	c.Processes.At(c.Config.Sites[1].Name).Kill() // so that nothing is published without the store
	last := c.now() + 2
	for slot := first; slot <= last; slot++ {
		c.awaitServed(slot, nil)
	}
}

// One store is full, and the other two lose the same input.
func TestAFullStoreLendsTheSlotsThatOnlyItsEncoderHas(t *testing.T) {
	c := newCluster(t, rig.Options{Differ: true, Edit: func(c *config.Cluster) { c.Sites[0].Stores[0].MaxDisk = 64 << 20 }})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	full := c.Config.Stores()[0]
	rig.Must(t, os.WriteFile(filepath.Join(full.Data, "filler"), make([]byte, 64<<20), 0o600))
	c.awaitHealth(full, http.StatusServiceUnavailable, "nearly full")

	from := c.now() + 1
	time.Sleep(time.Until(c.channel().Start(from)))
	c.Run("drop", "--sites", c.Config.Sites[1].Name+","+c.Config.Sites[2].Name, "--channel", c.channel().Name, "--for", "5s")
	for slot := from; slot < from+5; slot++ {
		c.awaitServed(slot, nil)
	}
}
