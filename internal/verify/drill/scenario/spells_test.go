package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestSpellsKeepSoManyNodesSlowAtEveryMoment(t *testing.T) {
	whole := Step{Fault: Fault{Do: Spells, At: time.Second, For: 5 * time.Minute, Count: 2}}
	for i := range 20 {
		whole.Nodes = append(whole.Nodes, config.Node{Name: fmt.Sprint(i)})
	}
	steps := cast{random: rand.New(rand.NewPCG(1, 2))}.spells(whole)
	for at := time.Duration(0); at < 6*time.Minute; at += 50 * time.Millisecond {
		slow, want := map[string]bool{}, 0
		for _, s := range steps {
			if s.Share < leastShare || s.Share > mostShare || s.For > longestSpell {
				t.Fatalf("%v is out of range", s)
			}
			if s.At <= at && at < s.At+s.For {
				slow[s.Nodes[0].Name] = true
			}
		}
		if whole.At <= at && at < whole.At+whole.For {
			want = whole.Count
		}
		if len(slow) != want {
			t.Fatalf("at %v, %d nodes are slow; want %d", at, len(slow), want)
		}
	}
}
