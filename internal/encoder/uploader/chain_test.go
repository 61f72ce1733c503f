package uploader

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// chainRig is one track with four parts to a segment, whose store has its init segment.
type chainRig struct {
	t        *testing.T
	uploader Uploader
	channel  *Channel
	uploads  []*Upload
	bodies   []string // of those, with a full stop at the end of a request
}

func newChainRig(t *testing.T, chains bool) *chainRig {
	r := &chainRig{t: t}
	r.uploader.Terms.Chains = chains
	r.uploader.Failed = func(*Upload, int, string) {}
	r.uploader.Send = func(p Part) {
		if p.From == 0 {
			r.uploads, r.bodies = append(r.uploads, p.Upload), append(r.bodies, "")
		}
		body := &r.bodies[slices.Index(r.uploads, p.Upload)]
		if *body += string(p.Append(nil)); p.Last {
			*body += "."
		}
	}
	cfg := &config.Channel{Segment: timeline.NewRatio(1, 2), Parts: 4, End: config.Forever, Tracks: make([]config.Track, 1)}
	r.channel = r.uploader.Open(cfg)
	r.channel.Route(cfg, config.Tenures{{Store: "store", To: config.Forever}})
	r.channel.Track(0).SetInit([]byte("init"))
	r.at(0)
	r.uploader.Answered(r.uploads[0], http.StatusOK, "", 0)
	r.uploads, r.bodies = nil, nil
	return r
}

func (r *chainRig) at(n timeline.Slot) {
	now := time.Duration(n) * time.Second / 2
	r.channel.SetTime(now, true)
	r.uploader.Tick(now)
}

// make hands over each part in two halves, and leaves the last one in the given state.
func (r *chainRig) make(from, to timeline.Slot, last State) {
	for n := from; n < to; n++ {
		r.at(n)
		body, state := Chunks{fmt.Append(nil, n), []byte("-")}, Complete
		if n == to-1 {
			state = last
		}
		r.channel.Track(0).Put(n, Segment{Body: body[:1]}, 0)
		r.channel.Track(0).Put(n, Segment{State: state, Body: body}, 0)
	}
}

func (r *chainRig) expect(bodies ...string) {
	r.t.Helper()
	if !slices.Equal(r.bodies, bodies) {
		r.t.Errorf("the requests are %q, want %q", r.bodies, bodies)
	}
}

func TestASegmentsPartsShareARequestAndGoAtOnce(t *testing.T) {
	r := newChainRig(t, true)
	r.make(0, 5, Complete)
	r.expect("0-1-2-3-.", "4-.") // a track has one chain at a time
	if pending := r.channel.Track(0).pending(); pending[0].From != 0 {
		t.Errorf("before the answer it owes %v", pending)
	}
	r.uploader.Answered(r.uploads[0], http.StatusOK, "", 0)
	if pending := r.channel.Track(0).pending(); pending[0].From != 4 {
		t.Errorf("after the answer it owes %v", pending)
	}
	r.make(5, 7, Complete)
	r.expect("0-1-2-3-.", "4-.", "5-6-")
}

func TestPartsMayGoApart(t *testing.T) {
	r := newChainRig(t, false)
	r.make(0, 2, Complete)
	r.expect("0-.", "1-.")
}

func TestAChainEndsWithAShortPartOrWithItsInput(t *testing.T) {
	r := newChainRig(t, true)
	r.make(0, 2, Short)
	r.uploader.Answered(r.uploads[0], http.StatusOK, "", 0)
	r.make(2, 3, Complete)
	r.expect("0-1-.", "2-")
	r.at(2 + chainPatience + 1)
	r.expect("0-1-.", "2-.")
}

func TestAChainEndsWhenTheInitSegmentChanges(t *testing.T) {
	r := newChainRig(t, true)
	r.make(0, 2, Complete)
	r.channel.Track(0).SetInit([]byte("other"))
	r.make(2, 3, Complete)
	r.expect("0-1-.", "other.")
}

func TestEveryPartOfAFailedChainGoesAgain(t *testing.T) {
	r := newChainRig(t, true)
	r.make(0, 4, Complete)
	r.at(4)
	r.uploader.Answered(r.uploads[0], http.StatusServiceUnavailable, "", 0)
	for i := 1; i < len(r.uploads); i++ {
		r.uploader.Answered(r.uploads[i], http.StatusOK, "", 0)
	}
	r.expect("0-1-2-3-.", "3-.", "2-.", "1-.", "0-.")
}

func TestAStoreEarnsItsChainsByAnsweringInTime(t *testing.T) {
	r := newChainRig(t, true)
	track, store := r.channel.Track(0), r.uploader.stores[0]
	round := func(status int) (begun int) {
		for track.beginChain(store) {
			begun++
		}
		for range begun {
			store.chains.ended(status)
		}
		return begun
	}
	got := []int{round(http.StatusOK), round(http.StatusOK), round(Overloaded), round(NoAnswer), round(http.StatusOK)}
	if want := []int{firstChains, 2 * firstChains, 4 * firstChains, 4 * firstChains, firstChains}; !slices.Equal(got, want) {
		t.Errorf("the rounds had %v chains, want %v", got, want)
	}
}

func TestAFullStoreIsSentTheOldestSlotsFirst(t *testing.T) {
	r := newChainRig(t, true)
	r.make(0, 4, Complete)
	r.at(4)
	r.uploader.Answered(r.uploads[0], http.StatusInsufficientStorage, "", 0)
	r.uploader.Answered(r.uploads[1], http.StatusInsufficientStorage, "", 0)
	r.at(5)
	r.expect("0-1-2-3-.", "0-.", "0-.")
}

func TestASlotThatAFullStoreAsksForWaitsForNoBackOff(t *testing.T) {
	r := newChainRig(t, false)
	r.make(0, 2, Complete)
	r.at(4)
	for i := 0; i < len(r.uploads); i++ { // the first refusal is followed by a retry at once
		r.uploader.Answered(r.uploads[i], http.StatusInsufficientStorage, "", 2*time.Second)
	}
	r.uploads, r.bodies = nil, nil
	r.at(4)
	r.expect()
	r.uploader.Replied("store", []wire.Reply{{Channel: r.channel.topic.ID, Urgent: [][]wire.Pending{{{From: 1, To: 2}}}}})
	r.at(4)
	r.expect("1-.")
}
