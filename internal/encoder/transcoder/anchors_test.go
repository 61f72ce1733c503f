package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func asItIs(*config.Feed) {}

func headEnds() (a, b *sender) {
	return &sender{address: primary, programme: 1, sounds: []byte{1}}, &sender{address: second, programme: 1, sounds: []byte{2}, shift: 987_654_321}
}

func TestAJumpCostsOnlyTheSlotsUpToItsNextKeyframe(t *testing.T) {
	for _, by := range []time.Duration{3 * time.Second, -3 * time.Second, -30 * time.Second, time.Hour, -9 * time.Hour} {
		for frame, resumes := range map[int]int{10: 5, 39: 5, 45: 6} { // keyframes are at 20, 40 and 60
			t.Run(fmt.Sprint(by, " at frame ", frame), func(t *testing.T) {
				a, _ := headEnds()
				all := newSites(t, asItIs, a)
				all.run(4, frame)
				a.shift += timeline.PTSOf(by) + 7
				all.run(9, 10)
				all.expect(1, 1, 4)
				all.expect(0, 4, resumes)
				all.expect(1, resumes, 9)
			})
		}
	}
}

// aired returns the numbers of the pictures in a site's complete slots.
func (p *place) aired() map[int]bool {
	aired := map[int]bool{}
	for _, chunks := range p.copies[0] {
		samples, _ := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
		for _, s := range samples {
			aired[int(binary.BigEndian.Uint32(s.Data))%(1<<28)] = true
		}
	}
	return aired
}

func TestASenderThatStallsAndStaysLateLosesNoPicture(t *testing.T) {
	for _, keyEvery := range []int{perSlot, 250} {
		for _, late := range []int{55, 75, 140} {
			for stalled := 5 * perSlot; stalled < 6*perSlot; stalled += 21 {
				t.Run(fmt.Sprintf("keyframes %d apart, and %d late at %d", keyEvery, late, stalled), func(t *testing.T) {
					a, _ := headEnds()
					a.keyEvery = keyEvery
					all := newSites(t, func(f *config.Feed) { f.Conceal = true }, a)
					all.run(0, stalled)
					all.senders = nil
					all.run(0, stalled+late)
					all.senders, a.ahead = []*sender{a}, -late
					all.run(16, 10)
					all.expect(1, 13, 15)
					aired := all.at[0].aired()
					var lacked []int
					for picture := 4 * perSlot; picture < 12*perSlot; picture++ {
						if !aired[picture] {
							lacked = append(lacked, picture)
						}
					}
					if len(lacked) > 0 {
						t.Errorf("the pictures %v are not aired", lacked)
					}
				})
			}
		}
	}
}

func TestASenderThatIsBackWithinItsSlotLosesOnlyItsAbsence(t *testing.T) {
	const left, back = 5*perSlot + 5, 5*perSlot + 10 // the second is a keyframe
	a, _ := headEnds()
	all := newSites(t, func(f *config.Feed) { f.Conceal = true }, a)
	all.run(0, left)
	for i, p := range all.at {
		p.End(p.Addresses()[0], all.now(i))
	}
	a.stop(true)
	all.run(0, back)
	a.stop(false)
	a.shift = timeline.PTSOf(time.Hour)
	all.run(9, 10)
	all.expect(1, 1, 5)
	all.expect(1, 6, 9)
	aired := all.at[0].aired()
	if !aired[left-1] {
		t.Error("the last picture before it left is not aired")
	}
	for picture := back; picture < 6*perSlot; picture++ {
		if !aired[picture] {
			t.Fatalf("picture %d is not aired, though the sender was back from %d", picture, back)
		}
	}
}

func TestFramesAreKeptWhileTheVotersCannotDecide(t *testing.T) {
	a, _ := headEnds()
	all := newSites(t, asItIs, a)
	all.run(4, 10)
	a.shift, all.cutOff = timeline.PTSOf(time.Hour), true
	all.run(8, 10)
	if s := all.at[0].Status(); s.Condition != transcoder.NoAnchor {
		t.Errorf("the status is %+v", s)
	}
	all.cutOff = false
	all.run(11, 10)
	all.expect(1, 5, 11)
}

