package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// withRecording returns a trio that has decided slots 100 to 105 of two channels, which share a ledger file. No archive has reported.
func withRecording(t *testing.T) *trio {
	r := newTrio(t)
	first := r.ch
	r.ch = r.create("match", 100)
	r.follow(r.hosts...)
	for _, h := range r.hosts {
		h.putInits()
	}
	r.play(100, 106)
	for _, h := range r.hosts {
		h.complete(first, 105, 1)
	}
	r.run(time.Second)
	r.restartAllAfter(time.Second)
	r.run(5 * time.Second)
	return r
}

func (h *host) copiesOf(cfg *config.Channel) (count int) {
	h.book.EachCopy(func(p slots.Place, _ Copy) {
		if p.Track.Channel.ID == cfg.ID() {
			count++
		}
	})
	return count
}

func TestAChannelThatLeavesTheShareCostsAStoreNothing(t *testing.T) {
	r := withRecording(t)
	a := r.hosts[0]
	r.remove("match")
	r.remove("news")
	r.follow(r.hosts...)
	r.run(2 * policy.ReleaseEvery)
	inUse, _ := a.book.Media.InUse(Room{Files: map[uint32]int64{}})
	if len(a.channels)+len(a.channelList)+len(a.book.Channels())+len(inUse) > 0 || len(a.saved.Ledgers) > 1 {
		t.Errorf("it keeps %d channels, %d ledgers and the media %v", len(a.channelList), len(a.saved.Ledgers), inUse)
	}
	if size := len(a.saved.Batches[0]); size > 200 {
		t.Errorf("its snapshot has %d bytes", size)
	}
}

func TestAStoreKeepsAChannelUnlessTheLogVouchesForItsCopies(t *testing.T) {
	for name, leave := range map[string]func(*trio){
		"the share may be out of date": func(r *trio) {
			r.remove("match")
			r.hosts[0].Reconfigure(r.cluster, r.now)
		},
		"the share is older": func(r *trio) {
			r.commit(func(c *config.Cluster) { c.Channels, c.Edition = c.Channels[:1], 0 })
			r.follow(r.hosts...)
		},
		"a recovery of the log has lost the channel": func(r *trio) {
			r.commit(func(c *config.Cluster) { c.Channels, c.Edition = c.Channels[:1], config.EditionsPerGeneration })
			r.follow(r.hosts...)
		},
		"the archive has reported a hole": func(r *trio) {
			report := archivedTo(106, 1)
			report.Verified = span.Range[timeline.Slot](0, 103)
			r.hosts[0].news().hearPackager(r.hosts[0].peers.Named("p"), report)
			r.remove("match")
			r.follow(r.hosts...)
		},
		"it voted in place of a store that never came": func(r *trio) {
			r.planMoves(1, r.ch.Start(112))
			r.follow(r.hosts...)
			r.play(110, 115)
			r.remove("match")
			r.follow(r.hosts...)
		},
	} {
		r := withRecording(t)
		a := r.hosts[0]
		leave(r)
		had, current := a.copiesOf(r.ch), a.current
		r.run(2 * policy.ReleaseEvery)
		a.mustOpen()
		a.SetCurrent(current)
		r.run(2 * policy.ReleaseEvery)
		if has := a.copiesOf(r.ch); has < 6 || has != had {
			t.Errorf("%s: it has %d of %d copies", name, has, had)
		}
	}
}

// The channel has moved away, and later moves back. Its first voters must not begin it again.
func TestADroppedChannelComesBackWithNoCopyAndNoMembership(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := withRecording(t)
		r.remove("match")
		r.follow(r.hosts...)
		if r.run(2 * policy.ReleaseEvery); restarts {
			r.restartAllAfter(time.Second)
		}
		r.commit(func(c *config.Cluster) { c.Channels = append(c.Channels, r.ch) })
		r.follow(r.hosts...)
		r.run(5 * time.Second)
		r.restartAllAfter(time.Second)
		r.run(20 * time.Second)
		for _, h := range r.hosts {
			if ch := h.channels[r.ch.ID()]; h.copiesOf(r.ch) > 0 || ch.voters.IsBound() || h.votesOn(r.ch) {
				t.Errorf("restarts: %t; %s has %d copies, is bound: %t, and votes: %t", restarts, h.name, h.copiesOf(r.ch), ch.voters.IsBound(), h.votesOn(r.ch))
			}
		}
	}
}

// A channel that is put back is archived, and so is in no share.
func TestStoresNeedNoRecoveryForAnArchivedChannelAfterEveryDiskWasReplaced(t *testing.T) {
	r := withRecording(t)
	r.remove("match")
	for _, h := range r.hosts {
		h.loseDisk()
		r.follow(r.hosts...)
		r.run(10 * time.Second)
	}
	if slices.ContainsFunc(r.hosts, func(h *host) bool { return h.Status(r.now).LostState || h.channels[r.ch.ID()] != nil }) {
		t.Error("a store waits for a recovery, or knows of the channel")
	}
}

func TestAFetchMayEndAfterItsChannelWasDropped(t *testing.T) {
	r := withRecording(t)
	a, b := r.hosts[0], r.hosts[1]
	b.stalled, b.fetched = true, nil
	r.supply(110, 111, 1, a)
	r.run(5 * time.Second)
	r.remove("match")
	r.follow(r.hosts...)
	r.run(2 * policy.ReleaseEvery)
	if len(b.fetched) == 0 || b.channels[r.ch.ID()] != nil {
		t.Fatalf("b has %d fetches under way, or keeps the channel", len(b.fetched))
	}
	b.Fetched(b.fetched[0], Location{First: 3, File: 3}, r.now)
	if b.uses(3) {
		t.Error("it keeps the bytes")
	}
}

func TestALostChannelKeepsItsVotersThoughNoCopyNeedsKeeping(t *testing.T) {
	r := newTrio(t)
	r.ch = r.create("match", 100)
	r.follow(r.hosts...)
	r.run(time.Minute) // it has only gaps
	r.commit(func(c *config.Cluster) { c.Channels, c.Edition = c.Channels[:1], config.EditionsPerGeneration })
	r.follow(r.hosts...)
	r.run(2 * policy.ReleaseEvery)
	r.commit(func(c *config.Cluster) { c.Channels = append(c.Channels, r.ch) })
	r.follow(r.hosts...)
	for _, h := range r.hosts {
		if !h.channels[r.ch.ID()].voters.OnLastSet() {
			t.Errorf("%s has lost its membership", h.name)
		}
	}
}

// A peer is sent no more records until it has read the last, so a channel can wait in its line for any time.
func TestAChannelIsDroppedWhileItsRecordsWaitForAPeer(t *testing.T) {
	r := withRecording(t)
	a, b := r.hosts[0], r.hosts[1]
	r.hosts[2].losing = true
	r.deliver(r.ch.SlotAt(r.now.Wall), "")
	r.run(time.Second)
	a.losing = true
	r.run(2 * time.Second)
	r.remove("match")
	r.follow(r.hosts...)
	r.run(2 * policy.ReleaseEvery)
	for _, h := range r.hosts {
		if h.channels[r.ch.ID()] != nil {
			t.Fatalf("%s has not dropped the channel", h.name)
		}
	}
	a.losing = false
	r.run(5 * time.Second)
	if !a.peers.Named(b.name).Live() {
		t.Error("the store does not hear its peer again")
	}
}
