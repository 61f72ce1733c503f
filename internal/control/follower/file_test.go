package follower

import (
	"testing"

	"lockstep/internal/control/raftlog/chain"
)

func FuzzParse(f *testing.F) {
	line, _ := record{Cluster: "c", Position: chain.Position{Revision: 1}, Changes: Changes{Whole: true, Items: []Item{{Key: "k", Revision: 1, Value: []byte("1")}}}}.line()
	f.Add(line)
	f.Add(append(line, line[:20]...))
	f.Fuzz(func(t *testing.T, content []byte) {
		records, _ := parse(content, "c")
		if len(records) > 0 && (!records[0].Changes.Whole || records[0].Cluster != "c") {
			t.Errorf("a share begins with %+v", records[0])
		}
	})
}
