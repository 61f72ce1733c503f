package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/formats"
)

// The tests give formats by their numbers, which are short.
const avc, hevc, twoFramesLate slate.Format = 1, 2, 2 * 16

// newSlateTrio returns a trio whose channel has an outside encoder and a slate. Each edit changes the channel.
func newSlateTrio(t *testing.T, edits ...func(*config.Channel)) *trio {
	r := newTrio(t)
	r.ch.Tracks[0].Width, r.ch.Tracks[0].Height = 640, 360
	r.ch.External, r.ch.Slate = true, true
	for _, edit := range edits {
		edit(r.ch)
	}
	r.restartAllAfter(0)
	return r
}

func noSlate(ch *config.Channel) { ch.Slate = false }

// eachSideOfTheGate runs a test on a new cluster, and on one whose gate a packager that is not yet upgraded holds shut.
func eachSideOfTheGate(t *testing.T, test func(t *testing.T, newTrio func(...func(*config.Channel)) *trio)) {
	for name, shut := range map[string]bool{"open": false, "shut": true} {
		t.Run(name, func(t *testing.T) {
			test(t, func(edits ...func(*config.Channel)) *trio {
				r := newSlateTrio(t, edits...)
				if shut {
					r.outdate()
					for _, h := range r.hosts {
						h.outdated = false
					}
					r.packagerSays(lastRelease)
				}
				return r
			})
		})
	}
}

// initIn returns an encoder's canonical init segment in a format, or nil for 0.
func (r *trio) initIn(format slate.Format) []byte {
	track := &r.ch.Tracks[0]
	like, ok := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.In(format)
	if !ok {
		return nil
	}
	init, err := cmaf.Canonical(like.Init(), track.Grid.Timescale, like.Delay())
	r.check(err)
	return init
}

// feedIn gives each running store that sits for a slot its copy in a format, or a short one for 0.
func (r *trio) feedIn(format slate.Format, from, to timeline.Slot) {
	r.feedUnder(r.initIn(format), from, to)
}

func (r *trio) feedUnder(init []byte, from, to timeline.Slot) {
	for n := from; n < to; n++ {
		r.deliver(n)
		for _, h := range r.hosts {
			v := outcome.Of([]byte{byte(n)})
			v.Init = outcome.DigestOf(init)
			if !h.channels[r.ch.ID()].MembershipAt(n).Mine {
				continue
			}
			if init != nil {
				r.check(h.Complete(Ref{Channel: r.ch, Track: 0, Slot: n}, Copy{Value: v, At: Location{First: 1, File: 2, Offset: uint32(n)}}, init, r.now))
			} else {
				h.Short(Ref{Channel: r.ch, Track: 0, Slot: n}, r.now)
			}
		}
	}
}

// announce has some sites' encoders send an init segment.
func (r *trio) announce(format slate.Format, sites ...int) {
	for _, site := range sites {
		r.hosts[site].AnnounceInit(r.ch, 0, r.initIn(format), r.now)
	}
}

func (r *trio) gap(n timeline.Slot) TrackReport {
	r.tb.Helper()
	got := r.hosts[1].Slots(r.ch, n, n+1)[0].Tracks[0]
	if got.State != "gap" {
		r.tb.Fatalf("slot %d is %s", n, got.State)
	}
	return got
}

// gapInit returns what the init segment says that a gap names. Two stores must have it.
func (r *trio) gapInit(n timeline.Slot) (parsed cmaf.Init) {
	r.tb.Helper()
	holders := 0
	for _, h := range r.hosts {
		if init := h.Init(r.ch, 0, r.gap(n).GapInit); init != nil {
			parsed, _ = cmaf.ParseInit(init)
			holders++
		}
	}
	if holders < 2 {
		r.tb.Errorf("%d stores have the init segment of gap %d", holders, n)
	}
	return parsed
}

