package manifest_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
)

// An encoder comes back, with another init segment, for the second part of a segment whose first is listed as a gap.
// The playlist then gains a line, which is a limit: see journal/bugs/map-inserted-before-a-gap-part.md.
func TestOnlyAMapIsInsertedBeforeAListedPartAndOnlyIfThatIsAGap(t *testing.T) {
	whole := local.ReferenceChannel(1, 0.01, time.Unix(1e9, 0))
	whole.Tracks = whole.Tracks[4:5]
	ch, err := whole.InParts(timeline.NewRatio(1, 2))
	if err != nil {
		t.Fatal(err)
	}
	var inits outcome.Inits
	media := func(tuning uint8) outcome.Value {
		init := picture.NewCoder(ch, 0, 0).With(picture.Setup{Tuning: tuning}).Init()
		inits = inits.With(outcome.InitName{Digest: outcome.DigestOf(init)}, init)
		return outcome.Value{Size: 1000, Init: outcome.DigestOf(init)}
	}
	var rows []outcome.Row
	listed := func(parts ...outcome.Value) []byte {
		for _, part := range parts {
			n := ch.First + int64(len(rows))
			rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{{Value: part}}})
		}
		l := manifest.Listing{Channel: whole, Inits: inits, Rows: manifest.Join(ch, rows), Parts: &manifest.Parts{Channel: ch, Rows: rows}}
		playlist, _, _ := bytes.Cut(manifest.Media(l, 0, false), []byte("#EXT-X-PRELOAD-HINT"))
		return playlist
	}
	before := listed(media(0), media(0), media(0), media(0), outcome.Value{})
	after := listed(media(1))
	tag := []byte(`#EXT-X-MAP:URI="` + outcome.InitFile(media(1).Init) + "\"\n")
	ahead, behind, found := bytes.Cut(after, tag)
	if !found || !bytes.HasPrefix(slices.Concat(ahead, behind), before) {
		t.Fatalf("more than the map changes in\n%s\nwhich becomes\n%s", before, after)
	}
	if passed := before[len(ahead):]; bytes.Contains(passed, []byte("INDEPENDENT")) || bytes.Contains(passed, []byte("#EXTINF")) {
		t.Errorf("listed media has changed its map:\n%s", passed)
	}
}

func TestASegmentThatLosesALaterPartKeepsItsDate(t *testing.T) {
	whole := local.ReferenceChannel(1, 0.01, time.Unix(1e9, 0))
	whole.Tracks, whole.External = whole.Tracks[4:5], true
	ch, _ := whole.InParts(timeline.NewRatio(1, 1))
	g := &ch.Tracks[0].Grid
	late, err := cmaf.Canonical(picture.Init(ch, 0), g.Timescale, 2*g.FrameTicks)
	if _, isFormat := manifest.SlateIn(ch, 0, outcome.Dated.Slate()); err != nil || isFormat {
		t.Fatal(err, isFormat)
	}
	inits := outcome.Inits{{Digest: outcome.DigestOf(late)}: late}
	dates := func(playlist []byte) string {
		return fmt.Sprintf("%s", regexp.MustCompile(`DATE-TIME:.*`).FindAll(playlist, -1))
	}
	var mpds [][]byte
	for _, marks := range []outcome.Marks{outcome.Dated, 0} {
		media, lost := outcome.Choice{Value: outcome.Value{Size: 1000, Init: outcome.DigestOf(late)}}, outcome.Choice{Marks: marks}
		var rows []outcome.Row
		for i, part := range []outcome.Choice{media, lost, lost, media, lost, lost} {
			rows = append(rows, outcome.Row{From: ch.First + int64(i), To: ch.First + int64(i) + 1, Tracks: []outcome.Choice{part}})
		}
		live := manifest.Listing{Channel: whole, Inits: inits, Rows: manifest.Join(ch, rows), Parts: &manifest.Parts{Channel: ch, Rows: rows}}
		recording := manifest.Listing{Channel: whole, Inits: inits, Rows: manifest.AppendFolded(nil, live.Rows...), Form: manifest.Recording}
		_, needsInit := outcome.Inits{}.Lacks(recording.Rows...)
		first, later := dates(manifest.Media(live, 0, false)), dates(manifest.Media(recording, 0, false))
		if dated := marks != 0; (first == later) != dated || needsInit != dated || dates(manifest.IFrames(live, 0, false)) != later {
			t.Errorf("with the marks %#x the dates are\n%s live, and\n%s recorded", marks, first, later)
		}
		mpds = append(mpds, manifest.MPD(recording))
	}
	if !bytes.Equal(mpds[0], mpds[1]) {
		t.Errorf("the mark changes the MPD from\n%s\nto\n%s", mpds[1], mpds[0])
	}
}
