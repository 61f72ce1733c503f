package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/plan/document"
)

func TestANodeIsSentTheRecordThatStands(t *testing.T) {
	s := seeded()
	for _, keys := range []document.Document{`{"edition":1}`, `{"edition":2}`} {
		change := inGroup("news", "two")
		change.Channels[0].Keys = keys
		apply(s, change)
		for range 2 {
			if got := s.Changes("second", s.Revision()-1).Items; len(got) != 1 || !bytes.Contains(got[0].Value, []byte(keys)) {
				t.Errorf("with the keys %s, a node is sent %+v", keys, got)
			}
		}
	}
}

// BenchmarkChanges answers one more of the nodes that follow 500 channels with a ladder of six.
func BenchmarkChanges(b *testing.B) {
	s, track := seeded(), `{"bitrate":7500000,"height":1080,"kind":"video","name":"1080p","rate":"60000/1001","timescale":60000,"width":1920}`
	for i := range 500 {
		change := inGroup(fmt.Sprint("match-", i), "two")
		change.Channels[0].Ladders = document.Document(`{"hd":[` + strings.Repeat(track+",", 5) + track + `]}`)
		apply(s, change)
	}
	for b.Loop() {
		s.Changes("second", 0)
	}
}
