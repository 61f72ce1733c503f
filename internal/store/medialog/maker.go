package medialog

import (
	"errors"
	"os"
	"path/filepath"

	"lockstep/internal/base/disk"
)

// maker makes the writer's files. It starts on the next while the present one is still filling,
// since allocating a file and syncing its name would otherwise hold up every copy.
type maker struct {
	*Log
	marker string // see findFiles

	ahead  chan disk.File // nil unless a file was begun; it yields nil if that failed
	number uint32         // of that file
}

// take returns a new file, open and with its name durable, and starts on the one after it.
func (m *maker) take(number uint32) (file disk.File, err error) {
	if m.ahead != nil && m.number == number {
		file, m.ahead = <-m.ahead, nil
	}
	if m.discard(); file == nil {
		if file, err = m.create(number); err != nil {
			return nil, err
		}
	}
	ahead := make(chan disk.File, 1)
	m.ahead, m.number = ahead, number+1
	go func() {
		next, _ := m.create(number + 1) // it is tried again when it is needed, and a failure reported then
		ahead <- next
	}()
	return file, nil
}

// discard closes a file that was made in vain. Release deletes it, like any other that is not in use.
func (m *maker) discard() {
	if m.ahead == nil {
		return
	}
	if file := <-m.ahead; file != nil {
		_ = file.Close() // nothing was written
	}
	m.ahead = nil
}

func (m *maker) create(number uint32) (disk.File, error) {
	if s := m.measure(); s.Free < s.votes+s.FileSize {
		return nil, s.shortage("votes", s.votes+s.FileSize)
	}
	marker := filepath.Join(m.options.Data, markerPrefix+fileName(number))
	err := os.Rename(m.marker, marker)
	if errors.Is(err, os.ErrNotExist) {
		err = os.WriteFile(marker, nil, 0o640)
	}
	if err != nil {
		return nil, err
	}
	m.marker = marker
	if err := errors.Join(disk.MakeDir(m.dir), disk.SyncDir(m.options.Data)); err != nil {
		return nil, err
	}
	file, err := m.options.Folder.Create(fileName(number))
	if err != nil {
		return nil, err
	}
	if err := file.Allocate(m.fileSize); err != nil {
		return nil, errors.Join(err, file.Close(), m.options.Folder.Remove(fileName(number)))
	}
	m.measuring.Lock() // or a measurement that began before the file took its room would count that room twice
	m.mu.Lock()
	m.files[number] = m.fileSize
	m.mu.Unlock()
	m.measuring.Unlock()
	m.measure()
	if err := m.options.Folder.SyncDir(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
