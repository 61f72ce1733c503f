package verdict

import (
	"strings"
	"testing"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// The channel moves from a-store to a-next at 100 s. Site b is down throughout, so promise 5 rests on site a.
func TestOnlyAStoreThatMayHaveTheChannelExcusesLateness(t *testing.T) {
	file := []byte(strings.Replace(clusterFile, "{name: a-store}", "{name: a-store}, {name: a-next}", 1))
	cluster, err := layout.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	node := func(name string) int32 { return int32(cluster.Named(name)[0]) }
	for _, c := range []struct {
		dead string
		at   int64
		owed bool
	}{
		{"a-next", 50_000, true}, {"a-next", 90_000, false}, {"a-next", 150_000, false},
		{"a-store", 50_000, false}, {"a-store", 110_000, false}, {"a-store", 150_000, true}, {"a-store", 195_000, false},
	} {
		s := story{&record.Record{Cluster: file, Start: time.Unix(0, 0)}}
		for at := record.Millis(0); at < 200_000; at += 4000 {
			store := []string{"a-store", "a-next"}[at/100_000]
			s.Bodies = append(s.Bodies, record.Body{Exchange: record.Exchange{Node: node(store), Sent: at, Status: 200}, Fresh: true})
		}
		s.fault(record.Pause, 1, 200_000, "b")
		s.fault(record.Pause, c.at-1000, c.at+1000, c.dead)
		w, err := newWorld(s.Record, cluster)
		if err != nil {
			t.Fatal(err)
		}
		if owed := w.duty(0, node("n"), 200_000)[c.at/tick] > 0; owed != c.owed {
			t.Errorf("with %s down at %d ms, promise 5 is owed: %t", c.dead, c.at, owed)
		}
	}
}
