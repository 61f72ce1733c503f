package packager

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/packager/incident"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
)

func TestABreakThatIsMarkedAfterItsStartIsOneIncident(t *testing.T) {
	r := newRig(nil)
	ch, at := r.channelList[0], r.cfg.Segment.Times
	punctual := cue.Break{Event: 1, Start: at(101), Opens: at(101)}
	late := cue.Break{Event: 2, Start: at(102) + time.Second, Opens: at(104)}
	for n, breaks := range [][]cue.Break{nil, {punctual}, {punctual}, {punctual}, {punctual, late}, {late}} {
		choice := outcome.Choice{Value: outcome.Value{Digest: outcome.Digest{1}, Size: 1}, Cues: cue.Pack(breaks)}
		ch.hear(nil, &wire.Row{Row: outcome.Row{From: int64(100 + n), To: int64(101 + n), Tracks: []outcome.Choice{choice}}})
	}
	got := r.Incidents(r.cfg, start)
	if len(got) != 1 || got[0].Kind != incident.Cue || got[0].Slots != 2 || got[0].Lag != 3*time.Second || !got[0].From.Equal(r.cfg.Start(102)) {
		t.Errorf("the incidents are %+v", got)
	}
}
