package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/policy"
)

// statusesSent counts the statuses and their acknowledgements in sent.
func (r *trio) statusesSent() (count int) {
	for _, item := range r.messagesSent() {
		switch item.Message.(type) {
		case *wire.Status, *wire.StatusHeard:
			count++
		}
	}
	return count
}

func (ch *channel) forgetStatuses() {
	ch.supply.Reset()
	for _, t := range ch.tracks {
		t.supply = ch.supply.Follow(t.Track)
	}
}

// encoderOf returns what a host knows of another's encoder.
func (h *host) encoderOf(other *host) wire.EncoderState {
	return h.news().supply.StatedBy(h.peers.Named(other.name)).Encoder
}

// The sites' copies differ, their inputs jitter by 20 ms, and they have subtitles.
func TestASteadyChannelSendsNoStatus(t *testing.T) {
	for name, f := range map[string]struct {
		from string
		fed  int
	}{"encoders that report": {"encoder", 3}, "outside encoders": {"", 3}, "one site has no input": {"encoder", 2}} {
		r := newTextTrio(t)
		for n := timeline.Slot(103); n < 160; n++ {
			if n == 130 {
				r.sent = nil
			}
			for r.now.Wall.Before(r.ch.Start(n + 1)) {
				r.run(StateEvery)
				jitter := (r.now.Mono / StateEvery * 7 % 21) * time.Millisecond
				for _, h := range r.hosts {
					pending := []Slots{{From: n, To: n + 2}}
					h.State(r.ch, ProgressReport{From: f.from, Now: r.now.Wall.Sub(r.ch.Epoch) - jitter, Pending: [][]Slots{pending, pending, pending}}, r.now)
				}
			}
			for i, h := range r.hosts[:f.fed] {
				for track := range r.ch.Tracks {
					_, err := h.Begin(Ref{Channel: r.ch, Track: track, Slot: n}, r.now)
					r.check(err)
					own := Copy{Value: outcome.Of([]byte{byte(n), byte(track), byte(i)}), At: Location{First: 1, File: 2, Offset: uint32(n)}}
					r.check(h.Complete(Ref{Channel: r.ch, Track: track, Slot: n}, own, initSegment, r.now))
				}
			}
		}
		r.expectSubtitles(name, 155)
		if got := r.statusesSent(); got > 0 || r.hosts[0].encoderOf(r.hosts[1]) != wire.EncoderOnTime {
			t.Errorf("%s: %d messages in a minute", name, got)
		}
	}
}

func TestAStatusThatIsLostIsSentAgain(t *testing.T) {
	r := newTextTrio(t)
	a, b := r.hosts[0], r.hosts[1]
	b.losing = true
	b.Refused(Ref{Channel: r.ch, Track: 0, Slot: 103}, r.now)
	r.speakUntil(102, 160*time.Millisecond, nil)
	b.losing = false
	if got := a.encoderOf(b); got != wire.EncoderOnTime {
		t.Fatalf("the change was not lost: b's encoder is in state %d", got)
	}
	if r.speakUntil(102, policy.StatusRepeat+400*time.Millisecond, nil); a.encoderOf(b) != wire.EncoderRefused {
		t.Errorf("b's encoder is in state %d", a.encoderOf(b))
	}
}

func TestAStoreThatRestartsIsSentStatusesAndItsOwnEarlierOneIsVoid(t *testing.T) {
	r := newTextTrio(t)
	a, b := r.hosts[0], r.hosts[1]
	b.mustOpen()
	if r.run(400 * time.Millisecond); b.encoderOf(a) != wire.EncoderOnTime || a.encoderOf(b) != wire.EncoderUnknown {
		t.Errorf("b has a's encoder in state %d, and a has b's in state %d", b.encoderOf(a), a.encoderOf(b))
	}
}

func TestAStoreThatHasLostAStatusAsksForIt(t *testing.T) {
	r := newTextTrio(t)
	a, b := r.hosts[0], r.hosts[1]
	a.news().forgetStatuses()
	if r.speakUntil(102, 300*time.Millisecond, nil); a.encoderOf(b) != wire.EncoderOnTime {
		t.Errorf("b's encoder is in state %d", a.encoderOf(b))
	}
}

func TestAStatusThatWasOvertakenIsIgnored(t *testing.T) {
	r := newTextTrio(t)
	a, b := r.hosts[0], r.hosts[1]
	a.news().supply.HearStatus(a.peers.Named(b.name), &wire.Status{Serial: a.news().supply.StatedBy(a.peers.Named(b.name)).Serial - 1, Encoder: wire.EncoderSilent})
	if got := a.encoderOf(b); got != wire.EncoderOnTime {
		t.Errorf("b's encoder is in state %d", got)
	}
}

func TestAStoreSaysWhatASlotWaitsForAndWhyItIsAGap(t *testing.T) {
	r := afterOneSlot(t)
	roomy := []wire.Fullness{wire.Roomy, wire.Roomy, wire.Roomy}
	why := func(h *host) string { return h.TimedSlots(r.ch, 101, 102)[0].Why }
	r.keepAtThirdEncoder(5*time.Second, roomy...)
	if a, c := why(r.hosts[0]), why(r.hosts[2]); a != gaprule.BeforeLastDeadline.String() || c != gaprule.OwnEncoder.String() {
		t.Errorf("a waits because %q, and c because %q", a, c)
	}
	if r.keepAtThirdEncoder(2*time.Second, roomy...); r.stateOf(101) != "gap" || why(r.hosts[0]) != gaprule.TimeWins.String() {
		t.Errorf("the slot is %s because %q", r.stateOf(101), why(r.hosts[0]))
	}
}
