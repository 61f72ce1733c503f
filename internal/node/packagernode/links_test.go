package packagernode

import (
	"maps"
	"slices"
	"testing"
)

// fakeMesh has a link to each peer that it dials, and to those that a test names.
type fakeMesh struct {
	up   []string
	sent []string
}

func (m *fakeMesh) Dial(peers map[string]string) { m.up = slices.Sorted(maps.Keys(peers)) }
func (m *fakeMesh) IsUp(peer string) bool        { return slices.Contains(m.up, peer) }
func (m *fakeMesh) Queue(to string, _ []byte)    { m.sent = append(m.sent, to) }
func (m *fakeMesh) Flush()                       {}

func TestAProxysLinkServesBothWaysUntilItEnds(t *testing.T) {
	out, in := new(fakeMesh), &fakeMesh{up: []string{"proxy", "both"}}
	l, wanted := links{out: out, in: in}, map[string]string{"owner": "o:1", "both": "b:1"}
	expect := func(when string, dialled, accepted []string) {
		t.Helper()
		out.sent, in.sent = nil, nil
		for _, to := range []string{"both", "owner", "proxy"} {
			l.Send(to, nil)
		}
		if !slices.Equal(out.up, dialled) || !slices.Equal(out.sent, dialled) || !slices.Equal(in.sent, accepted) {
			t.Fatalf("%s it dials %v and sends there to %v, and on others' links to %v", when, out.up, out.sent, in.sent)
		}
	}
	l.Link(wanted)
	expect("at first", []string{"owner"}, []string{"both", "proxy"})
	in.up = []string{"proxy"}
	expect("once the other has left", []string{"both", "owner"}, []string{"proxy"})
	in.up = []string{"proxy", "both"}
	l.Link(wanted)
	expect("when both have dialled", []string{"both", "owner"}, []string{"proxy"})
}
