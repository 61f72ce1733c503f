package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/control/raftlog/chain"
)

// Archives is what the witnesses have said of their archives' images. Witnesses may be restored along with the members, and archives are not.
type Archives struct {
	Images  map[string]chain.Position // by witness; zero if its archive has none
	Awaited bool                      // some have yet to answer, and may have been started with the first that did
}

// NeedsArchives reports whether every member in reach has just started, so that none can vouch for the others' disks.
// Members that have only been formatted are a new cluster by the operator's word.
func (e Evidence) NeedsArchives() bool {
	pristine := e.Self.Pristine()
	for _, r := range e.Answers {
		if r.Generation == e.Self.Generation && r.Admitted {
			return false
		}
		pristine = pristine && (r.Pristine() || r.Generation != e.Self.Generation)
	}
	return !pristine && e.Witnesses > 0
}

// check returns nil once some archive has been heard, and none has more than the member with the newest log.
func (a *Archives) check(newest Report) error {
	if a == nil {
		return nil
	}
	for _, witness := range slices.Sorted(maps.Keys(a.Images)) {
		image := a.Images[witness]
		if image.After(chain.Position{Generation: newest.Generation, Entry: newest.Last}) {
			return fmt.Errorf("the archive of %s has revision %d of generation %d, which no member in reach has; if stores were restored, "+
				"start them with --restored and use `recover`", witness, image.Revision, image.Generation.Number)
		}
	}
	if len(a.Images) == 0 || a.Awaited {
		return errors.New("every member has restarted; waiting for a packager to show from its archive that their disks lack no confirmed change; " +
			"start a packager or mend its archive, and if that cannot be done, run `lockstep recover --only-control`")
	}
	return nil
}
