package storenode

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAnIdleStoreForgetsOneSlowWrite(t *testing.T) {
	var v voter
	v.lastWrite.Store(int64(time.Second))
	v.lastWriteAt.Store(int64(time.Minute))
	soon, later := v.writeTime(time.Minute+2*time.Second), v.writeTime(time.Minute+6*time.Second)
	if soon != time.Second || later != 0 {
		t.Errorf("it reports %v, and then %v", soon, later)
	}
}

func TestTheSourcesTimeOutlastsOnlyChangesThatKeepItsMeaning(t *testing.T) {
	with := func(keys string, previous *lineup) *lineup {
		cluster, err := config.Parse([]byte(`source: {name: source, address: 'source:1'}
sites:
  - {name: a, stores: [{name: a1, address: 'a:1', data: d}], encoders: [{name: ae, address: 'a:2'}]}
  - {name: b, stores: [{name: b1, address: 'b:1', data: d}], encoders: [{name: be, address: 'b:2'}]}
  - {name: c, stores: [{name: c1, address: 'c:1', data: d}], encoders: [{name: ce, address: 'c:2'}]}
regions: [{name: r, archive: {dir: x}, packagers: [{name: p, address: 'p:1', viewers: ':80', data: d}]}]
ladders: {radio: [{name: audio, kind: audio, bitrate: 96k}]}
channels: [{name: match, ladder: radio, start: 2030-01-01T00:00:00Z`+keys+`}]`), "/")
		if err != nil {
			t.Fatal(err)
		}
		return newLineup(cluster, "a1", previous)
	}
	before := with("", new(lineup))
	for keys, want := range map[string]bool{", end: 2031-01-01T00:00:00Z": true, ", epoch: 2029-01-01T00:00:00Z": false, ", external: true": false} {
		if kept := with(keys, before).channels["match"].progressSource == before.channels["match"].progressSource; kept != want {
			t.Errorf("with %q it is kept: %t", keys, kept)
		}
	}
}