// expectSlate checks the format of the init segment that a gap names.
func (r *trio) expectSlate(n timeline.Slot, want slate.Format) {
	r.tb.Helper()
	if got := presentation.Slate(&r.ch.Tracks[0], r.gapInit(n)).Format(); got != want {
		r.tb.Errorf("gap %d has the format %d; want %d", n, got, want)
	}
}

func (r *trio) expectUnfed(n timeline.Slot, want bool) {
	r.tb.Helper()
	if marks := r.gap(n).Marks; marks.Has(outcome.Unfed) != want {
		r.tb.Errorf("gap %d has the marks %#x", n, marks)
	}
}

func TestAGapNamesTheFormatOfTheMediaBeforeIt(t *testing.T) {
	eachSideOfTheGate(t, func(t *testing.T, newTrio func(...func(*config.Channel)) *trio) {
		r := newTrio()
		slots := []struct{ media, slate slate.Format }{{0, avc}, {avc, 0}, {0, avc}, {hevc, 0}, {0, hevc}, {0, hevc}, {avc, 0}, {0, avc}}
		for i, slot := range slots {
			n := r.ch.First + timeline.Slot(i)
			r.feedIn(slot.media, n, n+1)
		}
		r.run(5 * time.Second)
		r.restartAllAfter(time.Minute)
		r.run(config.DefaultWaitForSite)
		for i, slot := range append(slots, slots[len(slots)-1]) {
			n := r.ch.First + timeline.Slot(i)
			got := r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[0]
			if slot.media == 0 {
				r.expectSlate(n, slot.slate)
			} else if got.State == "gap" || got.Marks.Slate() != 0 {
				t.Errorf("slot %d is %s with the format %d; want media", n, got.State, got.Marks.Slate())
			}
		}
	})
}

func TestAGapNamesTheLatenessOfThePicturesBeforeIt(t *testing.T) {
	eachSideOfTheGate(t, func(_ *testing.T, newTrio func(...func(*config.Channel)) *trio) {
		r := newTrio()
		r.feedIn(avc+twoFramesLate, 100, 101)
		r.feedIn(0, 101, 103)
		r.feedIn(avc, 103, 104)
		r.feedIn(0, 104, 105)
		r.run(5 * time.Second)
		r.expectSlate(101, avc+twoFramesLate)
		r.expectSlate(102, avc+twoFramesLate)
		r.expectSlate(104, avc)
	})
}

func asSound(ch *config.Channel) {
	grid, _ := timeline.NewGrid(ch.Segment, timeline.NewRatio(375, 8), timeline.Ratio{}, 48000)
	ch.Tracks[0] = config.Track{Name: "a", Kind: config.Audio, Grid: grid}
}

// No number stands for four pairs of channels, or for late sound.
func TestAGapNamesAnyLayoutAndLatenessOfSound(t *testing.T) {
	r := newSlateTrio(t, asSound)
	fourPairs := cmaf.AAC{Timescale: 48000, SampleRate: 48000, Channels: 8, Config: []byte{0x11, 0x80, 0x00, 0xd0, 0x00, 0x00, 0x21, 0x19, 0x4c, 0x00}}
	late, err := cmaf.Canonical(fourPairs.Init(), 48000, 3840)
	r.check(err)
	r.feedUnder(slate.StereoAAC(r.ch.Tracks[0].Grid).Init(), 100, 101)
	r.feedUnder(late, 101, 102)
	r.feedIn(0, 102, 103)
	r.run(5 * time.Second)
	if got := r.gapInit(102); got.Config != string(fourPairs.Config) || got.Delay != 3840 {
		t.Errorf("the gap names %+v", got)
	}
}

// The new store proposes the gaps, and knows no outcome from before its membership.
func TestAGapAfterAMoveNamesTheFormatOfTheMediaBeforeIt(t *testing.T) {
	for _, hasSlate := range []bool{true, false} {
		r := newSlateTrio(t, func(ch *config.Channel) { ch.Slate = hasSlate })
		r.feedIn(avc, 100, 102)
		r.feedIn(hevc, 102, 104)
		r.join(r.moveFirstSite(110))
		r.run(50 * time.Second)
		for _, n := range []timeline.Slot{110, 125} {
			r.expectSlate(n, hevc)
			r.expectUnfed(n, false)
		}
	}
}

