package retention

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// archives is what a store has been told of every channel's recordings. The zero value has been told nothing.
//
// Invariant: a store frees a copy only on proof that the slot is in two other places, and stays there with nobody's
// help for as long as two regions want it. Another store keeps its copy until it has such proof itself. A full disk changes none of this.
type archives struct {
	channels []*Recordings
	unsaved  []*Recordings
	ids      map[string]uint64 // the archive that each region has now
	doubted  map[string]bool   // regions that have reported on no channel since their last standing report was put in doubt
}

// Recordings is what a store has been told of one channel's.
type Recordings struct {
	ID  uint64
	all *archives

	plan    Plan
	reports []*report     // at most one for a region
	relayed timeline.Slot // a peer's word, for a store that no packager reports to

	tally       tally         // see counted
	standsUntil time.Duration // monotonic; no report goes stale before then

	marks []outcome.Bookmark // every point above the low watermark that was reported, in order: where the low watermark may rest
	kept  Slots              // the spans below the low watermark that the archives are not proved to have

	// unproven is how far below the low watermark the ledger begins. It stands in for kept in a record that has none.
	unproven timeline.Slot
	hasKept  bool
}

// tally is what the reports come to. Regions report a span at about the same time, so it is worked out only when it is next needed.
type tally struct {
	current  bool
	recorded counts
	proof    holdings.Proof
}

// counts has the slots below which one archive, and enough of them, have all that can still be had.
type counts struct{ once, twice timeline.Slot }

// Plan is what the store's plan says of a channel.
type Plan struct {
	Regions []config.Region
	Channel *config.Channel // nil if the plan lacks it, or has it otherwise than the disk
	Removed bool            // the plan lacks it, so nobody will report on it again
}

// report is a Report, and how far it is believed.
type report struct {
	holdings.Report
	below timeline.Slot // the archive has every earlier slot that can still be had
	heard bool          // since this store started, and since it was last put in doubt; meanwhile the archive may have been replaced
	stale bool          // nobody has repeated it lately, so nothing is freed on it
	basis basis

	speakers map[string]word // the packagers that have reported since then, by name
}

// word is one packager's last report.
type word struct {
	below     timeline.Slot
	at        time.Duration
	withdrawn bool
}

// usualRegions is how many reports a list has room for at first, which keeps it off the heap.
const usualRegions = 4

// Packager is the sender of a message.
type Packager struct{ Name, Region string }

// add begins a channel, of which nothing is known.
func (all *archives) add(id uint64) *Recordings {
	if all.ids == nil {
		all.ids, all.doubted = map[string]uint64{}, map[string]bool{}
	}
	ch := &Recordings{ID: id, all: all}
	all.channels = append(all.channels, ch)
	return ch
}

// reset forgets all that is known of a channel whose slots have come to mean other times.
func (ch *Recordings) reset() { *ch = Recordings{ID: ch.ID, all: ch.all} }

// follow takes a new plan.
func (ch *Recordings) follow(plan Plan) {
	ch.plan = plan
	for _, r := range ch.reports {
		was := r.basis.inForce
		r.basis.follow(plan, r.Region)
		if r.basis.inForce != was {
			ch.save()
		}
	}
	ch.count()
}

// hear takes a packager's report for its region. It returns how many channels had a report of another archive
// of that region, which is now void.
func (ch *Recordings) hear(from Packager, m *wire.Archived, now time.Duration) (voided int) {
	voided = ch.all.meet(from.Region, m.Archive)
	if m.Archive == 0 {
		return voided
	}
	ch.all.doubt(from.Region, false)
	r := ch.reportOf(from.Region)
	before := *r
	r.take(from.Name, m, now)
	r.basis.take(m, ch.plan, r.Region)
	sameTerms := r.Terms.Serial == before.Terms.Serial && r.basis.inForce == before.basis.inForce
	if r.Archive != before.Archive || r.below != before.below || !sameTerms || !r.Verified.Within(before.Verified) {
		ch.save()
	}
	if !r.repeats(&before) {
		ch.count()
	}
	return voided
}

// repeats reports whether a report proves just what an earlier one of its region did.
func (r *report) repeats(earlier *report) bool {
	sameWord := r.Archive == earlier.Archive && r.below == earlier.below && slices.Equal(r.Verified, earlier.Verified) && r.Terms.Equal(earlier.Terms)
	return sameWord && r.basis == earlier.basis && earlier.heard && !earlier.stale
}

