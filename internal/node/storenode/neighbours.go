package storenode

import "time"

// This file has the store's part of a host that runs several.

func (n *node) neighboursFolders() (folders []string) {
	for _, s := range n.lineup.Load().neighbours {
		folders = append(folders, s.Data)
	}
	return folders
}

// partOfCores returns the cores that the store may be booked for, of those that its process may use. It is at least 1, as a report's must be.
func (n *node) partOfCores(own float64, now time.Time) float64 {
	if n.hostCores == 0 {
		return own
	}
	parts := 1.0
	for _, s := range n.lineup.Load().neighbours {
		if !s.From.After(now) {
			parts++
		}
	}
	return max(min(own, float64(n.hostCores)/parts), 1)
}
