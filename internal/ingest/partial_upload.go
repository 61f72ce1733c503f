package ingest

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

// A request may end within a slot, as all do from an encoder whose sound is cut off the slots' ends. Its encoder will not
// send those frames again once it has a 200, and no copy has them yet. So they go to the disk first, as a partial upload, from
// which a later request carries the copy on if the store has lost it from its memory.
//
// A partial upload is a version, the digest of its encoding, its run, its chunks with their bytes, and a CRC-32C of all that. Each chunk has
// its flaws, and the placer as its fragment left it, since the rest of the slot must be placed in the same way.

// The fields for a sender and for sequence numbers are left empty, and are passed over.

// Partial uploads of subtitles (text_partial_upload.go), of a whole track (filler_partial_upload.go) and of event tracks (event_tracks.go) have other layouts, and versions of their own.
const (
	anonymousPartialUpload, unnumberedPartialUpload, runlessPartialUpload, partialUploadVersion = 1, 2, 6, 7
	textPartialUpload, typingPartialUpload                                                      = 4, 5
	earlyTextPartialUpload                                                                      = 9
	eventsPartialUpload                                                                         = 10
)

type partialUpload struct {
	store.Ref
	bytes []byte
}

func seal(b []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(b), crc32.Checksum(b, castagnoli))
}

// unseal returns a reader of a partial upload, which has failed already if that is damaged.
func unseal(b []byte) *codec.Coder {
	end := max(len(b)-crc32.Size, 0)
	c := codec.Reader(b[:end])
	c.Check(end > 0 && crc32.Checksum(b[:end], castagnoli) == binary.BigEndian.Uint32(b[end:]), "a remnant's checksum")
	return c
}

func codeVersion(c *codec.Coder, want uint8) {
	version := want
	codec.Uint(c, &version)
	c.Check(version == want, "a remnant's version")
}

func codePartialUploadHead(c *codec.Coder, encoding *outcome.Digest, run *string) (version uint8) {
	version = partialUploadVersion
	codec.Uint(c, &version)
	c.Check(slices.Contains([]uint8{partialUploadVersion, runlessPartialUpload, unnumberedPartialUpload, anonymousPartialUpload}, version), "a remnant's version")
	codec.Array(c, encoding[:])
	if version != anonymousPartialUpload {
		var sender [3]string
		for i := range sender {
			codec.Bytes(c, &sender[i])
		}
	}
	if version == partialUploadVersion {
		codec.Bytes(c, run)
	}
	return version
}

// codeChunk codes all of a chunk but its number, its flaws and its bytes.
func codeChunk(c *codec.Coder, r *chunk, events *[]byte) {
	codec.Bool(c, &r.opens)
	codec.Bytes(c, events)
	codec.Slice(c, &r.frames, cmaf.MaxSamples, func(c *codec.Coder, f *frame) {
		lag := int64(f.lag)
		codec.Int(c, &f.decoded)
		codec.Int(c, &f.shown)
		codec.Int(c, &lag)
		codec.Uint(c, &f.size)
		codec.Bool(c, &f.sync)
		f.lag = int32(lag)
	})
}

// placing is a placer, and the edit list for which it holds. That is no part of an encoding's digest.
type placing struct {
	placer
	edit int64
}

func codePlacing(c *codec.Coder, p *placing) {
	codec.Int(c, &p.edit)
	codec.Int(c, &p.bias)
	codec.Int(c, &p.slot)
	for _, v := range []*int64{&p.late, &p.passed, &p.last} {
		codec.Int(c, v)
	}
	for _, v := range []*bool{&p.informed, &p.proven, &p.opened, &p.keyless} {
		codec.Bool(c, v)
	}
	c.Check(p.late >= 0 && p.late <= maxLateFrames, "a remnant's lateness")
}

// record starts on a chunk of the current visit, whose bytes follow. That is in case the request ends within the slot.
func (u *Upload) record(r *chunk) {
	v, c := &u.visit, &u.recorded
	if v.recording = v.keep && u.mayResume() && int64(len(c.Buf))+r.bytes <= 2*CopyLimit(v.Ref); !v.recording {
		return
	}
	if len(c.Buf) == 0 {
		codePartialUploadHead(c, &u.encoding.digest, &u.Run)
	}
	codec.Uint(c, new(uint32))
	codec.Uint(c, &r.flaws)
	codePlacing(c, &placing{*u.placer, u.encoding.Edit})
	codeChunk(c, r, &u.events)
}