func TestALossAmongKeptFramesCostsOnlyItsOwnSlot(t *testing.T) {
	a, _ := headEnds()
	all := newSites(t, asItIs, a)
	all.run(4, 10)
	a.shift, all.cutOff = timeline.PTSOf(time.Hour), true
	all.run(5, 2)
	a.stop(true)
	all.run(5, 4)
	a.stop(false)
	all.run(8, 10)
	all.cutOff = false
	all.run(11, 10)
	all.expect(0, 4, 6)
	all.expect(1, 6, 11)
}

func TestAHostWhoseClockIsAMinuteOffPlacesFramesAsTheOthersDo(t *testing.T) {
	for _, skew := range []time.Duration{time.Minute, -time.Minute} {
		a, _ := headEnds()
		all := newSites(t, asItIs, a)
		all.at[0].skew = skew
		all.run(4, 10)
		a.shift = timeline.PTSOf(time.Hour)
		all.run(8, 10)
		all.expect(1, 1, 4)
		all.expect(1, 5, 8)
		if got := all.at[0].shown(t, 7).shift; max(got, -got) > 2 {
			t.Errorf("with a clock %v off, the channel moved by %d pictures", skew, got)
		}
	}
}

// The sites run for 40 s in every eight hours, and the clocks leap over the rest.
func TestAChannelStaysOnAirThroughTwoWeeksOfDrift(t *testing.T) {
	t.Parallel()
	const every, watched = 8 * 1800, 20 // slots
	for _, ppm := range []time.Duration{30, -30} {
		a, _ := headEnds()
		all := newSites(t, asItIs, a)
		for slot := 0; slot <= 14*3*every; slot += every {
			all.frame = slot * perSlot
			a.shift = timeline.PTSOf(time.Duration(all.frame) * frameTime / 1e6 * ppm)
			all.run(slot+watched, 0)
			all.expect(1, slot+3, slot+watched-3)
		}
		if ahead := all.at[0].report.Now - all.scene(0).Host; ahead.Abs() > 3*time.Second {
			t.Errorf("at %d ppm the channel ends %v ahead of the clock", ppm, ahead)
		}
	}
}

// copyingSites returns some whose video track is copied, from senders with a keyframe every second.
func copyingSites(t *testing.T, edit func(*config.Feed), senders ...*sender) *sites {
	all := newSites(t, edit, senders...)
	all.cfg.Tracks[0].Copy, all.cfg.Tracks[0].Width, all.cfg.Tracks[0].Height = true, 0, 0 // these pictures state no size
	all.change(func(f *config.Feed) { f.Conceal = true })
	for _, s := range senders {
		s.keyEvery = perSlot / 2
	}
	return all
}

func TestACopiedTracksKeyframesStayOnItsSlotsThroughDriftAndJumps(t *testing.T) {
	t.Parallel()
	const every, watched = 40, 20 // slots
	for _, ppm := range []time.Duration{9000, -9000} {
		a, _ := headEnds()
		all := copyingSites(t, asItIs, a)
		all.frame = 7
		for slot := 0; slot <= 12*every; slot += every {
			all.frame = max(all.frame, slot*perSlot)
			// The drift is in when its pictures come, and not in how far apart its keyframes are stamped.
			a.ahead = int(time.Duration(all.frame) * ppm / 1e6)
			all.run(slot+watched, 0)
			all.expect(1, slot+4, slot+watched-3)
		}
		if ahead := all.at[0].report.Now - all.scene(0).Host; ahead.Abs() > 3*time.Second {
			t.Errorf("at %d ppm the channel ends %v ahead of the clock", ppm, ahead)
		}
	}
	for frame := 0; frame < perSlot; frame += 3 {
		a, _ := headEnds()
		all := copyingSites(t, asItIs, a)
		all.run(5, frame)
		a.ahead = 5000 + 7*frame
		all.run(9, frame)
		all.restart(1)
		all.run(16, 0)
		all.expect(1, 1, 4)
		all.expect(1, 7, 8)
		all.expect(1, 12, 14)
	}
}

