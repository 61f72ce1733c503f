// Package edition keeps every node on the same cluster file.
//
// A file reaches a node by hand, from `lockstep apply`, or from a store that has it. The node accepts
// it if config.CheckChange does, but follows its plan only once two voters of each channel that it changes
// have accepted it too, and in any case stores at two sites: the file is then in force. So a file that reached one node alone changes nothing, and a node
// that missed one fetches it. What a node has accepted is on its disk, and outlasts a restart.
//
// None of this decides what is published. That follows from outcomes, which stay single even while
// nodes follow different files.
package edition

import (
	"crypto/sha256"
	"encoding/hex"
	"runtime/debug"
	"time"

	"lockstep/internal/plan/config"
)

// Edition identifies a cluster file, and its place among those that a cluster has had.
type Edition struct {
	// Number grows with each change. It is 0 for a file that a node started on with no history.
	Number uint64 `json:"number"`
	Text   string `json:"text"` // a digest of the file's bytes
	Plan   string `json:"plan"` // a digest of what nodes must agree on, which leaves out addresses and folders
}

// File is an edition with its content.
type File struct {
	Edition
	Content Packed `json:"packed"`
	// Given is when an operator last gave it to a node: to this one, or to the one that it was fetched from.
	Given time.Time `json:"given,omitzero"`
	// Removed are the channels that earlier files had.
	Removed []config.Removal `json:"removed,omitempty"`
	// Replaced is the Text of earlier files, oldest first.
	Replaced []string `json:"replaced,omitempty"`
	// VersionsSince, if set, is from when on hosts may have been given their own versions of this file. One with its plan
	// that was written before may lack a change of addresses.
	VersionsSince time.Time `json:"versions_since,omitzero"`
	// Hearsay says that stores have its plan only from a packager, which may have missed a later one.
	Hearsay bool `json:"hearsay,omitempty"`
	// Recalled says that stores have its number only from a packager, and have not been recovered on it or met one that remembers it.
	Recalled bool `json:"recalled,omitempty"`
	// Redacted says that Content is what a reader is shown, so that Edition's digests are not of it.
	Redacted bool `json:"redacted,omitempty"`

	cluster   *config.Cluster
	concerned []config.VoterSet // while it is pending: those of the channels that it changes
}

// largeFile is the size from which a node hands back the memory that reading took, which is about
// fifty times the file's. The collector would keep it for minutes.
const largeFile = 64 << 10

// Read parses a cluster file whose relative paths start from dir.
func Read(content []byte, dir string, number uint64) (*File, error) {
	cluster, err := config.Parse(content, dir)
	if err != nil {
		return nil, err
	}
	cluster.Edition = number
	cluster.Place()
	if len(content) > largeFile {
		defer debug.FreeOSMemory()
	}
	return &File{Edition: Edition{number, digest(content), digest(cluster.Plan())}, Content: pack(content), cluster: cluster}, nil
}

// reread parses a file that has been decoded.
func (f *File) reread(dir string) (*File, error) {
	content, err := f.Content.Text()
	if err != nil {
		return nil, err
	}
	read, err := Read(content, dir, f.Number)
	if err != nil {
		return nil, err
	}
	read.Given, read.Removed, read.Replaced, read.VersionsSince = f.Given, f.Removed, f.Replaced, f.VersionsSince
	read.Hearsay, read.Recalled = f.Hearsay, f.Recalled
	if f.Redacted {
		read.Edition = f.Edition
	}
	return read, nil
}

func (f *File) givenAt(t time.Time) *File {
	other := *f
	other.Given = t
	return &other
}

// numbered returns the file under another number.
func (f *File) numbered(number uint64) *File {
	other, cluster := *f, *f.cluster
	other.Number, other.cluster, cluster.Edition = number, &cluster, number
	return &other
}

// ReadingTime is how long a busy node may take to read the file.
func (f *File) ReadingTime() time.Duration {
	const perMiB = 2 * time.Second
	return perMiB * time.Duration(f.Content.size()) >> 20
}

// Cluster returns what the file describes.
func (f *File) Cluster() *config.Cluster { return f.cluster }

func digest(b []byte) string {
	sum := sha256.Sum256(b)
	return hex.EncodeToString(sum[:16])
}

// Report is a node's word on its cluster file.
type Report struct {
	InUse    Edition `json:"in_use"`
	Accepted Edition `json:"accepted"` // InUse, or a later one that is not yet in force
	// Shared says that stores at two sites have had InUse byte for byte. Only such a file is handed on,
	// since hosts may have been given different addresses on purpose.
	Shared bool `json:"shared"`
	// Edited says that the node took InUse alone, since it had that plan already. So it may not be in force.
	Edited bool `json:"edited,omitempty"`
	// Removals is how many removed channels InUse lists.
	Removals int `json:"removals,omitempty"`
	// Replaced is how many earlier files InUse lists.
	Replaced int `json:"replaced,omitempty"`
	// Era and Seen are State's.
	Era  Era    `json:"era,omitempty"`
	Seen uint64 `json:"seen,omitempty"`
	// Hearsay and Recalled are InUse's, and Vouched is State's.
	Hearsay  bool `json:"hearsay,omitempty"`
	Recalled bool `json:"recalled,omitempty"`
	Vouched  bool `json:"vouched,omitempty"`
	// Takedowns is a digest of those that the node knows of, if there are any.
	Takedowns string `json:"takedowns,omitempty"`
	// Followers is the Text in use at each node that has lately asked for this report. Encoders have
	// no port on which to be asked themselves.
	Followers map[string]string `json:"followers,omitempty"`
}
