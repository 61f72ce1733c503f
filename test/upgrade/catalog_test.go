package upgrade_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// The first release's archives have no notes. The plan here keeps a second, so all that they have is long past it.
func TestTheFirstReleasesArchivesAreImportedWholeAndSpared(t *testing.T) {
	dir := t.TempDir()
	rig.Must(t, exec.CommandContext(t.Context(), "tar", "-xzf", "testdata/v1/disks.tar.gz", "-C", dir, "archive").Run())
	plan, err := config.Load("testdata/v1/cluster.yaml")
	rig.Must(t, err)
	regions, now := map[string]upgrade.Region{}, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, region := range plan.Regions {
		regions[region.Name] = upgrade.Region{Archive: blob.NewFolder(filepath.Join(dir, "archive", region.Name))}
	}
	plan.Regions[0].Archive.Retention = time.Second
	commands, err := upgrade.Import(t.Context(), plan, regions, now)
	rig.Must(t, err)
	var state catalog.State
	for _, c := range append(commands, catalog.Command{Suspend: &catalog.Suspend{}}) {
		rig.Must(t, state.Apply(c, now))
	}
	for i, region := range plan.Regions {
		id := uint64(i + 1)
		rig.Must(t, state.Apply(catalog.Command{Claim: &catalog.Claim{Region: region.Name, Archive: id, Used: true}}, now))
		for _, ch := range plan.Channels {
			g := reconcile.Grid{Channel: ch, Span: plan.ArchiveSpan}
			page, err := spans.List(t.Context(), &reader.Reader{Reader: regions[region.Name].Archive}, g, ch.First)
			rig.Must(t, err)
			if len(page.Whole) != 2 || page.Whole[0] != ch.First || !page.Present.Within(page.Whole) {
				t.Fatalf("%s has %v of %s, of which %v is whole", region.Name, page.Present, ch.Name, page.Whole)
			}
			listing := reconcile.Listing{Listed: reconcile.Range(ch.First, page.To), Present: page.Present, Whole: page.Whole}
			todo := reconcile.Compare(reconcile.Situation{
				Grid: g, Terms: state.Terms(ch.Name), Region: region.Name, Archive: id, Listing: listing, Decided: page.Whole[1],
			})
			if len(todo.Delete)+len(todo.Copy) > 0 {
				t.Errorf("%s would delete %v of %s, and copy %v", region.Name, todo.Delete, ch.Name, todo.Copy)
			}
		}
	}
}
