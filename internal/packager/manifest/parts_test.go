package manifest_test

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/standin/picture"
	"lockstep/test/openbug"
)

// An encoder comes back, with another init segment, for the second part of a segment whose first is listed as a gap.
func TestNoMapIsInsertedBeforeAListedPart(t *testing.T) {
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
	if after := listed(media(1)); !bytes.HasPrefix(after, before) {
		openbug.Expect(t, "map-inserted-before-a-gap-part", "is inserted").Errorf("a line is inserted in\n%s\nwhich becomes\n%s", before, after)
	}
}
