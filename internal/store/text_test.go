package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const soundTrack, picturesTrack, textTrack = 0, 1, 2

// newTextTrio returns a trio whose channel has sound, pictures and subtitles, and which has decided slots 100 to 102.
func newTextTrio(t *testing.T) *trio { return newWaitingTrio(t, 0) }

// newWaitingTrio is newTextTrio with a declared wait.
func newWaitingTrio(t *testing.T, wait time.Duration) *trio {
	r := newTrio(t)
	grid := r.ch.Tracks[0].Grid
	r.ch.Tracks = []config.Track{{Name: "a", Kind: config.Audio, Grid: grid}, {Name: "v", Kind: config.Video, Grid: grid}, {Name: "t", Kind: config.Text, Grid: grid, Wait: wait}}
	for _, h := range r.hosts {
		h.saved = Saved{Batches: [][]byte{Format().Records}}
		h.mustOpen()
	}
	for n := timeline.Slot(100); n <= 102; n++ {
		r.speakUntil(n, 0, nil)
		r.send(n, r.hosts, soundTrack, picturesTrack, textTrack)
	}
	return r
}

// speakUntil runs to so long after the end of slot n, while every progress source states the time and owes that.
func (r *trio) speakUntil(n timeline.Slot, after time.Duration, pending [][]Slots) {
	for r.now.Wall.Before(r.ch.Start(n + 1).Add(after)) {
		r.run(TickEvery)
		for _, h := range r.hosts {
			h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: pending}, r.now)
		}
	}
}

func (r *trio) send(n timeline.Slot, to []*host, tracks ...int) {
	for _, h := range to {
		for _, track := range tracks {
			ref := Ref{Channel: r.ch, Track: track, Slot: n}
			_, err := h.Begin(ref, r.now)
			r.check(err)
			r.check(h.Complete(ref, Copy{Value: outcome.Of([]byte{byte(n), byte(track)}), At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, r.now))
		}
	}
}

func (r *trio) expectSubtitles(what string, n timeline.Slot) {
	r.tb.Helper()
	if state := r.hosts[1].Slots(r.ch, n, n+1)[0].Tracks[textTrack].State; state != "media" {
		r.tb.Errorf("%s: the subtitles of slot %d are %s", what, n, state)
	}
}

func TestSubtitlesWaitForPicturesThatTrailTheSound(t *testing.T) {
	for _, lag := range []timeline.Slot{1, 3} {
		r := newTextTrio(t)
		const from, to = 103, 115
		for n := timeline.Slot(from); n < to+lag; n++ {
			r.speakUntil(n, 0, [][]Slots{picturesTrack: {{From: max(n-lag, from), To: n + 2}}})
			if r.send(n, r.hosts, soundTrack); n-lag >= from {
				r.send(n-lag, r.hosts, textTrack, picturesTrack)
			}
		}
		r.run(time.Second)
		for n := timeline.Slot(from); n < to; n++ {
			r.expectSubtitles(r.ch.Segment.Times(lag).String()+" behind", n)
		}
	}
}

func TestSubtitlesThatAnEncoderOwesWaitWhileItIsStalled(t *testing.T) {
	r := newTextTrio(t)
	r.ch.WaitForEncoder = longWait
	r.speakUntil(103, 0, [][]Slots{textTrack: {{From: 103, To: 104}}})
	r.send(103, r.hosts, soundTrack, picturesTrack)
	r.run(2 * time.Second)
	r.send(103, r.hosts, textTrack)
	r.run(time.Second)
	r.expectSubtitles("after the stall", 103)
}

func TestSubtitlesAtAStoreThatRestartsAreWaitedFor(t *testing.T) {
	for _, offered := range []bool{true, false} {
		r := newTextTrio(t)
		all := r.hosts
		r.speakUntil(103, 0, nil)
		if offered {
			all[1].stalled, all[2].stalled = true, true
			r.send(103, all[:1], textTrack)
			r.run(2 * TickEvery)
			r.hosts = all[1:]
		} else {
			all[0].mustOpen()
		}
		r.send(103, all[1:], soundTrack, picturesTrack)
		for range time.Second / TickEvery {
			all[0].State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{textTrack: {{From: 103, To: 104}}}}, r.now)
			r.run(TickEvery)
		}
		if state := all[1].Slots(r.ch, 103, 104)[0].Tracks[textTrack].State; state != "open" {
			t.Errorf("it had offered them: %v; they are %s", offered, state)
		}
	}
}

