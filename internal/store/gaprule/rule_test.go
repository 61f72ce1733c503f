package gaprule

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
)

const (
	ms       = time.Millisecond
	s        = time.Second
	long     = time.Hour
	deadline = 3 * s // of segments of 2 s
	slot     = 100
)

// The site that judges, its partner, which lacks the slot too, and the third.
const (
	me outcome.Site = iota
	partner
	third
)

type edit func(*Case)

// newCase is a live slot, so late, that a healthy pair lacks. The third site is in reach and has said nothing of it.
func newCase(late time.Duration, edits ...edit) *Case {
	c := &Case{
		Slot: Slot{Number: slot, Late: late, Overdue: late >= deadline, OverdueFor: max(late-deadline, 0)},
		Limits: Limits{
			Patience: s, LastDeadline: 4750 * ms, Comeback: 3500 * ms, Rejoin: 2 * s, PresumedDown: 10 * s, WaitForSite: 5 * time.Minute, LongestBlock: 45 * s,
		},
	}
	for i := range c.Sites {
		c.Sites[i] = Site{Status{Encoder: wire.EncoderOnTime}, Contact{Live: true, MetFor: long}, Word{Stage: paxos.NoCopy, Delivers: true}}
	}
	c.Sites[third].Stage = paxos.Waiting
	for _, e := range edits {
		e(c)
	}
	return c
}

func says(site outcome.Site, stage paxos.Stage) edit {
	return func(c *Case) { c.Sites[site].Stage = stage }
}

func away(d time.Duration) edit {
	return func(c *Case) {
		c.Sites[third].Contact, c.Sites[third].Delivers = Contact{MetFor: long, Unheard: d, Missed: d, Silent: d}, false
	}
}

// crashing has the third site start again and again for a minute. It was last heard so long ago.
func crashing(unheard time.Duration) edit {
	return func(c *Case) {
		away(time.Minute)(c)
		peer := &c.Sites[third]
		peer.Unheard, peer.Live, peer.Starting = unheard, unheard == 0, unheard == 0
	}
}

// met has the pair meet so long ago, after a pause.
func met(d time.Duration) edit {
	return func(c *Case) {
		c.Unpaired, c.OverdueFor = true, d
		c.Sites[partner].MetFor, c.Sites[third].MetFor, c.Sites[third].Silent = d, d, min(d, c.Sites[third].Silent)
	}
}

func disks(mine, partners, thirds wire.Fullness) edit {
	return func(c *Case) { c.Sites[me].Disk, c.Sites[partner].Disk, c.Sites[third].Disk = mine, partners, thirds }
}

func slow(site outcome.Site) edit {
	return func(c *Case) { c.Sites[site].SlowDisk = true }
}

func blocksLive(d time.Duration) edit {
	return func(c *Case) { c.Room.BlocksFor = d }
}

func outOfRoom(since time.Duration) edit {
	return func(c *Case) { c.Room.ShortFor, c.Room.Wait = since, 3500*ms }
}

func aged(c *Case)       { c.Aged = true }
func overloaded(c *Case) { c.Overloaded = true }
func liveIsLate(c *Case) { c.LiveIsLate = true }
func reprieved(c *Case)  { c.Aged, c.Room.SpanOver, c.Sites[third].Reprieved = true, true, true }
func subtitles(c *Case)  { c.Subtitles, c.PicturesDecided = true, true }
func failing(c *Case)    { c.Sites[third].Offered, c.Sites[third].Delivers = true, false }
func crossing(c *Case)   { c.Sites[third].Crossing = true }

var agreed = says(partner, paxos.GivenUp)

