package clip

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"time"

	"lockstep/internal/cmaf"
)

var be = binary.BigEndian

// movie joins CMAF tracks into one fragmented MP4. It changes only track numbers, fragment numbers
// and decode times, in place, so it carries any codec that the origin does.
type movie struct {
	w        io.Writer
	bytes    int64
	zero     []uint64 // each track's decode time at the clip's start
	sequence uint32
}

func (m *movie) write(b []byte) error {
	n, err := m.w.Write(b)
	m.bytes += int64(n)
	return err
}

// start writes the header: every track's trak and trex in one moov.
func (m *movie) start(tracks []*track, zero *big.Rat, length time.Duration) error {
	var mvhd, traks, trexes []byte
	for i, t := range tracks {
		ticks := new(big.Int).Mul(zero.Num(), big.NewInt(t.timescale))
		m.zero = append(m.zero, ticks.Div(ticks, zero.Denom()).Uint64())

		header, errHeader := find(t.init, 100, "moov", "mvhd")
		trak, errTrak := find(t.init, 0, "moov", "trak")
		tkhd, errTkhd := find(trak.Body, 24, "tkhd")
		trex, errTrex := find(t.init, 8, "moov", "mvex", "trex")
		if err := errors.Join(errHeader, errTrak, errTkhd, errTrex); err != nil {
			return fmt.Errorf("the init segment of %s: %w", t.name, err)
		}
		be.PutUint32(afterTimes(tkhd), uint32(i+1))
		be.PutUint32(trex.Body[4:], uint32(i+1))
		traks, trexes = append(traks, trak.Bytes...), append(trexes, trex.Bytes...)
		if i == 0 {
			be.PutUint32(header.Body[len(header.Body)-4:], uint32(len(tracks)+1))
			ticks := uint64(length.Seconds() * float64(be.Uint32(afterTimes(header))))
			mvhd, trexes = header.Bytes, append(box("mehd", be.AppendUint64([]byte{1, 0, 0, 0}, ticks)), trexes...)
		}
	}
	return m.write(slices.Concat(
		box("ftyp", []byte("iso6\x00\x00\x00\x00iso6mp41")),
		box("moov", mvhd, traks, box("mvex", trexes))))
}

// add writes a segment's fragments: from each moof to the end of its mdat, since offsets to samples
// count from the moof.
func (m *movie) add(track int, segment []byte) error {
	inside := false
	for b, err := range cmaf.Boxes(segment) {
		if err == nil && b.Type == cmaf.Moof {
			inside, err = true, m.renumber(track, b.Body)
		}
		if err == nil && inside {
			err = m.write(b.Bytes)
		}
		if err != nil {
			return err
		}
		inside = inside && b.Type != cmaf.Mdat
	}
	return nil
}

func (m *movie) renumber(track int, moof []byte) error {
	mfhd, errMfhd := find(moof, 8, "mfhd")
	tfhd, errTfhd := find(moof, 8, "traf", "tfhd")
	tfdt, errTfdt := find(moof, 8, "traf", "tfdt")
	if err := errors.Join(errMfhd, errTfhd, errTfdt); err != nil {
		return err
	}
	m.sequence++
	be.PutUint32(mfhd.Body[4:], m.sequence)
	be.PutUint32(tfhd.Body[4:], uint32(track+1))
	if at := tfdt.Body[4:]; tfdt.Body[0] == 1 && len(at) >= 8 {
		be.PutUint64(at, be.Uint64(at)-m.zero[track])
	} else {
		be.PutUint32(at, be.Uint32(at)-uint32(m.zero[track]))
	}
	return nil
}

// afterTimes skips the version, flags and two times that start an mvhd or tkhd.
func afterTimes(b cmaf.Box) []byte {
	if b.Body[0] == 1 {
		return b.Body[20:]
	}
	return b.Body[12:]
}

// find returns the first box at a path, which must have a body of at least the given size.
func find(boxes []byte, size int, path ...string) (cmaf.Box, error) {
	for b, err := range cmaf.Boxes(boxes) {
		switch {
		case err != nil:
			return cmaf.Box{}, err
		case !bytes.Equal(b.Bytes[4:8], []byte(path[0])):
		case len(path) > 1:
			return find(b.Body, size, path[1:]...)
		case len(b.Body) >= size:
			return b, nil
		}
	}
	return cmaf.Box{}, fmt.Errorf("no whole %s box", path[0])
}

func box(kind string, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return slices.Concat(be.AppendUint32(nil, uint32(cmaf.MinHeaderSize+len(body))), []byte(kind), body)
}
