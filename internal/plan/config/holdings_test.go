package config

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAStoreKeepsInTheFileWhatItHasDecidedAndNoArchiveHas(t *testing.T) {
	const ended = "end: 2029-01-02T00:00:00Z"
	without := withGoes(t, "")
	goes := without.Channel("goes")
	without.Channels = without.Channels[:1]
	putOff := withGoes(t, "")
	putOff.Channel("goes").First++
	first, end, moved := goes.First, withGoes(t, ended).Channel("goes").End, goes.SlotFrom(noon.Add(MoveTakes))
	for name, c := range map[string]struct {
		old, next         *Cluster
		archived, decided int64
		refusal           string
	}{
		"a start is put off":             {withGoes(t, ""), putOff, first, first, ""},
		"after the source has passed it": {withGoes(t, ""), putOff, first, first + 1, "by its source's clock"},
		"or it is removed then":          {withGoes(t, ""), without, first, first + 1, "by its source's clock"},
		"an ended one is removed":        {withGoes(t, ended), without, end, end, ""},
		"before it is archived":          {withGoes(t, ended), without, end - 1, end, "too few archives have all of it"},
		"a move is folded":               {withGoes(t, moveAtNoon), withGoes(t, "group: new"), moved, moved + 1000, ""},
		"before its old slots are":       {withGoes(t, moveAtNoon), withGoes(t, "group: new"), moved - 1, moved + 1000, "needs 1 more slots of its earlier stores"},
	} {
		unproved, err := CheckHoldings(c.old, c.next, noon.Add(time.Hour), []Holding{{"goes", c.archived, c.decided}})
		if len(unproved) > 0 {
			err = fmt.Errorf("it needs %d more slots of its earlier stores", unproved[0].Archived-c.archived)
		}
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want the refusal %q", name, err, c.refusal)
		}
	}
}
