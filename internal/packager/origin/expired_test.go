package origin_test

import (
	"math"
	"testing"
	"time"

	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
)

func TestAHeldRangePlaysThoughTheChannelsLastWindowHasExpired(t *testing.T) {
	simulate(t, func(r *rig) {
		r.origin.Publish(packager.View{Channel: r.ch.EndingAt(r.edge), Edge: r.ch.First - 1, Expired: true, FreshUntil: math.MaxInt64})
		r.get(playlist + "?start=" + r.timeOf(r.edge-30) + "&end=" + r.timeOf(r.edge-20)).is(200)
		for _, path := range []string{playlist, mpd, master, playlist + "?start=" + r.timeOf(r.edge-30)} {
			r.get(path).is(410)
		}
		r.get(r.segmentPath(r.edge)).is(404)
	})
}

func TestAnEndedChannelsLiveManifestsAreGoneOnceTheyWouldListAnExpiredSlot(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.publish(0, time.Hour)
		r.expired = r.edge
		r.get(playlist).has("#EXT-X-ENDLIST") // for those who are watching, though the archives keep less than a window
		r.pass(25 * time.Second)
		for _, c := range []struct {
			oldest int64
			status int
		}{{r.edge + 1 - window, 200}, {r.edge + 2 - window, 410}} {
			r.expired = c.oldest
			r.pass(3 * time.Second)
			for _, path := range []string{playlist, mpd, master} {
				r.get(path).is(c.status)
			}
		}
	})
}

func TestAnEndedChannelStaysGoneUnderAHoldOrARetentionThatCameTooLate(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.publish(0, time.Hour)
		r.deleted.Set(r.edge-1, r.edge+1, struct{}{})
		r.pass(25 * time.Second)
		for _, path := range []string{playlist, mpd, master, playlist + "?start=" + r.timeOf(r.edge-3)} {
			r.get(path).is(410)
		}
		r.get(playlist + "?start=" + r.timeOf(r.edge-3) + "&end=" + r.timeOf(r.edge-1)).is(200)
		r.deleted = nil // a backup has brought it back
		r.pass(3 * time.Second)
		r.get(playlist).is(200)
	})
}

func TestPartsAndSegmentsExpireTogetherWhicheverIsAskedForFirst(t *testing.T) {
	for name, c := range map[string]struct {
		lose      func(*rig)
		live, old int
	}{
		"the distant past":  {func(r *rig) { r.expired = r.ch.First + 400 }, 200, 200},
		"all of it":         {func(r *rig) { r.expired = r.ch.End }, 410, 410},
		"the last segments": {func(r *rig) { r.deleted.Set(r.ch.End-8, r.ch.End, struct{}{}) }, 410, 200},
	} {
		t.Run(name, func(t *testing.T) {
			simulateParts(t, func(r *rig) {
				r.ch = r.ch.EndingAt(r.edge + 4)
				r.publish(3, lease)
				c.lose(r)
				old := playlist + "?start=" + r.timeOf(r.ch.End-24) + "&end=" + r.timeOf(r.ch.End-8)
				r.pass(25 * time.Second)
				r.get(playlist).is(c.live)
				r.get(old).is(c.old)
				r.get(mpd).is(c.live)
				r.pass(5 * time.Second)
				r.get(old).is(c.old)
				r.get(playlist).is(c.live)
				r.get(mpd).is(c.live)
			})
		})
	}
}

func TestWhatExpiredIsNotListedFromMemoryOnceTheCatalogWouldKeepIt(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		old := playlist + "?start=" + r.timeOf(r.edge-100) + "&end=" + r.timeOf(r.edge-90)
		r.get(old).is(200)
		r.expired, r.keepsAll = r.edge-50, true
		r.era.Add(1)
		r.get(old).is(410)
	})
}

func TestAnEndedChannelsOutcomesAtTheStoresListNothingDeleted(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch, r.lowWatermark = r.ch.EndingAt(r.edge+1), r.edge-2*window
		r.origin.Reconfigure(&config.Cluster{Channels: []*config.Channel{r.ch}, Window: window, ArchiveSpan: 4})
		r.publish(0, time.Hour)
		r.deleted.Set(r.ch.First, r.edge-window, struct{}{})
		r.get(playlist + "?start=" + r.timeOf(r.lowWatermark) + "&end=" + r.timeOf(r.lowWatermark+2)).is(410)
		r.get(playlist + "?start=" + r.timeOf(r.edge-window)).is(200)
	})
}

func TestAnEndedChannelListsNothingDeletedWhileArchivesAreSlowOrSilent(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.publish(0, time.Hour)
		r.deleted.Set(r.ch.First, r.ch.End, struct{}{})
		r.pass(25 * time.Second)
		for _, c := range []struct {
			probing time.Duration
			status  int
		}{{time.Hour, 503}, {2 * time.Second, 410}, {time.Hour, 410}} {
			r.probing = c.probing
			plain, shifted := r.get(playlist), r.get(playlist+"?start="+r.timeOf(r.edge-3))
			r.pass(10 * time.Second)
			plain.is(c.status)
			shifted.is(c.status)
		}
	})
}

func TestOneDeletedSlotOfAnEndedChannelIsListedInNoRange(t *testing.T) {
	for name, c := range map[string]struct{ from, to int64 }{"the last": {-2, 1}, "one in the middle": {-2, -1}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.ch = r.ch.EndingAt(r.edge + 1)
				r.publish(0, time.Hour)
				r.deleted.Set(r.edge+c.from, r.edge+c.to, struct{}{})
				r.pass(25 * time.Second)
				r.get(playlist).is(410)
				r.get(playlist + "?start=" + r.timeOf(r.edge-5)).is(410)
				r.get(playlist + "?start=" + r.timeOf(r.edge-5) + "&end=" + r.timeOf(r.edge+c.from)).is(200)
			})
		})
	}
}

func TestARecordingPlaysThoughNoArchiveHasItsLastWindow(t *testing.T) {
	simulate(t, func(r *rig) {
		r.origin.Publish(packager.View{Channel: r.ch.EndingAt(r.edge), Edge: r.ch.First - 1, EndMissing: true, FreshUntil: math.MaxInt64})
		r.get(playlist + "?start=" + r.timeOf(r.edge-30) + "&end=" + r.timeOf(r.edge-20)).is(200)
		for _, path := range []string{playlist, mpd, master} {
			r.get(path).is(503)
		}
	})
}

func TestAnExpiredSegmentIsNotServedFromMemory(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.publish(0, time.Hour)
		old, last := r.segmentPath(r.edge-100), r.segmentPath(r.edge)
		r.get(old).is(200)
		r.get(last).is(200)
		r.expired = r.edge + 1
		r.get(old).is(410)
		r.get(last).is(200) // the live playlist still lists it
		r.pass(25 * time.Second)
		r.get(last).is(410)
	})
}
