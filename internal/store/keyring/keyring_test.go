package keyring

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots/slotstest"
)

type rig struct {
	*slotstest.Rig
	ch *Channel
}

func newRig(t *testing.T) rig {
	r := slotstest.New(t)
	r.Cfg.Protect = config.Protection{Keys: config.BuiltInKeys, Rotate: 6 * time.Second}
	ch := New(r.Channel, &Host{WrappingID: 1})
	ch.Hear(r.B, &wire.Keys{WrappingID: 1})
	return rig{r, ch}
}

// run passes each request that comes up in so much time to answer.
func (r rig) run(d time.Duration, answer func(from timeline.Slot)) {
	for range d / policy.Chores {
		r.Run(policy.Chores)
		r.ch.Tend()
		for _, request := range r.ch.host.TakeRequests() {
			answer(request.From)
		}
	}
}

func setOf(from timeline.Slot, key byte) *presentation.KeySet {
	return &presentation.KeySet{From: from, WrappingID: 1, Keys: []presentation.Key{{Class: presentation.SD, Wrapped: []byte{key}}}}
}

func TestFewSetsAreKeptHoweverLongAChannelRotates(t *testing.T) {
	for decides, most := range map[bool]int{true: maxPeriods, false: maxSets + 1} {
		r := newRig(t)
		r.run(10*time.Minute, func(from timeline.Slot) {
			r.ch.Fetched(from, setOf(from, 1), nil)
			if decides && r.FirstUnknown() < r.Slot() {
				r.Track.Enter(r.FirstUnknown(), r.Slot(), outcome.Choice{}, false)
			}
		})
		if len(r.ch.sets) > most || r.ch.Status() != (Status{}) || r.ch.At(slotstest.First) == nil {
			t.Errorf("it has %d sets, and says %+v", len(r.ch.sets), r.ch.Status())
		}
	}
}

func TestADeadServerIsAskedSeldom(t *testing.T) {
	r, requests := newRig(t), 0
	r.ch.Take(setOf(slotstest.First, 1), true)
	r.run(2*time.Minute, func(from timeline.Slot) {
		requests++
		r.ch.Fetched(from, nil, errors.New("down"))
	})
	if requests > 25 || r.ch.Status() != (Status{Extended: true, Failure: "down"}) {
		t.Errorf("it made %d requests, and says %+v", requests, r.ch.Status())
	}
}

func TestANewKeyUnderAnIDInUseIsRefused(t *testing.T) {
	r := newRig(t)
	r.ch.Take(setOf(slotstest.First, 1), true)
	r.run(20*time.Second, func(from timeline.Slot) { r.ch.Fetched(from, setOf(from, 2), nil) })
	if len(r.ch.sets) != 1 || !strings.Contains(r.ch.Status().Failure, "another period") {
		t.Errorf("it has %d sets, and says %+v", len(r.ch.sets), r.ch.Status())
	}
}

func TestTwoStoresDoNotBringTwoKeysUnderOneIDTogether(t *testing.T) {
	early, late := setOf(slotstest.First, 1), setOf(slotstest.First+3, 2)
	for _, order := range [][]*presentation.KeySet{{early, late}, {late, early}} {
		r := newRig(t)
		r.ch.Fetched(order[0].From, order[0], nil)
		r.ch.Hear(r.B, &wire.Keys{WrappingID: 1, Set: order[1].Encode()})
		if r.ch.At(late.From).Digest() != early.Digest() {
			t.Errorf("having fetched the set from %d, it changes the key under one id", order[0].From)
		}
	}
}

func TestStoresThatAreGivenTwoKeysUnderOneIDSettleOnOneAndSaySo(t *testing.T) {
	var kept [2]*presentation.KeySet
	for key := range byte(2) {
		r := newRig(t)
		r.ch.Fetched(slotstest.First, setOf(slotstest.First, key), nil)
		before := r.ch.Status().Failure
		r.ch.Hear(r.B, &wire.Keys{WrappingID: 1, Set: setOf(slotstest.First, 1-key).Encode()})
		kept[key] = r.ch.At(slotstest.First + 1)
		if after := r.ch.Status().Failure; before != "" || after == "" {
			t.Errorf("it said %q, and then %q", before, after)
		}
	}
	if kept[0].Digest() != kept[1].Digest() {
		t.Error("they keep different keys")
	}
}

func TestAPublishedSetIsNeverReplacedByOneThatIsNot(t *testing.T) {
	for key := range byte(2) {
		r := newRig(t)
		r.ch.Take(setOf(slotstest.First, key), true)
		r.ch.Hear(r.B, &wire.Keys{Set: setOf(slotstest.First, 1-key).Encode()})
		if r.ch.At(slotstest.First).Keys[0].Wrapped[0] != key || len(r.Told(r.B)) != 1 {
			t.Errorf("key %d was replaced, or the peer was not told of it", key)
		}
	}
}

// After a rebuild, the hosts may all have a new wrapping key by mistake. The archives' keys must show that first.
func TestAStoreThatLostItsDiskFetchesNoFirstKey(t *testing.T) {
	r := newRig(t)
	r.Memberships[0].Member = false
	r.run(10*time.Second, func(timeline.Slot) { t.Fatal("it asks the server") })
}
