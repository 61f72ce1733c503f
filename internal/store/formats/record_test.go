package formats

import (
	"slices"
	"testing"

	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots/slotstest"
)

func (t *Track) proposedRecord(n timeline.Slot) []byte {
	var scene policy.Scene
	t.Present(t.RangeOf(n), &scene)
	return t.Init(scene.Record)
}

func TestANewVoterThatSeesMediaBeforeTheRecordProposesTheSameRecord(t *testing.T) {
	voter := func(successions uint64, firstMedia timeline.Slot) *Track {
		r, track := newTrack(t)
		r.Memberships[0].VoterSet = voterset.First(1, [outcome.Sites]uint64{}).Number + successions
		r.Cfg.Tracks[0].Width, r.Cfg.Tracks[0].Height = 640, 360
		init := slate.Track{Grid: r.Cfg.Tracks[0].Grid, Width: 640, Height: 360}.Init()
		track.KeepNamed(outcome.DigestOf(init), init)
		track.NoteMedia(firstMedia, outcome.Value{Size: 1, Init: outcome.DigestOf(init)})
		return track
	}
	const move = slotstest.First + 5
	first, successor := voter(0, slotstest.First), voter(1, move)
	if !first.ch.presenting.record.FedBy(0, move) {
		t.Error("a first voter waits for a record")
	}
	inForce := first.proposedRecord(move)
	successor.ch.MergeRecord(inForce)
	if !slices.Equal(successor.proposedRecord(move+1), inForce) {
		t.Error("it proposes another, which starts a Period")
	}
}

func TestARecordHasBitratesOnlyFromTheirChange(t *testing.T) {
	r, track := newTrack(t)
	const change = slotstest.First + 5
	r.Cfg.Tracks[0].Bitrate, r.Cfg.Changes = 100, []config.Change{{From: change, Bitrates: [config.MaxTracks]int64{400}}}
	for _, n := range []timeline.Slot{change, change - 1, change + 1} {
		record, err := presentation.Decode(track.proposedRecord(n))
		if err != nil || slices.Equal(record.Bitrates, []int64{400}) != (n >= change) || (record.Bitrates == nil) != (n < change) {
			t.Errorf("slot %d has %+v: %v", n, record, err)
		}
	}
}

func TestLaterVotersRecordsKeepTheKeyOfATracksFirstSlot(t *testing.T) {
	r, track := newTrack(t)
	r.Cfg.Protect.Keys = config.BuiltInKeys
	track.ch.gate.OpenTo(outcome.Corrected)
	for _, slots := range []byte{1, 0, 2} {
		set := &presentation.KeySet{From: r.Cfg.First + int64(slots), Keys: []presentation.Key{{ID: [16]byte{1, slots}}}}
		track.KeepNamed(set.Digest(), set.Encode())
		track.LearnNames(set.From, outcome.NamesOf(outcome.Digest{}, set.Digest()))
	}
	_, successor := newTrack(t)
	successor.ch.MergeRecord(track.proposedRecord(r.Cfg.First + 3))
	if first := successor.ch.presenting.record.FirstKey(0); first == nil || first.ID != [16]byte{1, 0} {
		t.Errorf("its first key is %v", first)
	}
}
