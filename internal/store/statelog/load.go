package statelog

import (
	"encoding/binary"
	"errors"
	"slices"
	"syscall"

	"lockstep/internal/store"
)

// Open reads what a folder holds, and changes nothing. Damage is no error: Saved tells of it, and
// Log.Damage says where. An empty folder gives the zero Saved.
func Open(fs FS) (*Log, store.Saved, error) {
	names, err := fs.List()
	if err != nil {
		return nil, store.Saved{}, err
	}
	slices.Sort(names)
	l := &Log{fs: fs}
	var ledgers []uint32
	for _, name := range names {
		if n, ok := fileNumber(votesKind, name); ok {
			l.number = n
		} else if n, ok := fileNumber(ledgerKind, name); ok {
			ledgers = append(ledgers, n)
		}
	}
	var saved store.Saved
	if l.number == 0 && len(ledgers) == 0 {
		return l, saved, nil
	}

	frames, err := l.read(names, fileName(votesKind, l.number), 2)
	if err != nil {
		return nil, store.Saved{}, err
	}
	if len(frames) > 0 {
		// Ledgers that the votes file does not name are left from a checkpoint that a crash cut short.
		ledgers, saved.Batches = decodeNumbers(frames[0]), frames[1:]
	}
	for _, n := range ledgers {
		frames, err := l.read(names, fileName(ledgerKind, n), 1)
		if err != nil {
			return nil, store.Saved{}, err
		}
		if len(frames) > 0 {
			saved.Ledgers = append(saved.Ledgers, store.Ledger{Number: n, Records: frames[0]})
			l.ledgers = append(l.ledgers, n)
		}
	}
	saved.Damaged = len(l.damage) > 0
	return l, saved, nil
}

// Damage describes each damaged file that Open found.
func (l *Log) Damage() []string { return l.damage }

// read returns the good frames of a file that had at least whole of them when it got its name.
func (l *Log) read(names []string, name string, whole int) ([][]byte, error) {
	if _, ok := slices.BinarySearch(names, name); !ok {
		l.damage = append(l.damage, name+" is missing")
		return nil, nil
	}
	file, err := l.fs.ReadFile(name)
	if errors.Is(err, syscall.EIO) {
		l.damage = append(l.damage, name+" has a block that cannot be read")
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	frames, hole, err := readFrames(name, file)
	if hole || len(frames) < whole {
		l.damage = append(l.damage, name+" fails its checksum")
	}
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
