package store

import (
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAGapNamesTheFormatOfTheMediaBeforeIt(t *testing.T) {
	r := newSlateTrio(t)
	const avc, hevc = 1, 2
	slots := []struct{ media, slate uint8 }{{0, avc}, {avc, 0}, {0, avc}, {hevc, 0}, {0, hevc}, {0, hevc}, {avc, 0}, {0, avc}}
	for i, slot := range slots {
		n := r.ch.First + timeline.Slot(i)
		r.feedIn(slate.Format(slot.media), n, n+1)
	}
	r.run(5 * time.Second)
	r.restartAllAfter(time.Minute)
	r.run(config.DefaultWaitForSite)
	for i, slot := range append(slots, slots[len(slots)-1]) {
		n := r.ch.First + timeline.Slot(i)
		got := r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[0]
		if (got.State == "gap") != (slot.media == 0) || got.Marks.Slate() != slot.slate {
			t.Errorf("slot %d is %s with the format %d; want %+v", n, got.State, got.Marks.Slate(), slot)
		}
	}
}

// newSlateTrio returns a trio whose channel has an outside encoder and a slate.
func newSlateTrio(t *testing.T) *trio {
	r := newTrio(t)
	r.ch.Tracks[0].Width, r.ch.Tracks[0].Height = 640, 360
	r.ch.External, r.ch.Slate = true, true
	r.restartAllAfter(0)
	return r
}

// feedIn gives each running store that sits for a slot its copy in a format, or a short one for 0.
func (r *trio) feedIn(format slate.Format, from, to timeline.Slot) {
	track := &r.ch.Tracks[0]
	like, fed := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.In(format)
	for n := from; n < to; n++ {
		r.deliver(n)
		for _, h := range r.hosts {
			v := outcome.Of([]byte{byte(n)})
			v.Init = outcome.DigestOf(like.Init())
			if !h.channels[r.ch.ID()].membershipAt(n).mine {
				continue
			}
			if fed {
				r.check(h.Complete(Ref{r.ch, 0, n}, Copy{v, Location{First: 1, File: 2, Offset: uint32(n)}}, like.Init(), r.now))
			} else {
				h.Short(Ref{r.ch, 0, n}, r.now)
			}
		}
	}
}

func (r *trio) expectSlate(n timeline.Slot, want uint8) {
	r.tb.Helper()
	got := r.hosts[1].Slots(r.ch, n, n+1)[0].Tracks[0]
	if got.State != "gap" || got.Marks.Slate() != want {
		r.tb.Errorf("slot %d is %s with the format %d; want %d", n, got.State, got.Marks.Slate(), want)
	}
}

// The new store proposes the gaps, and knows no outcome from before its membership.
func TestAGapAfterAMoveNamesTheFormatOfTheMediaBeforeIt(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(1, 100, 102)
	r.feedIn(2, 102, 104)
	r.join(r.moveFirstSite(110))
	r.run(50 * time.Second)
	r.expectSlate(110, 2)
	r.expectSlate(125, 2)
}

func TestAGapNamesItsFormatAfterAllStoresAreReplaced(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(1, 100, 102)
	r.feedIn(2, 102, 104)
	r.replaceAllStores("a2", "b2", "c2")
	r.expectSlate(r.ch.SlotAt(r.now.Wall)-4, 2)
}

// The format changes while one site is alone, and its copies have not crossed when live comes back.
func TestAGapAfterAPauseNamesTheFormatOfTheBacklog(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(1, 100, 102)
	r.run(time.Second)
	all := r.hosts
	r.hosts = all[:1]
	r.feedIn(2, 102, 120)
	r.feedIn(0, 120, 130)
	r.hosts = all
	for _, h := range all[1:] {
		h.stalled = true
		h.mustOpen()
	}
	r.feedIn(0, 130, 134)
	r.expectSlate(125, 2)
	r.expectSlate(131, 2)
}

func TestAGapBeforeATracksFirstMediaNamesAFormat(t *testing.T) {
	const avc, hevc = 1, 2
	for _, hasSlate := range []bool{true, false} {
		for announced, want := range map[slate.Format]uint8{0: avc, hevc: hevc} {
			r := newSlateTrio(t)
			r.ch.Slate = hasSlate
			r.restartAllAfter(0)
			track := &r.ch.Tracks[0]
			if like, ok := (slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}).In(announced); ok {
				for _, h := range r.hosts {
					h.AnnounceInit(r.ch, 0, like.Init(), r.now)
				}
			}
			r.feedIn(0, 100, 102)
			r.feedIn(hevc, 102, 103)
			r.feedIn(0, 103, 104)
			r.run(5 * time.Second)
			unfed := outcome.SlateIn(want) | outcome.Unfed
			for i, marks := range []outcome.Marks{unfed, unfed, 0, outcome.SlateIn(hevc).If(hasSlate)} {
				n := 100 + timeline.Slot(i)
				if got := r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[0].Marks & outcome.SlateFormat; got != marks {
					t.Errorf("slate %v, announced %d: slot %d has the marks %#x; want %#x", hasSlate, announced, n, got, marks)
				}
			}
		}
	}
}

func TestALostPartIsDated(t *testing.T) {
	r := newSlateTrio(t)
	r.ch.Slate, r.ch.Parts = false, 2
	r.restartAllAfter(0)
	r.feedIn(1, 100, 101)
	r.feedIn(0, 101, 102)
	r.run(10 * time.Second)
	r.expectSlate(101, outcome.Dated.Slate())
	track := &r.ch.Tracks[0]
	if _, isFormat := (slate.Track{Grid: track.Grid}).In(slate.Format(outcome.Dated.Slate())); isFormat {
		t.Error("the mark is a format of sound")
	}
}

