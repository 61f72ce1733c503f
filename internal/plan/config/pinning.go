package config

// Pinning says whether the cluster may take a channel out of its group, to even out load.
type Pinning uint8

// The values of a channel's `pinned`.
const (
	// PinnedByGroup pins a channel that names a group.
	PinnedByGroup Pinning = iota
	Pinned
	Unpinned
)

// IsPinned reports whether an operator has chosen the channel's group. It then leaves that only for a node that has failed or is drained.
func (ch *Channel) IsPinned() bool {
	return ch.Pinning == Pinned || ch.Pinning == PinnedByGroup && ch.Group != "" || len(ch.Moves) > 0
}

func readPinning(ch *Channel, pinned, group value) {
	switch {
	case pinned.present() && !pinned.flag():
		ch.Pinning = Unpinned
	case pinned.present(), group.present() && ch.Group == "":
		ch.Pinning = Pinned
	}
}

func (p Pinning) text() string { return [...]string{Pinned: "true", Unpinned: "false"}[p] }
