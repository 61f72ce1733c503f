//go:build system

package cache

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"lockstep/test/rig"
)

func TestTokensShareAnAnswerAndRangesDoNot(t *testing.T) {
	s := newStage(t, 0)
	c := s.shipped(0, 1)
	edge, err := s.edge(c.url + s.playlist)
	rig.Must(t, err)
	const viewers = 40
	for viewer := range viewers {
		for _, target := range []string{s.segment(edge) + "?", s.reload(edge) + "&"} {
			_, err := s.get(fmt.Sprintf("%s%sCMCD=sid%%3D%d&token=%[3]d", c.url, target, viewer))
			rig.Must(t, err)
		}
	}
	if counts, _ := s.originRequests(c); len(counts) > viewers/4 {
		t.Errorf("%d viewers with tokens made %d different requests to the origin", viewers, len(counts))
	}

	start := s.playlist + "?start=" + s.ch.Start(edge).Format(time.RFC3339)
	for target, want := range map[string]string{start: "TYPE:EVENT", start + "&end=" + s.ch.Start(edge+1).Format(time.RFC3339): "ENDLIST"} {
		if body, err := s.get(c.url + target + "&token=1"); err != nil || !bytes.Contains(body, []byte(want)) {
			t.Errorf("%s lacks %s: %v\n%s", target, want, err, body)
		}
	}
}
