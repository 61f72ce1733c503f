package state

import (
	"maps"
	"slices"

	"lockstep/internal/plan/document"
)

// maxDigests is how many applied files are known again.
const maxDigests = 1000

// Applied is the cluster file that was last applied. The next is compared with it, so that it leaves alone what the API made.
type Applied struct {
	// Parts has what the file said of each thing, by document.Key. In a Change, an empty one has left the file.
	Parts map[string]document.Document `json:"parts"`
	// Digests are those of the latest files, oldest first.
	Digests  []string `json:"digests,omitempty"`
	Revision uint64   `json:"revision,omitempty"`
}

func (a *Applied) add(next *Applied, revision uint64) {
	for key, part := range next.Parts {
		a.Parts[key] = part
		if part == "" {
			delete(a.Parts, key)
		}
	}
	digests := slices.Concat(a.Digests, next.Digests)
	a.Digests, a.Revision = digests[max(0, len(digests)-maxDigests):], revision
}

func (a Applied) clone() Applied {
	a.Parts = maps.Clone(a.Parts)
	return a
}

// Applied returns a copy of the record.
func (s *State) Applied() Applied {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.applied.clone()
}

// WasApplied reports whether a digest is that of one of the latest files.
func (s *State) WasApplied(digest string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Contains(s.applied.Digests, digest)
}
