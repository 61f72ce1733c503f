package archive

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"lockstep/internal/archive/audit"
	"lockstep/internal/plan/config"
)

// startOn starts a packager whose host has another folder in the place of its region's archive.
func (w *world) startOn(name, dir string) *packager {
	shared := w.cluster
	defer func() { w.cluster = shared }()
	w.cluster = &config.Cluster{ArchiveSpan: testSpan, Channels: shared.Channels, Regions: slices.Clone(shared.Regions)}
	w.region(name).Archive.Dir = dir
	return w.start(name)
}

func TestAPackagerDoesNotRecordInABareFolderWhileAnotherFindsTheArchive(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.start("a1")
		w.run(spanTime)
		bare := w.t.TempDir()
		p := w.startOn("a2", bare)
		w.run(3 * spanTime)
		if written, _ := os.ReadDir(bare); len(written) > 0 || !strings.Contains(p.Status().Problem, "a1 finds another archive") || w.packagers["a1"].Status().Problem != "" {
			t.Errorf("it has written %v, and says %+v", written, p.Status())
		}
	})
}

func TestNeitherOfARegionsTwoArchivesCountsUntilItsPackagersAgree(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.ch.First += 100 * testSpan // the world would look for its recordings in the wrong folder
		w.start("a1")
		w.run(spanTime)
		w.stop("a1")
		w.startOn("a2", w.t.TempDir())
		w.run(spanTime)
		w.start("a1")
		for _, counts := range []bool{false, true} {
			w.run(2 * spanTime)
			for name, p := range w.packagers {
				if (*p.finds.Load() != 0) != counts || (p.Status().Problem == "") != counts {
					t.Errorf("%s tells the stores of archive %x, and says %q", name, *p.finds.Load(), p.Status().Problem)
				}
			}
			w.stop("a2")
			w.start("a2")
		}
	})
}

func TestAFolderThatHasLostItsMountIsNotRefilled(t *testing.T) {
	t.Parallel()
	type table = []*procfs.MountInfo
	for name, isBound := range map[string]bool{"plainly": false, "bound onto itself": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.endAfter(4)
				w.region("a").Packagers[0].Data = w.t.TempDir()
				w.region("a").Archive.Dir += " of matches"
				dir := w.region("a").Archive.Dir
				on := func(source, root string) *procfs.MountInfo {
					return &procfs.MountInfo{MountPoint: strings.ReplaceAll(dir, " ", `\040`), FSType: "ext4", Source: source, Root: root}
				}
				system := &procfs.MountInfo{MountPoint: "/", FSType: "ext4", Source: "/dev/sda", Root: "/"}
				with, without := table{system, on("/dev/sdb", "/")}, table{system}
				if isBound {
					with, without = append(with, on("/dev/sdb", "/")), append(without, on("/dev/sda", dir))
				}
				w.mounted = with
				w.start("b1", "a1")
				w.run(7 * spanTime)
				w.stop("a1")
				w.must(os.RemoveAll(dir))
				w.locked(func() { w.mounted = without })
				p := w.start("a1")
				w.run(7 * spanTime)
				if written, _ := os.ReadDir(dir); len(written) > 0 || !strings.Contains(p.Status().Problem, "mount the archive") {
					t.Errorf("it has written %v, and says %+v", written, p.Status())
				}
				w.locked(func() { w.mounted = table{system, on("/dev/sdc", "/")} }) // a new disk
				w.run(7 * spanTime)
				w.expectWhole("a", "b")
			})
		})
	}
}

func TestAMovedArchiveGetsWhatOnlyItsOldPlaceHas(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.cluster.Regions = w.cluster.Regions[:1]
			w.region("a").Packagers[0].Data = w.t.TempDir()
			n := w.withLateCopies("a1")[0]
			w.offerLate(n)
			w.run(spanTime)
			w.locked(func() { w.lost, w.late.copies = w.ch.End, nil })
			if restarts {
				w.stop("a1")
			}
			if old := w.region("a").Archive.Dir; restarts { // a copy that was made beforehand brings the archive's id
				w.must(os.CopyFS(old+"-new/_archive", os.DirFS(old+"/_archive")))
			}
			w.change(func() { w.region("a").Archive.Dir += "-new" })
			if restarts {
				w.start("a1")
			}
			w.run(10 * spanTime)
			w.expectWhole("a")
			w.expectLate("a", n)
		})
	}
}

func TestVerifyFailsWhileALateCopyIsOnlyInTheOldPlace(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(1)
		w.region("a").Packagers[0].Data = w.t.TempDir()
		n := w.withLateCopies("a1")[0]
		w.offerLate(n)
		w.run(spanTime)
		w.locked(func() { w.lost, w.late.copies = w.ch.End, nil })
		w.inject(func(_, op, key string) error {
			if op == "put" && key == w.lateKey(n) {
				return errors.New("it is slow")
			}
			return nil
		})
		old := w.region("a").Archive.Dir
		w.change(func() { w.region("a").Archive.Dir += "-new" })
		w.run(10 * spanTime)
		if found := w.verify("a", false).Findings; len(found) != 1 || found[0].Key != w.lateKey(n) {
			w.t.Fatalf("with every span copied, and no late copy, it finds %+v", found)
		}

		w.stop("a1")
		verifier, err := audit.NewVerifier(w.t.Context(), w.cluster, *w.region("a"), w, false)
		w.must(err)
		if _, err := verifier.Verify(w.t.Context(), w.ch); err == nil {
			w.t.Fatal("it passes while the only packager that knows the old place is down")
		}

		w.start("a1")
		w.run(spanTime)
		if report := w.verify("a", true); len(report.Findings) != 1 || report.Broken() != 0 {
			w.t.Fatalf("repairing gives %+v", report.Findings)
		}
		w.must(os.RemoveAll(old))
		w.expectWhole("a")
		w.expectLate("a", n)
		w.run(lookAtFormerEvery)
		w.stop("a1")
		w.expectWhole("a") // no packager is needed any more
	})
}