// Each row is a case that once went wrong, by its name in journal/bugs, or the nearest case that must come out the other way.
var table = []struct {
	bug, what string
	c         *Case
	third     Reason        // why the third site is waited for, or is not
	wait      time.Duration // if it is, and for a known time
	gap       bool
}{
	{"short-copy-gives-slot-up", "all three are short before the deadline", newCase(s, says(third, paxos.NoCopy)), HasNoCopy, 0, false},
	{"short-copy-gives-slot-up", "and at it", newCase(deadline, says(third, paxos.NoCopy)), HasNoCopy, 0, true},
	{"gap-ballot-outruns-a-loan", "a loan is on its way", newCase(5*s, says(third, paxos.NoCopy), func(c *Case) { c.MediaExpected = true }), HasNoCopy, 0, false},
	{"cue-in-trailing-pictures", "pictures may bring a cue", newCase(5*s, says(third, paxos.NoCopy), func(c *Case) { c.CuesDue = true }), HasNoCopy, 0, false},

	{"restarting-site-given-up", "it is slow", newCase(4 * s), BeforeLastDeadline, 750 * ms, false},
	{"restarting-site-given-up", "it is starting", newCase(4*s, crashing(0)), BeforeLastDeadline, 750 * ms, false},
	{"restarting-site-given-up", "it is between two starts", newCase(4*s, crashing(s)), BeforeLastDeadline, 750 * ms, false},
	{"restarting-site-given-up", "it went before the slot's end", newCase(deadline, away(4*s), agreed), TimeWins, 0, true},
	{"restarting-site-given-up", "it is presumed down", newCase(s, away(10*s)), PresumedDown, 0, false},
	{"reprieve-makes-gap-late", "the last deadline has come", newCase(4750*ms, crashing(s)), TimeWins, 0, false},
	{"reprieve-makes-gap-late", "a partner whose input is earlier has given up", newCase(4*s, crashing(s), agreed), TimeWins, 0, true},
	{"reprieve-makes-gap-late", "but the third still has its patience here", newCase(3500*ms, crashing(s), agreed), BeforeLastDeadline, 500 * ms, false},
	{"reprieved-site-never-heard-again", "it is back with no copy", newCase(6*s, says(me, paxos.GivenUp), says(partner, paxos.Abstains), says(third, paxos.NoCopy)), HasNoCopy, 0, true},
	{"saturated-stores-give-up-slow-site", "no two stores keep up", newCase(15*s, overloaded), Overloaded, 0, false},
	{"saturated-stores-give-up-slow-site", "but the third is presumed down", newCase(15*s, overloaded, away(10*s), agreed), PresumedDown, 0, true},
	{"slow-disks-give-up-third-site", "live is late already", newCase(15*s, liveIsLate, agreed), LiveIsLate, 0, false},
	{"slow-disks-give-up-third-site", "but for want of room", newCase(15*s, liveIsLate, disks(wire.Roomy, wire.FetchesOnly, wire.Shut), agreed), TimeWins, 0, true},
	{"slow-syncs-at-the-only-fed-site", "its write hangs, and the partner's are slow", newCase(15*s, away(12*s), slow(third), slow(partner), agreed), SlowDisks, 0, false},
	{"slow-syncs-at-the-only-fed-site", "it alone is slow", newCase(5*s, slow(third), agreed), TimeWins, 0, true},
	{"slow-syncs-at-the-only-fed-site", "the pair alone is", newCase(5*s, slow(me), slow(partner), agreed), TimeWins, 0, true},
	{"slow-fetch-becomes-gap", "its copy is crossing", newCase(20*s, failing, crossing, agreed), MediaExpected, 0, false},
	{"slow-fetch-becomes-gap", "a fetch fails in the rush after a meeting", newCase(10*s, failing, met(s)), MediaExpected, s, false},
	{"returning-slow-site-stalls-healthy-pair", "its copy has not crossed in time", newCase(5*s, failing, agreed), NotDelivered, 0, true},
	{"slow-resend-given-up", "its encoder is resending", newCase(10*s, met(2*s), agreed), JustMet, 1500 * ms, false},
	{"slow-resend-given-up", "and has had its time", newCase(10*s, met(3500*ms), agreed), TimeWins, 0, true},
	{"windows-far-end-given-up", "it crashes while its encoder is resending", newCase(10*s, crashing(600*ms), met(1400*ms), agreed), JustMet, 2100 * ms, false},
	{"windows-far-end-given-up", "it has not been heard since the pause", newCase(10*s, away(1500*ms), met(1400*ms), agreed), TimeWins, 0, true},

	{"restarting-holder-becomes-gaps", "an outage's slot waits for its holder", newCase(long, aged, away(time.Minute)), MediaWins, 4 * time.Minute, false},
	{"restarting-holder-becomes-gaps", "until wait_for_site", newCase(long, aged, away(5*time.Minute), agreed), WaitedForSite, 0, true},
	{"drop-out-ends-the-wait-for-a-site", "being presumed down does not end that", newCase(long, aged, away(10*s)), MediaWins, 290 * s, false},
	{"restarting-holder-becomes-gaps", "a holder in reach has as long", newCase(time.Minute, aged, agreed), MediaWins, 4*time.Minute + 3*s, false},

	{"full-stores-agree-on-gaps", "no two disks have room", newCase(10*s, outOfRoom(20*s), agreed), NoRoom, 3500 * ms, false},
	{"full-stores-agree-on-gaps", "it fell silent before it could say that it is full", newCase(10*s, outOfRoom(18*s), away(20*s), agreed), NoRoom, 3500 * ms, false},
	{"full-stores-agree-on-gaps", "it said so, and went", newCase(10*s, outOfRoom(s), away(20*s), disks(wire.Shut, wire.Shut, wire.Shut)), NoRoom, 3500 * ms, false},
	{"full-stores-agree-on-gaps", "room is back at one store", newCase(40*s, reprieved, disks(wire.Roomy, wire.FetchesOnly, wire.FetchesOnly)), MediaWins, 263 * s, false},
	{"full-stores-agree-on-gaps", "but its encoder is silent", newCase(40*s, reprieved, disks(wire.Roomy, wire.FetchesOnly, wire.FetchesOnly), func(c *Case) { c.Sites[me].Encoder = wire.EncoderSilent }), BlocksRoom, 0, false},
	{"full-stores-agree-on-gaps", "the holder is being sent copies to lend", newCase(40*s, reprieved, disks(wire.Pressed, wire.Pressed, wire.Shut), func(c *Case) { c.Sites[third].Encoder = wire.EncoderRefused }), MediaWins, 263 * s, false},
	{"wait-for-room-stalls-live", "it went with room, long before", newCase(10*s, outOfRoom(5*s), away(20*s), agreed), PresumedDown, 0, true},
	{"wait-for-room-stalls-live", "a slot that waited for room is no outage's", newCase(long, reprieved, away(10*s)), DropOut, 0, false},
	{"exhausted-disks-give-up-a-loan", "the holder has restarted, and is being sent a live slot again", newCase(8*s, agreed, disks(wire.Roomy, wire.Pressed, wire.Pressed), func(c *Case) {
		c.Sites[third].Reprieved, c.Sites[third].Encoder = true, wire.EncoderRefused
	}), NoRoom, Indefinitely, false},
	{"exhausted-disks-give-up-a-loan", "there is no room for its loan", newCase(8*s, agreed, disks(wire.Shut, wire.Shut, wire.Pressed), func(c *Case) {
		c.Sites[third].Lent, c.Sites[third].Delivers = true, true
	}), NoRoom, Indefinitely, false},
	{"absent-site-holds-the-reserve", "full disks have just begun to refuse live", newCase(long, aged, away(time.Minute), blocksLive(5*s)), MediaWins, 40 * s, false},
	{"absent-site-holds-the-reserve", "they have for long", newCase(long, aged, away(time.Minute), blocksLive(45*s), agreed), BlocksRoom, 0, true},
	{"absent-site-holds-the-reserve", "but the site has only just gone", newCase(long, aged, away(5*s), blocksLive(long)), MediaWins, 40 * s, false},
	{"nearly-full-pair-stalls-at-a-gap", "the pair still saves slots", newCase(5*s, disks(wire.Roomy, wire.FetchesOnly, wire.Shut), agreed), TimeWins, 0, true},
	{"spared-slot-of-a-hung-encoder", "only the third has room", newCase(40*s, reprieved, disks(wire.Pressed, wire.Pressed, wire.Roomy), agreed), BlocksRoom, 0, true},

	{"trailing-subtitles-hold-pictures", "their wait is over", newCase(300*ms, subtitles, agreed), NoSubtitles, 0, true},
	{"subtitles-given-up-too-soon", "the pictures are undecided", newCase(300*ms, func(c *Case) { c.Subtitles = true }, agreed), BeforeDeadline, 0, false},
	{"subtitles-of-absent-site-lost", "an outage's wait for it", newCase(long, subtitles, aged, away(time.Minute)), MediaWins, 4 * time.Minute, false},
	{"subtitles-of-absent-site-lost", "unless this site saw the pictures", newCase(long, subtitles, aged, away(time.Minute), func(c *Case) { c.SawPictures = true }), NoSubtitles, 0, false},
}