// setAside makes a partial upload of the visit. Only the last few of a long request can still be of use.
func (u *Upload) setAside() {
	if b := u.recorded.Buf; len(b) > 0 {
		u.partialUploads = append(u.partialUploads[max(0, len(u.partialUploads)+1-maxUnfinished):], partialUpload{u.visit.Ref, seal(b)})
	}
}

// readPartialUpload returns a partial upload's chunks and their last placing, or none if it is damaged or of another encoding.
func readPartialUpload(b []byte, e *encoding) (chunks []parked, last placing) {
	c := unseal(b)
	if c.Err() != nil {
		return nil, placing{}
	}
	var digest outcome.Digest
	var run string
	for version := codePartialUploadHead(c, &digest, &run); c.More() && digest == e.digest; {
		p := parked{encoding: e, run: run}
		if version >= runlessPartialUpload {
			codec.Uint(c, new(uint32))
		}
		if version == partialUploadVersion {
			codec.Uint(c, &p.flaws)
		}
		codePlacing(c, &last)
		codeChunk(c, &p.chunk, &p.events)
		for _, f := range p.frames {
			p.bytes += int64(f.size)
		}
		if c.Err() != nil || len(p.frames) == 0 || p.bytes > int64(len(c.Buf)) {
			return nil, placing{}
		}
		p.data, c.Buf = c.Buf[:p.bytes], c.Buf[p.bytes:]
		chunks = append(chunks, p)
	}
	return chunks, last
}

// recallPlacer brings back the placer of the run's newest partial upload near a slot, and reports whether there is one.
// A placer that has yet to learn its encoder's lateness puts the end of one slot in the next.
func (u *Upload) recallPlacer(near timeline.Slot) bool {
	if !u.mayResume() {
		return false
	}
	for _, slot := range []timeline.Slot{near, near - 1} {
		for _, b := range slices.Backward(u.Host.PartialUploads(u.ref(slot))) {
			chunks, p := readPartialUpload(b, u.encoding)
			if p.informed && p.edit == u.encoding.Edit && chunks[0].run == u.Run {
				*u.placer = p.placer
				return true
			}
		}
	}
	return false
}

// recall brings back what earlier requests left of the visit's slot, for each run that has no copy of it under way. They are
// taken again in their order and as visits of their own, so a restart changes nothing in which chunks are joined.
func (u *Upload) recall() {
	v := &u.visit
	if !v.keep || v.refused != nil || !u.mayResume() || u.Track.unfinishedOf(v.Slot, u.Run, u.encoding) != nil {
		return
	}
	var forgotten [][]parked
	for _, b := range u.Host.PartialUploads(v.Ref) {
		chunks, _ := readPartialUpload(b, u.encoding)
		if len(chunks) > 0 && u.Track.unfinishedOf(v.Slot, chunks[0].run, u.encoding) == nil {
			forgotten = append(forgotten, chunks)
		}
	}
	for _, chunks := range forgotten {
		earlier := Upload{Request: u.Request, config: u.config, encoding: u.encoding, doubted: u.doubted}
		earlier.Run = chunks[0].run
		u.Track.visits++
		earlier.visit = visit{Ref: v.Ref, serial: u.Track.visits, incarnation: v.incarnation, keep: true, passed: v.passed}
		earlier.replay(chunks)
	}
}

// replay is the visit of a request that was answered long ago. It leaves even a whole copy for the present one to finish.
func (u *Upload) replay(chunks []parked) {
	v := &u.visit
	defer u.detach()
	if chunks[0].opens {
		var passOn Draft
		if v.passed {
			passOn, v.refused = u.divert(v.Ref, store.ErrNotMine)
		}
		u.open(&chunks[0].chunk, passOn)
	}
	for i, p := range chunks {
		p.slot, u.events = v.Slot, p.events
		u.route(&p.chunk, i > 0)
		if err := u.writeChunk(p.data); err != nil || v.over || v.verdict != Complete {
			return
		}
		if a := u.land(); a != nil && u.gather(a) != nil {
			return
		}
	}
}
