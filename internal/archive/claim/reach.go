package claim

import (
	"fmt"

	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// ReachPath is where a packager serves its Reach.
const ReachPath = "/archive/v1/reach"

// Reach is the furthest that a packager has seen any archive of its region hold each channel. It is the one note that
// is kept outside the archive, so it still tells when that has been unmounted, exchanged or restored from a backup.
type Reach map[string]timeline.Slot

// ReachKey names a channel in a Reach. It has the timeline too, since a name may have had another.
func ReachKey(ch *config.Channel) string { return fmt.Sprintf("%s %016x", ch.Name, ch.Fingerprint()) }
