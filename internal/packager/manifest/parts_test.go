package manifest_test

import (
	"bytes"
	"fmt"
	"regexp"
	"testing"
	"time"
	"unicode"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/protocol/presentation"
)

// Encoders come and go, in mid-segment too: c is tuned otherwise than a, and b has another format.
// A capital is a lost part, and says whose init segment it names. U is one before any media. Whatever the parts are, a playlist only grows.
func TestNoLineIsInsertedBeforeAListedPart(t *testing.T) {
	whole := local.ReferenceChannel(1, 0.01, time.Unix(1e9, 0))
	whole.Tracks = whole.Tracks[4:5]
	ch, err := whole.InParts(timeline.NewRatio(1, 2))
	if err != nil {
		t.Fatal(err)
	}
	var inits outcome.Inits
	media := func(tuning uint8, framesLate int64) outcome.Choice {
		g := &ch.Tracks[0].Grid
		init, _ := cmaf.Canonical(picture.NewCoder(ch, 0, 0).With(picture.Setup{Tuning: tuning}).Init(), g.Timescale, framesLate*g.FrameTicks)
		inits = inits.With(outcome.InitName{Digest: outcome.DigestOf(init)}, init)
		return outcome.Choice{Value: outcome.Value{Size: 1000, Init: outcome.DigestOf(init)}}
	}
	choices := map[rune]outcome.Choice{
		'a': media(0, 0), 'b': media(1, 2), 'c': media(1, 0),
	}
	for _, part := range "abc" {
		choices[unicode.ToUpper(part)] = outcome.Choice{Marks: outcome.Dated, Names: outcome.NamesOf(choices[part].Init, outcome.Digest{})}
	}
	choices['U'] = outcome.Choice{Marks: outcome.Unfed, Names: choices['A'].Names}
	record := (&presentation.Record{Version: outcome.Newest}).Encode()
	inits = inits.With(outcome.InitName{Digest: outcome.DigestOf(record)}, record)
	for part, choice := range choices {
		choice.Names = outcome.NamesOf(choice.Names.GapInit(), outcome.DigestOf(record))
		choices[part] = choice
	}
	maps := regexp.MustCompile("#EXT-X-MAP.*\n")
	for decided, want := range map[string]string{
		"aaaaBbbbbbbb":    "####.#######",
		"aaaaBBBBBbbbbbb": "####.....######",
		"AAAABbbbbbbb":    ".....#######",
		"aaaaAccccccc":    "####.#######",
		"aaaaAAAAAcccccc": "####.....######",
		"aaaaAaaaaaaa":    "####.#######",
		"bbbbBBbbbbbb":    "####..######",
		"bbbbAAAAAaaabbb": "####.....######",
		"aaaabBBBBbbb":    "#####....###",

		// Here the later parts came only after the gap was decided. Only the rest of that segment is hidden.
		"aaaaAbbbbbbb":    "####....####",
		"aaaaAAAAAbbbbbb": "####........###",
		"AAAAAbbbbbbb":    "........####",
		"UUUUUaaaaaaa":    ".....#######",
	} {
		var rows []outcome.Row
		var playlist []byte
		for i, part := range decided {
			n := ch.First + int64(i)
			if rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{choices[part]}}); i < 3 {
				continue
			}
			l := manifest.Listing{Channel: whole, Inits: inits, Rows: manifest.Join(ch, rows), Parts: &manifest.Parts{Channel: ch, Rows: rows}}
			next, _, _ := bytes.Cut(manifest.Media(l, 0, false), []byte("#EXT-X-PRELOAD-HINT"))
			// Gaps from before a track's first media are listed with no map, and gain it once there is one.
			gainsFirstMap := decided[0] == 'U' && bytes.HasPrefix(maps.ReplaceAll(next, nil), maps.ReplaceAll(playlist, nil))
			if !bytes.HasPrefix(next, playlist) && !gainsFirstMap {
				t.Fatalf("after %s, the playlist\n%s\nbecomes\n%s", decided[:i+1], playlist, next)
			}
			playlist = next
		}
		newest := playlist[bytes.LastIndex(playlist, []byte("#EXT-X-MAP")):]
		if init := outcome.InitFile(choices[rune(decided[len(decided)-1])].Init); !bytes.Contains(newest, []byte(init)) {
			t.Errorf("%s does not end under the map of its last segment, %s:\n%s", decided, init, playlist)
		}
		var listed []byte
		for _, attribute := range regexp.MustCompile(`(GAP|INDEPENDENT)=YES`).FindAll(playlist, -1) {
			listed = append(listed, map[byte]byte{'G': '.', 'I': '#'}[attribute[0]])
		}
		if string(listed) != want {
			t.Errorf("%s is listed as %s; expected %s", decided, listed, want)
		}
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
