package state

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/klauspost/compress/s2"

	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Change is one entry of the log. It has the new values themselves, and not the request that led to them.
type Change struct {
	Who string `json:"who"`
	// Conditions has the revision that each key had when the change was validated, with 0 for what did not exist.
	Conditions map[string]uint64 `json:"conditions,omitempty"`

	Topology  *Topology                    `json:"topology,omitempty"`
	Ladders   map[string]document.Document `json:"ladders,omitempty"` // an empty one is deleted
	Channels  []*Channel                   `json:"channels,omitempty"`
	Takedowns []config.Takedown            `json:"takedowns,omitempty"` // added; none is ever lifted
	Revoked   []string                     `json:"revoked,omitempty"`   // likewise
	Applied   *Applied                     `json:"applied,omitempty"`   // what differs from the last
	Receipt   *Receipt                     `json:"receipt,omitempty"`
	Receipts  []*Receipt                   `json:"receipts,omitempty"` // of earlier revisions, from a recovery
	Catalog   []catalog.Command            `json:"catalog,omitempty"`
	Events    []*Event                     `json:"events,omitempty"`

	// Milestones are added to their channels' lives, and to the backlogs of Webhooks.
	Milestones []*Milestone `json:"milestones,omitempty"`
	Webhooks   []string     `json:"webhooks,omitempty"`
	// Delivered has, by webhook, the ID of the last milestone that it has taken. With "" its backlog is forgotten.
	Delivered map[string]string `json:"delivered,omitempty"`

	// Pause asks every member to hold back other changes for so long, and 0 ends that. A change of nodes depends on all their
	// channels, so on a busy cluster its conditions would otherwise never hold. Nothing but progress rests on it.
	Pause *time.Duration `json:"pause,omitempty"`
}

// Outcome is what became of a Change.
type Outcome string

// The outcomes. Only Done changes anything.
const (
	Done       Outcome = "done"
	Stale      Outcome = "stale"      // a condition no longer held, so the change needs validating again
	Unreadable Outcome = "unreadable" // the entry is no Change of a known version
	Refused    Outcome = "refused: "  // by the catalog; the cause follows
)

const (
	changeVersion = 1
	// maxChangeBytes bounds a decoded entry. It leaves room for config.MaxChannels with their ladders.
	maxChangeBytes = 1 << 30
)

// Encode returns the change as an entry: a version, and then JSON as one S2 block.
func (c *Change) Encode() []byte {
	return append([]byte{changeVersion}, s2.Encode(nil, []byte(document.Of(c)))...)
}

// DecodeChange is the inverse of Encode.
func DecodeChange(entry []byte) (*Change, error) {
	if len(entry) == 0 || entry[0] != changeVersion {
		return nil, errors.New("the change has an unknown version")
	}
	size, err := s2.DecodedLen(entry[1:])
	if err != nil || size > maxChangeBytes {
		return nil, errors.New("the change has no valid size")
	}
	text, err := s2.Decode(nil, entry[1:])
	if err != nil {
		return nil, err
	}
	c := new(Change)
	err = json.Unmarshal(text, c)
	if err != nil {
		return nil, err
	}
	if hasNil(c.Channels) || hasNil(c.Events) || hasNil(c.Receipts) || hasNil(c.Milestones) {
		return nil, errors.New("the change lists an empty item")
	}
	return c, nil
}

func hasNil[T any](items []*T) bool {
	for _, item := range items {
		if item == nil {
			return true
		}
	}
	return false
}
