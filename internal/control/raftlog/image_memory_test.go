package raftlog

import (
	"bytes"
	"io"
	"runtime"
	"testing"
)

// Every region fetches an image every few minutes, and a member gives memory back only slowly.
func TestASmallImageTakesLittleMemoryToWrite(t *testing.T) {
	content := bytes.Repeat([]byte("a record of a match;"), 20_000) // several of zstd's blocks
	small := image{head: imageHead{Version: imageVersion}, machine: func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := small.write(io.Discard)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err != nil || took > 6<<20 {
		t.Errorf("an image of %d bytes took %d: %v", len(content), took, err)
	}
}
