package packager

import (
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

// keeper is a store that has the rows from its low watermark to its top. One with no top is silent.
type keeper struct{ lowWatermark, top timeline.Slot }

// lowWatermarkRig is a packager that has just started, and whose stores answer its Wants.
type lowWatermarkRig struct {
	*rig
	stores map[string]keeper
	clock  timeline.Instant
	asked  []askedOf

	raisedTo timeline.Slot // every store has taken this low watermark, and keeps what it had below it
}

type askedOf struct {
	store string
	*wire.Want
}

// newLowWatermarkRig has the packager hear store a first.
func newLowWatermarkRig(a, b, c keeper) *lowWatermarkRig {
	r := &lowWatermarkRig{rig: newRig(nil), stores: map[string]keeper{"a": a, "b": b, "c": c}, clock: start}
	r.env = r
	r.Tick(start)
	r.reply("a", &wire.Want{From: a.lowWatermark, To: a.top})
	return r
}

func (r *lowWatermarkRig) Send(to string, envelope []byte) {
	_, items, _ := wire.Open(envelope)
	for _, item := range items {
		if want, ok := item.Message.(*wire.Want); ok {
			r.asked = append(r.asked, askedOf{to, want})
		}
	}
}

// reply is a heartbeat if want is nil.
func (r *lowWatermarkRig) reply(store string, want *wire.Want) {
	k := r.stores[store]
	if k.top == 0 {
		return
	}
	var body []byte
	if want != nil {
		body = r.body(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: max(k.lowWatermark, r.raisedTo), PeriodStart: 100}, Kept: span.Range(k.lowWatermark, r.raisedTo)})
		if from, to := max(want.From, k.lowWatermark), min(want.To, k.top); from < to {
			body = append(body, r.body(gaps(from, to))...)
		}
	}
	_ = r.Receive(store, wire.Seal(wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: r.clock.Mono}, body), r.clock)
}

func (r *lowWatermarkRig) run(d time.Duration) {
	for end := r.clock.Mono + d; r.clock.Mono < end; {
		r.clock.Mono += TickEvery
		r.Tick(r.clock)
		asked := r.asked
		r.asked = nil
		for _, store := range []string{"a", "b", "c"} {
			r.reply(store, nil)
		}
		for _, q := range asked {
			r.reply(q.store, q.Want)
		}
	}
}

func TestALowWatermarkIsTheSecondHighestSites(t *testing.T) {
	freed, keeps, stale, silent := keeper{140, 200}, keeper{100, 200}, keeper{100, 120}, keeper{}
	for _, c := range []struct {
		name         string
		b, c         keeper
		within       time.Duration
		lowWatermark timeline.Slot
	}{
		{"two keep more", keeps, keeps, time.Second, 100},
		{"one keeps more and one is down", silent, keeps, time.Second, 100},
		{"all differ", keeps, keeper{120, 200}, time.Second, 120},
		{"one is down", silent, freed, TickEvery, 140},
		{"one is stale", stale, freed, TickEvery, 140},
		{"two are down", silent, silent, 4 * time.Second, 140},
		{"one is stale and one is down", stale, silent, 5 * time.Second, 140},
	} {
		r := newLowWatermarkRig(freed, c.b, c.c)
		for _, d := range []time.Duration{c.within, 5 * time.Minute} {
			r.run(d)
			if _, whole := r.Rows(r.cfg, c.lowWatermark, 200); r.LowWatermark(r.cfg) != c.lowWatermark || !whole {
				t.Errorf("%s: after %v the floor is %d, and it has the rows from %d: %t", c.name, d, r.LowWatermark(r.cfg), c.lowWatermark, whole)
			}
		}
	}
}

func TestALoneLowWatermarkOutlastsAPauseAndAShortSilenceOfTheOthers(t *testing.T) {
	keeps := keeper{100, 200}
	r := newLowWatermarkRig(keeper{140, 200}, keeps, keeps)
	r.clock.Mono += time.Hour
	r.run(time.Second)
	r.stores["b"], r.stores["c"] = keeper{}, keeper{}
	if r.run(30 * time.Second); r.LowWatermark(r.cfg) != 100 {
		t.Fatalf("the floor is %d", r.LowWatermark(r.cfg))
	}
	if r.run(time.Minute); r.LowWatermark(r.cfg) != 140 {
		t.Fatalf("with one site left, the floor stays at %d", r.LowWatermark(r.cfg))
	}
}

func TestALiveWindowsPeriodNeedsNoSecondLowWatermark(t *testing.T) {
	r := newRig(nil)
	body := append(r.body(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 140, PeriodStart: 110}}), r.body(&wire.Init{Bytes: []byte("moov")})...)
	for n := timeline.Slot(140); n < 150; n++ {
		body = append(body, r.body(&wire.Row{Row: outcome.Row{From: n, To: n + 1, Tracks: unbroken.Tracks}})...)
	}
	if r.hear("a", body); !r.view.PeriodKnown || r.view.PeriodStart != 110 {
		t.Fatalf("the view is %+v", r.view)
	}
}

func TestWhatOneStoreAloneKeepsIsRead(t *testing.T) {
	for _, tookTheirs := range []bool{false, true} {
		r := newLowWatermarkRig(keeper{140, 200}, keeper{140, 200}, keeper{100, 200})
		if tookTheirs {
			r.raisedTo = 140
		}
		r.run(time.Minute)
		_, ok := r.Rows(r.cfg, 100, 200)
		_, known := r.Choice(r.cfg, 0, 100)
		if !ok || !known || !r.Stored(r.cfg).Has(100) || r.KnownFrom(r.cfg, 150) != 100 || r.LowWatermark(r.cfg) != 140 {
			t.Errorf("slots that c keeps are left to the archives; the stores have %v", r.Stored(r.cfg))
		}
		r.ArchivedIn(r.cfg, wire.Archived{Archive: 1, Verified: []int64{100, 140}})
		r.run(2 * time.Second)
		if r.KnownFrom(r.cfg, 150) != 140 {
			t.Error("their rows stay once they are archived")
		}
	}
}
