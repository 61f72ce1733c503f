package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/cue"
)

// adaptUntil runs to the end of slot n, while the ingest adapters of some hosts state the time and owe that.
func (r *trio) adaptUntil(n timeline.Slot, fed []*host, pending [][]Slots) {
	for _, h := range r.hosts {
		h.BeginPost("encoder")
	}
	for r.now.Wall.Before(r.ch.Start(n + 1)) {
		r.run(TickEvery)
		for _, h := range fed {
			h.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: pending}, r.now)
		}
	}
}

// trailing is how slots 103 to 109 are fed. Their pictures come lag slots after their sound, and some of those have cues.
type trailing struct {
	lag                      timeline.Slot
	verbs                    map[timeline.Slot]scte35.Verb
	sound, pictures, hearing []*host
	silent                   []timeline.Slot // no site has their sound
}

func (r *trio) trail(f trailing) {
	const from, to = 103, 110
	for n := timeline.Slot(from); n < to+f.lag; n++ {
		r.adaptUntil(n, f.pictures, [][]Slots{picturesTrack: {{From: max(n-f.lag, from), To: n + 2}}})
		if !slices.Contains(f.silent, n) {
			r.send(n, f.sound, soundTrack)
		}
		r.run(10 * TickEvery)
		for _, h := range f.hearing {
			if verb, ok := f.verbs[n-f.lag]; ok {
				h.signal(verb, r.ch.Segment.Times(n-f.lag)-r.ch.Segment.Times(105))
			}
		}
		if len(f.hearing) < len(f.pictures) {
			r.run(TickEvery) // for the others to be told
		}
		if n-f.lag >= from {
			r.send(n-f.lag, f.pictures, textTrack, picturesTrack)
		}
	}
	r.run(5 * TickEvery)
}

// breaksOf returns those of a slot, whose sound must be saved.
func (r *trio) breaksOf(n timeline.Slot) []cue.Break {
	r.tb.Helper()
	e := r.hosts[1].channels[r.ch.ID()].lead().Ledger().At(n)
	if e == nil || e.Val.IsGap() {
		r.tb.Fatalf("the sound of slot %d is %v", n, e)
	}
	return cue.Unpack(e.Val.Cues)
}

// eachTrail plays pictures that trail by under a slot and by several, with every site fed and with one that is not.
// The cues reach every fed site, or one.
func eachTrail(t *testing.T, verbs map[timeline.Slot]scte35.Verb, check func(r *trio, lag timeline.Slot, sites int)) {
	for _, lag := range []timeline.Slot{0, 2, 6, 15} {
		for _, sites := range []int{3, 2} {
			for _, hearing := range []int{sites, 1} {
				r := newTextTrio(t)
				fed := r.hosts[3-sites:]
				r.trail(trailing{lag: lag, verbs: verbs, sound: fed, pictures: fed, hearing: fed[:hearing]})
				check(r, lag, sites)
			}
		}
	}
}

func TestAShortBreakThatComesWithTrailingPicturesIsListed(t *testing.T) {
	for _, sentIn := range []timeline.Slot{104, 105} {
		eachTrail(t, map[timeline.Slot]scte35.Verb{sentIn: scte35.Out}, func(r *trio, lag timeline.Slot, sites int) {
			start := r.ch.Segment.Times(105) + time.Second/2
			for n := timeline.Slot(103); n < 110; n++ {
				got, due := r.breaksOf(n), n == 105 || n == 106
				if len(got) != 0 != due || due && (got[0].Start != start || got[0].Opens != start || n == 106 && got[0].End != start+2*time.Second) {
					t.Errorf("sent in slot %d, %d behind at %d sites: slot %d has %+v", sentIn, lag, sites, n, got)
				}
			}
		})
	}
}

func TestACancelThatComesWithTrailingPicturesWithdrawsItsBreak(t *testing.T) {
	for _, sentIn := range []timeline.Slot{104, 105} {
		eachTrail(t, map[timeline.Slot]scte35.Verb{103: scte35.Out, sentIn: scte35.Cancel}, func(r *trio, lag timeline.Slot, sites int) {
			for n := timeline.Slot(103); n < 110; n++ {
				if len(r.breaksOf(n)) > 0 {
					t.Errorf("cancelled in slot %d, %d behind at %d sites: slot %d lists the break", sentIn, lag, sites, n)
				}
			}
		})
	}
}

