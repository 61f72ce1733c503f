package draft

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func TestAFullPlanTakesNoNewChannelButLetsOneEnd(t *testing.T) {
	d, large := New(state.New(), "root", time.Time{}), document.Document(strings.Repeat("x", 1<<20))
	ended := func() *edit {
		return &edit{record: new(state.Channel), next: state.Channel{Keys: "end"}, was: new(config.Channel), is: new(config.Channel)}
	}
	edits := []*edit{ended()}
	for range MaxRecordsBytes >> 20 {
		edits = append(edits, &edit{next: state.Channel{Recorded: &state.Channel{Keys: large}}})
	}
	if err := d.checkRecordsFit(edits); err != nil {
		t.Errorf("an end is refused: %v", err)
	}
	if edits[0].was = nil; d.checkRecordsFit(edits) == nil {
		t.Error("a booking is taken")
	}
}
