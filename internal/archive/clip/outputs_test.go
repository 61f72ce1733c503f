package clip

import (
	"bytes"
	"slices"
	"testing"

	"lockstep/internal/packager/manifest"
)

func TestAnOutputThatCarriesATokenGivesTheSameClip(t *testing.T) {
	var files [2]memoryFile
	for i, carried := range [][]string{nil, {"token", "user"}} {
		r := newRecording("x-x")
		r.Carried = carried
		if _, err := Export(t.Context(), r.request(t), &files[i]); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(files[0], files[1]) {
		t.Error("the clips differ")
	}
}

func TestASegmentThatIsCutAtASpliceIsAGapOnlyOnTheTracksThatShowTheSlate(t *testing.T) {
	const text = `#EXTM3U
#EXTINF:0.5,
cut/100-150.m4s
#EXT-X-DATERANGE:ID="slate-2",CLASS="` + manifest.SlateClass + `",X-TRACKS="360p,720p"
#EXTINF:3.5,
cut/150-500.m4s
#EXTINF:2,
500.m4s
#EXT-X-ENDLIST
`
	for track, isLost := range map[string]bool{"720p": true, "audio": false} {
		entries, err := readPlaylist(text, track)
		want := []entry{{decodeTime: 100, cut: true}, {decodeTime: 150, cut: true, gap: isLost}, {decodeTime: 500}}
		if err != nil || !slices.EqualFunc(entries, want, func(a, b entry) bool { return a.decodeTime == b.decodeTime && a.cut == b.cut && a.gap == b.gap }) {
			t.Errorf("%s has %+v: %v", track, entries, err)
		}
	}
}
