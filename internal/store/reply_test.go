package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

func TestAReplyNamesWhatIsDecidedAndWhatOnlyThisSiteHas(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	for r.now.Wall.Before(r.ch.Start(102).Add(3500 * time.Millisecond)) {
		r.run(StateEvery)
		for _, h := range r.hosts {
			st := ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch)}
			if h == a {
				st.Pending = [][]Slots{{{From: 100, To: 104}}}
			}
			h.State(r.ch, st, r.now)
		}
	}
	reply, _ := a.Reply(r.ch)
	if !slices.Equal(reply.Done[0], []wire.Pending{{From: 100, To: 101}}) || !slices.Equal(reply.Urgent[0], []wire.Pending{{From: 101, To: 102}}) || len(reply.Later[0]) > 0 {
		t.Errorf("the reply is %+v; want slot 100 done with and 101 urgent", reply)
	}
	if reply, _ := r.hosts[1].Reply(r.ch); reply.Done != nil || reply.Later != nil || reply.Urgent != nil {
		t.Errorf("an encoder with no backlog is told %+v", reply)
	}
}

func TestAStarvedStoreAsksFirstForWhatAShortWindowNeeds(t *testing.T) {
	r := newTrio(t)
	r.ch.Tracks = append(r.ch.Tracks, config.Track{Name: "w", Kind: config.Video, Grid: r.ch.Tracks[0].Grid})
	for _, h := range r.hosts {
		h.saved = Saved{Batches: [][]byte{Format().Records}}
		h.mustOpen()
		h.putInits()
	}
	a := r.hosts[0]
	r.run(3 * time.Second)
	const edge = 120
	starved := r.ch.Start(edge + 1).Add(200 * time.Millisecond).Sub(r.now.Wall)
	r.now = timeline.Instant{Mono: r.now.Mono + starved, Wall: r.now.Wall.Add(starved)}
	for _, h := range r.hosts {
		h.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 110, To: edge}}, {{From: 110, To: edge + 1}}}}, r.now)
	}
	a.complete(r.ch, edge, 1)
	r.run(300 * time.Millisecond)
	reply, _ := a.Reply(r.ch)
	if want := []wire.Pending{{From: 115, To: edge + 1}}; !slices.Equal(reply.Urgent[0], want) || len(reply.Later[0]) > 0 {
		t.Errorf("the reply is %+v; want the lead's window %v to be urgent", reply, want)
	}
	leftOut, listed := []wire.Pending{{From: 110, To: 118}}, []wire.Pending{{From: 118, To: edge + 1}}
	if !slices.Equal(reply.Later[1], leftOut) || !slices.Equal(reply.Urgent[1], listed) {
		t.Errorf("the reply is %+v; want the other track's %v put off, and %v urgent", reply, leftOut, listed)
	}
}