func TestAGapNamesItsFormatAfterAllStoresAreReplaced(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(avc, 100, 102)
	r.feedIn(hevc, 102, 104)
	r.replaceAllStores("a2", "b2", "c2")
	r.expectSlate(r.ch.SlotAt(r.now.Wall)-4, hevc)
}

// No packager remembers an outcome either, so only the archives have the record.
func TestAGapNamesItsFormatAfterEveryStoreHasLostItsDisk(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(avc, 100, 102)
	r.feedIn(hevc, 102, 104)
	r.feedIn(hevc, 104, 105) // the record that a slot names is from before its own outcome
	r.run(time.Second)
	last := r.hosts[0].Slots(r.ch, 104, 105)[0].Tracks[0].Record
	archived := []ArchivedRecord{{"another", nil}, {r.ch.Name, []byte("no record")}, {r.ch.Name, r.hosts[0].Init(r.ch, 0, last)}}
	for _, h := range r.hosts {
		h.saved = Saved{}
		h.mustOpen()
		h.RecallRecords(archived, r.now)
		h.Recover(r.now)
		h.Recall([]Recorded{{Channel: r.ch.Name, Below: 105, End: config.Forever}})
	}
	for range 2 {
		r.run(time.Minute)
		gap := r.gap(r.ch.SlotAt(r.now.Wall) - 4)
		if gap.GapInit != outcome.DigestOf(r.initIn(hevc)) {
			t.Errorf("the gap does not name the last format: %+v", gap)
		}
		r.restartAllAfter(0)
	}
}

// declaring returns an edit that declares a format from a slot on.
func declaring(from timeline.Slot, f config.Format) func(*config.Channel) {
	return func(ch *config.Channel) {
		ch.Tracks[0].Bitrate = 1e6
		if from == ch.First {
			ch.Tracks[0].Format = f
			return
		}
		change := ch.PlanAt(from)
		change.From = from
		ch.Changes, ch.FormatChanges = append(ch.Changes, change), append(ch.FormatChanges, config.FormatChange{From: from, Format: f})
	}
}

// leaveAlone feeds one site while the others are down. They come back, but none of the backlog's copies reaches them.
func (r *trio) leaveAlone(lone int, feed func()) {
	r.run(time.Second)
	all := r.hosts
	r.hosts = all[lone : lone+1]
	feed()
	r.hosts = all
	for site, h := range all {
		if site != lone {
			h.stalled = true
			h.mustOpen()
		}
	}
}

// The format changes while one site is alone, and its copies have not crossed when live comes back.
func TestAGapAfterAPauseNamesTheFormatThatIsDeclaredForTheBacklog(t *testing.T) {
	r := newSlateTrio(t, declaring(102, config.Format{Codec: config.HEVC}))
	r.feedIn(avc, 100, 102)
	r.leaveAlone(0, func() {
		r.feedIn(hevc, 102, 120)
		r.feedIn(0, 120, 130)
	})
	r.feedIn(0, 130, 134)
	r.expectSlate(125, hevc)
	r.expectSlate(131, hevc)
}

// The same with nothing declared. Any site may be the lone one.
func TestAGapAfterAPauseNamesTheFormatOfTheBacklog(t *testing.T) {
	eachSideOfTheGate(t, func(_ *testing.T, newTrio func(...func(*config.Channel)) *trio) {
		for lone := range 3 {
			r := newTrio()
			r.feedIn(avc, 100, 102)
			r.leaveAlone(lone, func() {
				r.feedIn(hevc, 102, 120)
				r.feedIn(0, 120, 130)
			})
			r.feedIn(0, 130, 134)
			r.expectSlate(125, hevc)
			r.expectSlate(131, hevc)
		}
	})
}

