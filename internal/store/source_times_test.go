package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

func TestABlackoutInAMatchsLastSegmentIsReported(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(c *config.Cluster) {
		c.Edition++
		r.ch.End, r.ch.Blackouts = 106, []config.Blackout{{From: 105, To: config.Forever}}
	})
	r.play(101, 106)
	r.run(10 * time.Second)
	for _, h := range r.hosts {
		if all := h.BlackoutReports(); len(all) != 1 || all[0].Starts[0].First != 105 {
			t.Errorf("%s reports %+v", h.name, all)
		}
	}
}

func TestAChannelsTimeIsItsSourcesButNeverBeforeWhatIsDecided(t *testing.T) {
	r := afterOneSlot(t)
	h := r.hosts[0]
	for offset, want := range map[time.Duration]time.Duration{40 * time.Second: 40 * time.Second, -40 * time.Second: r.ch.Start(101).Sub(r.now.Wall)} {
		h.channels[r.ch.ID()].Source.Offset = offset
		if got := h.SourceTimes(r.now)[r.ch.Name]; got != want {
			t.Errorf("with its source %s ahead, the channel is %s ahead", offset, got)
		}
	}
}

func TestOnlyAFeedsTimeIsReportedThoughItIsFarFromTheHosts(t *testing.T) {
	r := afterOneSlot(t)
	h, corrected := r.hosts[0], r.now
	corrected.Wall = corrected.Wall.Add(time.Hour)
	ch := h.channels[r.ch.ID()]
	ch.Source.Anchor(r.now, r.now.Wall.Sub(r.ch.Epoch))
	for _, ch.Cfg.Feed = range []*config.Feed{nil, {}} {
		ahead, known := h.SourceTimes(corrected)[r.ch.Name]
		if known != (ch.Cfg.Feed != nil) || known && ahead.Round(time.Minute) != -time.Hour {
			t.Errorf("with the feed %v it is %v ahead (known: %t)", ch.Cfg.Feed, ahead, known)
		}
	}
}

func TestEachSlotIsDecidedWithHowLateItsSourceIs(t *testing.T) {
	const late = 20 * time.Second
	for _, sites := range []int{3, 2} {
		r := newTrio(t)
		r.hosts = r.hosts[:sites]
		for n := timeline.Slot(100); n < 110; n++ {
			for r.now.Wall.Before(r.ch.Start(n + 1).Add(late)) {
				r.run(TickEvery)
				for _, h := range r.hosts {
					h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch) - late, Pending: [][]Slots{{{From: n, To: config.Forever}}}}, r.now)
				}
			}
			r.send(n, r.hosts, 0)
			r.run(time.Second / 10)
			ch := r.hosts[0].news()
			row, decided := ch.RowFrom(n, n+1)
			if !decided {
				t.Fatalf("with %d sites, slot %d is undecided", sites, n)
			}
			record, err := presentation.Decode(ch.Tracks[0].Init(row.Record()))
			r.check(err)
			if (record.Ahead() + late).Abs() > time.Second {
				t.Errorf("with %d sites, slot %d says that the source is %s ahead", sites, n, record.Ahead())
			}
		}
		if ballots := r.hosts[0].counters.Ballots; ballots > 0 {
			t.Errorf("with %d sites, that took %d ballots", sites, ballots)
		}
	}
}

func TestEarlySubtitlesDoNotMoveAChannelsTime(t *testing.T) {
	r := newTextTrio(t)
	r.send(103, r.hosts, textTrack)
	for n := timeline.Slot(103); n < 110; n++ {
		r.send(n+1, r.hosts, textTrack)
		r.speakUntil(n, -time.Second, nil)
		r.expectSubtitles("in advance", n+1)
		if ahead, known := r.hosts[0].SourceTimes(r.now)[r.ch.Name]; !known || ahead.Abs() > TickEvery {
			t.Errorf("in slot %d the channel is %s ahead (known: %t)", n, ahead, known)
		}
		r.speakUntil(n, 0, nil)
		r.send(n, r.hosts, soundTrack, picturesTrack)
	}
	ch := r.hosts[0].news()
	row, _ := ch.RowFrom(108, 109)
	record, err := presentation.Decode(ch.Lead().Init(row.Record()))
	if r.check(err); record.Ahead() != 0 {
		t.Errorf("packagers are told that the source is %s ahead", record.Ahead())
	}
}
