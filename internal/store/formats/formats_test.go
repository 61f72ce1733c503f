package formats

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/blackouts"
	"lockstep/internal/store/gate"
	"lockstep/internal/store/keyring"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots/slotstest"
)

var segment = []byte("moov")

func newTrack(t *testing.T) (*slotstest.Rig, *Track) {
	r := slotstest.New(t)
	return r, New(r.Channel, new(gate.Gate), keyring.New(r.Channel, nil), blackouts.New(r.Channel, nil)).Follow(r.Track)
}

func TestAPartIsAdmittedOnlyOnceWhatItNamesIsHere(t *testing.T) {
	r, track := newTrack(t)
	digest := outcome.DigestOf(segment)
	part := &wire.Part{From: slotstest.First, To: slotstest.First + 1}
	part.Record.Vote.Names = outcome.NamesOf(digest, outcome.Digest{})
	for range 3 {
		if track.AdmitsPart(r.B, part) {
			t.Fatal("it is admitted without its init segment")
		}
	}
	if told := r.Told(r.B); len(told) != 1 || told[0].(*wire.WantInit).Digest != digest {
		t.Fatalf("its sender is told %v, and not asked once", told)
	}
	track.HearInit(&wire.Init{Digest: digest, Bytes: segment})
	if !track.AdmitsPart(r.B, part) {
		t.Error("it is still refused")
	}
}

func TestTheSameInitSegmentIsAnnouncedOnceASegment(t *testing.T) {
	r, track := newTrack(t)
	for range 4 {
		track.AnnounceInit(segment)
		r.Run(r.Segment / 2)
	}
	if told := r.Told(r.C); len(told) != 2 {
		t.Errorf("there are %d announcements in two segments", len(told))
	}
}

func TestAnotherSitesAnnouncementIsARivalForOneWindow(t *testing.T) {
	r, track := newTrack(t)
	track.HearSitesInit(r.B, &wire.Init{Digest: outcome.DigestOf(segment), Bytes: segment, Own: true})
	for _, want := range []int{1, 0} {
		if rivals := track.RivalInits(); len(rivals.Sites) != want {
			t.Errorf("the rivals are %+v, and not %d", rivals, want)
		}
		r.RunTo(r.Slot() + r.Window())
	}
}

func TestADecreeNamesTheRecord(t *testing.T) {
	_, track := newTrack(t)
	var scene policy.Scene
	track.Present(track.RangeOf(slotstest.First), &scene)
	if !presentation.Is(track.Init(scene.Record)) {
		t.Errorf("it names %v", scene.Record)
	}
}