func TestAGapAfterAPauseNamesAFormatThatChangedLateInTheBacklog(t *testing.T) {
	for lone := range 3 {
		for early, late := range map[slate.Format]slate.Format{avc: hevc, hevc: avc} {
			r := newSlateTrio(t)
			r.feedIn(avc, 100, 102)
			r.leaveAlone(lone, func() {
				r.feedIn(early, 102, 118)
				r.feedIn(late, 118, 120)
				r.feedIn(0, 120, 130)
			})
			r.feedIn(0, 130, 134)
			if gap := r.gap(131); gap.GapInit != outcome.DigestOf(r.initIn(late)) {
				t.Errorf("with site %d alone, the gap does not name the last format, %v: %+v", lone, late, gap)
			}
		}
	}
}

func TestAnUndecidedCopyDoesNotSetASlateAgainstBetterEvidence(t *testing.T) {
	for name, c := range map[string]struct {
		edit        func(*config.Channel)
		rival, next slate.Format // of a second site's copies of the backlog, and of every site's first slot after the pause
	}{
		"another site's copy": {edit: func(*config.Channel) {}, rival: avc},
		"later media":         {edit: func(*config.Channel) {}, next: avc},
		"a later declaration": {edit: declaring(112, config.Format{Codec: config.H264})},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSlateTrio(t, c.edit)
			r.feedIn(avc, 100, 102)
			r.leaveAlone(0, func() {
				r.feedIn(hevc, 102, 103)
				r.feedIn(0, 103, 114)
			})
			r.hosts[0].stalled = true
			if init := r.initIn(c.rival); init != nil {
				v := outcome.Of([]byte("rival"))
				v.Init = outcome.DigestOf(init)
				r.check(r.hosts[1].Complete(Ref{Channel: r.ch, Track: 0, Slot: 102}, Copy{Value: v, At: Location{First: 1, File: 2}}, init, r.now))
			}
			r.feedIn(c.next, 114, 115)
			r.feedIn(0, 115, 122)
			if state := r.hosts[1].Slots(r.ch, 102, 103)[0].Tracks[0].State; state != "open" {
				t.Fatalf("the backlog's state is %s", state)
			}
			for n := timeline.Slot(117); n < 120; n++ {
				r.expectSlate(n, avc)
			}
		})
	}
}

func TestSlatesFollowADeclarationFromItsFirstSlot(t *testing.T) {
	eachSideOfTheGate(t, func(_ *testing.T, newTrio func(...func(*config.Channel)) *trio) {
		r := newTrio(declaring(100, config.Format{Codec: config.HEVC, Delay: 2, HasDelay: true}), declaring(103, config.Format{Codec: config.H264, HasDelay: true}))
		r.run(time.Second)
		r.announce(avc, 0, 1) // which their stores refuse
		r.feedIn(0, 100, 104)
		r.run(5 * time.Second)
		r.expectSlate(100, hevc+twoFramesLate)
		r.expectSlate(102, hevc+twoFramesLate)
		r.expectSlate(103, avc)
	})
}

func TestAGapBeforeATracksFirstMediaNamesAFormat(t *testing.T) {
	eachSideOfTheGate(t, func(_ *testing.T, newTrio func(...func(*config.Channel)) *trio) {
		for _, hasSlate := range []bool{true, false} {
			for announced, want := range map[slate.Format]slate.Format{0: avc, hevc: hevc} {
				r := newTrio(func(ch *config.Channel) { ch.Slate = hasSlate })
				if r.run(time.Second); announced != 0 {
					r.announce(announced, 0, 1, 2)
				}
				r.feedIn(0, 100, 102)
				r.run(4 * time.Second)
				r.feedIn(hevc, 104, 105)
				r.feedIn(0, 105, 106)
				r.run(5 * time.Second)
				for _, n := range []timeline.Slot{100, 101} {
					r.expectSlate(n, want)
					r.expectUnfed(n, true)
				}
				r.expectUnfed(105, false)
				if hasSlate {
					r.expectSlate(105, hevc)
				}
			}
		}
	})
}

