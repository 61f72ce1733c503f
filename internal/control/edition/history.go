package edition

import "slices"

// maxReplaced is how many earlier files are remembered.
const maxReplaced = 1000

// Replaces reports whether the cluster has had the other file, and has gone on from it to f. That tells a stale
// copy from a file that has a host's own addresses and folders, which its content and its age cannot.
func (f *File) Replaces(other *File) bool {
	return f.Text != other.Text && slices.Contains(f.Replaced, other.Text)
}

// succeed has the file in use remember the one that was in use before it. One that no two sites had was never the
// cluster's: its host may go back to it, and nobody else would know.
func (s *State) succeed(was State) {
	before := was.InUse
	if s.InUse == before {
		return
	}
	next := *s.InUse
	fetched := next.Replaced
	next.Replaced, s.InUse = before.Replaced, &next
	s.remember(fetched...)
	if was.Shared && before.Text != s.InUse.Text {
		s.remember(before.Text)
	}
}

// lacksHistory reports whether a peer remembers more earlier files than this store, which may have started empty on the newest.
func (s State) lacksHistory(r Report) bool { return s.IsStore && r.Replaced > len(s.InUse.Replaced) }

// learnHistory takes what a fetched file says of those before it. A store that started on it also takes the time
// when it was given, by which a peer that fetches it tells whether its own came later.
func (s *State) learnHistory(f *File) {
	if f.Text == s.InUse.Text && len(f.Replaced) > len(s.InUse.Replaced) {
		inUse := *s.InUse
		if inUse.Given.IsZero() {
			inUse.Given = f.Given
		}
		inUse.VersionsSince, s.InUse = f.VersionsSince, &inUse
	}
	s.remember(f.Replaced...)
}

func (s *State) remember(texts ...string) {
	all := slices.Clip(s.InUse.Replaced)
	for _, text := range texts {
		if !slices.Contains(all, text) {
			all = append(all, text)
		}
	}
	if len(all) > len(s.InUse.Replaced) {
		inUse := *s.InUse
		inUse.Replaced, s.InUse = all[max(0, len(all)-maxReplaced):], &inUse
	}
}
