package statelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"lockstep/internal/base/disk"
)

// Open reads what a folder holds, and changes nothing. Damage is no error: Saved tells of it, and
// Log.Damage says where. An empty folder gives the zero Saved.
func Open(folder disk.Folder) (*Log, Saved, error) {
	names, err := folder.List()
	if err != nil {
		return nil, Saved{}, err
	}
	slices.Sort(names)
	l := &Log{folder: folder, aside: func() {}}
	var ledgers []uint32
	for _, name := range names {
		if n, ok := fileNumber(votesKind, strings.TrimPrefix(name, damagedPrefix)); ok {
			l.number = max(l.number, n)
		} else if n, ok := fileNumber(ledgerKind, name); ok {
			ledgers = append(ledgers, n)
		}
	}
	var saved Saved
	if l.number == 0 && len(ledgers) == 0 {
		return l, saved, nil
	}

	frames, err := l.read(names, fileName(votesKind, l.number), 2)
	if err != nil {
		return nil, Saved{}, err
	}
	if len(frames) > 0 {
		// Ledgers that the votes file does not name are left from a checkpoint that a crash cut short.
		ledgers, saved.Batches = decodeNumbers(frames[0]), frames[1:]
	}
	for _, n := range ledgers {
		frames, err := l.read(names, fileName(ledgerKind, n), 1)
		if err != nil {
			return nil, Saved{}, err
		}
		if len(frames) > 0 {
			saved.Ledgers = append(saved.Ledgers, Ledger{Number: n, Records: frames[0]})
			l.ledgers = append(l.ledgers, n)
		}
	}
	saved.Damaged = len(l.damage) > 0
	return l, saved, nil
}

// Damage describes each damaged file that Open found.
func (l *Log) Damage() []string { return l.damage }

// Unread reports whether some of the damage is a failed read, which another Open may not meet.
func (l *Log) Unread() bool { return l.unread }

// read returns the good frames of a file that had at least whole of them when it got its name.
func (l *Log) read(names []string, name string, whole int) ([][]byte, error) {
	if _, ok := slices.BinarySearch(names, name); !ok {
		l.damage = append(l.damage, name+" is missing")
		return nil, nil
	}
	file, unread := disk.ReadAll(l.folder, name)
	if unread != nil && !errors.Is(unread, syscall.EIO) {
		return nil, unread
	}
	frames, hole, err := readFrames(name, file)
	switch {
	case unread != nil:
		l.damage, l.unread = append(l.damage, fmt.Sprintf("%s cannot be read whole: %v", name, unread)), true
	case hole || len(frames) < whole:
		l.damage = append(l.damage, name+" fails its checksum")
	default:
		return frames, err
	}
	l.damaged = append(l.damaged, name)
	return frames, err
}

func encodeNumbers(numbers []uint32) (b []byte) {
	for _, n := range numbers {
		b = binary.LittleEndian.AppendUint32(b, n)
	}
	return b
}

func decodeNumbers(b []byte) (numbers []uint32) {
	for ; len(b) >= 4; b = b[4:] {
		numbers = append(numbers, binary.LittleEndian.Uint32(b))
	}
	return numbers
}
