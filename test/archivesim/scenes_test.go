package archivesim

import (
	"testing"
	"time"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/plan/config"
)

const (
	forEver = time.Duration(0)
	short   = 4 * time.Hour
	medium  = 12 * time.Hour

	seedsPerScene = 10
)

// scene is a fixed story. The seed chooses how many packagers there are, and in what order everything moves.
// Every check of the judge applies too, also after the story, when the world is healed and settles.
type scene struct {
	bugs       string // the entries of journal/bugs of whose kind it is
	retentions []time.Duration
	play       func(s stage)
}

// stage is a world, with names for its first regions and channel.
type stage struct {
	*world
	a, b, c *region
	news    *channel
}

func (s stage) has(r *region) spans { return r.mounted.channels[s.news.n].whole() }

func (s stage) expectHas(r *region, want spans) {
	s.require(want&^s.has(r) == 0, "%s lacks spans %v", r.name, want&^s.has(r))
}

func (s stage) expectDeleted(r *region, want spans) {
	left := want & r.mounted.channels[s.news.n].present()
	s.require(left == 0, "%s still has spans %v", r.name, left)
}

func (s stage) expectAnswer(n int, want reconcile.Absence) {
	got := reconcile.Explain(s.news.Grid, s.log.terms(s.log.newest(), s.news), slotOf(n))
	s.require(got == want, "span %d is said to be %v, and not %v", n, got, want)
}

func (s stage) expectLost(r *region, want spans) {
	for _, p := range r.packagers {
		got := s.news.spans(p.workers[s.news.n].Status().Lost)
		s.require(got == want, "%s says that spans %v are lost, and not %v", p.name, got, want)
	}
}

// expectLevel sees that the stores have only the newest spans.
func (s stage) expectLevel() {
	old := s.stored(s.news) & between(0, s.span()-2)
	s.require(old == 0, "the stores still have spans %v", old)
}

