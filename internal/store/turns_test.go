package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
)

func TestATickThatIsOutOfTimeGoesOnInItsNextTurns(t *testing.T) {
	r := newTrio(t)
	b := crowd(r, 20)
	r.run(time.Second)
	b.turnIsOver = func() bool { return true }
	visited := func() (channels int) {
		for _, ch := range b.channelList {
			if !ch.Due.Stale(agenda.Live) {
				channels++
			}
		}
		return channels
	}
	for _, ch := range b.channelList {
		ch.Due.RestUntil(agenda.Live, 0)
		ch.Reconsider()
	}
	more := b.Tick(r.now)
	if !more || visited() != 1 {
		t.Fatalf("its first turn visits %d channels, and leaves more: %v", visited(), more)
	}
	for more {
		more = b.TickOn(r.now)
	}
	if visited() != len(b.channelList) {
		t.Errorf("all its turns visit %d channels", visited())
	}
}

func TestAnEnvelopeIsHeardInTurnsThatEndBetweenChannels(t *testing.T) {
	r := newTrio(t)
	r.addChannels(2)
	a, b := r.hosts[0], r.hosts[1]
	for _, h := range r.hosts {
		h.Reconfigure(r.cluster, r.now)
	}
	r.runTo(101)
	r.sent = nil
	for _, ch := range b.channelList {
		ch.tracks[0].TellOutcome(100, 101, outcome.Choice{})
		ch.tracks[0].TellOutcome(101, 102, outcome.Choice{})
	}
	b.Flush(r.now)
	e, err := OpenEnvelope("b", r.sent[0])
	r.check(err)
	a.turnIsOver = func() bool { return true }
	for turn, more := 1, true; more; turn++ {
		more, err = a.Hear(e, r.now)
		r.check(err)
		if gaps := a.counters.Gaps; gaps != int64(2*turn) || more != (turn < 3) {
			t.Fatalf("after turn %d it knows %d gaps, and has more: %v", turn, gaps, more)
		}
	}
}

func TestSlotsThatAShortWindowLeavesOutAreOfferedOnceItIsAgreed(t *testing.T) {
	r := newTextTrio(t)
	all, b := r.hosts, r.hosts[1]
	r.run(time.Second)
	r.hosts = []*host{b}
	for n := timeline.Slot(103); n < 120; n++ {
		r.speakUntil(n, 0, nil)
		r.send(n, r.hosts, soundTrack, picturesTrack, textTrack)
	}
	b.news().tracks[picturesTrack].Differs = true
	r.hosts, r.sent = all, nil
	offered := func() (slots []timeline.Slot) {
		for _, item := range r.messagesSent() {
			if part, ok := item.Message.(*wire.Part); ok && part.Track == picturesTrack && part.Record.Offered() {
				slots = append(slots, part.From)
			}
		}
		return slots
	}
	owed := [][]Slots{{{From: 103, To: 130}}, {{From: 103, To: 130}}, {{From: 103, To: 130}}}
	for after := time.Duration(0); b.news().ResumedFrom() <= 0; after += TickEvery {
		if r.speakUntil(119, after, owed); after > 4*time.Second {
			t.Fatal("there is no short window")
		}
	}
	if first := slices.Min(offered()); first != b.news().ResumedFrom() {
		t.Errorf("the window starts at %d, and pictures were offered from %d", b.news().ResumedFrom(), first)
	}
	r.speakUntil(122, 0, owed)
	if b.news().tracks[picturesTrack].LacksOutcome(103, 120) {
		t.Errorf("the rest is still undecided; it has offered %v", offered())
	}
}
