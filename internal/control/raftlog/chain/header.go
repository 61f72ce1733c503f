package chain

// Cover is what a copy of the plan is meant to have. What it lacks says nothing about anything outside that.
type Cover string

// The covers.
const (
	// WholeState is an image's.
	WholeState Cover = "state"
	// AllChannels is that of an export with every archived channel.
	AllChannels Cover = "all"
	// ActiveChannels is that of any other export. Of the archived channels it has only those that a file has made.
	ActiveChannels Cover = "active"
)

// Header says what a copy of the plan is a copy of. Those that 1de96a6f wrote name no cluster, and its exports only a revision.
type Header struct {
	Cluster string   `json:"cluster,omitempty"`
	At      Position `json:"at"`
	Covers  Cover    `json:"covers"`
}

// IsOf reports whether the copy may be a cluster's.
func (h Header) IsOf(cluster string) bool { return h.Cluster == "" || h.Cluster == cluster }

// Compare says how a copy stands to a cluster's history.
func (h *History) Compare(cluster string, other Header) Relation {
	switch {
	case !other.IsOf(cluster):
		return Foreign
	case other.At.Generation != Generation{}:
		return h.Relate(other.At)
	case other.At.Revision > h.Now.Revision:
		return Ahead
	}
	return Distant
}

// IsPast reports whether the history has all that the copy has. Only such a copy may be replaced.
func (r Relation) IsPast() bool { return r == Behind || r == Distant }