func TestAGapBeforeATracksFirstMediaFollowsAnySitesEncoder(t *testing.T) {
	const hevc = 2
	for site := range outcome.Sites {
		r := newSlateTrio(t)
		r.run(time.Second)
		track := &r.ch.Tracks[0]
		like, _ := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.In(hevc)
		r.hosts[site].AnnounceInit(r.ch, 0, like.Init(), r.now)
		r.feedIn(0, 100, 102)
		r.run(5 * time.Second)
		r.expectSlate(100, hevc)
		r.expectSlate(101, hevc)
	}
}

// The new store proposes the gaps, and no peer names a format for them.
func TestAGapAfterAMoveIsNotTakenForOneBeforeTheFirstMedia(t *testing.T) {
	r := newSlateTrio(t)
	r.ch.Slate = false
	r.restartAllAfter(0)
	r.feedIn(2, 100, 104)
	r.join(r.moveFirstSite(110))
	r.run(50 * time.Second)
	r.expectSlate(110, 0)
	r.expectSlate(125, 0)
}

func TestAGapAfterAMoveAndBeforeTheFirstMediaNamesAFormat(t *testing.T) {
	r := newSlateTrio(t)
	r.ch.Slate = false
	r.restartAllAfter(0)
	r.join(r.moveFirstSite(110))
	r.run(50 * time.Second)
	if got := r.hosts[1].Slots(r.ch, 110, 111)[0].Tracks[0]; !got.Marks.Has(outcome.Unfed) {
		t.Errorf("the gap names no format: %#x", got.Marks)
	}
}

// No new store has heard the encoder, and the last has heard none of the first three.
func TestGapsBeforeTheFirstMediaKeepTheirFormatWhenAllStoresAreReplaced(t *testing.T) {
	const hevc = 2
	for _, hasSlate := range []bool{true, false} {
		r := newSlateTrio(t)
		r.ch.Slate = hasSlate
		r.restartAllAfter(0)
		r.run(time.Second)
		r.announce(hevc, 0)
		r.replaceAllStores("a2", "b2", "c2")
		r.run(10 * time.Second)
		for _, e := range r.hosts[0].news().tracks[0].ledger {
			if got := e.Val.Marks & outcome.SlateFormat; got != outcome.SlateIn(hevc)|outcome.Unfed {
				t.Errorf("slate %v: slots %d to %d have the marks %#x", hasSlate, e.From, e.To, got)
			}
		}
	}
}

func TestAStoreDoesNotSayThatSlotsWhoseOutcomesItLacksHadNoMedia(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(0, 100, 104)
	r.run(5 * time.Second)
	tr := r.hosts[1].news().tracks[0]
	tr.ledger.Delete(102, 103)
	tr.prefix = unfedSpan{}
	if got := tr.knownUnfed().below; got != 102 {
		t.Errorf("it vouches for the slots below %d", got)
	}
}

// announce has some sites' encoders send an init segment.
func (r *trio) announce(format slate.Format, sites ...int) {
	track := &r.ch.Tracks[0]
	like, _ := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.In(format)
	for _, site := range sites {
		r.hosts[site].AnnounceInit(r.ch, 0, like.Init(), r.now)
	}
}

func TestTwoSitesInitSegmentsOutvoteAStrayOneBeforeTheFirstMedia(t *testing.T) {
	const avc, hevc = 1, 2
	for stray := range outcome.Sites {
		for _, f := range [][2]slate.Format{{avc, hevc}, {hevc, avc}} {
			r := newSlateTrio(t)
			r.run(time.Second)
			r.announce(f[0], stray)
			r.announce(f[1], (stray+1)%outcome.Sites, (stray+2)%outcome.Sites)
			r.feedIn(0, 100, 102)
			r.run(5 * time.Second)
			r.expectSlate(100, uint8(f[1]))
			r.expectSlate(101, uint8(f[1]))
		}
	}
}

func TestALoneStrayInitSegmentDoesNotSetTheFormatOfOpeningSlates(t *testing.T) {
	const avc, hevc = 1, 2
	r := newSlateTrio(t)
	r.run(time.Second)
	r.announce(hevc, 0)
	r.feedIn(0, 100, 103)
	r.feedIn(avc, 103, 104)
	r.run(5 * time.Second)
	if got := r.hosts[1].Slots(r.ch, 100, 101)[0].Tracks[0].Marks.Slate(); got != avc {
		openbug.Expect(t, "lone-stray-init-sets-slate", "stray format").Errorf("the first slate has the stray format %d", got)
	}
}

func TestAGapNamesTheLatenessOfThePicturesBeforeIt(t *testing.T) {
	const avc, twoFramesLate = 1, 2 * 16
	r := newSlateTrio(t)
	track := &r.ch.Tracks[0]
	like, _ := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.In(avc)
	init, err := cmaf.Canonical(like.Init(), track.Grid.Timescale, 2*track.Grid.FrameTicks)
	r.check(err)
	r.deliver(100)
	v := outcome.Of([]byte{100})
	v.Init = outcome.DigestOf(init)
	for _, h := range r.hosts {
		r.check(h.Complete(Ref{r.ch, 0, 100}, Copy{v, Location{First: 1, File: 2, Offset: 100}}, init, r.now))
	}
	r.feedIn(0, 101, 103)
	r.feedIn(avc, 103, 104)
	r.feedIn(0, 104, 105)
	r.run(5 * time.Second)
	r.expectSlate(101, avc+twoFramesLate)
	r.expectSlate(102, avc+twoFramesLate)
	r.expectSlate(104, avc)
}
