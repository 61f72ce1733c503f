package api

import (
	"context"
	"errors"
	"testing"
)

func TestAClipIsRedirectedToAPackagerThatIsWellWithNoQuorum(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.lost = new(false)
	const uri = "/v1/channels/news/clip?start=1&end=21&audio=en,es"
	topology, err := c.plan().Topology().Parsed()
	c.must(err)
	var well string
	c.members[0].AskHealth = func(_ context.Context, node string) error {
		if node != well {
			return errors.New("connection refused")
		}
		return nil
	}
	for _, p := range topology.Nodes().Packagers() {
		well = p.Name
		got := c.operator().expect(307, "GET "+uri, "").Header().Get("Location")
		if want := "https://" + p.Address + uri; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	c.reader().refused(403, "role operator", "GET "+uri, "")
	well = ""
	c.operator().refused(503, "connection refused", "GET "+uri, "")
}
