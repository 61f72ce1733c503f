package ownership

import (
	"fmt"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// ReachPath is where a packager serves its Reach.
const ReachPath = "/archive/v1/reach"

// Reach is the furthest that a packager has seen any archive of its region hold each channel. It is the one note that
// is kept outside the archive, so it still tells when that has been unmounted, exchanged or restored from a backup.
type Reach struct {
	// Cluster is the cluster's id, since a packager's folder may be left from another.
	Cluster string `json:"cluster"`
	// Since is when the packager began the note, in POSIX seconds. It has all that the packager has recorded from then on.
	Since int64                    `json:"since"`
	Below map[string]timeline.Slot `json:"below"` // by ReachKey
}

// ReachKey names a channel in a Reach. It has the timeline too, since a name may have had another.
func ReachKey(ch *config.Channel) string { return fmt.Sprintf("%s %016x", ch.Name, ch.Fingerprint()) }
