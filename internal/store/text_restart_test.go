package store

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

// restartSlowSite plays slots 103 to 109. The first site is so far behind, and alone gets subtitles, just before its pictures.
// Its store restarts so long after the start of slot 106. If mute, its progress source then says nothing until pictures come, as with whole segments.
func (r *trio) restartSlowSite(lag, after time.Duration, mute bool) {
	slow, speaks := r.hosts[:1], true
	for r.now.Wall.Before(r.ch.Start(114)) {
		r.run(TickEvery)
		now := r.now.Wall.Sub(r.ch.Epoch)
		if now == r.ch.Segment.Times(106)+after {
			slow[0].mustOpen()
			speaks = !mute
		}
		for n := timeline.Slot(103); n < 110; n++ {
			switch now - r.ch.Segment.Times(n+1) {
			case 0:
				r.send(n, r.hosts[1:], soundTrack, picturesTrack)
			case lag - 2*TickEvery:
				r.send(n, slow, textTrack)
			case lag:
				r.send(n, slow, soundTrack, picturesTrack)
				speaks = true
			}
		}
		for _, h := range r.hosts[1:] {
			h.State(r.ch, ProgressReport{Now: now}, r.now)
		}
		if n := r.ch.Segment.Into(now - lag); speaks {
			slow[0].State(r.ch, ProgressReport{Now: now, Pending: [][]Slots{picturesTrack: {{From: n, To: n + 4}}}}, r.now)
		}
	}
}

func TestSubtitlesThatComeBeforeAnyProgressReportKeepASlowSiteInStep(t *testing.T) {
	for _, lag := range []time.Duration{time.Second, 1900 * time.Millisecond} {
		for _, after := range []time.Duration{0, 500 * time.Millisecond, 1500 * time.Millisecond} {
			r := newWaitingTrio(t, lag+ballotTime)
			r.restartSlowSite(lag, after, true)
			for n := timeline.Slot(103); n < 110; n++ {
				r.expectSubtitles(fmt.Sprintf("%v behind, restarted after %v", lag, after), n)
			}
		}
	}
}

func TestASlowSiteKeepsItsSubtitlesWheneverItsStoreRestarts(t *testing.T) {
	for _, lag := range []time.Duration{400 * time.Millisecond, time.Second, 1900 * time.Millisecond} {
		for after := time.Duration(0); after < 2*time.Second; after += 5 * TickEvery {
			for _, mute := range []bool{false, true} {
				r := newWaitingTrio(t, lag+ballotTime)
				r.restartSlowSite(lag, after, mute)
				for n := timeline.Slot(103); n < 110; n++ {
					r.expectSubtitles(fmt.Sprintf("%v behind, restarted after %v, mute: %t", lag, after, mute), n)
				}
			}
		}
	}
}

func TestOldSubtitlesWaitForAnAbsentSiteUnlessAnotherWitnessedTheSlot(t *testing.T) {
	for _, witnessed := range []bool{false, true} {
		r := newTextTrio(t)
		all, a, b := r.hosts, r.hosts[0], r.hosts[1]
		r.run(time.Second)
		if r.hosts = []*host{a}; witnessed {
			r.hosts, a.losing, b.losing = []*host{a, b}, true, true
		}
		for n := timeline.Slot(103); n <= 120; n++ {
			r.speakUntil(n, 0, nil)
			r.send(n, r.hosts, soundTrack, picturesTrack)
			r.send(n, []*host{a}, textTrack)
		}
		down := all[len(r.hosts):]
		r.hosts, a.losing, b.losing = all[1:], false, false
		for _, h := range down {
			h.mustOpen()
		}
		for n := timeline.Slot(103); n <= 120; n++ {
			r.send(n, down, soundTrack, picturesTrack)
		}
		r.speakUntil(130, 0, nil)
		if state := b.Slots(r.ch, 104, 105)[0].Tracks[textTrack].State; (state == "gap") != witnessed {
			t.Errorf("witnessed: %t; they are %s", witnessed, state)
		}
		if r.hosts = all; !witnessed {
			r.speakUntil(135, 0, nil)
			r.expectSubtitles("once the site is back", 104)
		}
	}
}

func TestTheFirstSubtitlesAfterASlowSitesRestartAreWaitedFor(t *testing.T) {
	for _, mute := range []bool{false, true} {
		r := newTextTrio(t)
		r.restartSlowSite(time.Second, time.Second, mute)
		if state := r.hosts[1].Slots(r.ch, 106, 107)[0].Tracks[textTrack].State; state != "media" {
			t.Errorf("mute: %v; they are %s", mute, state)
		}
		r.expectSubtitles("after the first", 107)
	}
}
