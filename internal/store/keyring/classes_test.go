package keyring

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store/slots/slotstest"
)

const first = slotstest.First

// withFixedKeys returns a rig whose channel does not rotate, and a server that gives every class a new key each time.
func withFixedKeys(t *testing.T) (rig, func(timeline.Slot)) {
	r, given := newRig(t), byte(0)
	r.Cfg.Protect.Rotate = 0
	return r, func(from timeline.Slot) {
		set := &presentation.KeySet{From: from, WrappingID: 1}
		for _, class := range presentation.ClassesIn(r.Cfg, from) {
			given++
			set.Keys = append(set.Keys, presentation.Key{Class: class, ID: [16]byte{given}, Wrapped: []byte{given}})
		}
		r.ch.Fetched(from, set, nil)
	}
}

func (r rig) planTracks(from timeline.Slot, heights ...int) {
	r.Cfg.Tracks = r.Cfg.Tracks[:1]
	for _, height := range heights {
		r.Cfg.Tracks = append(r.Cfg.Tracks, config.Track{Kind: config.Video, Width: height * 16 / 9, Height: height, From: from})
	}
}

func TestANewClassChangesNoOtherKeyHoweverItIsPlanned(t *testing.T) {
	for _, at := range []timeline.Slot{first + 10, first + 20, first + 25} {
		r, server := withFixedKeys(t)
		r.planTracks(first+20, 1080)
		r.run(10*time.Second, server)
		r.planTracks(at, 1080, 2160)
		r.run(time.Minute, server)
		for n := at; n < first+30; n++ {
			set := r.ch.At(n)
			if !set.Has(presentation.UHD) || set.Of(presentation.SD).ID != r.ch.At(first).Keys[0].ID || set != r.ch.At(at) {
				t.Fatalf("with the change at %d, slot %d has %+v", at, n, set)
			}
		}
	}
}

func TestAClassIsWithheldUntilItHasAKeyOfItsOwn(t *testing.T) {
	r, server := withFixedKeys(t)
	r.planTracks(first+15, 1080)
	r.run(28*time.Second, server)
	r.planTracks(first+15, 1080, 2160)
	r.run(10*time.Second, func(from timeline.Slot) { r.ch.Fetched(from, nil, errors.New("down")) })
	for _, down := range []bool{true, false} {
		record := presentation.Record{Keys: r.ch.In(r.Slot(), r.Slot()+1), Version: outcome.Newest}
		if record.Withholds(r.Cfg, 1) || record.Withholds(r.Cfg, 2) != down || r.ch.Status().Withheld != down {
			t.Errorf("down: %v; the record has %+v, and the store says %+v", down, record.Keys, r.ch.Status())
		}
		r.ch.Take(record.Keys, true)
		r.run(30*time.Second, server)
	}
}

func TestKeysChangeAtTheirSourcesOwnTimes(t *testing.T) {
	for _, rotate := range []time.Duration{0, 14 * time.Second} {
		r, ids := newRig(t), map[timeline.Slot][]byte{}
		r.Cfg.Protect.Rotate = rotate
		for range 40 {
			r.run(2*time.Second, func(from timeline.Slot) {
				set := setOf(from, byte(from/5))
				set.Keys[0].ID[0], set.Until = byte(from/5), from/5*5+5
				r.ch.Fetched(from, set, nil)
			})
			if set := r.ch.At(r.Slot()); set != nil {
				ids[r.Slot()] = set.Keys[0].Wrapped
			}
		}
		for n := first + 5; n < first+39; n++ {
			if !slices.Equal(ids[n], []byte{byte(n / 5)}) {
				t.Errorf("with rotate %s, slot %d has the key of period %d", rotate, n, ids[n])
			}
		}
	}
}

func TestATrackThatJoinsAClassWaitsUntilAFilesRulesAreCheckedForIt(t *testing.T) {
	r, _ := withFixedKeys(t)
	file := func(from timeline.Slot) {
		set := setOf(from, 1)
		set.Tracks = int64(len(r.Cfg.Tracks))
		r.ch.Fetched(from, set, nil)
	}
	r.run(10*time.Second, file)
	r.planTracks(first+8, 360)
	r.run(10*time.Second, func(from timeline.Slot) { r.ch.Fetched(from, nil, errors.New("different keys")) })
	for _, refused := range []bool{true, false} {
		record, err := presentation.Decode((&presentation.Record{Keys: r.ch.In(r.Slot(), r.Slot()+1), Version: outcome.Newest}).Encode())
		if err != nil || record.Withholds(r.Cfg, 0) || record.Withholds(r.Cfg, 1) != refused || r.ch.Status().Withheld != refused {
			t.Fatalf("refused: %v; the record is %+v, %v", refused, record, err)
		}
		r.ch.Take(record.Keys, true)
		r.run(30*time.Second, file)
	}
}
