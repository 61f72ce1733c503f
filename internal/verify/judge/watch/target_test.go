package watch

import (
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

func TestAChannelThatIsEndedAndArchivedDuringTheWatchIsJudgedToItsEnd(t *testing.T) {
	cluster, err := config.Parse([]byte(`
sites:
  - {name: a, stores: [{name: a1, address: "a:1", data: d}]}
  - {name: b, stores: [{name: b1, address: "b:1", data: d}]}
  - {name: c, stores: [{name: c1, address: "c:1", data: d}]}
regions: [{name: r, archive: {dir: x}, packagers: [{name: p, address: "p:1", viewers: ":80", data: d}]}]
ladders: {radio: [{name: a, kind: audio, bitrate: 96k}]}
channels: [{name: match, ladder: radio, external: true, start: 2020-01-01T00:00:00Z}]
`), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	err = pki.Issue(cluster.Credentials, cluster)
	if err != nil {
		t.Fatal(err)
	}
	creds, err := pki.Load(cluster.Credentials, pki.OperatorName)
	if err != nil {
		t.Fatal(err)
	}
	w := &Watcher{target: NewTarget(cluster, creds)}
	w.record.Cluster = w.target.Cluster

	ended := *cluster.Channels[0]
	ended.End = ended.First + 100
	for _, channels := range [][]*config.Channel{{&ended}, nil} {
		cluster.Channels = channels
		w.target.Follow(cluster)
	}
	w.Replan(NewTarget(cluster, creds))
	got := w.record.Cluster.Channels[0].End
	if got != ended.End {
		t.Errorf("it is judged up to slot %d, want %d", got, ended.End)
	}
}
