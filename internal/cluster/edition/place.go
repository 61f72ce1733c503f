package edition

import (
	"cmp"
	"io/fs"
	"net"
	"os"
	"slices"
	"time"
)

// keepsPlace reports whether a store with nothing kept has another folder or port in its own file than in the one
// in force, and must go by its own. That file may be stale, or this host's alone, or a spare's that is yet to be
// applied. The files cannot tell which, so the host does: by where the folder is, and by what can be bound.
func (k *keeper) keepsPlace(own, running *File) bool {
	mine, theirs := own.cluster.Store(k.name), running.cluster.Store(k.name)
	later := k.editedAt(time.Time{}).After(running.Given)
	if mine.Data == theirs.Data {
		return mine.Listen != theirs.Listen && (later || !canListen(theirs.Listen))
	}
	if lead := cmp.Compare(signsOfUse(mine.Data), signsOfUse(theirs.Data)); lead != 0 {
		return lead > 0
	}
	return later || own.Plan == running.Plan
}

// signsOfUse ranks a folder: one that a store has run in, one that is merely there, or none.
func signsOfUse(dir string) int {
	entries, err := os.ReadDir(dir)
	switch {
	case err != nil:
		return 0
	case slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.IsDir() && e.Name() != "lost+found" }):
		return 2
	}
	return 1
}

func canListen(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