// take puts a message in the report's place. A channel's two owners differ by a little, so one that trails leaves what the other
// has said of later slots. It does not if its word is new or goes back: the archive may be a restored backup.
func (r *report) take(packager string, m *wire.Archived, now time.Duration) {
	last, known := r.speakers[packager]
	verified := m.Verified
	trails := known && last.below <= m.Below && m.Below < r.below
	if trails && r.Terms.Serial == m.Terms.Serial && r.basis.isOf(m) {
		verified = verified.Union(r.Verified.Minus(below(m.Below)))
	} else {
		r.below = m.Below
	}
	r.Archive, r.Verified, r.Terms, r.heard, r.stale = m.Archive, verified, m.Terms, true, false
	if r.speakers == nil {
		r.speakers = map[string]word{}
	}
	r.speakers[packager] = word{below: m.Below, at: now}
}

// hearClaimed stops counting a region's report, until the next, if an owner does not find that archive and no other
// speaks for it. One that does shows the fault to be the sender's own.
func (ch *Recordings) hearClaimed(from Packager, m *wire.Claimed, now time.Duration) {
	r := ch.find(from.Region)
	if r == nil || r.Archive == 0 {
		return
	}
	last, known := r.speakers[from.Name]
	if known {
		r.speakers[from.Name], ch.standsUntil = word{below: last.below, withdrawn: true}, 0
	}
	if r.Archive == m.Archive || r.isSpokenFor(now) {
		return
	}
	r.heard, r.speakers = false, nil
	ch.count()
	// While a packager of the region goes on reporting any channel, the doubt is about this one alone.
	isReported := func(other *Recordings) bool {
		return other.plan.Channel != nil && other.find(from.Region).isSpokenFor(now)
	}
	if !ch.all.doubted[from.Region] && !slices.ContainsFunc(ch.all.channels, isReported) {
		ch.all.doubt(from.Region, true)
	}
}

// noteSilence takes out of the proof the reports that their regions have stopped repeating. An archive may be lost together with
// its packagers, or while they are cut off.
func (ch *Recordings) noteSilence(now time.Duration) {
	if now < ch.standsUntil {
		return
	}
	ch.standsUntil = now + policy.ReportStands
	for _, r := range ch.reports {
		switch until := r.spokenForUntil(); {
		case !r.heard || r.stale:
		case now <= until:
			ch.standsUntil = min(ch.standsUntil, until)
		default:
			r.stale = true
			ch.count()
		}
	}
}

func (r *report) isSpokenFor(now time.Duration) bool { return r != nil && now <= r.spokenForUntil() }

func (r *report) spokenForUntil() time.Duration {
	until := health.Never
	for _, w := range r.speakers {
		if !w.withdrawn {
			until = max(until, w.at+policy.ReportStands)
		}
	}
	return until
}

// hearRelayed takes what a peer has said with relay. It counts only at a store that the packagers do not know of,
// since they would read and report whatever it has.
func (ch *Recordings) hearRelayed(n timeline.Slot, now time.Duration) {
	ch.relayed = n
	if slices.ContainsFunc(ch.reports, func(r *report) bool { return r.isSpokenFor(now) }) {
		ch.relayed = 0
	}
	ch.count()
}

// dropRelayed is for a store that has become a voter.
func (ch *Recordings) dropRelayed() {
	if ch.relayed != 0 {
		ch.relayed = 0
		ch.count()
	}
}

// relay returns the slot below which this store's own reports leave it no need of a copy.
func (ch *Recordings) relay(lowWatermark timeline.Slot) timeline.Slot {
	unproven := ch.kept.Union(span.Range(lowWatermark, config.Forever)).Minus(ch.Proof().Twice)
	return below(ch.counted().recorded.twice).Minus(unproven).FirstMissing(0)
}

// meet notes which archive a region has now. What any other one reported is void, on every channel.
func (all *archives) meet(region string, id uint64) (voided int) {
	known, ok := all.ids[region]
	if ok && known == id {
		return 0
	}
	all.ids[region] = id
	for _, ch := range all.channels {
		r := ch.find(region)
		if r != nil && r.Archive != id && r.Archive != 0 {
			*r = report{Report: holdings.Report{Region: region, Terms: r.Terms}, basis: r.basis}
			ch.save()
			ch.count()
			voided++
		}
	}
	return voided
}

func (all *archives) doubt(region string, doubted bool) {
	if all.doubted[region] == doubted {
		return
	}
	all.doubted[region] = doubted
	for _, ch := range all.channels {
		if ch.plan.Removed {
			ch.count()
		}
	}
}

// find returns nil if the region has made no report.
func (ch *Recordings) find(region string) *report {
	for _, r := range ch.reports {
		if r.Region == region {
			return r
		}
	}
	return nil
}