// withSlowSite plays the slots from 103 to just before to, with the first site's input so far behind. Only that site
// gets subtitles, just after its pictures, and only below textTo. If ownClock is false, its progress source states the others' time
// and owes the pictures. It returns how long after their end each slot's subtitles were decided.
func (r *trio) withSlowSite(lag time.Duration, ownClock bool, textTo, to timeline.Slot) map[timeline.Slot]time.Duration {
	slow, decided := r.hosts[:1], map[timeline.Slot]time.Duration{}
	for r.now.Wall.Before(r.ch.Start(to + 4)) {
		r.run(TickEvery)
		now := r.now.Wall.Sub(r.ch.Epoch)
		st := ProgressReport{From: "encoder", Now: now}
		for _, h := range r.hosts[1:] {
			h.State(r.ch, st, r.now)
		}
		if n := r.ch.Segment.Into(now - lag); ownClock {
			st.Now -= lag
		} else {
			st.Pending = [][]Slots{picturesTrack: {{From: n, To: n + 4}}}
		}
		slow[0].State(r.ch, st, r.now)
		for n := timeline.Slot(103); n < to; n++ {
			late := now - r.ch.Segment.Times(n+1)
			if late == 0 {
				r.send(n, r.hosts[1:], soundTrack, picturesTrack)
			}
			if late == lag {
				r.send(n, slow, soundTrack, picturesTrack)
			}
			if late == lag+2*TickEvery && n < textTo {
				r.send(n, slow, textTrack)
			}
			if _, known := decided[n]; !known && r.hosts[1].channels[r.ch.ID()].tracks[textTrack].Ledger().At(n) != nil {
				decided[n] = late
			}
		}
	}
	return decided
}

func TestSubtitlesThatOnlyASlowSiteHasArePublished(t *testing.T) {
	for _, lag := range []time.Duration{500 * time.Millisecond, time.Second, 2600 * time.Millisecond} {
		for _, ownClock := range []bool{true, false} {
			r := newWaitingTrio(t, lag+200*time.Millisecond)
			r.withSlowSite(lag, ownClock, 110, 110)
			for n := timeline.Slot(103); n < 110; n++ {
				r.expectSubtitles(fmt.Sprintf("%v behind, by its own clock: %v", lag, ownClock), n)
			}
		}
	}
}

// ballotTime is what a gap's ballot takes in the rig.
const ballotTime = 200 * time.Millisecond

func TestASlowSiteHoldsPicturesOnlyForTheWait(t *testing.T) {
	for _, lag := range []time.Duration{time.Second, 2600 * time.Millisecond, 3600 * time.Millisecond} {
		for _, wait := range []time.Duration{100 * time.Millisecond, time.Second} {
			decided := newWaitingTrio(t, wait).withSlowSite(lag, true, 0, 112)
			for n := timeline.Slot(106); n < 112; n++ {
				if after, ok := decided[n]; !ok || after < wait || after > wait+ballotTime {
					t.Errorf("%v behind, with a wait of %v: slot %d is decided: %v, after %v", lag, wait, n, ok, after)
				}
			}
		}
	}
}

// Subtitles start after a silence, and come to some sites so long after their pictures, give or take the jitter.
func TestEveryAcceptedSubtitleIsPublishedOrKeptAsALateCopy(t *testing.T) {
	const from, to, ms = 106, 114, time.Millisecond
	dice := rand.New(rand.NewPCG(1, 2))
	for _, delay := range []time.Duration{0, 500 * ms, 900 * ms, 1100 * ms, 3 * time.Second, 14 * time.Second} {
		for _, jitter := range []time.Duration{TickEvery, 2 * time.Second} {
			r := newTextTrio(t)
			sites, lateBy := r.hosts[:1+dice.IntN(outcome.Sites)], map[timeline.Slot]time.Duration{}
			for n := timeline.Slot(from); n < to; n++ {
				lateBy[n] = delay + time.Duration(dice.Int64N(int64(jitter/TickEvery)))*TickEvery
			}
			for n := timeline.Slot(103); n < to+10; n++ {
				for after := time.Duration(0); after < r.ch.Duration(); after += TickEvery {
					if r.speakUntil(n, after, nil); after == 0 {
						r.send(n, r.hosts, soundTrack, picturesTrack)
					}
					for due := timeline.Slot(from); due < to; due++ {
						if lateBy[due] == r.ch.Segment.Times(n-due)+after {
							r.sendIfWanted(due, sites, textTrack)
						}
					}
				}
			}
			for n, late := range lateBy {
				what := fmt.Sprintf("%v late", late)
				track := r.hosts[0].news().tracks[textTrack]
				if _, kept := track.LateCopy(n); !kept || late < time.Second {
					r.expectSubtitles(what, n)
				}
			}
		}
	}
}

