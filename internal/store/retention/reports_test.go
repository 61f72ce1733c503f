package retention

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	short   = 20 * time.Second
	lasting = wire.Lasting
)

var everything = below(config.Forever)

// rig is one channel at one store. Its regions are named a, b and so on, and their archives are numbered from 1.
type rig struct {
	*Recordings
	terms wire.Terms
}

func regionName(i int) string { return string(rune('a' + i)) }

func newRig(retentions ...time.Duration) *rig {
	r := &rig{Recordings: new(archives).add(1)}
	r.replan(retentions...)
	r.putInForce(retentions...)
	return r
}

func (r *rig) replan(retentions ...time.Duration) {
	plan := Plan{Channel: &config.Channel{}}
	for i, keeps := range retentions {
		plan.Regions = append(plan.Regions, config.Region{Name: regionName(i), Archive: config.Archive{Retention: keeps}})
	}
	r.follow(plan)
}

func (r *rig) putInForce(retentions ...time.Duration) {
	r.terms = wire.Terms{Serial: r.terms.Serial + 1}
	for i, keeps := range retentions {
		r.terms.Duties = append(r.terms.Duties, wire.Duty{Region: regionName(i), Keeps: keeps, Wanted: everything, Owed: everything})
	}
}

// report has some regions say that they have come to the end of a set, and verified that.
func (r *rig) report(verified Slots, regions ...int) {
	for _, i := range regions {
		r.say(i, wire.Archived{Bookmark: outcome.Bookmark{Below: verified[len(verified)-1]}, Verified: verified, Terms: r.terms})
	}
}

// reportUnder is report from a packager with no catalog.
func (r *rig) reportUnder(keeps time.Duration, n timeline.Slot, regions ...int) {
	for _, i := range regions {
		r.say(i, wire.Archived{Bookmark: outcome.Bookmark{Below: n}, Verified: below(n), Keeps: keeps, Holds: new(config.Channel).HoldsID()})
	}
}

func (r *rig) say(region int, m wire.Archived) {
	m.Archive = uint64(region + 1)
	r.hear(Packager{"p", regionName(region)}, &m, 0)
}

func (r *rig) restart(lowWatermark timeline.Slot) {
	var c codec.Coder
	r.write(&c, lowWatermark)
	plan := r.plan
	r.Recordings = new(archives).add(1)
	r.Read(codec.Reader(c.Buf))
	r.loaded(lowWatermark, nil)
	r.follow(plan)
}

func (r *rig) frees() bool { return r.Proof().Twice.Has(110) }

func TestAStoreFreesOnceTheTwoLongestRetentionsAreCovered(t *testing.T) {
	for _, c := range []struct {
		retentions  []time.Duration
		holders     []int
		once, twice bool
	}{
		{[]time.Duration{time.Hour}, []int{0}, true, true},
		{[]time.Duration{lasting, lasting}, []int{0}, true, false},
		{[]time.Duration{time.Hour, time.Hour, time.Hour}, []int{1, 2}, true, true},
		{[]time.Duration{time.Hour, time.Hour, lasting}, []int{0, 1}, false, false},
		{[]time.Duration{time.Hour, time.Hour, lasting}, []int{1, 2}, true, true},
		{[]time.Duration{time.Hour, 2 * time.Hour, lasting}, []int{0, 2}, true, false},
		{[]time.Duration{time.Hour, lasting, lasting}, []int{0, 1}, true, false},
		{[]time.Duration{time.Hour, lasting, lasting}, []int{1, 2}, true, true},
		{[]time.Duration{lasting, lasting, lasting}, []int{0, 1}, true, true},
		{[]time.Duration{lasting, lasting}, nil, false, false},
	} {
		r := newRig(c.retentions...)
		r.report(below(130), c.holders...)
		if r.Proof().Once.Has(110) != c.once || r.frees() != c.twice {
			t.Errorf("with retentions of %v and copies in %v, the proof is %v", c.retentions, c.holders, r.Proof())
		}
	}
}

// The store has seen no earlier plan, and never hears the first region.
func TestANewStoreWaitsForARegionThatIsDownOnlyWhileItsNoticeRuns(t *testing.T) {
	r := newRig(short, short, short)
	for _, inForce := range []time.Duration{lasting, short} {
		r.putInForce(inForce, short, short)
		r.report(below(130), 1, 2)
		if r.frees() != (inForce == short) {
			t.Errorf("with %v in force, it frees: %t", inForce, r.frees())
		}
	}
}

