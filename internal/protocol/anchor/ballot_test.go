package anchor

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
)

// Every site keeps asking for an anchor of its own, while messages are lost and reordered, and voters restart from their disks.
func TestNoDecisionIsMadeTwice(t *testing.T) {
	grid, err := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	if err != nil {
		t.Fatal(err)
	}
	ch := &config.Channel{Segment: grid.Segment, Tracks: []config.Track{{Kind: config.Video, Grid: grid}}, Feed: &config.Feed{FindOffset: true}}
	type letter struct {
		from outcome.Site
		*Message
	}
	for seed := range uint64(20) {
		var voters [outcome.Sites]Voter
		var disks [outcome.Sites][]byte
		var saved [outcome.Sites]paxos.Record
		var inboxes [outcome.Sites][]letter
		dice, decided := rand.New(rand.NewPCG(seed, 0)), map[uint64]Version{}
		for now := time.Hour; now < time.Hour+5*time.Minute; now += 40 * time.Millisecond {
			me := outcome.Site(dice.IntN(outcome.Sites))
			v, s := &voters[me], &Scene{Now: now, Host: now, Channel: ch, Me: me, Live: 7 &^ (1 << me), Member: true, MayVote: true}
			if disks[me] != nil && dice.IntN(100) == 0 {
				*v = Voter{}
				v.Code(codec.Reader(disks[me]))
			}
			jumps := now / (3 * time.Second)
			stamp := timeline.PTSOf(now + jumps*time.Minute)
			v.Observe(&Report{{TimeBase: uint64(jumps), First: stamp, Now: stamp}}, s)
			for len(inboxes[me]) > 0 && dice.IntN(3) > 0 {
				i := dice.IntN(len(inboxes[me]))
				if dice.IntN(4) == 0 {
					v.Hear(inboxes[me][i].from, inboxes[me][i].Message, s)
				}
				inboxes[me] = slices.Delete(inboxes[me], i, i+1)
			}
			do := v.Step(s)
			if do.Save {
				var c codec.Coder
				v.Code(&c)
				disks[me], saved[me] = c.Buf, v.record
			}
			for to, m := range do.Tell {
				if m != nil && m.Record != saved[me] {
					t.Fatalf("seed %d: a voter says %+v, and has saved %+v", seed, m.Record, saved[me])
				}
				if m != nil {
					inboxes[to] = append(inboxes[to], letter{me, m})
				}
			}
			before, known := decided[v.version.Number]
			if known && before != v.version {
				t.Fatalf("seed %d: there are both %v and %v", seed, before, v.version)
			}
			decided[v.version.Number] = v.version
		}
		if len(decided) < 20 {
			t.Errorf("seed %d made only %d decisions", seed, len(decided))
		}
	}
}
