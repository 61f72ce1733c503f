package archive

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAPackagerSaysWhenItCannotVouchForItsArchive(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"out of reach", "gone", "gone at a start"} {
		inWorld(t, func(w *world) {
			w.keep = true
			p, dir := w.start(w.owner("a")), w.region("a").Archive.Dir
			w.run(3 * spanTime)
			id := p.reportsOn.Load()
			expect := func(when string, want uint64) {
				if finds := p.finds.Load(); id == 0 || finds == nil || *finds != want {
					w.t.Errorf("%s, %s: the packager does not say that it finds archive %d", fault, when, want)
				}
			}
			if fault == "gone at a start" {
				w.stop(p.name)
			}
			expect("before", id)
			if fault == "out of reach" {
				w.inject(func(_, _, _ string) error { return errInjected })
			} else {
				w.must(os.Rename(dir, dir+".lost"))
				w.must(os.WriteFile(dir, nil, 0o600))
			}
			if fault == "gone at a start" {
				p = w.start(p.name)
			}
			w.run(2 * spanTime)
			expect("meanwhile", 0)
			if w.inject(nil); fault != "out of reach" {
				w.must(os.Remove(dir))
				w.must(os.Rename(dir+".lost", dir))
			}
			w.run(3 * spanTime)
			if expect("afterwards", id); p.reportsOn.Load() != id {
				w.t.Errorf("%s: the archive is back, and is not reported", fault)
			}
		})
	}
}

func TestAReportEndsWithItsChannelWorker(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < spanTime; delay += spanTime / 4 {
		inWorld(t, func(w *world) {
			owner, deputy := w.startPair()
			w.stop(owner.name)
			if w.run(3*spanTime + delay); deputy.reportsOn.Load() == 0 {
				w.t.Fatal("the second home does not cover")
			}
			for w.start(owner.name); (*deputy.session.Load().channelWorkers.Load())[w.ch.Name] != nil; {
				w.run(tickEvery / 5)
			}
			w.stop(owner.name, deputy.name) // the session ends before its next look at the ownership record
			if deputy.reportsOn.Load() != 0 {
				w.t.Errorf("after %s: the second home's report outlasts its duty and its stint", delay)
			}
		})
	}
}

func TestAChannelWhoseRecordingsCannotBeReadDoesNotCount(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		failing         []string
		ended, restarts bool
		counts          bool
	}{
		{failing: []string{"get", "list", "put"}},
		{failing: []string{"get", "list", "put"}, restarts: true},
		{failing: []string{"get", "list", "put"}, ended: true},
		{failing: []string{"get"}},
		{failing: []string{"put"}, counts: true},
	} {
		inWorld(t, func(w *world) {
			if w.keep = true; c.ended {
				w.endAfter(2)
			}
			p := w.start(w.owner("a"))
			w.run(5 * spanTime)
			id := p.reportsOn.Load()
			w.inject(func(_, op, key string) error {
				if strings.HasPrefix(key, w.ch.Name) && slices.Contains(c.failing, op) {
					return errInjected
				}
				return nil
			})
			if c.restarts {
				w.stop(p.name)
				p = w.start(p.name)
			}
			w.run(3 * spanTime)
			if (p.reportsOn.Load() != 0) != c.counts || p.cannotRead.Load() == c.counts {
				w.t.Errorf("%+v: it reports on archive %d, and says that it cannot read: %t", c, p.reportsOn.Load(), p.cannotRead.Load())
			}
			if finds := p.finds.Load(); id == 0 || finds == nil || *finds != id {
				w.t.Errorf("%+v: the whole archive is put in doubt", c)
			}
			w.inject(nil)
			if w.run(2 * spanTime); p.reportsOn.Load() != id {
				w.t.Errorf("%+v: the recordings are back, and are not reported", c)
			}
		})
	}
}

func TestAnArchiveThatGivesIndexesAndRefusesMediaDoesNotCount(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(2)
		p := w.start(w.owner("a"))
		w.run(5 * spanTime)
		w.inject(func(_, op, key string) error {
			return map[bool]error{true: errInjected}[op == "get" && strings.HasSuffix(key, ".m4s")]
		})
		if w.run(14 * spanTime); !p.cannotRead.Load() || p.Status().Failing != 1 {
			t.Errorf("it still counts, or its status is silent: %+v", p.Status())
		}
		w.inject(nil)
		if w.run(2 * spanTime); p.reportsOn.Load() == 0 {
			t.Error("the recordings are back, and are not reported")
		}
	})
}
