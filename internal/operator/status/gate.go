package status

import "lockstep/internal/outcome"

// checkGate reports the nodes that a store's version gate has shut out. Those that it waits for are only noted,
// since every rolling upgrade has some.
func (n *Node) checkGate(writes outcome.Version, outdated []string) {
	switch {
	case len(outdated) == 0:
	case writes >= outcome.Newest:
		n.worsen(Degraded, "has shut out an older release at %s", list(outdated))
	case n.Reason == "":
		n.Reason = "its version gate waits for this release at " + list(outdated)
	}
}
