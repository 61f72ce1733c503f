package importer

import (
	"fmt"
	"testing"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/protocol/voterset"
)

func TestAnImportSettlesTheFirstVotersWhereNobodyElseCanHaveVoted(t *testing.T) {
	for want, said := range map[string]map[string]voterset.Standing{
		`["a-1" "b-1" "c-1"]`: {"c-1": voterset.Sitting},
		`["a-2" "b-1" "c-1"]`: {"a-2": voterset.Sitting},
		`["a-1" "" "c-1"]`:    {"b-2": voterset.Forgotten},
		`["a-1" "b-1" ""]`:    {"c-2": "not upgraded"},
		`["" "" ""]`:          {"a-1": voterset.Sitting, "b-2": voterset.Superseded},
	} {
		in, err := survey(t, func(all answers) {
			all["c-2"] = map[string]string{"/status": "{}"}
			for _, store := range []string{"a-1", "a-2", "b-1", "b-2", "c-1", "c-2"} {
				if said[store] != "not upgraded" {
					all.patch("/status", fmt.Sprintf(`{"first_voters": {"moved": %q}}`, said[store]), store)
				}
			}
		}).Run(t.Context(), imported)
		must(t, err)
		s := state.New()
		change, err := draft.Import(in, "import", imported)
		commit(t, s, change, err)
		nodes, err := s.Topology().Parsed()
		must(t, err)
		ch, err := s.Channel("moved").Read(nodes)
		must(t, err)
		if got := fmt.Sprintf("%q", ch.Creation.Settled[:]); got != want {
			t.Errorf("%v settles %s, not %s", said, got, want)
		}
	}
}