func (ch *Recordings) reportOf(region string) *report {
	r := ch.find(region)
	if r == nil {
		r = &report{Report: holdings.Report{Region: region}}
		ch.reports = append(ch.reports, r)
	}
	return r
}

// believes reports whether a report counts. One from before the start does only for a channel that has left the
// plan, since nobody will repeat it. Nor will anybody withdraw it, so it goes by the region's other channels.
func (ch *Recordings) believes(r *report) bool {
	if ch.plan.Removed {
		return !ch.all.doubted[r.Region]
	}
	return r.heard
}

// terms returns those to go by. Nobody will tell a removed channel that a region has left, so the plan does.
func (ch *Recordings) terms() wire.Terms {
	terms := ch.reportedTerms()
	if terms.Serial == 0 {
		return ch.plannedTerms()
	}
	if ch.plan.Removed {
		terms.Duties = slices.DeleteFunc(slices.Clone(terms.Duties), func(d wire.Duty) bool { return ch.plan.keeps(d.Region) == 0 })
	}
	return terms
}

func (ch *Recordings) reportedTerms() wire.Terms {
	reports := make([]holdings.Report, 0, usualRegions)
	for _, r := range ch.reports {
		if ch.plan.keeps(r.Region) > 0 {
			reports = append(reports, r.Report)
		}
	}
	return holdings.NewestTerms(reports)
}

// count follows every change of what the proof rests on.
func (ch *Recordings) count() { ch.tally.current = false }

func (ch *Recordings) counted() *tally {
	if !ch.tally.current {
		ch.tally = ch.countAnew()
	}
	return &ch.tally
}

func (ch *Recordings) countAnew() tally {
	proof, recorded := ch.weigh(ch.believes)
	if !ch.plan.Removed && slices.ContainsFunc(ch.reports, func(r *report) bool { return r.stale }) {
		proof, _ = ch.weigh(func(r *report) bool { return r.heard && !r.stale })
	}
	if ch.relayed > 0 {
		proof = holdings.Proof{Once: proof.Once.Union(below(ch.relayed)), Twice: proof.Twice.Union(below(ch.relayed))}
		recorded.twice = max(recorded.twice, ch.relayed)
	}
	return tally{true, recorded, proof}
}

// weigh returns what some of the reports prove, and how far they have come if their holes are passed over.
func (ch *Recordings) weigh(believes func(*report) bool) (holdings.Proof, counts) {
	var (
		terms            = ch.terms()
		verified, passed = make([]holdings.Report, 0, usualRegions), make([]holdings.Report, 0, usualRegions)
		furthest         timeline.Slot
	)
	for _, r := range ch.reports {
		counted, valid := r.under(terms, ch.plan)
		if !valid || !believes(r) || ch.plan.keeps(r.Region) == 0 {
			continue
		}
		verified = append(verified, counted)
		counted.Verified = below(r.below)
		passed, furthest = append(passed, counted), max(furthest, r.below)
	}
	reached := ch.prove(terms, passed)
	return ch.prove(terms, verified), counts{min(reached.Once.FirstMissing(0), furthest), min(reached.Twice.FirstMissing(0), furthest)}
}

func (ch *Recordings) prove(terms wire.Terms, reports []holdings.Report) holdings.Proof {
	proof := holdings.Freeable(terms, reports)
	if terms.Serial != 0 {
		return proof
	}
	underNotice := holdings.Freeable(ch.underNotice(terms), reports)
	return holdings.Proof{Once: proof.Once.Intersect(underNotice.Once), Twice: proof.Twice.Intersect(underNotice.Twice)}
}

// Proof returns what the reports that count show.
func (ch *Recordings) Proof() holdings.Proof { return ch.counted().proof }

// RecordedBelow returns the slot below which enough archives have all that can still be had. It is no ground for freeing a copy.
func (ch *Recordings) RecordedBelow() timeline.Slot { return ch.counted().recorded.twice }

// onceRecordedBelow is the same for one archive.
func (ch *Recordings) onceRecordedBelow() timeline.Slot { return ch.counted().recorded.once }

// Furthest returns the slot that some archive was last heard to have reached, in this run or an earlier one.
func (ch *Recordings) Furthest() (n timeline.Slot) {
	for _, r := range ch.reports {
		n = max(n, r.below)
	}
	return n
}

// regionsBehind returns the regions that are not known to have reached slot n.
func (ch *Recordings) regionsBehind(n timeline.Slot) (names []string) {
	terms := ch.terms()
	for _, region := range ch.plan.Regions {
		r, reached := ch.find(region.Name), false
		if r != nil && r.below >= n && ch.believes(r) {
			_, reached = r.under(terms, ch.plan)
		}
		if !reached {
			names = append(names, region.Name)
		}
	}
	return names
}
