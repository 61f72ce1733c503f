package manifest_test

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/protocol/presentation"
	"lockstep/test/openbug"
)

// The second segment's first part is lost, and its gap names the old format. The other three are saved, in a new one.
func TestSavedPartsInANewFormatAreListedAfterTheirSegmentsOpeningGap(t *testing.T) {
	marked := openbug.Expect(t, "late-parts-in-a-new-format-are-hidden", "4 parts are listed as gaps")
	whole := local.ReferenceChannel(1, 0.01, time.Unix(1e9, 0))
	whole.Tracks = whole.Tracks[4:5]
	ch, err := whole.InParts(timeline.NewRatio(1, 2))
	if err != nil {
		t.Fatal(err)
	}
	var inits outcome.Inits
	keep := func(body []byte) outcome.Digest {
		inits = inits.With(outcome.InitName{Digest: outcome.DigestOf(body)}, body)
		return outcome.DigestOf(body)
	}
	record := keep((&presentation.Record{Version: outcome.Newest}).Encode())
	media := func(framesLate int64) outcome.Choice {
		g := &ch.Tracks[0].Grid
		init, err := cmaf.Canonical(picture.NewCoder(ch, 0, 0).Init(), g.Timescale, framesLate*g.FrameTicks)
		if err != nil {
			t.Fatal(err)
		}
		return outcome.Choice{Value: outcome.Value{Size: 1000, Init: keep(init)}, Names: outcome.NamesOf(outcome.Digest{}, record)}
	}
	old, next := media(0), media(2)
	lost := outcome.Choice{Marks: outcome.Dated, Names: outcome.NamesOf(old.Init, record)}
	var rows []outcome.Row
	for i, part := range []outcome.Choice{old, old, old, old, lost, next, next, next} {
		n := ch.First + int64(i)
		rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{part}})
	}
	l := manifest.Listing{Channel: whole, Inits: inits, Rows: manifest.Join(ch, rows), Parts: &manifest.Parts{Channel: ch, Rows: rows}}
	if gaps := bytes.Count(manifest.Media(l, 0, false), []byte("GAP=YES")); gaps != 1 {
		marked.Errorf("%d parts are listed as gaps, and one was lost", gaps)
	}
}