func TestTheCasesOfOldBugs(t *testing.T) {
	for _, row := range table {
		if _, err := os.Stat("../../../journal/bugs/" + row.bug + ".md"); err != nil {
			t.Error(err)
		}
		v := Decide(row.c)
		wantStage := paxos.NoCopy
		if row.third.writtenOff() || row.c.Sites[me].Stage == paxos.GivenUp {
			wantStage = paxos.GivenUp
		}
		if v.Peers[third] != row.third || v.Gap != row.gap || v.Stage != wantStage || row.wait != 0 && v.Wait != row.wait {
			t.Errorf("%s, %s: the verdict is %+v", row.bug, row.what, v)
		}
		if v.Why.Waits() == v.Gap || v.Why.String() == "" {
			t.Errorf("%s, %s: a gap is agreed: %t, because %q", row.bug, row.what, v.Gap, v.Why)
		}
	}
}

func TestGivingUpIsTakenBackOnlyForASiteInReachThatLiveDoesNotWaitFor(t *testing.T) {
	gaveUp := says(me, paxos.GivenUp)
	for what, row := range map[string]struct {
		c    *Case
		want paxos.Stage
	}{
		"the slot has aged":        {newCase(time.Minute, gaveUp, aged), paxos.NoCopy},
		"its encoder is resending": {newCase(10*s, gaveUp, met(2*s)), paxos.NoCopy},
		"it is away":               {newCase(time.Minute, gaveUp, aged, away(s)), paxos.GivenUp},
		"live waits for the slot":  {newCase(5*s, gaveUp, overloaded), paxos.GivenUp},
	} {
		if got := Decide(row.c).Stage; got != row.want {
			t.Errorf("%s: the stage is %d", what, got)
		}
	}
}