func TestOneReportUnderNewerTermsOverrulesTheRest(t *testing.T) {
	r := newRig(short, short, short)
	r.report(below(130), 1, 2)
	r.putInForce(short, short, short, lasting) // the store's plan has yet to name that region
	r.report(below(130), 1)
	if r.frees() {
		t.Error("it does not wait for the region that keeps the longest")
	}
}

func TestAHoleHoldsBackItsOwnCopiesAndNoOthers(t *testing.T) {
	r := newRig(lasting, lasting)
	r.report(Slots{100, 110, 120, 150}, 0, 1)
	if r.RecordedBelow() != 150 {
		t.Fatalf("the low watermark stops at %d", r.RecordedBelow())
	}
	expired := r.raise(100, 150, Slots{100, 150})
	r.restart(150)
	if !slices.Equal(expired, Slots{0, 110, 120, 150}) || !slices.Equal(r.Kept(), Slots{110, 120}) {
		t.Fatalf("%v expire, and %v are kept", expired, r.Kept())
	}
	r.report(Slots{110, 160}, 0)
	r.report(Slots{150, 160}, 1)
	if r.expire() != nil || r.relay(150) != 110 {
		t.Fatalf("with one archive it keeps %v, and tells a peer to free below %d", r.Kept(), r.relay(150))
	}
	r.report(Slots{110, 160}, 1)
	if !slices.Equal(r.expire(), Slots{110, 120}) || r.relay(150) != 160 {
		t.Fatalf("with two it keeps %v, and tells a peer to free below %d", r.Kept(), r.relay(150))
	}
}

func TestTheKeptRangesThatAreAnnouncedAreFewAndLeaveNothingOut(t *testing.T) {
	r := newRig(lasting)
	for n := range timeline.Slot(1000) {
		r.keep(span.Range(20*n, 20*n+10), 1<<20)
	}
	told := r.announce(outcome.Bookmark{}).Kept
	if len(told) != 2*wire.MaxRanges || !r.Kept().Within(told) {
		t.Errorf("it announces %v", told)
	}
}

func TestARemovedChannelGoesByItsLastReports(t *testing.T) {
	r := newRig(short, short, lasting)
	r.report(below(130), 0, 1)
	r.follow(Plan{Regions: r.plan.Regions, Removed: true})
	r.restart(0)
	if r.frees() {
		t.Error("it does not wait for the region that keeps the longest")
	}
	r.follow(Plan{Regions: r.plan.Regions[:2], Removed: true})
	if !r.frees() {
		t.Error("it still waits once that region has left")
	}
}

func TestWithNoCatalogAShorterRetentionCountsOnceItsRegionHasSaidSo(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"the region has never spoken": func(*rig) {},
		"it kept for ever":            func(r *rig) { r.reportUnder(0, 100, 0) },
		"a plan had it keep for ever": func(r *rig) {
			r.reportUnder(short, 100, 0)
			r.replan(0, short, short)
			r.replan(short, short, short)
		},
	} {
		r := newRig(short, short, short)
		before(r)
		for _, hasSaid := range []bool{false, true} {
			r.restart(0)
			r.reportUnder(short, 130, 1, 2)
			if r.frees() != hasSaid {
				t.Errorf("%s: it frees: %t, and the region has the shorter retention: %t", name, r.frees(), hasSaid)
			}
			r.reportUnder(short, 100, 0)
		}
	}
}

func TestReportsOfBothReleasesCountTogether(t *testing.T) {
	for keeps, counts := range map[time.Duration]bool{short: false, time.Hour: true} {
		r := newRig(short, short)
		r.putInForce(time.Hour, time.Hour)
		r.report(below(130), 0)
		r.reportUnder(keeps, 130, 1)
		if r.frees() != counts {
			t.Errorf("beside a report under %v, it frees: %t", keeps, r.frees())
		}
	}
}

func FuzzRecord(f *testing.F) {
	r := newRig(short, lasting)
	r.report(Slots{100, 110, 120, 150}, 0, 1)
	r.raise(100, 150, Slots{100, 150})
	var c codec.Coder
	r.write(&c, 150)
	f.Add(c.Buf)
	f.Fuzz(func(t *testing.T, record []byte) {
		r, c := newRig(short, lasting), codec.Reader(record)
		r.Read(c)
		if c.Err() != nil {
			return
		}
		r.loaded(150, nil)
		kept := r.Kept()
		r.restart(150)
		if !slices.Equal(kept, r.Kept()) {
			t.Errorf("it kept %v, and after a restart %v", kept, r.Kept())
		}
	})
}
