package edition

import (
	"io/fs"
	"net"
	"os"
	"slices"
	"time"
)

// keepsPlace reports whether a store with nothing kept has another folder or port in its own file than in the one
// in force, and must go by its own. That file may be stale, or this host's alone, or a spare's that is yet to be
// applied. One that the cluster has replaced is stale, and stands only if the store has run in its folder or cannot
// bind the other port. Of any other the host tells: by where the folder is, and by what can be bound.
func (k *keeper) keepsPlace(own, running *File) bool {
	mine, theirs := own.cluster.Store(k.name), running.cluster.Store(k.name)
	stale := running.Replaces(own)
	if here, there := signsOfUse(mine.Data), signsOfUse(theirs.Data); here != there && (!stale || max(here, there) == used) {
		return here > there
	}
	later := k.editedAt(time.Time{}).After(running.Given)
	if mine.Listen != theirs.Listen && (later && !stale || !canListen(theirs.Listen)) {
		return true
	}
	return mine.Data != theirs.Data && !stale && (later || own.Plan == running.Plan)
}

// ever is before any file was written.
var ever = time.Unix(1, 0).UTC()

// isOwnVersion reports whether the file that a node started on, with nothing kept, is its host's version of the one in
// force. A store that knows of no change also keeps the folder that it runs in, unless the cluster has moved that.
func (k *keeper) isOwnVersion(s State, running *File) bool {
	own := s.InUse
	if !s.onFirstFile() || own.Plan != running.Plan || own.Number >= running.Number || running.continues(own) {
		return false
	}
	if s.IsStore && own.showsNoChange() && own.cluster.Store(k.name).Data != running.cluster.Store(k.name).Data {
		return true
	}
	since := running.VersionsSince
	return !since.IsZero() && !k.editedAt(ever).Before(since)
}

// onFirstFile reports whether a node that started with nothing kept still follows its own file.
func (s State) onFirstFile() bool { return s.Fresh && s.InUse.Text == s.OnDisk }

// standFor gives the file in use the number of another with its plan. The node has then missed nothing, and does not fetch that.
func (s *State) standFor(running *File) {
	s.InUse, s.Highest = s.InUse.numbered(running.Number), max(s.Highest, running.Number)
	s.InUse.Recalled = running.Recalled
}

// The ranks of a folder: there is none, it is merely there, or a store has run in it.
const absent, present, used = 0, 1, 2

func signsOfUse(dir string) int {
	entries, err := os.ReadDir(dir)
	switch {
	case err != nil:
		return absent
	case slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.IsDir() && e.Name() != "lost+found" }):
		return used
	}
	return present
}

func canListen(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
