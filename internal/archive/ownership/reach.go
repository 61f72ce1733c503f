package ownership

import (
	"fmt"

	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	// ReachPath is where a packager serves its Reach.
	ReachPath = "/archive/v1/reach"
	// CatalogPath, and a channel's name, is where it serves a catalog with that channel's rules.
	CatalogPath = "/archive/v1/catalog/"
)

// Reach is the furthest that a packager has seen any archive of its region hold each channel. It is the one note that
// is kept outside the archive, so it still tells when that has been unmounted, exchanged or restored from a backup.
type Reach struct {
	// Cluster is the cluster's id, since a packager's folder may be left from another.
	Cluster string `json:"cluster"`
	// Since is when the packager began the note, in POSIX seconds. It has all that the packager has recorded from then on.
	Since int64                    `json:"since"`
	Below map[string]timeline.Slot `json:"below"` // by ReachKey

	// Regions is the catalog's, for which archives each has had. It is served, and not saved.
	Regions map[string]catalog.Region `json:"regions,omitempty"`
}

// ReachKey names a channel in a Reach. It has the timeline too, since a name may have had another.
func ReachKey(ch *config.Channel) string { return fmt.Sprintf("%s %016x", ch.Name, ch.Fingerprint()) }
