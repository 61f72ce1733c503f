package follower

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/raftlog/chain"
)

// A node's files are lines of a checksum and a JSON value. A share's file has the whole share, and then each later set of
// changes, so a change costs a write of its own size. Whatever comes before a torn or damaged line is a true, older share.

const (
	// A line's version keeps earlier releases from starting on it. Only the number differs between versions.
	firstVersion     = 1
	fileVersion      = 2
	recordedVersion  = 3 // of a line with a Recorded item
	accountedVersion = 4 // of one with an Accounted item
	// slack is how far a file may outgrow twice its first line before it is written anew.
	slack = 64 << 10
)

// record is one line.
type record struct {
	Version  int                       `json:"version"`
	Cluster  string                    `json:"cluster"`
	Position chain.Position            `json:"position"`
	Lent     map[string]chain.Position `json:"lent,omitempty"` // see Copy
	Changes  Changes                   `json:"changes"`
}

func checksum(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

// version returns the lowest that keeps out every release which the line's items shut out.
func (r record) version() int {
	switch {
	case slices.ContainsFunc(r.Changes.Items, func(item Item) bool { return item.Accounted }):
		return accountedVersion
	case slices.ContainsFunc(r.Changes.Items, func(item Item) bool { return item.Recorded }):
		return recordedVersion
	}
	return fileVersion
}

func (r record) line() ([]byte, error) {
	r.Version = r.version()
	text, err := json.Marshal(r)
	return fmt.Appendf(nil, "%s %s\n", checksum(text), text), err
}

// parse returns a cluster's records up to the first that is not sound, and an error if there is such a one.
func parse(content []byte, cluster string) ([]record, error) {
	var records []record
	for line := range bytes.Lines(content) {
		sum, text, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		var r record
		switch {
		case string(sum) != checksum(text) || json.Unmarshal(text, &r) != nil:
			return records, fmt.Errorf("line %d is torn or damaged", len(records)+1)
		case r.Version < firstVersion || r.Version > accountedVersion:
			return records, fmt.Errorf("it has version %d, and this release reads version %d", r.Version, accountedVersion)
		case r.Cluster != cluster:
			return records, errors.New("it is another cluster's")
		case len(records) == 0 && !r.Changes.Whole:
			return nil, errors.New("it does not begin with a whole share")
		}
		records = append(records, r)
	}
	return records, nil
}

// file keeps records. One with no path keeps nothing.
type file struct {
	path, cluster string
	first, size   int // bytes; 0 if the file must be written anew, as after a start or a failure
}

func (f *file) read() ([]record, error) {
	content, err := os.ReadFile(f.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	records, damage := parse(content, f.cluster)
	return records, errors.Join(err, damage)
}

// appendable reports whether the next record may be one of changes.
func (f *file) appendable() bool { return f.size > 0 && f.size < 2*f.first+slack }

// write returns once a record is on disk. A whole one replaces the file.
func (f *file) write(r record) error {
	if f.path == "" {
		return nil
	}
	r.Cluster = f.cluster
	line, err := r.line()
	switch {
	case err != nil:
	case r.Changes.Whole:
		f.first, f.size = len(line), 0
		err = errors.Join(disk.MakeDir(filepath.Dir(f.path)), disk.WriteFile(f.path, line, 0o600))
	default:
		err = appendTo(f.path, line)
	}
	f.size += len(line)
	if err != nil {
		f.size = 0
	}
	return err
}

func appendTo(path string, line []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(line)
	return errors.Join(err, f.Sync(), f.Close())
}
