package statelog

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"lockstep/internal/base/disk"
)

// damagedPrefix goes before the name of a file that Open could not read whole. Such a file may be the
// only record of where intact copies lie, and may be readable again later. So no checkpoint replaces
// or deletes it, and it stays until Discard.
const damagedPrefix = "damaged-"

// setAside renames the damaged files. The checkpoint that follows makes that durable.
func (l *Log) setAside() error {
	for ; len(l.damaged) > 0; l.damaged = l.damaged[1:] {
		if err := l.folder.Rename(l.damaged[0], damagedPrefix+l.damaged[0]); err != nil {
			return err
		}
	}
	return nil
}

// Salvage returns the records of every good frame in the files that were set aside, in no order that
// may be replayed. It reports whether every block could be read, so that another try would add nothing.
// It may run beside a Log's writes, if the folder allows that.
func Salvage(folder disk.Folder) (batches [][]byte, final bool) {
	names, err := folder.List()
	final = err == nil
	slices.Sort(names)
	for _, aside := range names {
		name, ok := strings.CutPrefix(aside, damagedPrefix)
		if !ok {
			continue
		}
		file, err := disk.ReadAll(folder, aside)
		final = final && err == nil
		var next int64
		for f := range goodFrames(name, file) {
			from, to := f.extent()
			if listsLedgers := from == 0 && strings.HasPrefix(name, votesKind); f.version <= echoed && from >= next && !listsLedgers {
				batches, next = append(batches, f.payload), to
			}
		}
	}
	return batches, final
}

// Discard deletes the files that were set aside.
func Discard(folder disk.Folder) error {
	names, err := folder.List()
	for _, name := range names {
		if !strings.HasPrefix(name, damagedPrefix) {
			continue
		}
		if failed := folder.Remove(name); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return err
}
