package watch

import (
	"slices"
	"testing"

	"lockstep/audit/record"
)

func TestAPlaylistThatSplitsIsReadAsPieces(t *testing.T) {
	got, err := piecesOfPlaylist([]byte(`#EXTM3U
#EXT-X-MEDIA-SEQUENCE:10
#EXT-X-MAP:URI="init-a.mp4"
#EXT-X-PART:DURATION=0.240000,URI="cut/10/500000-506000.m4s",INDEPENDENT=YES
#EXTINF:0.240000,
cut/500000-506000.m4s
#EXT-X-CUE-OUT:5.000
#EXTINF:3.760000,
cut/506000-600000.m4s
#EXT-X-GAP
#EXTINF:2.000000,
600000.m4s
`), 0, 25000)
	want := []record.Piece{
		{Number: 10, Part: 1, From: 500000, To: 506000, URI: "cut/10/500000-506000.m4s", Init: "init-a.mp4"},
		{Number: 10, From: 500000, To: 506000, URI: "cut/500000-506000.m4s", Init: "init-a.mp4"},
		{Number: 11, From: 506000, To: 600000, URI: "cut/506000-600000.m4s", Init: "init-a.mp4", Cues: "#EXT-X-CUE-OUT:5.000\n"},
		{Number: 12, From: 600000, To: 650000, URI: "600000.m4s", Init: "init-a.mp4", Gap: true},
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("%+v, %v", got, err)
	}
}
