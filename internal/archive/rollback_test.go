package archive

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/plan/config"
)

// backUp copies a region's folder, with its notes, and returns where to.
func (w *world) backUp(region string) string {
	backup := w.t.TempDir()
	w.must(os.CopyFS(backup, os.DirFS(w.path(region, ""))))
	return backup
}

// restores are the ways to bring a backup back.
var restores = map[string]func(w *world, region, backup string){"rolled back": (*world).rollBack, "copied in": (*world).copyIn}

func (w *world) rollBack(region, backup string) {
	w.must(os.RemoveAll(w.path(region, "")))
	w.must(os.CopyFS(w.path(region, ""), os.DirFS(backup)))
}

// copyIn overwrites what the backup has, and leaves the rest.
func (w *world) copyIn(region, backup string) {
	w.must(filepath.WalkDir(backup, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = os.RemoveAll(w.path(region, strings.TrimPrefix(path, backup)))
		}
		return err
	}))
	w.must(os.CopyFS(w.path(region, ""), os.DirFS(backup)))
}

func TestATakedownIsErasedAgainAfterARestoreUnderARunningPackager(t *testing.T) {
	t.Parallel()
	for name, restore := range restores {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.endAfter(4)
				takedown := config.Takedown{Channel: "news", From: w.spanAt(1) + 2, To: w.spanAt(2) + 2}
				p := w.start("a1")
				w.run(7 * spanTime)
				backup := w.backUp("a")
				p.config.TakeDown(takedown)
				w.run(settleTime + 2*spanTime)
				w.expectErased("a", takedown)
				restore(w, "a", backup)
				w.run(time.Minute + 2*spanTime)
				w.expectErased("a", takedown)
				w.run(settleTime)
				if erased, err := p.session.Load().writer.Claim.Erased(w.t.Context(), p.session.Load().writer.Store, takedown); !erased {
					w.t.Errorf("it is not noted as erased: %v", err)
				}
			})
		})
	}
}

// The archive takes no recordings afterwards, so it cannot make up for what it has lost.
func TestARolledBackArchiveNoLongerCountsForWhatItHasLost(t *testing.T) {
	t.Parallel()
	for moment := range 4 {
		inWorld(t, func(w *world) {
			w.keep, w.cluster.Retention = true, 6*spanTime
			w.endAfter(8)
			p := w.start("a1")
			w.run(3 * spanTime)
			backup, had := w.backUp("a"), p.Status().Channels[0].Below
			if w.run(8 * spanTime); w.below("a") != w.ch.End {
				w.t.Fatalf("it counts only below %d", w.below("a"))
			}
			calls := 0
			w.inject(func(_, op, key string) error {
				if op == "put" && !strings.HasPrefix(key, ownership.Dir) {
					return errInjected
				}
				if strings.HasPrefix(key, ownership.Dir) { // between any two steps of a check
					w.locked(func() {
						if calls++; calls == moment+1 {
							w.rollBack("a", backup)
						}
					})
				}
				return nil
			})
			if w.run(5 * spanTime); p.lastWord.Load() > had {
				w.t.Errorf("it has the slots below %d, and reports %d", had, p.lastWord.Load())
			}
			w.inject(nil)
			if w.run(4 * spanTime); p.lastWord.Load() != w.ch.End {
				w.t.Errorf("it counts only below %d", p.lastWord.Load())
			}
			w.expectWhole("a")
		})
	}
}

func TestARestoreBeginsANewEra(t *testing.T) {
	t.Parallel()
	for name, restore := range restores {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				p := w.start("a1")
				w.run(7 * spanTime)
				backup, era := w.backUp("a"), p.Era(w.ch.Name)
				if w.run(5 * time.Minute); p.Era(w.ch.Name) != era {
					w.t.Error("the era has changed with no restore")
				}
				restore(w, "a", backup)
				if w.run(time.Minute + 2*spanTime); p.Era(w.ch.Name) == era {
					w.t.Error("rows from before the restore still serve")
				}
			})
		})
	}
}

func TestAFullDiskIsNotTakenForARollback(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		p := w.start("a1")
		w.run(3 * spanTime)
		before := p.session.Load()
		w.inject(func(_, op, _ string) error { return map[string]error{"put": syscall.ENOSPC}[op] })
		w.run(5 * time.Minute)
		w.inject(nil)
		if w.run(5 * time.Minute); p.session.Load() != before || p.Status().Problem != "" {
			w.t.Errorf("it has started afresh: %+v", p.Status())
		}
	})
}

func TestAWriteOfTheCanaryThatLandsInALaterSessionIsNoRollback(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		p := w.start("a1")
		w.run(3 * time.Minute)
		backup := w.backUp("a")
		p.delays.Store(true)
		w.run(2 * time.Minute)
		w.copyIn("a", backup)
		w.run(3 * time.Minute)
		session, late := p.session.Load(), p.late.Load()
		word := func() string {
			b, err := os.ReadFile(w.path("a", late.key))
			w.must(err)
			return string(b)
		}
		for was := word(); word() == was; { // until that note is the next to be read
			w.run(tickEvery)
		}
		w.must(os.WriteFile(w.path("a", late.key), late.body, 0o600))
		if w.run(3 * time.Minute); p.session.Load() != session {
			w.t.Error("it has started afresh")
		}
	})
}
