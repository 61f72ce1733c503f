package store

import (
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/slots"
)

// term is a store's time as its site's voter, as version 1 admitted it.
type term struct {
	store    string
	from, to timeline.Slot
}

func always(store string) []term { return []term{{store, slots.BeforeAll, config.Forever}} }

func replaced(store string, at timeline.Slot) []term {
	return []term{{store, slots.BeforeAll, at}, {store + "2", at, config.Forever}}
}

func writeSpans[T any](c *codec.Coder, m span.Map[T], value func(*codec.Coder, *T)) {
	codec.Slice(c, &m, commit.MaxList, func(c *codec.Coder, s *span.Span[T]) {
		fields.Range(c, &s.From, &s.To)
		value(c, &s.Val)
	})
}

// upgrade opens the host on the record that version 1 kept of the channel under those terms.
func (h *host) upgrade(sites ...[]term) {
	var grants span.Map[timeline.Slot]
	var fences [outcome.Sites]span.Map[uint64]
	for site, terms := range sites {
		for _, own := range terms {
			if own.store != h.name {
				continue
			}
			grants.Set(own.from, own.to, own.from)
			for other := range sites {
				for _, t := range sites[other] {
					if from, to := max(t.from, own.from), min(t.to, own.to); other != site && from < to {
						fences[other].Set(from, to, config.NameID(t.store))
					}
				}
			}
		}
	}
	id, fingerprint, lowWatermark := h.ch.ID(), h.ch.Fingerprint(), outcome.Outset(h.ch.First)
	c := &codec.Coder{Buf: append(Format().Records, channelRecord), Version: 1}
	codec.Fixed(c, &id)
	codec.Fixed(c, &fingerprint)
	codec.Bytes(c, new(string))
	codec.Int(c, new(time.Duration))
	fields.Bookmark(c, &lowWatermark)
	codec.Slice(c, new([]outcome.Bookmark), commit.MaxList, fields.Bookmark)
	writeSpans(c, grants, codec.Int)
	for site := range fences {
		writeSpans(c, fences[site], codec.Fixed)
	}
	h.saved = Saved{Batches: [][]byte{c.Buf}}
	h.mustOpen()
}

// replaceTwo plans a2 and b2 in place of a and b, and returns them, not running.
func (r *trio) replaceTwo(first, second timeline.Slot) []*host {
	return r.replan(func(c *config.Cluster) {
		for site, at := range []timeline.Slot{first, second} {
			c.Sites[site].Stores[0].Until, c.Sites[site].Stores[1].From = r.ch.Start(at), r.ch.Start(at)
		}
	}, "a2", "b2")
}

func (r *trio) runTo(n timeline.Slot) { r.run(r.ch.Start(n).Sub(r.now.Wall)) }

func TestStoresThatVersionOneReplacedAreNoPairAfterAnUpgrade(t *testing.T) {
	r := newTrio(t)
	r.hosts = append(r.hosts, r.replaceTwo(104, 108)...)
	for _, old := range []string{"a", "b"} {
		r.cutLinks([2]string{old, "a2"}, [2]string{old, "b2"}, [2]string{old, "c"})
	}
	for _, h := range r.hosts {
		h.upgrade(replaced("a", 104), replaced("b", 108), always("c"))
	}
	for n := timeline.Slot(100); n < 110; n++ {
		r.runTo(n)
		r.expectOneSetOfVoters(n + 2)
	}
}

func TestUpgradedStoresVoteWhereVersionOneAdmittedThem(t *testing.T) {
	r := newTrio(t)
	r.hosts = append(r.hosts, r.replaceTwo(104, 108)...)
	for _, h := range r.hosts {
		h.upgrade(replaced("a", 104), replaced("b", 108), always("c"))
	}
	r.runTo(112)
	r.expectVoters(103, "a", "b", "c")
	r.expectVoters(104, "a2", "b", "c")
	r.expectVoters(108, "a2", "b2", "c")
}

