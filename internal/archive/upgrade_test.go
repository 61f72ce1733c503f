package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
)

// asUpgraded leaves the archives as 01d3ce3 would have, and stops the packagers. Region a keeps testRetention, and b three
// times that, though the plan has just given it a's. A hold on spans 2 and 3 has just been dropped.
func (w *world) asUpgraded() {
	w.cluster.Regions = w.cluster.Regions[:2]
	w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, 3*testRetention
	w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(2), w.spanAt(4))}
	hold, err := json.Marshal(w.ch.Holds[0])
	w.must(err)
	w.start("a1", "b1")
	w.run(30 * spanTime)
	for _, region := range w.cluster.Regions {
		w.restore(region.Name, map[string]string{
			"_archive/retention.json": fmt.Sprintf(`{"id":"%s","in_force_ns":%d,"pending_ns":%d}`, w.claimOf(region.Name).ID, region.Archive.Retention, testRetention),
			"_archive/terms.json":     fmt.Sprintf(`{"channels":{"news":{"in_force_ns":%d,"holds":[%s]}}}`, region.Archive.Retention, hold),

			object.Expiries(w.ch).Key(w.verify(region.Name, false).From): "",
		})
	}
	w.stop("a1", "b1")
	w.ch.Holds, w.region("b").Archive.Retention = nil, testRetention
	w.log = &book{w: w, notBegun: true}
}

func (w *world) importCatalog(remembered ...upgrade.Record) {
	w.t.Helper()
	regions := map[string]upgrade.Region{}
	for _, region := range w.cluster.Regions {
		regions[region.Name] = upgrade.Region{Archive: w.reader(region.Name), Remembered: remembered}
	}
	commands, err := upgrade.Import(w.t.Context(), w.cluster, regions, time.Now())
	w.must(err)
	w.log.notBegun = false
	w.log.commit(commands...)
}

func TestUntilTheImportPackagersRecordReportAndServeAndDeleteNothing(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.asUpgraded()
		before := w.files("a")
		a := w.start("b1", "a1")
		w.run(20 * spanTime)
		w.removeSpan("a", 2)
		w.run(4 * spanTime)

		for key := range before {
			if _, err := os.Stat(w.path("a", key)); err != nil {
				w.t.Errorf("it has deleted, or not repaired: %v", err)
			}
		}
		w.expectKept("a", w.spanAt(14), w.spanAt(20), false) // b has those, and keeps them longer
		w.expectAlarm("a", false)
		if w.now()-w.lowWatermark() > 4*testSpan || w.archived["a"].keeps != testRetention || w.archived["b"].keeps != 3*testRetention {
			w.t.Errorf("the stores keep %d slots, and are told %+v", w.now()-w.lowWatermark(), w.archived)
		}
		for span, want := range map[int64]error{1: reader.ErrExpired, 2: nil, 5: reader.ErrExpired, 15: nil, 40: nil} {
			if _, err := a.Rows(w.t.Context(), w.ch, w.spanAt(span), w.spanAt(span+1)); !errors.Is(err, want) {
				w.t.Errorf("span %d gives %v, and not %v", span, err, want)
			}
		}

		w.importCatalog()
		w.run(4 * spanTime)
		w.expectKept("a", w.spanAt(30), w.spanAt(50), true)
		if s := a.Status(); !s.Suspended || s.ExpiryWaits {
			w.t.Errorf("after the import: %+v", s)
		}
		w.log.commit(catalog.Command{Suspend: &catalog.Suspend{}})
		w.run(4 * spanTime)
		w.expectKept("a", w.spanAt(4), w.spanAt(50), false)
		w.expectKept("b", w.spanAt(46), w.spanAt(50), true)
		for _, region := range []string{"a", "b"} {
			w.expectKept(region, w.spanAt(2), w.spanAt(4), true)
			w.expectAlarm(region, false)
		}
	})
}

func TestAnImportKeepsTheLongestRetentionAndEveryHoldWhoeverKnowsOfIt(t *testing.T) {
	t.Parallel()
	for _, knower := range []string{"the archive", "another region", "a packager"} {
		inWorld(t, func(w *world) {
			w.asUpgraded()
			record, err := upgrade.ReadRecord(w.t.Context(), w.reader("a"), w.claimOf("a"))
			w.must(err)
			text, err := json.Marshal(upgrade.Account{Record: record, ID: w.claimOf("a").ID})
			w.must(err)
			w.must(os.Remove(w.path("b", "_archive/terms.json")))
			if knower != "the archive" {
				w.must(os.Remove(w.path("a", "_archive/terms.json")))
			}
			if knower == "another region" {
				w.restore("b", map[string]string{"_archive/abroad/a.json": string(text)})
			}
			w.importCatalog(map[string][]upgrade.Record{"a packager": {record}}[knower]...)

			for region, keeps := range map[string]time.Duration{"a": testRetention, "b": 3 * testRetention} {
				duty, _ := w.log.Catalog().Terms(w.ch.Name).Of(region)
				if held := reconcile.Range(w.spanAt(2), w.spanAt(4)); duty.Keeps != keeps || duty.MayDelete || !held.Within(w.grid().Touching(duty.Owed)) {
					w.t.Errorf("by %s, region %s has the duty %+v", knower, region, duty)
				}
			}
			later := catalog.At(time.Now().Add(catalog.Notice + spanTime))
			w.log.commit(catalog.Command{Suspend: &catalog.Suspend{}}, catalog.Command{Advance: &catalog.Advance{Mark: later, Latest: later}})
			if duty, _ := w.log.Catalog().Terms(w.ch.Name).Of("b"); duty.Keeps != testRetention || len(duty.Wanted) != 2 {
				w.t.Errorf("a day later b keeps %s, and wants %v", duty.Keeps, duty.Wanted)
			}
		})
	}
}

