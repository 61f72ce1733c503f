package judge

import "testing"

// reordered has every segment shown two frames after its decode time, and manifests that say so many.
func reordered(stated int64) *scene {
	s := healthy()
	s.Cluster.Channels[0].External = true
	for i := range s.hls.Reads {
		s.hls.Reads[i].Shape.Delay = 2 * 1001
	}
	for i := range s.hls.Entries {
		s.hls.Entries[i].Date += stated * 1001e9 / 30000
		s.dash.Entries[i].Date += stated * 1001e9 / 30000
		s.dash.Entries[i].Name += stated * 1001
	}
	return s
}

func TestManifestsStateWhenASegmentIsShown(t *testing.T) {
	if report := verdictOn(t, reordered(2)); !report.Clean() {
		t.Errorf("with the bodies' delay:\n%v", report)
	}
	for _, stated := range []int64{0, 3} {
		if verdictOn(t, reordered(stated)).ByKind[WrongLength] == 0 {
			t.Errorf("a delay of %d frames passed", stated)
		}
	}
}

func TestATrackIsAGapWhereItIsAbsent(t *testing.T) {
	s := healthy()
	s.Cluster.Channels[0].Tracks[0].First = firstSlot - window + 2
	if verdictOn(t, s).ByKind[WrongLength] != 1 {
		t.Error("media before the track's first slot passed")
	}
	s.hls.Entries[0].Gap, s.dash.Entries = true, s.dash.Entries[1:]
	if report := verdictOn(t, s); !report.Clean() {
		t.Errorf("with a gap there:\n%v", report)
	}
}
