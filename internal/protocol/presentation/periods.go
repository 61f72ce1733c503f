package presentation

// This file has what a DASH Period depends on in a record.

import (
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Setup returns a hash of those parts of the record, whose digest is given, that start a Period on every output when they change.
// Formats do not, since each slot names its own. Stores keep the hash in an outcome.Bookmark, so its input is a released format.
func (r *Record) Setup(digest outcome.Digest) uint64 {
	switch {
	case digest.IsZero():
		return 0
	case !r.Corrected():
		return xxh3.Hash(digest[:])
	}
	shown := Record{Version: outcome.Corrected, Bitrates: r.Bitrates, Sounds: r.Sounds} // so that an upgrade starts no Period
	shown.Thumbnails = r.Thumbnails
	if r.Keys != nil {
		shown.Keys = new(*r.Keys)
		shown.Keys.Until = 0
	}
	return xxh3.Hash(shown.Encode())
}

// edge is the slot from which an output has been hidden, or shown. The output "" stands for all that have no edge of their own.
type edge struct {
	output string
	hidden bool
	since  timeline.Slot
}

type edges []edge

func (all *edges) code(c *codec.Coder) {
	codec.Slice(c, (*[]edge)(all), max(len(*all), len(c.Buf)), func(c *codec.Coder, e *edge) {
		codec.Bytes(c, &e.output)
		codec.Bool(c, &e.hidden)
		codec.Int(c, &e.since)
	})
}

func decodeEdges(coded outcome.BlackoutEdges) (all edges) {
	c := codec.Reader([]byte(coded))
	if all.code(c); c.Err() != nil {
		return nil
	}
	return all
}

func (all edges) of(output string) edge {
	e := edge{output: output}
	for _, known := range all { // "" comes first
		if known.output == "" || known.output == output {
			e.hidden, e.since = known.hidden, known.since
		}
	}
	return e
}

// LastEdge returns the last slot at which an output's blackout began or ended, or 0.
func LastEdge(coded outcome.BlackoutEdges, output string) timeline.Slot {
	return decodeEdges(coded).of(output).since
}

// EdgesAt returns the edges up to slot n, which names the record, given those before it.
func (r *Record) EdgesAt(n timeline.Slot, coded outcome.BlackoutEdges) outcome.BlackoutEdges {
	if !r.Corrected() || coded == "" && len(r.Blackouts) == 0 {
		return ""
	}
	before, outputs := decodeEdges(coded), []string{""}
	for _, e := range before {
		outputs = append(outputs, e.output)
	}
	for _, b := range r.Blackouts {
		outputs = append(outputs, b.Outputs...)
	}
	slices.Sort(outputs)
	var after edges
	for _, output := range slices.Compact(outputs) {
		e := before.of(output)
		if e.hidden != r.BlackedOut(output) {
			e.hidden, e.since = !e.hidden, n
		}
		if e != after.of(output) {
			after = append(after, e)
		}
	}
	var c codec.Coder
	after.code(&c)
	return outcome.BlackoutEdges(c.Buf)
}
