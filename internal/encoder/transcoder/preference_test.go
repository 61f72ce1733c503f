package transcoder

import (
	"strings"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// Each letter is a keyframe, a second after the one before: h has the message, and s starts a sequence without it.
// o has none and starts none, n is o with no colour stated, and 7 has a parameter set of BT.709.
func TestAPreferredTransferHoldsForItsSequenceOrOverSparseProgressReports(t *testing.T) {
	for feed, want := range map[string]string{
		"sshhss":               "..HH..",
		"hoonoh":               "HHHHHH",
		"hoso":                 "HH..",
		"hshsshs":              "H.HHHHH",
		"hsh7s":                "H.H..",
		"hshsssssssssss":       "H.HHHHHHHHHHH.",
		"hsssssssssssshss":     "H............H..",
		"hshhhhhhhhss":         "H.HHHHHHHHH.",
		"hsshhhhhhhhss":        "H..HHHHHHHH..",
		"hshhhhhhhhshhhhhhhhs": "H.HHHHHHHHHHHHHHHHHH",
		"hshhhhhhhshhhhhhhs":   "H.HHHHHHHHHHHHHHHH",
	} {
		var p preference
		var got strings.Builder
		var was mpegts.VideoFormat
		for i, letter := range feed {
			videoFormat, data := mpegts.VideoFormat{Width: 16, Height: 16, Primaries: bt2020, Transfer: 14, Matrix: bt2020}, []byte{0, 0, 1, 5, 0x88, 0x80}
			switch letter {
			case 'h':
				data = append([]byte{0, 0, 1, 6, 147, 1, hlg, 0x80}, data...)
			case 'n':
				videoFormat.Primaries, videoFormat.Transfer, videoFormat.Matrix, data[3] = 2, 2, 2, 1
			case 'o':
				data[3] = 1
			case '7':
				videoFormat.Transfer = 1
			}
			was = p.apply(mpegts.Unit{Stream: &mpegts.Stream{Type: 0x1b}, PTS: timeline.PTS(i * timeline.PTSRate), Data: data}, videoFormat).After(was)
			got.WriteString(map[bool]string{true: "H", false: "."}[was.Transfer == hlg])
		}
		if got.String() != want {
			t.Errorf("%s is %s, want %s", feed, &got, want)
		}
	}
}
