package importer

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Two channels have one input, and one of them gives it a key that only ffmpeg knows.
const looseFile = `
sites:
  - {name: a, encoders: [{name: ea, address: 'a:2'}], stores: [{name: a, address: 'a:1', data: a}]}
  - {name: b, encoders: [{name: eb, address: 'b:2'}], stores: [{name: b, address: 'b:1', data: b}]}
  - {name: c, encoders: [{name: ec, address: 'c:2'}], stores: [{name: c, address: 'c:1', data: c}]}
regions:
  - {name: north, archive: {dir: north}, packagers: [{name: n, address: 'n:1', viewers: 'n:80', data: n}]}
ladders:
  one: [{name: v, kind: video, rate: 25, bitrate: 100k, width: 640, height: 360}]
channels:
  - {name: first, ladder: one, start: 2020-01-01T00:00:00Z, feed: {input: 'udp://:5000?fifo_size=9', offset: 0}}
  - {name: second, ladder: one, start: 2020-01-01T00:00:00Z, feed: {input: 'udp://:5000', offset: 0}}
`

func packed(text string, number uint64) *packedFile {
	return &packedFile{edition: edition{number, digest([]byte(text)), digest([]byte(text))}, Packed: s2.Encode(nil, []byte(text))}
}

// upgradeStore opens store a, whose host has one file and which last ran on another. Only the given nodes answer.
func upgradeStore(t *testing.T, own, inUse string, others answers) (*Kept, error) {
	dir := t.TempDir()
	host, err := config.ParseNodes([]byte(own), dir)
	must(t, err)
	self, err := host.Node("store", "a")
	must(t, err)
	s := Survey{Known: host, File: filepath.Join(dir, "cluster.yaml"), Client: func(node string) *http.Client { return &http.Client{Transport: replay{others[node]}} }}
	must(t, os.WriteFile(s.File, []byte(own), 0o600))
	must(t, (&Kept{self: self}).write(keptFile, keptState{Cluster: "ours", InUse: packed(inUse, 2), Shared: true, OnDisk: digest([]byte(own))}))
	return Open(t.Context(), s, self, "ours", slog.New(slog.DiscardHandler))
}

func TestAFileThatOnlyTheLastReleaseTookIsImportedAndCanBeCorrected(t *testing.T) {
	k, err := upgradeStore(t, looseFile, looseFile, nil)
	must(t, err)
	if cluster, _ := k.Plan(); len(cluster.Channels) != 2 || cluster.Channels[0].Feed.Inputs[0] != "udp://:5000" {
		t.Errorf("the store runs on\n%s", config.Marshal(cluster))
	}
	loose, _, err := document.SplitInherited([]byte(looseFile), "/")
	must(t, err)
	s := state.New()
	change, err := draft.Import(draft.Inheritance{File: loose}, "import", imported)
	commit(t, s, change, err)

	corrected, _, err := document.Split([]byte(strings.Replace(looseFile, "5000?fifo_size=9'", "5001', program: 7", 1)), "/")
	must(t, err)
	d := draft.New(s, "maria", imported)
	must(t, d.Apply(draft.Application{File: corrected, Base: loose}))
	change, err = d.Finish()
	commit(t, s, change, err)
	if keys := string(s.Channel("first").Keys); !strings.Contains(keys, `"udp://:5001"`) || !strings.Contains(keys, `"program":7`) {
		t.Errorf("the channel has %s", keys)
	}
}

func TestANodeThatCannotBeUpgradedAsItIsSaysWhatToDo(t *testing.T) {
	for _, test := range []struct{ own, inUse, advice string }{
		{"data: a}", "data: moved}", fileInUse},
		{"'b:1'", "'elsewhere:1'", "the address of b"},
		{"udp://:5000?fifo_size=9", "srt://:5000?mode=listener&passphrase=short", "apply a corrected file"},
	} {
		_, err := upgradeStore(t, looseFile, strings.Replace(looseFile, test.own, test.inUse, 1), nil)
		if err == nil || !strings.Contains(err.Error(), test.advice) {
			t.Errorf("with %s in force: %v", test.inUse, err)
		}
	}
}

func TestAnUpgradedNodeFetchesWhatItMissedOnceTwoSitesAnswer(t *testing.T) {
	newer, gone := packed(looseFile+"  - {name: third, ladder: one, external: true, start: 2100-01-01T00:00:00Z}\n", 3), config.Takedown{Channel: "first", From: 1, To: 2}
	says := map[string]string{
		reportPath:                  string(document.Of(report{InUse: newer.edition, Accepted: newer.edition, Shared: true})),
		controlnode.WithdrawalsPath: "{}",
		filePath:                    string(document.Of(newer)),
		takedownsPath:               string(document.Of(book{Decided: config.Takedowns{gone}})),
	}
	for fetches, others := range map[bool]answers{false: {"b": says}, true: {"b": says, "c": says}} {
		k, err := upgradeStore(t, looseFile, looseFile, others)
		must(t, err)
		k.Refresh(t.Context())
		k, err = Open(t.Context(), k.survey, k.self, "ours", slog.New(slog.DiscardHandler))
		must(t, err)
		cluster, takedowns := k.Plan()
		if (cluster.Channel("third") != nil) != fetches || takedowns.Has(gone) != fetches {
			t.Errorf("with %d sites in reach it has %d channels and the takedowns %v", len(others), len(cluster.Channels), takedowns)
		}
	}
}