func TestACancelInTrailingPicturesThatOneSiteAloneHasWithdrawsItsBreak(t *testing.T) {
	r := newTextTrio(t)
	verbs := map[timeline.Slot]scte35.Verb{103: scte35.Out, 105: scte35.Cancel}
	r.trail(trailing{lag: 1, verbs: verbs, sound: r.hosts, pictures: r.hosts[2:], hearing: r.hosts[2:]})
	if len(r.breaksOf(105)) > 0 {
		t.Error("its slot lists the break")
	}
}

func TestAShortBreakInTrailingPicturesIsListedThoughItsSoundIsAGap(t *testing.T) {
	r := newTextTrio(t)
	verbs := map[timeline.Slot]scte35.Verb{105: scte35.Out}
	r.trail(trailing{lag: 4, verbs: verbs, sound: r.hosts, pictures: r.hosts, hearing: r.hosts, silent: []timeline.Slot{105, 106}})
	if e := r.hosts[1].news().lead().Ledger().At(105); e == nil || !e.Val.IsGap() {
		t.Fatalf("the sound is %v", e)
	} else if len(cue.Unpack(e.Val.Cues)) == 0 {
		t.Error("its slot has no break")
	}
}

// With one site's pictures any later, the other two make gaps of them, and their rows are listed.
func TestABreakInOneSitesTrailingPicturesIsListedWhoeverHasTheSound(t *testing.T) {
	for name, sound := range map[string][2]int{"all": {0, 3}, "the others": {0, 2}, "one other": {0, 1}, "that site": {2, 3}} {
		r := newTextTrio(t)
		verbs := map[timeline.Slot]scte35.Verb{105: scte35.Out}
		r.trail(trailing{lag: 1, verbs: verbs, sound: r.hosts[sound[0]:sound[1]], pictures: r.hosts[2:], hearing: r.hosts[2:]})
		if len(r.breaksOf(105)) != 1 {
			t.Errorf("with the sound at %s, its slot has no break", name)
		}
	}
}

func TestSoundWaitsForAPeersPicturesNoLongerThanTheirRowDoes(t *testing.T) {
	for _, dies := range []bool{false, true} {
		r := newTextTrio(t)
		slow := r.hosts[2:]
		pending := [][]Slots{picturesTrack: {{From: 103, To: 120}}}
		r.adaptUntil(103, slow, pending)
		if r.send(103, r.hosts, soundTrack); dies {
			slow[0].losing, r.hosts, slow = true, r.hosts[:2], nil
		}
		ch := r.hosts[1].news()
		lastDeadline := map[bool]time.Duration{false: 4750 * time.Millisecond, true: 4 * time.Second}[dies]
		for end := r.ch.Start(104).Add(lastDeadline + 10*TickEvery); r.now.Wall.Before(end); {
			r.run(TickEvery)
			for _, h := range slow {
				h.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: pending}, r.now)
			}
			sound, pictures := ch.lead().Awaits(103), ch.tracks[picturesTrack].Awaits(103)
			if late := ch.Late(103); sound && !pictures || !sound && late <= ch.Segment {
				t.Fatalf("the site that owes the pictures dies: %v; %v late, the sound waits: %v, and the pictures: %v", dies, late, sound, pictures)
			}
		}
		r.breaksOf(103)
	}
}

func TestSoundThatWaitsForPicturesIsNeverGivenUp(t *testing.T) {
	for _, sites := range []int{1, 2, 3} {
		r := newTextTrio(t)
		fed := r.hosts[3-sites:]
		for n := timeline.Slot(103); n < 112; n++ {
			r.adaptUntil(n, fed, [][]Slots{picturesTrack: {{From: 103, To: n + 2}}})
			r.send(n, fed, soundTrack)
		}
		r.adaptUntil(112, fed, nil)
		for n := timeline.Slot(103); n < 112; n++ {
			r.breaksOf(n)
		}
	}
}

// pendingOnlyAtC runs to the end of slot 105, whose sound a and b get. Only c is pending its pictures.
func pendingOnlyAtC(t *testing.T, cutOff bool) (r *trio, c *host) {
	r = newTextTrio(t)
	for n := timeline.Slot(103); n < 105; n++ {
		r.adaptUntil(n, r.hosts, nil)
		r.send(n, r.hosts, soundTrack, picturesTrack, textTrack)
	}
	c = r.hosts[2]
	c.losing = cutOff
	r.adaptUntil(105, r.hosts[2:], [][]Slots{picturesTrack: {{From: 105, To: 107}}})
	r.send(105, r.hosts[:2], soundTrack)
	return r, c
}