func TestTheBackupAirsFromTheSlotInWhichThePrimaryDiesUntilThatHasRecovered(t *testing.T) {
	for _, frame := range []int{5, 25, 48} {
		a, b := headEnds()
		all := newSites(t, withBackup, a, b)
		all.run(10, frame)
		if got := len(all.at[0].ffmpegs); got != 2 {
			t.Errorf("%d ffmpegs run, want only the primary's two", got)
		}
		a.stop(true)
		all.run(13, 0)
		a.stop(false)
		all.run(27, 10)
		all.expect(1, 1, 10)
		all.expect(2, 10, 23)
		all.expect(1, 23, 27)
		if got := len(all.at[0].ffmpegs); got != 2 {
			t.Errorf("%d ffmpegs run after the primary's return", got)
		}
	}
}

func TestOnlyTheActiveInputsCuesAreStated(t *testing.T) {
	a, b := headEnds()
	all := newSites(t, withBackup, a, b)
	all.run(4, 0)
	// Each of the backup's cues comes while the primary is on air.
	for i, slot := range []timeline.PTS{5, 9} {
		due := (firstPTS + b.shift + (slot*perSlot+25)*frameTicks) % timeline.PTSWrap
		b.extra = append(b.extra, packetOf(0x300, i, scte35.Insert(scte35.Action{Verb: scte35.Out}, due))...)
	}
	all.run(6, 25)
	a.stop(true)
	all.run(8, 0)
	if got := all.at[0].report.Signals; len(got) != 1 || all.cfg.Segment.Into(got[0].At) != first+9 {
		t.Errorf("the cues stated are %+v", got)
	}
}

func TestAChangeOfSourceInThePlanCostsNoSlot(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(*config.Feed)
		multiplex     bool
		from, to      int // senders
	}{
		"another input":     {asItIs, func(f *config.Feed) { f.Inputs = [3]string{second, second, second} }, false, 1, 2},
		"another programme": {func(f *config.Feed) { f.Program = 1 }, func(f *config.Feed) { f.Program = 2 }, true, 1, 2},
		"the backup is removed while it is on air": {
			func(f *config.Feed) { withBackup(f); f.Use = config.UseBackup }, func(f *config.Feed) { f.Backups, f.Use = [3]string{}, "" }, false, 2, 1,
		},
	} {
		for _, frame := range []int{1, 20, 45} {
			t.Run(fmt.Sprint(name, " at frame ", frame), func(t *testing.T) {
				a, b := headEnds()
				b.programme = 2
				if c.multiplex {
					b.address, a.beside, b.beside = primary, []byte{2}, []byte{1}
				}
				all := newSites(t, c.before, a, b)
				all.run(6, frame)
				all.change(c.after)
				all.run(16, 10)
				changed := 7
				for changed < 11 && all.at[0].shown(t, changed).sender == c.from {
					changed++
				}
				all.expect(c.from, 4, changed)
				all.expect(c.to, changed, 16)
				if got := all.at[0].Addresses(); len(got) != 1 {
					t.Errorf("it still reads %v", got)
				}
			})
		}
	}
}

func TestARestartedEncoderTakesNoOtherProgrammeOrSound(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*sender)
		want      shown
	}{
		"another programme is the only one": {func(s *sender) { s.programme = 2 }, shown{}},
		"its sound has left":                {func(s *sender) { s.sounds = []byte{3} }, shown{sender: 1}},
		"the sounds have changed places":    {func(s *sender) { s.sounds = []byte{3, 1} }, shown{sender: 1, sound: 1}},
	} {
		a, _ := headEnds()
		a.sounds = []byte{1, 3}
		all := newSites(t, asItIs, a)
		all.run(4, 10)
		c.meanwhile(a)
		all.run(6, 10)
		all.restart(0)
		all.run(9, 10)
		for i, p := range all.at {
			if got := p.shown(t, 8); got.sender != c.want.sender || got.sound != c.want.sound {
				t.Errorf("%s: site %d has %+v, want %+v", name, i, got, c.want)
			}
		}
		a.programme, a.sounds = 1, []byte{1, 3}
		all.run(13, 10)
		all.expect(1, 11, 13)
	}
}

