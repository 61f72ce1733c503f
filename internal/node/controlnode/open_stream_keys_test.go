package controlnode

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
	"lockstep/test/openbug"
)

// KeepImage writes the state's snapshot to each archive as it is.
func TestTheImageThatArchivesKeepHasNoStreamKeyInTheClear(t *testing.T) {
	marked := openbug.Expect(t, "stream-keys-are-in-every-archive", "has the stream key")
	const key = "streamkey-of-the-home-ground"
	text := "sites:\n"
	for _, site := range []string{"a", "b", "c"} {
		text += strings.ReplaceAll("  - {name: X, stores: [{name: X-store, address: 'X:1', data: d}], encoders: [{name: X-encoder, address: 'X:2', push: 'X:1935'}]}\n", "X", site)
	}
	file, _, err := document.Split([]byte(text+`regions:
  - {name: north, archive: {dir: north, retention: 24h}, packagers: [{name: n, address: 'n:1', viewers: ':80', data: n}]}
  - {name: south, archive: {dir: south, retention: 24h}, packagers: [{name: s, address: 's:1', viewers: ':80', data: s}]}
ladders: {tv: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 640, height: 360}]}
channels: [{name: match, ladder: tv, start: 2100-01-01T00:00:00Z, feed: {input: push, key: `+key+"}}]"), "/")
	if err != nil {
		t.Fatal(err)
	}
	seed, err := draft.Seed(file, "format", time.Unix(0, 0))
	if err != nil {
		t.Fatal(err)
	}
	plan := state.New()
	plan.Apply(raftlog.Entry{Revision: 1, Generation: 1, Data: seed.Encode()})
	var image strings.Builder
	if err := plan.Snapshot()(&image); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(image.String(), key) {
		marked.Error("the image has the stream key")
	}
}