// listsBreakWithPictures gives c those pictures, and reports whether their slot then has a break.
func (r *trio) listsBreakWithPictures() bool {
	r.send(105, r.hosts[2:], textTrack, picturesTrack)
	r.run(3 * time.Second)
	if e := r.hosts[1].news().tracks[picturesTrack].Ledger().At(105); e == nil || e.Val.IsGap() {
		r.tb.Fatalf("the pictures are %v", e)
	}
	return len(r.breaksOf(105)) == 1
}

// After the restart, its adapter has nothing to say until they come.
func TestABreakInTrailingPicturesOutlivesARestartOfTheOneSiteThatHasThem(t *testing.T) {
	for _, down := range []time.Duration{200 * time.Millisecond, time.Second, 2200 * time.Millisecond} {
		for _, trail := range []time.Duration{2500 * time.Millisecond, 3200 * time.Millisecond} {
			r, c := pendingOnlyAtC(t, false)
			all := r.hosts
			r.hosts = all[:2]
			r.run(down)
			r.hosts = all
			c.mustOpen()
			r.run(trail - down)
			if c.signal(scte35.Out, 0); !r.listsBreakWithPictures() {
				t.Errorf("down for %v: pictures that trail by %v have no break", down, trail)
			}
		}
	}
}

func TestABreakInTrailingPicturesIsListedThoughItsOwnMessageIsLost(t *testing.T) {
	r, c := pendingOnlyAtC(t, false)
	r.run(time.Second)
	c.losing = true
	c.signal(scte35.Out, 0)
	r.run(2 * TickEvery)
	if c.losing = false; !r.listsBreakWithPictures() {
		t.Error("the pictures have no break")
	}
}

func TestABreakInTrailingPicturesIsListedThoughNoPeerKnewThatTheyWerePending(t *testing.T) {
	r, c := pendingOnlyAtC(t, true)
	r.run(time.Second)
	c.losing = false
	if c.signal(scte35.Out, 0); !r.listsBreakWithPictures() {
		t.Error("the pictures have no break")
	}
}

// Its clock follows its pictures, so what it last said that it pending ends short of the slot that is being made.
func TestABreakOutlivesARestartOfASiteThatHasOnlyTrailingPictures(t *testing.T) {
	r := newTextTrio(t)
	for n := timeline.Slot(103); n < 105; n++ {
		r.adaptUntil(n, r.hosts, nil)
		r.send(n, r.hosts, soundTrack, picturesTrack, textTrack)
	}
	all, c := r.hosts, r.hosts[2]
	for end := r.now.Wall.Add(600 * time.Millisecond); r.now.Wall.Before(end); r.run(TickEvery) {
		overloaded := r.now.Wall.Sub(r.ch.Epoch) - 2700*time.Millisecond
		current := r.ch.Segment.Into(overloaded)
		c.State(r.ch, ProgressReport{Now: overloaded, Pending: [][]Slots{picturesTrack: {{From: current, To: current + 2}}}}, r.now)
	}
	r.hosts = all[:2]
	r.run(300 * time.Millisecond)
	r.hosts = all
	c.mustOpen()
	r.adaptUntil(105, all[:2], nil)
	r.send(105, all[:2], soundTrack)
	r.run(2700 * time.Millisecond)
	if c.signal(scte35.Out, 0); !r.listsBreakWithPictures() {
		t.Error("the pictures have no break")
	}
}

// Its clock is far behind, or it has died and its last word has run out.
func TestSoundDoesNotWaitForASiteWhosePicturesCannotComeInTime(t *testing.T) {
	for name, f := range map[string]struct {
		behind   time.Duration
		lastWord timeline.Slot
	}{"far behind": {12 * time.Second, 106}, "dead": {0, 103}} {
		r := newTextTrio(t)
		fed, c := r.hosts[:2], r.hosts[2]
		r.adaptUntil(f.lastWord-1, r.hosts, nil)
		for range 10 {
			now := r.now.Wall.Sub(r.ch.Epoch) - f.behind
			c.State(r.ch, ProgressReport{Now: now, Pending: [][]Slots{picturesTrack: {{From: 90, To: r.ch.Segment.Into(now) + 2}}}}, r.now)
			r.run(TickEvery)
		}
		if stated := fed[1].news().supply.StatedBy(fed[1].peers.Named(c.name)); !stated.Tracks[picturesTrack].Steady {
			t.Fatalf("the site that is %s has stated %+v", name, stated)
		}
		r.hosts = fed
		r.adaptUntil(106, fed, nil)
		r.send(106, fed, soundTrack)
		if r.run(5 * TickEvery); fed[1].news().lead().Awaits(106) {
			t.Errorf("the sound waits for a site that is %s", name)
		}
	}
}
