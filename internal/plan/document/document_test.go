package document

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/plan/config"
)

func example(t testing.TB) string {
	text, err := os.ReadFile("../../../deploy/cluster.example.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestAPlanHasNoneOfAHostsSettings(t *testing.T) {
	text := strings.NewReplacer("# viewer_", "viewer_").Replace(example(t))
	file, _, err := Split([]byte(text), "/etc/lockstep")
	if err != nil {
		t.Fatal(err)
	}
	for _, own := range []string{"certs", "listen", "data/", "10GiB", "1GiB", "tls/", "archive/"} {
		if strings.Contains(string(Of(file)), own) {
			t.Errorf("the plan has %q", own)
		}
	}
	// A node that takes them from its own file has all that the file says.
	host, _ := config.Parse([]byte(text), "/etc/lockstep")
	nodes, err := ParseTopology(file.Topology)
	if err != nil {
		t.Fatal(err)
	}
	joined := nodes.Unplaced(host.Channels)
	SetHostSettings(joined, host, nil)
	if got := config.Marshal(joined); !bytes.Equal(got, config.Marshal(host)) {
		t.Errorf("the node has\n%s", got)
	}
}

func TestAnchorsThatNeverEndAreRefused(t *testing.T) {
	_, err := config.Plain([]byte("a: &a [*a, *a]"))
	if err == nil || !strings.Contains(err.Error(), "nested too deeply") {
		t.Errorf("got %v", err)
	}
}

// FuzzSplit checks that a file means the same once it has been taken apart and put together.
func FuzzSplit(f *testing.F) {
	text := example(f)
	f.Add(text)
	f.Add(strings.Replace(text, "  - {name: news, ", "  - &n {name: 007, ladder: studio, start: 2026-01-01 00:00:00Z, slate: TRUE, segment: 1.920, end: ~}\n  - {<<: *n, name: 'null', ", 1))
	f.Add(strings.Replace(text, "{name: news, ", `{name: 1e3, feed: {input: "udp://10.0.0.1:5000", offset: 0, relay: clip.ts}, `, 1) + "revoked: [1, b]\n")
	f.Fuzz(func(t *testing.T, text string) {
		want, err := config.Parse([]byte(text), "/d")
		if err != nil {
			return
		}
		file, host, err := Split([]byte(text), "/d")
		if err != nil {
			t.Fatal(err)
		}
		got, err := config.Parse(file.Join(host), "/d")
		if err != nil {
			t.Fatalf("%v in\n%s", err, file.Join(host))
		}
		slices.SortFunc(want.Channels, func(a, b *config.Channel) int { return strings.Compare(a.Name, b.Name) })
		if !bytes.Equal(config.Marshal(got), config.Marshal(want)) {
			t.Errorf("it has become\n%s", file.Join(host))
		}
	})
}

// FuzzRead checks that a value has one spelling.
func FuzzRead(f *testing.F) {
	f.Add(`{"b": [1.50, null, {"x": "<&>\ud800"}], "a": true}`)
	f.Fuzz(func(t *testing.T, text string) {
		value, err := Read([]byte(text))
		if d := Of(value); err == nil && Of(d.Value()) != d {
			t.Errorf("%s is also spelt %s", d, Of(d.Value()))
		}
	})
}