var scenes = map[string]scene{
	"every record of a notice is lost, and an old backup comes back": {
		"notice-lost-with-every-record, restore-undoes-notice, new-claim-cuts-notice, old-data-folder-cuts-notice, notice-lost-with-archive",
		[]time.Duration{short, short}, func(s stage) {
			s.run(2)
			early := *s.a.mounted
			s.setRetention(s.a, forEver)
			s.run(8)
			backup := *s.a.mounted
			s.setRetention(s.a, short)
			s.regionOutage(s.b, 6*spanSlots)
			s.wipe(s.a)
			for _, p := range s.a.packagers {
				s.restartFromOldDisk(p)
			}
			s.run(1)
			s.rollBack(s.a, early)
			s.copyIn(s.a, backup)
			s.run(noticeSpans - 2)
			s.expectHas(s.a, between(2, 9))
			s.run(3)
			s.expectDeleted(s.a, between(0, 10))
		}},
	"one store alone keeps copies, and both archives are lost": {
		"copies-below-two-floors-unread, one-stores-floor-taken-for-all, peers-floor-frees-copies, refill-skips-what-stores-hold",
		[]time.Duration{forEver, forEver}, func(s stage) {
			keeper := &s.stores[2]
			s.during(8*spanSlots, "a store does not hear a region", &keeper.deaf[s.a.n])
			s.run(7)
			kept := keeper.copies[s.news.n] & between(0, 6)
			s.wipe(s.a)
			s.wipe(s.b)
			s.run(4)
			s.expectHas(s.a, kept)
			s.expectHas(s.b, kept)
			s.expectLevel()
		}},
	"a backup from before a channel's first span is restored": {
		"early-backup-excuses-loss, lost-long-archive-passes-as-expired, missing-slot-answers-gone",
		[]time.Duration{forEver, short, short}, func(s stage) {
			s.step(func() {})
			backup := *s.a.mounted
			s.run(8)
			s.rollBack(s.a, backup)
			s.run(4)
			s.expectAnswer(0, reconcile.Lost)
			s.require(s.news.spans(s.a.packagers[0].workers[0].Status().Lost)&between(0, 5) == between(0, 5), "the loss is not reported")
			s.abandon(s.a, s.news, 9)
			s.run(2)
			s.expectAnswer(0, reconcile.Expired)
			s.expectLost(s.a, 0)
		}},
	"a region that keeps longer is added, and later loses its first span": {
		"added-region-keeps-a-hole-at-its-start, new-archive-misses-what-had-expired",
		[]time.Duration{medium, medium}, func(s stage) {
			s.run(10)
			added := s.addRegion(forEver, &place{})
			s.during(2*spanSlots, "an archive is slow", &added.slow) // so the others delete what it was about to copy
			s.run(12)
			s.expectLost(added, 0)
			s.expectAnswer(4, reconcile.Expired)
			if s.has(added).has(5) { // its copy was under way, and it has regained the span
				s.expectAnswer(5, reconcile.Lost)
			} else {
				s.expectAnswer(5, reconcile.Expired)
			}
			s.rot(added, s.news, one(10))
			s.run(4)
			s.expectLost(added, one(10))
			s.expectAnswer(10, reconcile.Lost)
		}},
	"a region, the log and a store's peer are down, and the store is new": {
		"unsure-store-frees-nothing, new-store-skips-notice, missed-file-skips-notice",
		[]time.Duration{medium, medium, medium}, func(s stage) {
			s.run(2)
			s.regionOutage(s.c, forGood)
			s.hold(s.news, 1, 2)
			s.run(1)
			s.logOutage(forGood)
			s.impair(forGood, "a store is down", &s.stores[1].down)
			s.replaceStore(&s.stores[0])
			s.run(10)
			old := s.stores[0].copies[s.news.n] & between(0, s.span()-2)
			s.require(old == 0, "the new store still has spans %v", old)
			for _, p := range s.a.packagers {
				s.require(p.workers[0].Status().ExpiryWaits, "%s does not say that expiry waits for the log", p.name)
			}
			s.heal()
			s.run(2)
			s.a.packagers[0].revision = s.log.newest() // it follows at random, and a slot here is an hour
			s.step(func() {})
			s.require(!s.a.packagers[0].workers[0].Status().ExpiryWaits, "expiry is still said to wait")
		}},
	"a new store waits for a region that is away under notice": {
		"new-store-skips-notice, new-channel-skips-notice, shorter-retention-skips-notice, short-retention-counts-as-archive",
		[]time.Duration{short, short, forEver}, func(s stage) {
			s.run(2)
			s.regionOutage(s.c, 5*spanSlots)
			s.setRetention(s.c, short)
			for i := range s.stores {
				s.replaceStore(&s.stores[i])
			}
			s.run(6)
			s.setRetention(s.c, forEver)
			s.run(1)
			s.expectHas(s.c, between(0, 8))
		}},
	"a new archive catches up while a store with some of the past is down": {
		"new-archive-waits-for-a-down-store, one-hole-ends-a-repair, wiped-archive-does-not-refill",
		[]time.Duration{forEver, forEver}, func(s stage) {
			s.regionOutage(s.a, 15*spanSlots)
			s.run(14)
			s.impair(forGood, "a store is down", &s.stores[0].down)
			s.run(2)
			s.expectHas(s.a, between(0, 15))
		}},
	"a retention is mistyped, and put right within the day": {
		"changed-file-deletes-recordings, shorter-retention-skips-notice, gone-while-kept-abroad",
		[]time.Duration{forEver, short}, func(s stage) {
			s.run(5)
			s.setRetention(s.a, short)
			s.run(noticeSpans - 1)
			s.setRetention(s.a, forEver)
			s.run(noticeSpans)
			s.expectHas(s.a, between(0, s.span()-1))
		}},
	"one channel is confirmed, and another's hold keeps its notice": {
		"confirm-ignores-channel, channel-confirmation-ends-other-notices",
		[]time.Duration{short, short}, func(s stage) {
			other := s.addChannel(s.slot+1, config.Forever)
			s.step(func() {})
			s.hold(s.news, 0, 3)
			s.hold(other, 0, 3)
			s.run(6)
			s.dropHold(s.news)
			s.dropHold(other)
			s.confirm(s.a, other)
			s.run(3)
			s.expectHas(s.a, between(0, 3))
			s.require(s.a.mounted.channels[other.n].present()&between(0, 3) == 0, "the confirmed channel is kept")
			s.require(s.b.mounted.channels[other.n].whole()&between(0, 3) == between(0, 3), "another region's notice has ended")
		}},
	"a late hold is copied from the region that still has it": {
		"new-hold-lost, refill-leaves-holds-behind, late-hold-half-restores-span, hold-over-half-deleted-span, hold-over-expired-channel",
		[]time.Duration{short, medium}, func(s stage) {
			s.run(10)
			s.hold(s.news, 0, 8)
			s.run(8)
			s.expectHas(s.a, between(6, 8))
			s.expectLost(s.a, 0)
			s.expectAnswer(2, reconcile.Expired)
			s.wipe(s.b)
			s.run(2)
			s.expectHas(s.b, between(6, 8))
		}},
	"what was regained under a longer retention is unmounted": {
		"regained-recordings-pass-as-expired, longer-retention-lists-expired, longer-retention-revives-ended-channel",
		[]time.Duration{short, day}, func(s stage) {
			s.run(12)
			s.setRetention(s.a, forEver)
			s.run(12)
			s.expectLost(s.a, 0)
			s.expectAnswer(2, reconcile.Expired)
			s.unmount(s.a, 3*spanSlots)
			s.run(2)
			s.expectAnswer(8, reconcile.Lost)
			s.run(4)
			s.expectHas(s.a, between(8, s.span()-1))
		}},
	"a retention grows while the stores still have what was deleted": {
		"longer-retention-frees-expired-slots, deleting-outlasts-longer-retention",
		[]time.Duration{short, short, forEver}, func(s stage) {
			s.regionOutage(s.c, forGood)
			s.run(3)
			s.impair(6*spanSlots, "a packager is paused", &s.a.packagers[0].paused)
			s.during(8*spanSlots, "a store does not hear a region", &s.stores[0].deaf[s.b.n])
			s.run(5)
			s.setRetention(s.a, forEver)
			s.setRetention(s.b, forEver)
			s.run(5)
			s.expectHas(s.a, between(0, 12))
			s.expectHas(s.b, between(0, 12))
		}},
	"an owner wakes after the other has deleted what is wanted again": {
		"longer-retention-frees-expired-slots, second-home-reports-old-archive",
		[]time.Duration{medium, medium, forEver}, func(s stage) {
			s.regionOutage(s.c, forGood)
			s.run(4)
			s.impair(6*spanSlots, "a packager is paused", &s.a.packagers[0].paused)
			s.run(5)
			for _, p := range s.a.packagers[1:] {
				s.crash(p, forGood)
			}
			s.setRetention(s.a, forEver)
			s.setRetention(s.b, forEver)
			s.run(4)
			s.expectHas(s.a, between(0, 12))
		}},
	"a region's last report is older than its longer retention": {
		"longer-retention-frees-expired-slots, new-hold-lost",
		[]time.Duration{medium, medium}, func(s stage) {
			keeper := &s.stores[0]
			s.during(9*spanSlots, "a store does not hear a region", &keeper.deaf[s.b.n])
			s.run(3)
			s.impair(6*spanSlots, "a store is down", &keeper.down)
			kept := keeper.copies[s.news.n]
			s.run(5)
			s.regionOutage(s.a, forGood)
			s.setRetention(s.a, forEver)
			s.setRetention(s.b, forEver)
			s.run(3)
			s.require(kept&^keeper.copies[s.news.n] == 0, "the store has freed what one archive has")
		}},
	"an owner is paused while it deletes, and the retention grows": {
		"deleting-outlasts-longer-retention",
		[]time.Duration{forEver, forEver}, func(s stage) {
			s.run(12)
			s.impair(2, "an archive is slow", &s.a.slow)
			s.setRetention(s.a, short)
			s.confirm(s.a, nil)
			s.step(func() {})
			s.impair(4*spanSlots, "a packager is paused", &s.a.packagers[0].paused)
			s.setRetention(s.a, forEver)
			s.run(6)
			s.expectHas(s.a, between(0, 16))
		}},
	"a full archive deletes, and records again": {
		"full-archive-cannot-delete, full-archive-deletes-by-stale-file, media-outlives-its-retention",
		[]time.Duration{forEver, forEver}, func(s stage) {
			s.run(8)
			s.fill(s.a, forGood)
			s.run(2)
			s.setRetention(s.a, medium)
			s.confirm(s.a, nil)
			s.run(4)
			s.expectDeleted(s.a, between(0, 8))
			s.expectHas(s.a, between(11, 13))
			s.expectLevel()
		}},
	"an archive is rolled back over a takedown, and over what the stores still have": {
		"archive-rolled-back-under-packager, restored-archive-still-counted, lost-archive-still-counted, verify-misses-a-takedown",
		[]time.Duration{forEver, forEver}, func(s stage) {
			s.run(4)
			backup := *s.a.mounted
			s.takeDown(s.news, 1)
			s.regionOutage(s.b, 6*spanSlots)
			s.run(5)
			s.rollBack(s.a, backup)
			s.run(3)
			s.expectHas(s.a, between(0, 11))
			s.require(!s.a.mounted.channels[0].banned.has(1), "the takedown is not erased again")
		}},
	"two regions reach one archive": {
		"archive-known-only-by-name",
		[]time.Duration{forEver, forEver}, func(s stage) {
			own := s.b.mounted
			s.mount(s.b, s.a.mounted)
			s.run(5)
			s.require(s.stored(s.news) == between(0, 5), "the stores have freed what one archive has")
			s.mount(s.b, own)
		}},
	"a region is renamed, and another put back, each with a shorter retention": {
		"put-back-skips-notice, changed-file-deletes-recordings",
		[]time.Duration{forEver, forEver, short}, func(s stage) {
			s.run(5)
			renamed := s.renameRegion(s.a, short)
			s.removeRegion(s.b)
			s.run(2)
			s.expectAnswer(0, reconcile.Lost)
			s.putBack(s.b, short)
			s.run(noticeSpans - 3)
			s.expectHas(renamed, between(0, 4))
			s.expectHas(s.b, between(0, 4))
		}},
	"an archive is wiped after a channel has ended and expired": {
		"expired-channel-fails-new-archive, new-archive-lists-deleted, ended-playlist-lists-expired",
		[]time.Duration{short, medium}, func(s stage) {
			match := s.addChannel(s.slot+1, s.slot+8)
			s.run(12)
			s.wipe(s.b)
			s.run(2)
			status := s.b.packagers[0].workers[match.n].Status()
			s.require(len(status.Lost)+len(status.Missing) == 0, "the new archive misses %v and %v", status.Lost, status.Missing)
			s.require(len(reconcile.Offered(match.Grid, s.log.terms(s.log.newest(), match))) == 0, "the channel is still offered")
		}},
}

func TestScenes(t *testing.T) {
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *first; seed < *first+max(seedsPerScene, *seeds/100); seed++ {
				w := newWorld(seed, nil, scene.retentions...)
				scene.play(stage{w, w.regions[0], w.regions[1], w.regions[len(w.regions)-1], w.channels[0]})
				w.settle()
				w.close()
				if w.violation != nil {
					t.Fatalf("seed %d: %v (see %s)", seed, w.violation, scene.bugs)
				}
			}
		})
	}
}