func TestMovesThatWereOnlyPlannedAtAnUpgradeAreDecidedByTheVoterSet(t *testing.T) {
	r := newTrio(t)
	late := r.replaceTwo(110, 120)
	for _, h := range r.hosts {
		h.upgrade(always("a"), always("b"), always("c"))
	}
	r.runTo(102)
	r.join(late...)
	r.runTo(125)
	r.expectVoters(125, "a2", "b2", "c")
}

// c is down while the others are upgraded, and comes back to a file with moves that version 1 never saw.
func TestAStoreThatIsUpgradedLateDoesNotUnseatItsPeers(t *testing.T) {
	r := newTrio(t)
	for _, h := range r.hosts {
		h.upgrade(always("a"), always("b"), always("c"))
	}
	c := r.hosts[2]
	r.hosts = r.hosts[:2]
	r.join(r.replaceTwo(106, 120)...)
	r.runTo(110)
	r.hosts = append(r.hosts, c)
	c.upgrade(always("a"), always("b"), always("c"))
	r.runTo(125)
	r.expectVoters(125, "a2", "b2", "c")
}

// Version 1 moved a channel even after its end, so the old stores' grants stop there.
func TestAChannelThatEndedBeforeItsStoresChangedEndsAfterAnUpgrade(t *testing.T) {
	r := newTrio(t)
	r.ch.End = 102
	r.replaceTwo(104, 108)
	for _, h := range r.hosts {
		h.upgrade(replaced("a", 104), replaced("b", 108), always("c"))
	}
	r.runTo(110)
	for _, h := range r.hosts {
		if ch := h.channels[r.ch.ID()]; ch.voters.End() != 102 || ch.voters.NeedsRecovery() {
			t.Errorf("%s has the end at %d, and needs recovery: %t", h.name, ch.voters.End(), ch.voters.NeedsRecovery())
		}
	}
}

func TestAStoreThatForgetsLosesTheGrantsOfAChannelThatItsFileLacks(t *testing.T) {
	r := newTrio(t)
	a, full, without := r.hosts[0], r.cluster, *r.cluster
	without.Channels = nil
	r.cluster = &without
	a.upgrade(always("a"), always("b"), always("c"))
	a.forget(a.history.Now, "its disk is old")
	r.run(5 * time.Second)
	a.Reconfigure(full, r.now)
	if a.channels[r.ch.ID()].MembershipAt(100).Member {
		t.Error("it has the seat of the life whose votes it lost")
	}
}

// a2 never ran, so b2 had only c's admission.
func TestAMoveThatWaitedForAnotherAtAnUpgradeIsDecidedByTheVoterSet(t *testing.T) {
	r := newTrio(t)
	late := r.replaceTwo(104, 108)
	r.hosts[0].upgrade(replaced("a", 104), always("b"), always("c"))
	r.hosts[1].upgrade(always("a"), replaced("b", 108), always("c"))
	r.hosts[2].upgrade(always("a"), replaced("b", 108), always("c"))
	r.runTo(110)
	r.join(late...)
	r.runTo(125)
	r.expectVoters(125, "a2", "b2", "c")
}

func TestStoresThatVersionOneReplacedAtOnceAreNoPairAfterAnUpgrade(t *testing.T) {
	r := newTrio(t)
	r.replaceTwo(104, 104)
	r.hosts = r.hosts[:2]
	for _, h := range r.hosts {
		h.upgrade(replaced("a", 104), replaced("b", 104), always("c"))
	}
	r.runTo(106)
	r.expectVoters(104)
}

// Version 1 let no store in when two were replaced before a channel's start: each waited for the other's admission.
func TestAChannelThatVersionOneCouldNotMembershipStartsAfterAnUpgrade(t *testing.T) {
	for _, upgradeAt := range []timeline.Slot{102, 112} {
		r := newTrio(t)
		r.ch.First = 110
		old, fresh := r.hosts, r.replaceTwo(104, 108)
		r.hosts = nil
		r.runTo(upgradeAt)
		r.hosts = append(old, fresh...)
		for _, h := range r.hosts {
			h.upgrade(nil, nil, always("c"))
		}
		for n := upgradeAt + 1; n < 116; n++ {
			r.runTo(n)
			r.expectOneSetOfVoters(max(n, 110))
		}
		r.expectVoters(116, "a2", "b2", "c")
	}
}
