package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/test/openbug"
)

// The first site has missed a correction of drift, and has only the track that the others lack.
func TestATrackThatOneSiteHasUnderAnOlderAnchorIsNoGap(t *testing.T) {
	const n = 105
	marked := openbug.Expect(t, "track-of-another-anchor-is-a-gap", "is a gap")
	r := withTwoTracks(t, n)
	for site, h := range r.hosts {
		track := min(site, 1)
		e := outcome.Evidence{Measured: true, Anchor: outcome.AnchorID{Offset: 45000 * int64(track)}, Fingerprint: 1, Size: 1000}
		h.sendWith(e, Ref{Channel: r.ch, Track: track, Slot: n})
		h.Short(Ref{Channel: r.ch, Track: 1 - track, Slot: n}, r.now)
	}
	r.feed(6 * time.Second)
	for track, report := range r.hosts[1].Slots(r.ch, n, n+1)[0].Tracks {
		if report.State != "media" {
			marked.Errorf("track %d is a %s, though a site has it whole", track, report.State)
		}
	}
}

// Live needs only the newest three segments to be on time.
func TestEncodersThatStartAfterTheirStoresLoseNoOlderSlotOfTheWindow(t *testing.T) {
	marked := openbug.Expect(t, "late-encoders-lose-the-live-window", "are gaps")
	r, window := afterAnOutage(t, "new")
	spooledTo := r.ch.SlotAt(r.now.Wall) - 1
	r.run(6 * time.Second)
	r.post(time.Second, map[string][]Slots{"new": {{From: 101, To: spooledTo}}})
	var gaps []timeline.Slot
	for n := window; n < spooledTo-outcome.PauseSlots; n++ {
		if r.stateOf(n) == "gap" {
			gaps = append(gaps, n)
		}
	}
	if gaps != nil {
		marked.Errorf("the spooled slots %v are gaps", gaps)
	}
}

func TestAStoreThatHasLostItsDiskAndCannotWriteLendsItsOnlyCopy(t *testing.T) {
	marked := openbug.Expect(t, "emptied-full-store-lends-nothing", "is gap")
	r := afterOneSlot(t)
	b := r.hosts[1]
	b.hung = true
	b.loseDisk()
	b.WriteFailed(r.now)
	b.hung = false
	r.deliver(101)
	b.sendToFullStore(101, "only copy")
	r.feed(outcome.PauseSlots * r.ch.SegmentDuration())
	if state := r.stateOf(101); state != "media" {
		marked.Errorf("the slot is %s", state)
	}
}