// sendIfWanted is send as ingest does it: bytes that the store does not ask for are dropped.
func (r *trio) sendIfWanted(n timeline.Slot, to []*host, track int) {
	for _, h := range to {
		keep, err := h.Begin(Ref{Channel: r.ch, Track: track, Slot: n}, r.now)
		if r.check(err); keep {
			r.send(n, []*host{h}, track)
		}
	}
}

// An encoder that makes no progress reports may still send again what its store refused.
func TestSubtitlesThatStoresRefusedWaitForTheResend(t *testing.T) {
	r := newTextTrio(t)
	r.speakUntil(103, 0, nil)
	r.send(103, r.hosts, soundTrack, picturesTrack)
	for _, h := range r.hosts {
		h.Refused(Ref{Channel: r.ch, Track: textTrack, Slot: 103}, r.now)
	}
	r.speakUntil(103, time.Second, nil)
	r.send(103, r.hosts, textTrack)
	r.run(time.Second)
	r.expectSubtitles("after the resend", 103)
}

// subtitleUntil runs to so long after the end of slot n, and has slots before it come with subtitles at those hosts alone.
func (r *trio) subtitleUntil(n timeline.Slot, after time.Duration, subtitlers []*host) {
	for past := timeline.Slot(103); past < n; past++ {
		r.speakUntil(past, 0, nil)
		r.send(past, subtitlers, textTrack)
		r.send(past, r.hosts, soundTrack, picturesTrack)
	}
	r.speakUntil(n, after, nil)
}

func TestSubtitlesThatWereForecastShortAreWaitedForOnceTheyCome(t *testing.T) {
	r := newTextTrio(t)
	a, ref := r.hosts[:1], Ref{Channel: r.ch, Track: textTrack, Slot: 103}
	r.subtitleUntil(103, -time.Second, nil)
	a[0].MarkIncomplete(ref, r.now)
	r.speakUntil(103, 0, nil)
	_, err := a[0].Begin(ref, r.now)
	r.check(err)
	r.send(103, r.hosts, soundTrack, picturesTrack)
	r.speakUntil(103, 600*time.Millisecond, nil)
	r.send(103, a, textTrack)
	r.speakUntil(103, 2*time.Second, nil)
	r.expectSubtitles("after the forecast", 103)
}

func TestSubtitlesThatOnlyARestartingSiteHasArePublished(t *testing.T) {
	for name, c := range map[string]struct {
		diesAfter  time.Duration
		subtitlers int
	}{"it outlives the slot": {2 * TickEvery, 3}, "it alone brings subtitles": {-time.Second, 1}} {
		r := newWaitingTrio(t, 2*time.Second)
		all, a := r.hosts, r.hosts[0]
		r.subtitleUntil(106, c.diesAfter, all[:c.subtitlers])
		r.hosts, a.losing = all[1:], true
		r.speakUntil(106, 0, nil)
		r.send(106, r.hosts, soundTrack, picturesTrack)
		r.speakUntil(106, 1500*time.Millisecond, nil)
		r.hosts, a.losing = all, false
		a.mustOpen()
		r.send(106, all[:1], textTrack)
		r.speakUntil(106, 5*time.Second, nil)
		r.expectSubtitles(name, 106)
	}
}

func TestASubtitlerThatStaysDownHoldsPicturesOnlyForTheWait(t *testing.T) {
	r := newTextTrio(t)
	r.subtitleUntil(106, -time.Second, r.hosts[:1])
	r.hosts[0].losing, r.hosts = true, r.hosts[1:]
	for n := timeline.Slot(106); n < 112; n++ {
		r.speakUntil(n, 0, nil)
		r.send(n, r.hosts, soundTrack, picturesTrack)
		if r.speakUntil(n, time.Second+ballotTime, nil); r.hosts[0].news().tracks[textTrack].Awaits(n) {
			t.Errorf("after their wait, the subtitles of slot %d are open", n)
		}
	}
}
