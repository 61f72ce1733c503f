package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/space"
)

// These disks hold six spans, which is the least that leaves them their whole reserve.
const (
	smallSpan = 10
	smallSize = 6 * smallSpan * copySize
)

// smallDisks is a trio whose disks take copies by the media log's rules. They have room again only once their stores give up copies.
type smallDisks struct {
	*trio
	disks     []*smallDisk
	archiving bool
	archived  timeline.Slot
	made      timeline.Slot                  // the encoders have made the slots below it
	unsaved   [outcome.Sites][]timeline.Slot // what each encoder goes on sending
	makes     func(site int, n timeline.Slot) bool
}

type smallDisk struct {
	*host
	size int64
}

func newSmallDisks(t *testing.T, makes func(site int, n timeline.Slot) bool) *smallDisks {
	r := &smallDisks{trio: newTrio(t), archived: 100, made: 100, makes: makes}
	r.cluster.WaitForSite = time.Minute
	r.cluster.ArchiveSpan, r.ch.Tracks[0].Bitrate = smallSpan, 8*copySize/2
	for _, h := range r.hosts {
		h.stalled = true
		r.disks = append(r.disks, &smallDisk{h, smallSize})
	}
	return r
}

func (h *smallDisk) space() medialog.Space {
	s := medialog.Space{FileSize: smallSize / 32, Closed: map[uint32]int64{}, Reserve: h.ReservedRoom()}
	h.book.EachCopy(func(_ slots.Place, c Copy) {
		s.Used += copySize
		s.Closed[c.At.File] += copySize
	})
	s.Free, s.Writable = h.size-s.Used, h.size-s.Used
	return s
}

func (h *smallDisk) takes(purpose medialog.Purpose) bool {
	s := h.space()
	return s.Refusal(purpose) == nil && s.Overrun(purpose, copySize) == nil
}

func fileFor(n timeline.Slot) Location { return Location{First: uint32(n), File: uint32(n)} }

// play runs the encoders, the disks and the archive, and fails at any gap.
func (r *smallDisks) play(d time.Duration) {
	r.tb.Helper()
	for range d / StateEvery {
		for ; r.made < r.ch.SlotAt(r.now.Wall); r.made++ {
			for site := range r.disks {
				if r.makes(site, r.made) {
					r.unsaved[site] = append(r.unsaved[site], r.made)
				}
			}
		}
		for site, h := range r.disks {
			h.SetRoom(space.RoomOf(h.space()))
			r.encode(site)
			h.endFetches()
		}
		r.run(StateEvery)
		r.record()
	}
}

func (r *smallDisks) encode(site int) {
	h := r.disks[site]
	r.unsaved[site] = slices.DeleteFunc(r.unsaved[site], h.trySaving)
	var pending []Slots
	for _, n := range r.unsaved[site] {
		pending = append(pending, Slots{From: n, To: n + 1})
	}
	pending = append(pending, Slots{From: r.made, To: r.made + 100})
	h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{pending}}, r.now)
}

// trySaving reports whether the encoder is done with the slot.
func (h *smallDisk) trySaving(n timeline.Slot) bool {
	ref, v := Ref{Channel: h.ch, Slot: n}, outcome.Of([]byte{byte(n)})
	v.Size = copySize
	switch {
	case !h.AwaitsUpload(ref):
		return true
	case !h.space().Filling() || h.takes(h.PurposeOf(ref)):
		h.check(h.Complete(ref, Copy{Value: v, At: fileFor(n)}, initSegment, h.now))
		return true
	case h.MayLend(ref):
		_ = h.Lend(ref, Loan{Value: v}, initSegment, h.now)
	}
	h.Refused(ref, h.now)
	return false
}

func (h *smallDisk) endFetches() {
	begun := h.fetched
	h.fetched = nil
	for _, f := range begun {
		if h.takes(f.Purpose()) {
			h.Fetched(f, fileFor(f.Slot), h.now)
		} else {
			h.FetchFailed(f, false, h.now)
		}
	}
}

// record archives whole spans, in order, once they are decided.
func (r *smallDisks) record() {
	r.tb.Helper()
	decided := r.made
	for n := r.made - 1; n >= r.archived; n-- {
		switch r.stateOf(n) {
		case "gap":
			r.tb.Fatalf("slot %d is a gap, with the archive at %d and live at %d", n, r.archived, r.made)
		case "media":
		default:
			decided = n
		}
	}
	if r.archiving {
		r.archived = decided / smallSpan * smallSpan
		r.archive("north", r.archived, 1)
	}
}

func (r *smallDisks) expectEmptied() {
	r.tb.Helper()
	for _, h := range r.disks {
		if r.archived < r.made-smallSpan || !h.takes(medialog.Ingest) {
			r.tb.Errorf("the archive is at slot %d of %d, and %s has %d bytes free", r.archived, r.made, h.name, h.space().Free)
		}
	}
}

func TestFullDisksEmptyWithNoGapThoughOnlyArchivingFreesRoom(t *testing.T) {
	// The loans outlast wait_for_site, and their encoder.
	t.Run("two disks have no room even for a loan", func(t *testing.T) {
		onlyAtC := false
		r := newSmallDisks(t, func(site int, _ timeline.Slot) bool { return site == 2 || !onlyAtC })
		r.play(2 * time.Minute)
		onlyAtC = true
		for range 40 * time.Second / StateEvery {
			for _, h := range r.disks {
				h.size = h.space().Used // something else takes the rest, for good
			}
			r.play(StateEvery)
		}
		if r.disks[0].takes(medialog.Lent) || r.disks[1].takes(medialog.Lent) || len(r.disks[2].loans.All()) == 0 {
			t.Fatalf("no loan lacks room: two disks have %d and %d bytes free", r.disks[0].space().Free, r.disks[1].space().Free)
		}
		onlyAtC, r.unsaved[2] = false, nil
		r.play(r.cluster.WaitForSite)
		r.archiving = true
		r.play(2 * time.Minute)
		r.expectEmptied()
	})

	t.Run("later spans have filled the disks, and two lack all of the first", func(t *testing.T) {
		r := newSmallDisks(t, func(site int, n timeline.Slot) bool { return site == 2 || n/smallSpan != 11 })
		r.archiving, r.cluster.WaitForSite = true, time.Hour
		r.play(r.ch.Start(111).Sub(r.now.Wall) - time.Second)
		r.cut = map[[2]string]bool{{"a", "b"}: true, {"a", "c"}: true, {"b", "a"}: true, {"b", "c"}: true, {"c", "a"}: true, {"c", "b"}: true}
		r.play(3 * time.Minute)
		if r.archived != 110 || slices.ContainsFunc(r.disks, func(h *smallDisk) bool { return h.takes(medialog.Blocked) }) {
			t.Fatal("the disks have not filled")
		}
		r.cut = nil
		r.play(2 * time.Minute)
		r.expectEmptied()
	})
}
