//go:build system

package archive_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

func TestSalvageGivesUpOnlyTheSegmentsThatTwoLostDisksHeld(t *testing.T) {
	t.Parallel()
	r := &recording{Cluster: rig.Start(t, rig.Options{Edit: func(c *config.Cluster) { c.ArchiveSpan = span }})}
	ch := r.Config.Channels[0]
	for region := range r.Config.Regions {
		rig.Eventually(t, 30*time.Second, func() error { return r.archived(t, region, ch, ch.First+1) })
	}
	// With the packagers away nothing is archived, and with this drop only two sites hold some slots.
	r.Processes.Of("packager").Kill()
	r.Run("drop", "--sites", local.SiteNames[0], "--channel", ch.Name, "--for", "300ms")
	time.Sleep(5 * time.Second)
	var emptied local.Processes
	for _, site := range local.SiteNames[1:] {
		emptied = append(emptied, r.Processes.At(site).Of("store")...)
		r.Processes.At(site).Kill() // the encoders too, or they would send the segments again
	}
	for _, store := range emptied {
		rig.Must(t, os.RemoveAll(store.Data))
	}
	if output, err := rig.Lockstep(t, "archive", "salvage", "--yes", "--dir", r.Dir); err == nil || !strings.Contains(output, "may hold") {
		t.Fatalf("with stores down: %v\n%s", err, output)
	}
	if output, err := rig.Lockstep(t, "recover", "--yes", "--dir", r.Dir); err == nil || !strings.Contains(output, "nothing was recovered") {
		t.Fatalf("recover, with stores down: %v\n%s", err, output)
	}
	rig.Must(t, r.Processes.Start())
	rig.Eventually(t, 30*time.Second, func() error {
		if output, _ := rig.Lockstep(t, "recover", "--dir", r.Dir); strings.Count(output, "forgot, and is waiting") != len(emptied) {
			return fmt.Errorf("not every store is back:\n%s", output)
		}
		return nil
	})
	r.Run("recover", "--yes")
	r.Change(func(c *config.Cluster) {
		c.Channels[0].End = ch.SlotFrom(time.Now().Add(config.MinNotice + 6*time.Second))
	})
	ch = r.Config.Channels[0]
	time.Sleep(time.Until(ch.Start(ch.End + 3)))

	listed := r.Run("archive", "salvage", "--region", r.Config.Regions[0].Name)
	lost := strings.Count(listed, ": lost ")
	if lost == 0 || lost > 2*len(ch.Tracks) || r.archived(t, 0, ch, ch.End) == nil {
		t.Fatalf("the archive should be held back by one or two slots:\n%s", listed)
	}
	r.Run("archive", "salvage", "--region", r.Config.Regions[0].Name, "--yes")
	for region := range r.Config.Regions {
		rig.Eventually(t, time.Minute, func() error { return r.archived(t, region, ch, ch.End) })
		if !maps.EqualFunc(r.objects(t, 0), r.objects(t, region), bytes.Equal) {
			t.Errorf("the objects of regions 0 and %d differ", region)
		}
	}
	first := ch.Start(ch.First).UTC().Format(time.RFC3339)
	verified := r.Run("archive", "verify")
	for _, want := range []string{first + " to ", fmt.Sprintf("given up as lost: %d\n", lost)} {
		if strings.Count(verified, want) != len(r.Config.Regions) {
			t.Errorf("every region should say %q:\n%s", want, verified)
		}
	}
}
