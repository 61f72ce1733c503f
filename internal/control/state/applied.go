package state

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/plan/document"
)

// maxDigests is how many applied files are known again.
const maxDigests = 1000

// Applied is the cluster file that was last applied. The next is compared with it, so that it leaves alone what the API made.
type Applied struct {
	// Parts has what the file said of each thing, by document.Key. In a Change, an empty one has left the file.
	// It also has what Said returns, under keys of their own.
	Parts map[string]document.Document `json:"parts"`
	// Digests are those of the latest files, oldest first.
	Digests  []string `json:"digests,omitempty"`
	Revision uint64   `json:"revision,omitempty"`
}

// saidKind is that of a part which the last file had without setting it, as an export has the API's channels.
const saidKind document.Kind = "said"

// leftOut is the value of such a part if the file lacked the thing.
const leftOut document.Document = "false"

// Said returns a thing as the last file had it.
func (a Applied) Said(key string) document.Document {
	said := cmp.Or(a.Parts[document.Key(saidKind, key)], a.Parts[key])
	if said == leftOut {
		return ""
	}
	return said
}

// Things returns what files have set of each thing that they have had.
func (a Applied) Things() map[string]document.Document {
	things := make(map[string]document.Document, len(a.Parts))
	for key := range a.Parts {
		key = strings.TrimPrefix(key, document.Key(saidKind, ""))
		things[key] = a.Parts[key]
	}
	delete(things, earlierReleaseKey)
	return things
}

// earlierReleaseKey is that of a part with the last revision at which 1de96a6f may have applied a file. That release takes it out.
const earlierReleaseKey = "earlier-release/"

// HadArchivedSince returns the revision after which no channel has entered Parts that was archived already. An export since then
// had all the archived channels that Parts has now.
func (a Applied) HadArchivedSince() uint64 {
	revision, err := strconv.ParseUint(string(a.Parts[earlierReleaseKey]), 10, 64)
	if err != nil {
		return a.Revision
	}
	return revision
}

// NoteRelease keeps, in a Change's record, the state's HadArchivedSince as it is.
func (a *Applied) NoteRelease(before Applied) {
	a.Parts[earlierReleaseKey] = document.Of(before.HadArchivedSince())
}

// Set notes, in a Change's record, how a thing differs from the state's.
func (a *Applied) Set(before Applied, key string, set, said document.Document) {
	said = cmp.Or(said, leftOut)
	if said == cmp.Or(set, leftOut) {
		said = ""
	}
	for key, part := range map[string]document.Document{key: set, document.Key(saidKind, key): said} {
		if part != before.Parts[key] {
			a.Parts[key] = part
		}
	}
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
