package drill

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const blockSize = 4096

func emptyDisk(data string) error { return errors.Join(os.RemoveAll(data), os.MkdirAll(data, 0o755)) }

// restoreDisk puts a copy in place of a node's data.
func restoreDisk(data, saved string) error {
	return errors.Join(os.RemoveAll(data), os.Rename(saved, data))
}

// corrupt flips a bit in each of so many blocks, drawn from those under dir that hold anything.
func corrupt(dir string, blocks int, seed uint64) error {
	type block struct {
		path string
		at   int64
	}
	var used []block
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return eachBlock(path, func(at int64, content []byte) {
			if i := slices.IndexFunc(content, func(b byte) bool { return b != 0 }); i >= 0 {
				used = append(used, block{path, at + int64(i+len(bytes.TrimRight(content, "\x00")))/2})
			}
		})
	})
	if err != nil {
		return err
	}
	if len(used) == 0 {
		return fmt.Errorf("%s holds nothing to corrupt", dir)
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(used), func(i, j int) { used[i], used[j] = used[j], used[i] })
	for _, b := range used[:min(blocks, len(used))] {
		err = errors.Join(err, flip(b.path, b.at))
	}
	return err
}

func eachBlock(path string, visit func(at int64, content []byte)) error {
	file, err := os.Open(path)
	if err != nil {
		return unlessDeleted(err)
	}
	defer file.Close()
	content := make([]byte, blockSize)
	for at := int64(0); ; at += blockSize {
		n, err := file.ReadAt(content, at)
		if visit(at, content[:n]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func flip(path string, at int64) error {
	_ = os.Chmod(path, 0o644) // an archive's files are read-only; any failure shows in the next line
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return unlessDeleted(err)
	}
	var b [1]byte
	if _, err = file.ReadAt(b[:], at); err == nil {
		b[0] ^= 0x10
		_, err = file.WriteAt(b[:], at)
	}
	return errors.Join(err, file.Close())
}

// unlessDeleted forgives a running store for freeing a file.
func unlessDeleted(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
