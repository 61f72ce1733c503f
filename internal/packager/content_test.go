package packager

import (
	"reflect"
	"testing"

	"lockstep/internal/media/scte35"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
)

func TestASlotsContentGoesByItsOutcome(t *testing.T) {
	r := newRig(nil)
	ch, at := r.channelList[0], r.cfg.Segment.Times
	running := cue.Break{Event: 1, Start: at(101), Opens: at(101)}
	over, overlay, message := running, running, running
	over.End, over.Closes, overlay.Type, message.Type = at(102), at(102), 0x38, scte35.Message
	for i, slot := range []struct {
		breaks    []cue.Break
		blackouts []config.Blackout
		evidence  outcome.Evidence
		want      Content
	}{
		{},
		{breaks: []cue.Break{running}, want: Content{Break: true}},
		{breaks: []cue.Break{over, overlay, message}},
		{blackouts: []config.Blackout{{Outputs: []string{"uk", "us"}}, {Outputs: []string{"uk"}}}, want: Content{Blackout: []string{"uk", "us"}}},
		{blackouts: []config.Blackout{{}}, want: Content{Slate: true}},
		{evidence: outcome.Evidence{Measured: true}, want: Content{Input: "primary"}},
		{evidence: outcome.Evidence{Measured: true, Input: 1}, want: Content{Input: "backup"}},
	} {
		n, record := int64(100+i), (&presentation.Record{Blackouts: slot.blackouts}).Encode()
		choice := outcome.Choice{
			Value: outcome.Value{Digest: outcome.Digest{1}, Size: 1, Provenance: slot.evidence.Provenance()},
			Cues:  cue.Pack(slot.breaks), Names: outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(record)),
		}
		ch.hearInit(&wire.Init{Digest: outcome.DigestOf(record), Bytes: record})
		ch.hear(nil, &wire.Row{Row: outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{choice}}})
		got := r.Contents(r.cfg, n, n+5)
		if len(got) != 1 || !reflect.DeepEqual(got[n], slot.want) {
			t.Errorf("slot %d has %+v, and should have %+v", n, got, slot.want)
		}
	}
}
