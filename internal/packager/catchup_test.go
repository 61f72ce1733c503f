package packager

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// historian is the stores of a channel that has had no gap since its first slot.
type historian struct {
	*rig
	top      timeline.Slot
	waypoint timeline.Slot // 0 if no archive has reported
	wants    []*wire.Want
}

func (h *historian) Send(_ string, envelope []byte) {
	_, items, _ := wire.Open(envelope)
	for _, item := range items {
		if want, ok := item.Message.(*wire.Want); ok {
			h.wants = append(h.wants, want)
		}
	}
}

var unbroken = outcome.Row{Tracks: []outcome.Choice{{Value: outcome.Of([]byte("x"))}}}

// answer has the stores answer at once, while the packager's clock stands still. It counts the rows sent.
func (h *historian) answer(want *wire.Want) (rows int) {
	body := h.body(&wire.Init{Bytes: []byte("moov")})
	if h.waypoint != 0 {
		body = append(body, h.body(&wire.Waypoint{Bookmark: outcome.Bookmark{Below: h.waypoint, PeriodStart: h.cfg.First, Setup: unbroken.Setup()}})...)
	}
	for n := want.From; n < min(want.To, h.top) && rows < wire.MaxRows; n, rows = n+1, rows+1 {
		body = append(body, h.body(&wire.Row{Row: outcome.Row{From: n, To: n + 1, Tracks: unbroken.Tracks}})...)
	}
	h.hear("a", body)
	return rows
}

func TestAfterAStartTheLiveMPDWaitsForNoTimerAndNoOldHistory(t *testing.T) {
	const top = 5000
	for waypoint, mostRows := range map[timeline.Slot]int{top - 100: 100 + wire.MaxRows, 0: top + wire.MaxRows} {
		h := &historian{rig: newRig(nil), top: top, waypoint: waypoint}
		h.env = h
		h.Ask("news", start)
		rows := h.answer(&wire.Want{From: top - 6, To: top})
		for len(h.wants) > 0 {
			want := h.wants[0]
			h.wants = h.wants[1:]
			rows += h.answer(want)
		}
		if v := h.view; !v.PeriodKnown || v.PeriodStart != h.cfg.First || rows > mostRows {
			t.Errorf("with a waypoint at %d: after %d rows the Period starts at %d, known: %v", waypoint, rows, v.PeriodStart, v.PeriodKnown)
		}
	}
}

func TestATrackIsUnfedOnlyIfEveryRowUpToTheEdgeSaysSo(t *testing.T) {
	r := newRig(nil)
	if r.hear("a", r.body(gaps(110, 120))); r.view.Edge != 119 || r.view.Unfed.Has(0) {
		t.Fatalf("with older rows unknown: %+v", r.view)
	}
	if r.hear("a", r.body(gaps(100, 110))); !r.view.Unfed.Has(0) {
		t.Fatalf("with only gaps: %+v", r.view)
	}
	r.hear("a", r.body(&wire.Init{Bytes: []byte("moov")}))
	if r.hear("a", r.body(&wire.Row{Row: outcome.Row{From: 120, To: 121, Tracks: unbroken.Tracks}})); r.view.Unfed.Has(0) {
		t.Fatalf("with media: %+v", r.view)
	}
}

func TestAFirstInitSegmentBelowTheLowWatermarkIsTakenFromTheArchives(t *testing.T) {
	r := newRig(nil)
	r.cfg.External = true
	if lacking := r.ArchivedFirstInits(); len(lacking) > 0 {
		t.Fatalf("before any media it lacks %v", lacking)
	}
	r.hear("a", r.body(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 110}}))
	r.hear("b", r.body(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 110}}))
	for cfg, names := range r.ArchivedFirstInits() {
		r.RestoreFirstInit(cfg, names[0], []byte("moov"))
	}
	if r.Flush(start); string(r.view.FirstInits[outcome.InitName{}]) != "moov" || len(r.ArchivedFirstInits()) > 0 {
		t.Fatalf("the view is %+v", r.view)
	}
}