func TestARegionThatCannotReadItsOldTermsDoesNotVouchForAShorterRetention(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.asUpgraded()
		w.must(os.WriteFile(w.path("b", "_archive/terms.json"), nil, 0o600))
		p := w.start("b1")
		if w.run(4 * spanTime); p.reportsOn.Load() != 0 || !strings.Contains(p.Status().Problem, "delete it") {
			w.t.Errorf("it reports on archive %x, and tells the operator %q", p.reportsOn.Load(), p.Status().Problem)
		}
		w.must(os.Remove(w.path("b", "_archive/terms.json")))
		if w.run(4 * spanTime); p.reportsOn.Load() == 0 || p.Status().Problem != "" {
			w.t.Errorf("it does not count again: %+v", p.Status())
		}
	})
}

func TestAnArchiveFromBeforeClaimsWaitsOnlyForARetentionThatWouldDeleteSomething(t *testing.T) {
	t.Parallel()
	for retention, waits := range map[time.Duration]bool{720 * time.Hour: false, testRetention: true} {
		inWorld(t, func(w *world) {
			w.cluster.Regions = w.cluster.Regions[:1]
			w.endAfter(12)
			w.start("a1")
			w.run(15 * spanTime)
			w.stop("a1")
			w.must(os.RemoveAll(w.path("a", ownership.Dir)))

			w.log, w.region("a").Archive.Retention = &book{w: w, notBegun: true}, retention
			p := w.start("a1")
			w.run(spanTime)
			w.importCatalog()
			if w.run(2 * spanTime); (p.Status().Retention.Pending != 0) != waits || p.Status().ReprievedUntil.IsZero() == waits {
				w.t.Errorf("with %v: %+v", retention, p.Status())
			}
		})
	}
}

// 01d3ce3 marked a claim as blind if no other region answered, as at a cluster's first start.
func TestAnImportSparesABlindClaimOnlyIfTheReleaseBeforeStillDid(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		claimedAfter, importedAfter time.Duration // the channel's start
		spared                      bool
	}{
		"claimed at the start":         {0, 40 * spanTime, false},
		"claimed with an expired past": {2 * testRetention, 40 * spanTime, true},
		"and that was over a day ago":  {2 * testRetention, 2 * catalog.Notice, false},
	} {
		inWorld(t, func(w *world) {
			w.asUpgraded()
			claim, start := w.claimOf("a"), w.ch.Start(w.ch.First)
			claim.Used, claim.Staked = true, start.Add(c.claimedAfter).Unix()
			text, err := json.Marshal(claim)
			w.must(err)
			w.must(os.WriteFile(w.path("a", "_archive/claim.json"), text, 0o600))
			time.Sleep(time.Until(start.Add(c.importedAfter)))
			w.importCatalog()
			spared := w.log.Catalog().ReprievedUntil("a") != 0
			if spared != c.spared {
				w.t.Errorf("%s: spared is %v", name, spared)
			}
		})
	}
}

// The channel's own retention is shorter than either region's. It is in force in a, and still pending in b.
func TestAnImportGivesNoNoticeToAChannelsRetentionThatIsInForce(t *testing.T) {
	t.Parallel()
	const own = testRetention / 2
	for _, packagerKeepsMore := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.asUpgraded()
			w.ch.ArchiveRetention = own
			w.must(os.Remove(w.path("a", "_archive/terms.json")))
			w.restore("a", map[string]string{"_archive/terms.json": fmt.Sprintf(`{"channels":{"news":{"in_force_ns":%d}}}`, own)})
			want := map[string]time.Duration{"a": own, "b": 3 * testRetention}
			var remembered []upgrade.Record
			if packagerKeepsMore {
				want["a"], remembered = testRetention, []upgrade.Record{{Own: catalog.InForce{Keeps: testRetention}}}
			}
			w.importCatalog(remembered...)
			for region, keeps := range want {
				got := w.log.Catalog().InForce(region, w.ch.Name)
				if got.Keeps != keeps || (got.Pending == 0) != (keeps == own) {
					w.t.Errorf("region %s has %+v, and should keep %v", region, got, keeps)
				}
			}
		})
	}
}