// See returning-store-passes-for-punctual, hung-encoder-stalls-healthy-pair and vanished-encoders-hold-the-archive.
func TestOnlyAStatedEncoderInReachCountsAsOnTime(t *testing.T) {
	for state := range wire.EncoderRefused + 1 {
		c := newCase(deadline, func(c *Case) { c.Sites[partner].Encoder, c.Sites[third].Encoder = state, state })
		lacking, pending := c.Sites[partner], c.Sites[third]
		if lacking.LacksOnTime() != (state == wire.EncoderOnTime) || pending.OnTime() != lacking.LacksOnTime() || pending.LacksOnTime() {
			t.Errorf("in state %d, a site that lacks the slot counts: %t; one that has it pending is on time: %t", state, lacking.LacksOnTime(), pending.OnTime())
		}
	}
	if newCase(deadline, away(s)).Sites[third].OnTime() {
		t.Error("a site that is away is on time")
	}
}

func drawCase(r *rand.Rand) *Case {
	flip := func() bool { return r.IntN(2) == 0 }
	span := func() time.Duration { return []time.Duration{0, 500 * ms, 2 * s, 4 * s, 12 * s, long}[r.IntN(6)] }
	c := newCase(span())
	c.Aged, c.Unpaired, c.Overloaded, c.Subtitles, c.PicturesDecided = flip(), flip(), flip(), flip(), flip()
	c.Room = Room{span(), span() * time.Duration(r.IntN(2)), flip(), span()}
	for i := range c.Sites {
		c.Sites[i] = Site{
			Status{wire.EncoderState(r.IntN(5)), wire.Fullness(r.IntN(4)), flip(), Progress{Until: slot + r.Int64N(2)}},
			Contact{flip(), flip(), span(), span(), span(), span()},
			Word{Stage: paxos.Stage(r.IntN(4)), Offered: flip(), Delivers: flip(), Crossing: flip(), Reprieved: flip()},
		}
	}
	c.Sites[me].Stage = paxos.Stage(r.IntN(3))
	return c
}

func TestNoSiteMakesAGapAloneAndThePeersOrderIsOfNoAccount(t *testing.T) {
	r, gaps := rand.New(rand.NewPCG(1, 2)), 0
	for range 200_000 {
		c := drawCase(r)
		v := Decide(c)
		if v.Gap && max(c.Sites[partner].Stage, c.Sites[third].Stage) == paxos.Waiting || v.Gap && !c.Overdue && !c.Subtitles || v.Wait <= 0 {
			t.Fatalf("%+v gives %+v", c, v)
		}
		c.Sites[partner], c.Sites[third] = c.Sites[third], c.Sites[partner]
		if swapped := Decide(c); swapped.Gap != v.Gap || swapped.Stage != v.Stage || swapped.Why != v.Why {
			t.Fatalf("%+v gives %+v, and with its peers swapped %+v", c, swapped, v)
		}
		if v.Gap {
			gaps++
		}
	}
	if gaps < 1000 {
		t.Errorf("only %d cases were gaps", gaps)
	}
}

func TestALoneSiteTakesBackGivingUpOnceTheSlotIsOldUnlessItWaitedOnlyForRoom(t *testing.T) {
	for reprieved, want := range map[bool]paxos.Stage{false: paxos.NoCopy, true: paxos.GivenUp} {
		c := newCase(time.Minute, says(me, paxos.GivenUp), aged, away(30*s))
		c.Sites[third].Reprieved = reprieved
		if got := Decide(c).Stage; got != want {
			t.Errorf("spared %t: the stage is %d", reprieved, got)
		}
	}
}
