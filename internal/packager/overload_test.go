package packager

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

func TestReadsMakeWayOnlyIfNoOtherStoreHasTime(t *testing.T) {
	well, busy := &wire.Header{}, &wire.Header{BacklogTime: time.Second}
	filling := &wire.Header{BacklogTime: time.Second, Fullness: wire.FetchesOnly}
	for name, c := range map[string]struct {
		headers       [outcome.Sites]*wire.Header // nil for a silent store; a and b have voted
		waits, yields bool
	}{
		"all are well":               {headers: [...]*wire.Header{well, well, well}},
		"one is busy":                {headers: [...]*wire.Header{busy, well, well}},
		"both holders are":           {[...]*wire.Header{busy, busy, well}, true, true},
		"one is, and another silent": {[...]*wire.Header{busy, nil, well}, true, true},
		"a disk is filling too":      {[...]*wire.Header{busy, busy, filling}, true, false},
		"all are silent":             {},
	} {
		r, stores := newRig(nil), []string{"a", "b", "c"}
		for i, h := range c.headers {
			if h != nil {
				h.Mine, h.Echo = witness.Stamp{Boot: 1, Position: 9}, start.Mono
				_ = r.Receive(stores[i], wire.Seal(*h, nil), start)
			}
		}
		waits, yields := r.HoldersOverloaded(stores, outcome.Choice{Holders: 0b011}), r.ArchiveMustYield(r.cfg)
		if waits != c.waits || yields != c.yields {
			t.Errorf("%s: reads wait their turn: %t; the archive yields: %t", name, waits, yields)
		}
	}
}

func TestTheArchiveMakesWayUntilWellAfterABacklog(t *testing.T) {
	r, now := newRig(nil), start
	yieldsAfter := func(d, backlog time.Duration) bool {
		now.Mono += d
		for _, store := range []string{"a", "b", "c"} {
			_ = r.Receive(store, wire.Seal(wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: now.Mono, BacklogTime: backlog}, nil), now)
		}
		return r.ArchiveMustYield(r.cfg)
	}
	during, inALull, after := yieldsAfter(0, time.Second), yieldsAfter(time.Second, 0), yieldsAfter(yieldsFor, 0)
	if !during || !inALull || after {
		t.Errorf("it yields during the backlog: %t; a second later: %t; long after: %t", during, inALull, after)
	}
}

func TestANewQuestionGoesAtOnceWhileManyWait(t *testing.T) {
	r, now := newRig(nil), start
	cluster := *r.cluster
	for i := range 2 * manyQuestions {
		ch := *r.cfg
		ch.Name = fmt.Sprint("more", i)
		cluster.Channels = append(cluster.Channels, &ch)
	}
	r.Packager = New(Options{Cluster: &cluster, Name: "p", Env: r, Boot: 7, Log: r.log}, now)
	for range 2 { // the second of each is too soon
		for _, ch := range cluster.Channels[1:] {
			r.Ask(ch.Name, now)
			r.Flush(now)
		}
	}
	r.Ask("news", now)
	r.Flush(now)
	atOnce := r.questions
	now.Mono += minQuestionGap
	r.Flush(now)
	if atOnce != 2*manyQuestions+1 || r.questions != 4*manyQuestions+1 {
		t.Errorf("it asked %d questions at once, and %d in all", atOnce, r.questions)
	}
}

func TestAStoreThatStandsAsideIsReadLast(t *testing.T) {
	for aside, want := range map[wire.Aside]string{{}: "a", {From: 1, Until: 2}: "b"} {
		r := newRig(nil)
		for store, h := range map[string]wire.Header{"a": {Behind: time.Second, Aside: aside}, "b": {}} {
			h.Mine, h.Echo = witness.Stamp{Boot: 1, Position: 9}, start.Mono
			_ = r.Receive(store, wire.Seal(h, nil), start)
		}
		r.Tick(start)
		if got := r.Holders(r.cfg, 100, outcome.Choice{Holders: 0b011}, start); got[0] != want {
			t.Errorf("with %+v, the order is %q", aside, got)
		}
	}
}

func TestQuestionsMakeWayForAStoreThatTheChannelCannotDoWithout(t *testing.T) {
	for reached, want := range map[string]bool{"abc": false, "ab": true} {
		r := newRig(nil)
		for _, store := range reached {
			h := wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: start.Mono}
			if store == 'a' {
				h.BacklogTime = time.Second
			}
			_ = r.Receive(string(store), wire.Seal(h, nil), start)
		}
		if got := r.channels[r.cfg.ID()].storesWithBacklog(); got != want {
			t.Errorf("with %q in reach, it asks less: %t", reached, got)
		}
	}
}