func TestALostPartIsDated(t *testing.T) {
	r := newSlateTrio(t, noSlate, func(ch *config.Channel) { ch.Parts = 2 })
	r.feedIn(avc, 100, 101)
	r.feedIn(0, 101, 102)
	r.run(10 * time.Second)
	if marks := r.gap(101).Marks; marks != outcome.Dated {
		t.Errorf("the part has the marks %#x", marks)
	}
	if _, isFormat := (slate.Track{Grid: r.ch.Tracks[0].Grid}).In(slate.Format(outcome.Dated.Slate())); isFormat {
		t.Error("the mark is a format of sound")
	}
}

func TestAGapAfterAMoveAndBeforeTheFirstMediaNamesAFormat(t *testing.T) {
	r := newSlateTrio(t, noSlate)
	r.join(r.moveFirstSite(110))
	r.run(50 * time.Second)
	r.expectSlate(110, avc)
	r.expectUnfed(110, true)
}

// No new store has heard the encoders, and the last has heard none of the first three.
func TestGapsBeforeTheFirstMediaKeepTheirFormatWhenAllStoresAreReplaced(t *testing.T) {
	for _, hasSlate := range []bool{true, false} {
		r := newSlateTrio(t, func(ch *config.Channel) { ch.Slate = hasSlate })
		r.run(time.Second)
		r.announce(hevc, 0, 1)
		r.replaceAllStores("a2", "b2", "c2")
		r.run(10 * time.Second)
		for _, e := range r.hosts[1].news().tracks[0].Ledger() {
			r.expectSlate(e.From, hevc)
			r.expectUnfed(e.From, true)
		}
	}
}

func TestTwoSitesInitSegmentsOutvoteAStrayOneBeforeTheFirstMedia(t *testing.T) {
	for stray := range outcome.Sites {
		for _, f := range [][2]slate.Format{{avc, hevc}, {hevc, avc}} {
			r := newSlateTrio(t)
			r.run(time.Second)
			r.announce(f[0], stray)
			r.announce(f[1], (stray+1)%outcome.Sites, (stray+2)%outcome.Sites)
			r.feedIn(0, 100, 102)
			r.run(5 * time.Second)
			r.expectSlate(100, f[1])
			r.expectSlate(101, f[1])
		}
	}
}

func TestALoneStrayInitSegmentDoesNotSetTheFormatOfOpeningSlates(t *testing.T) {
	for stray := range outcome.Sites {
		r := newSlateTrio(t)
		r.run(time.Second)
		r.announce(hevc, stray)
		r.feedIn(0, 100, 103)
		r.feedIn(avc, 103, 104)
		r.run(5 * time.Second)
		r.expectSlate(100, avc)
	}
}

func TestAGapBeforeATracksFirstMediaFollowsALoneEncoderWhoseFormatIsDeclared(t *testing.T) {
	for site := range outcome.Sites {
		r := newSlateTrio(t, declaring(100, config.Format{Codec: config.HEVC}))
		r.run(time.Second)
		r.announce(hevc, site)
		r.feedIn(0, 100, 102)
		r.run(5 * time.Second)
		r.expectSlate(100, hevc)
		r.expectSlate(101, hevc)
	}
}

func TestEveryLeadOutcomeNamesARecordOfTheFormatsSoFar(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(avc, 100, 103)
	r.feedIn(hevc, 103, 106)
	r.run(time.Second)
	if ballots := r.hosts[0].counters.Ballots; ballots != 0 {
		t.Errorf("records cost %d ballots", ballots)
	}
	r.restartAllAfter(0)
	slots := r.hosts[0].Slots(r.ch, 100, 106)
	for _, slot := range slots {
		for _, h := range r.hosts {
			if !presentation.Is(h.Init(r.ch, 0, slot.Tracks[0].Record)) {
				t.Fatalf("%s lacks the record of slot %d", h.name, slot.Slot)
			}
		}
	}
	record, err := presentation.Decode(r.hosts[0].Init(r.ch, 0, slots[5].Tracks[0].Record))
	r.check(err)
	for n, want := range map[timeline.Slot]slate.Format{100: avc, 103: hevc} {
		if f, _ := record.At(0, n+2); f.From != n || f.Source != presentation.Published || !bytes.Equal(f.Init, r.initIn(want)) {
			t.Errorf("the format of slot %d is %s from slot %d", n+2, f.Parsed.Codec, f.From)
		}
	}
}

