package judge

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// A record file is magic and then frames, so that neither its writer nor the judge need hold a long
// run in memory:
//
//	frame = channel:u32 length:u32 zstd(gob)
//
// Each frame holds more of one channel's Playlists. The last has the channel headFrame, and holds the Record.
const (
	magic        = "lockstep record 1\n"
	headFrame    = math.MaxUint32
	frameHeader  = 8
	largestFrame = 1 << 30
)

// Without a dictionary, neither constructor can fail.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(largestFrame))
)

// Writer writes one observer's record. It keeps its first error for Finish, and is not safe for
// concurrent use.
type Writer struct {
	out io.Writer
	err error
}

// NewWriter starts a record.
func NewWriter(out io.Writer) *Writer {
	_, err := io.WriteString(out, magic)
	return &Writer{out, err}
}

// Add appends what has been seen of a channel's playlists since the last call.
func (w *Writer) Add(channel int, playlists []*Playlist) { w.frame(uint32(channel), playlists) }

// Finish ends the record.
func (w *Writer) Finish(r *Record) error {
	w.frame(headFrame, r)
	return w.err
}

func (w *Writer) frame(channel uint32, content any) {
	var plain bytes.Buffer
	if w.err == nil {
		w.err = gob.NewEncoder(&plain).Encode(content)
	}
	if w.err == nil {
		frame := packer.EncodeAll(plain.Bytes(), make([]byte, frameHeader))
		binary.BigEndian.PutUint32(frame, channel)
		binary.BigEndian.PutUint32(frame[4:], uint32(len(frame)-frameHeader))
		_, w.err = w.out.Write(frame)
	}
}

// File is one observer's record, read a channel at a time. Its times are by the source's clock.
type File struct {
	Record
	frames map[uint32][]*io.SectionReader
}

// Open reads a record's head and finds its frames.
func Open(file io.ReaderAt) (*File, error) {
	start := make([]byte, len(magic))
	if _, err := file.ReadAt(start, 0); err != nil || string(start) != magic {
		return nil, errors.New("not a record of version 1")
	}
	f := &File{frames: map[uint32][]*io.SectionReader{}}
	for at := int64(len(magic)); len(f.frames[headFrame]) == 0; {
		var header [frameHeader]byte
		if _, err := file.ReadAt(header[:], at); err != nil {
			return nil, fmt.Errorf("the record was never finished: %w", err)
		}
		channel, length := binary.BigEndian.Uint32(header[:]), int64(binary.BigEndian.Uint32(header[4:]))
		f.frames[channel] = append(f.frames[channel], io.NewSectionReader(file, at+frameHeader, length))
		at += frameHeader + length
	}
	if err := decodeFrame(f.frames[headFrame][0], &f.Record); err != nil {
		return nil, err
	}
	f.correctHead()
	return f, f.validate()
}

func decodeFrame(frame *io.SectionReader, content any) error {
	packed, err := io.ReadAll(io.NewSectionReader(frame, 0, min(frame.Size(), largestFrame)))
	if err != nil {
		return err
	}
	plain, err := unpacker.DecodeAll(packed, nil)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(plain)).Decode(content)
	}
	if err != nil {
		return fmt.Errorf("damaged record: %w", err)
	}
	return nil
}

// playlists returns all that the observer saw of a channel.
func (f *File) playlists(channel int) ([]*Playlist, error) {
	var whole []*Playlist
	for _, frame := range f.frames[uint32(channel)] {
		var pieces []*Playlist
		if err := decodeFrame(frame, &pieces); err != nil {
			return nil, err
		}
		for _, piece := range pieces {
			if !f.Cluster.fits(channel, piece) {
				return nil, errors.New("damaged record: a playlist names a track or place that the cluster lacks")
			}
			piece.correct(f.Ahead)
			same := func(p *Playlist) bool {
				return p.Track == piece.Track && p.DASH == piece.DASH && p.Parts == piece.Parts
			}
			if i := slices.IndexFunc(whole, same); i >= 0 {
				whole[i].extend(piece)
			} else {
				piece.start, piece.end = f.Start, f.End
				whole = append(whole, piece)
			}
		}
	}
	return whole, nil
}

func (p *Playlist) extend(more *Playlist) {
	p.Answers, p.Rewinds = append(p.Answers, more.Answers...), append(p.Rewinds, more.Rewinds...)
	p.Entries, p.Reads = append(p.Entries, more.Entries...), append(p.Reads, more.Reads...)
	p.Flaws = append(p.Flaws, more.Flaws...)
	p.RepeatedAnswers += more.RepeatedAnswers
	p.RepeatedReads += more.RepeatedReads
	p.Refused += more.Refused
}