// The primary is about to return, so both inputs have runs.
func TestMakingTheBackupTheOnlyInputEndsTheOldPrimarysRuns(t *testing.T) {
	a, b := headEnds()
	all := newSites(t, func(f *config.Feed) { withBackup(f); f.Use = config.UseBackup }, a, b)
	all.run(8, 0)
	all.change(func(f *config.Feed) { f.Use = config.UsePrimary })
	all.run(8, 40)
	all.change(func(f *config.Feed) { f.Inputs, f.Backups, f.Use = f.Backups, [3]string{}, "" })
	all.run(16, 10)
	all.expect(2, 4, 16)
	if got := all.at[0].Addresses(); len(got) != 1 {
		t.Errorf("it still reads %v", got)
	}
}

func TestASiteWithNoFeedKeepsItsTimeThroughManyCorrections(t *testing.T) {
	t.Parallel()
	a, _ := headEnds()
	a.sounds = nil
	all := newSites(t, asItIs, a)
	for slot := 4; slot < 400; slot++ {
		all.run(slot, 0)
		a.stopped[0], a.shift = true, a.shift+timeline.PTSOf(20*time.Millisecond)
		all.run(slot, 25)
		a.shift += timeline.PTSOf(20 * time.Millisecond)
	}
	if off := all.at[0].report.Now - all.scene(0).Host; off.Abs() > time.Second {
		t.Errorf("it states a time that is %v off", off)
	}
}

func TestTheBackupFillsWhatThePrimaryLosesUnlessThatIsPinned(t *testing.T) {
	for use, filler := range map[config.FeedUse]int{"": 2, config.UsePrimary: 0} {
		a, b := headEnds()
		all := newSites(t, func(f *config.Feed) { withBackup(f); f.Use = use }, a, b)
		all.run(4, 45)
		a.shift = timeline.PTSOf(time.Hour)
		all.run(10, 10)
		a.stop(true)
		all.run(10, 15)
		a.stop(false)
		all.run(14, 10)
		all.expect(1, 1, 4)
		all.expect(filler, 4, 6)
		all.expect(1, 6, 10)
		all.expect(filler, 10, 11)
		all.expect(1, 11, 14)
		if got := len(all.at[0].ffmpegs); got != 2 {
			t.Errorf("%d ffmpegs run at the end", got)
		}
	}
}

// Whatever the faults, each slot has one input's pictures in order, sites place an input alike, and all ends well.
func TestSitesStayInStepThroughAnyFaultsOfTheInputs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			a, b := headEnds()
			all := newSites(t, withBackup, a, b)
			for all.run(4, 0); all.frame < 20*perSlot; all.run(0, all.frame+1+random.IntN(3*perSlot)) {
				s, site := all.senders[random.IntN(2)], random.IntN(3)
				switch random.IntN(6) {
				case 0:
					s.shift += timeline.PTSOf(time.Minute) * timeline.PTS(1+random.IntN(1000))
				case 1, 2:
					s.stop(!s.stopped[site])
				case 3:
					s.stopped[site] = !s.stopped[site]
				case 4:
					all.restart(site)
				case 5:
					all.change(func(f *config.Feed) { f.Use = []config.FeedUse{"", config.UsePrimary, config.UseBackup}[site] })
				}
			}
			a.stop(false)
			b.stop(false)
			all.change(func(f *config.Feed) { f.Use = config.UsePrimary })
			all.run(32, 10)
			all.expect(1, 28, 32)
			for slot := range 32 {
				shifts := map[int]int{}
				for i, p := range all.at {
					s := p.shown(t, slot)
					shift, seen := shifts[s.sender]
					if seen && shift != s.shift || s.sender != 0 && s.sound != 0 && s.sender != int(s.sound) {
						t.Errorf("in slot %d site %d has %+v, and others have the shifts %v", slot, i, s, shifts)
					}
					shifts[s.sender] = s.shift
				}
			}
			for i, p := range all.at {
				if len(p.ffmpegs) != 2 || p.report.Pending[0][0].From < first+31 {
					t.Errorf("site %d ends with %d ffmpegs, and owes %v", i, len(p.ffmpegs), p.report.Pending)
				}
			}
		})
	}
}