// The disks are as 01d3ce3 left them: no record, gaps that number their format, and perhaps no media since the low watermark.
func TestAnUpgradedStoreTakesItsFormatsFromItsLedger(t *testing.T) {
	for _, forgotten := range []timeline.Slot{0, 102} {
		r := newSlateTrio(t)
		r.outdate()
		r.feedIn(hevc+twoFramesLate, 100, 102)
		r.feedIn(0, 102, 104)
		r.run(5 * time.Second)
		for _, h := range r.hosts {
			ch := h.news()
			if ch.lead().Expire(0, forgotten); len(ch.lead().Ledger()) == 0 {
				t.Fatal("no gap is decided")
			}
			for i, e := range ch.lead().Ledger() {
				ch.lead().Ledger()[i].Val.Names = outcome.Names{}
				ch.lead().Ledger()[i].Val.Marks |= outcome.SlateIn(uint8(hevc + twoFramesLate)).If(e.Val.IsGap())
			}
			for kept := range ch.lead().AllInits {
				if presentation.Is(kept) {
					clear(kept)
				}
			}
			ch.formats, h.outdated = formats.New(ch.Channel, &h.gate, ch.keys, ch.blackouts), false
			for _, tr := range ch.tracks {
				tr.formats = ch.formats.Follow(tr.Track)
			}
			if slices.ContainsFunc(slices.Collect(ch.lead().AllInits), presentation.Is) {
				t.Fatal("the disk has a record already")
			}
			ch.formats.RecallRecord(ch.voters.VoterSets())
		}
		r.openGate()
		r.expectGate(outcome.Newest, "after the upgrade")
		r.feedIn(0, 108, 110)
		r.run(5 * time.Second)
		r.expectSlate(109, hevc+twoFramesLate)
	}
}

func TestAStoreThatWasAwayAsksOnceForTheRecordOfItsBacklog(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(avc, 100, 102)
	all := r.hosts
	r.hosts = []*host{all[0], all[2]}
	r.feedIn(hevc, 102, 122)
	r.run(time.Second)
	r.hosts, r.sent = all, nil
	record := all[0].Slots(r.ch, 121, 122)[0].Tracks[0].Record
	r.run(5 * time.Second)
	asked := 0
	for _, item := range r.messagesSent() {
		if want, ok := item.Message.(*wire.WantInit); ok && want.Digest == record {
			asked++
		}
	}
	if has := all[1].Init(r.ch, 0, record) != nil; !has || asked > 1 {
		t.Errorf("it asked one peer %d times; it has the record: %v", asked, has)
	}
}

// The record that was sent ahead of the vote has been lost.
func TestAStoreJoinsAVoteOnlyOnceItHasTheRecordThatTheVoteNames(t *testing.T) {
	r := newSlateTrio(t)
	r.feedIn(avc, 100, 101)
	r.deliver(101)
	b := r.hosts[1]
	r.hosts = []*host{b}
	coded := new(presentation.Record).Encode()
	ballot, gap := paxos.NewBallot(1, 0), outcome.Decree{Names: outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(coded))}
	vote := &wire.Part{From: 101, To: 102, Record: paxos.Record{Stage: paxos.GivenUp, Promised: ballot, Voted: true, VotedIn: ballot, Vote: gap}}
	for _, want := range []string{"open", "gap"} {
		b.news().hearStore(b.peers.Named("a"), vote)
		if got := b.Slots(r.ch, 101, 102)[0].Tracks[0].State; got != want {
			t.Fatalf("the slot is %s; want %s", got, want)
		}
		b.news().hearStore(b.peers.Named("a"), &wire.Init{Digest: outcome.DigestOf(coded), Bytes: coded})
	}
}
