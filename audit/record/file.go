package record

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const version = "lockstep audit record 6"

// Writer appends blocks to a record's file. It is safe for concurrent use.
type Writer struct {
	mu      sync.Mutex
	pending Record

	writing sync.Mutex
	file    *os.File
	packer  *zstd.Encoder
	encoder *gob.Encoder
}

// Create starts a file whose first block is head.
func Create(path string, head Record) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w := &Writer{file: file, packer: packer, encoder: gob.NewEncoder(packer)}
	return w, errors.Join(w.encoder.Encode(version), w.encoder.Encode(head))
}

// Add lets change append to the next block.
func (w *Writer) Add(change func(*Record)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.pending)
}

// Flush writes what has been added.
func (w *Writer) Flush() error {
	w.writing.Lock()
	defer w.writing.Unlock()
	var block Record
	w.Add(func(pending *Record) { block, *pending = *pending, Record{} })
	// Like things side by side compress to half the size.
	slices.SortStableFunc(block.Manifests, func(a, b Manifest) int {
		return cmp.Or(cmp.Compare(a.Last, b.Last), cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Track, b.Track), cmp.Compare(a.Node, b.Node))
	})
	slices.SortStableFunc(block.Sightings, func(a, b Sighting) int {
		return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Track, b.Track))
	})
	return errors.Join(w.encoder.Encode(block), w.packer.Flush())
}

// Close writes the rest.
func (w *Writer) Close() error { return errors.Join(w.Flush(), w.packer.Close(), w.file.Close()) }

// Read loads a whole file.
func Read(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	decoder := gob.NewDecoder(unpacker)
	var found string
	if err := decoder.Decode(&found); err != nil || found != version {
		return nil, fmt.Errorf("%s is not a %s", path, version)
	}
	var all Record
	if err := decoder.Decode(&all); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for {
		var block Record
		if err := decoder.Decode(&block); errors.Is(err, io.EOF) {
			return &all, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all.End = max(all.End, block.End)
		all.Manifests = append(all.Manifests, block.Manifests...)
		all.Sightings = append(all.Sightings, block.Sightings...)
		all.Bodies = append(all.Bodies, block.Bodies...)
		all.Filed = append(all.Filed, block.Filed...)
		all.Returns = append(all.Returns, block.Returns...)
		all.Loads = append(all.Loads, block.Loads...)
		all.Faults = append(all.Faults, block.Faults...)
		all.Calls = append(all.Calls, block.Calls...)
		all.Changes = append(all.Changes, block.Changes...)
		all.Matches = append(all.Matches, block.Matches...)
		all.Blackouts = append(all.Blackouts, block.Blackouts...)
		all.Views = append(all.Views, block.Views...)
		all.SplitListings = append(all.SplitListings, block.SplitListings...)
		all.SplitBodies = append(all.SplitBodies, block.SplitBodies...)
		all.Pictures = append(all.Pictures, block.Pictures...)
	}
}
