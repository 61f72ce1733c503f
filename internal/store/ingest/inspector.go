// Package ingest judges what an encoder uploads, as the bytes arrive. It does no I/O.
//
// The body of a request is an init segment, or one media segment, or an init segment and then a
// whole stream, which is split where the slot changes. The slot always comes from tfdt: encoders
// disagree about names and sequence numbers.
package ingest

import (
	"errors"
	"io"
	"slices"
	"time"

	"lockstep/internal/cmaf"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

const (
	// MaxCopy is the size of the largest segment, in bytes.
	MaxCopy = 64 << 20
	// MaxHeld bounds what must be held in memory to be parsed: an init segment, or a moof together
	// with the boxes before it.
	MaxHeld = 256 << 10
)

// Sink is told what an Inspector finds. An error from it ends the upload, and is passed back as it is.
// Each Begin is followed by an End unless the upload ends in an error: a broken upload closes nothing.
type Sink interface {
	// PutInit takes an init segment that fits the track's configuration, and may keep the slice.
	PutInit(segment []byte, in cmaf.Init) error
	// Init returns what the track's init segment says, for a request that does not start with one.
	Init() (cmaf.Init, bool)
	// Begin starts a copy of a slot.
	Begin(slot timeline.Slot) error
	// Bytes takes the copy's next bytes, and must not keep the slice. They stop once the copy is
	// known not to be complete.
	Bytes(p []byte) error
	// Progress follows each whole fragment, with the time of its last frame after the epoch.
	Progress(mediaTime time.Duration) error
	// End finishes the copy.
	End(Copy) error
}

// Inspector reads the body of one request. After an error it must not be used again.
type Inspector struct {
	track *config.Track
	sink  Sink

	init    cmaf.Init
	hasInit bool
	stream  bool // the body began with an init segment

	held []byte         // whole boxes that are not yet part of a copy, then the start of the current box
	box  cmaf.BoxHeader // the current box; zero until its header is whole
	at   int            // where the current box starts in held
	left int64          // how much of it is still to come

	fragment  cmaf.Fragment // waiting for its mdat if Samples > 0
	sinceMoof int64
	initAt    int // where an ftyp that waits for its moov starts in held, or -1
	filler    bool

	open   bool // between Begin and End
	judge  judge
	size   int64
	hasher outcome.Hasher
}

// New returns an Inspector for a request to a track.
func New(track *config.Track, sink Sink) *Inspector {
	in := new(Inspector)
	in.Reset(track, sink)
	return in
}

// Reset readies the Inspector for another request, and keeps its memory.
func (in *Inspector) Reset(track *config.Track, sink Sink) {
	*in = Inspector{track: track, sink: sink, held: in.held[:0], initAt: -1}
}

// Write takes the next bytes of the body, cut anywhere.
func (in *Inspector) Write(p []byte) error {
	for len(p) > 0 {
		var n int
		var err error
		switch {
		case in.box.Size == 0:
			n, err = in.readHeader(p)
		case in.box.Type == cmaf.Mdat:
			n = int(min(int64(len(p)), in.left))
			in.left -= int64(n)
			err = in.emit(p[:n])
		default:
			n = int(min(int64(len(p)), in.left))
			in.left -= int64(n)
			if in.box.Type != cmaf.Mfra {
				in.held = append(in.held, p[:n]...)
			}
		}
		if err == nil && in.box.Size != 0 && in.left == 0 {
			err = in.endBox()
		}
		if err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

// Close says that the body ended as the encoder meant it to. An empty body is no error.
func (in *Inspector) Close() error {
	switch {
	case in.box.Size != 0:
		return refuse(ErrBroken, "it ends %d bytes before the end of a %s box", in.left, in.box.Type)
	case in.at < len(in.held):
		return refuse(ErrBroken, "it ends within the header of a box")
	case in.fragment.Samples > 0:
		return refuse(ErrBroken, "it ends after a moof; expected an mdat")
	case in.initAt >= 0:
		return refuse(ErrBroken, "it ends after an ftyp; expected a moov")
	case in.open:
		if err := in.emitHeld(); err != nil {
			return err
		}
		return in.endCopy()
	case len(in.held) > 0 && !in.stream:
		return refuse(ErrBroken, "it has no frames; expected a moof and an mdat")
	}
	return nil
}

// readHeader takes bytes until a box's header is whole.
func (in *Inspector) readHeader(p []byte) (n int, err error) {
	have := len(in.held) - in.at
	n = min(len(p), cmaf.MinHeaderSize-have%cmaf.MinHeaderSize)
	in.held = append(in.held, p[:n]...)
	box, err := cmaf.ReadBoxHeader(in.held[in.at:])
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return n, nil
	}
	if err != nil {
		return n, refuse(ErrBroken, "%w", err)
	}
	in.box, in.left = box, box.Size-int64(box.HeaderSize)

	switch {
	case box.Type == cmaf.Mdat:
		return n, in.startData()
	case box.Type == cmaf.Mfra && box.Size <= MaxCopy: // the index that ends a stream is of no use here
		in.held = in.held[:in.at]
	case box.Size > int64(MaxHeld-in.at):
		return n, refuse(ErrBroken, "a %s box of %d bytes; expected CMAF, with at most %d bytes of boxes before each mdat", box.Type, box.Size, MaxHeld)
	}
	return n, nil
}

func (in *Inspector) startData() error {
	if in.fragment.Samples == 0 {
		return refuse(ErrBroken, "an mdat with no moof before it; expected fragmented MP4")
	}
	if err := in.fragment.CheckData(in.box, in.sinceMoof); err != nil {
		return refuse(ErrBroken, "%w", err)
	}
	if in.left > MaxCopy-in.size-int64(len(in.held)) {
		return refuse(ErrBroken, "the segment is larger than the limit of %d bytes", MaxCopy)
	}
	return in.emitHeld()
}

func (in *Inspector) endBox() (err error) {
	box, bytes := in.box, in.held[in.at:]
	in.box = cmaf.BoxHeader{}
	in.sinceMoof += box.Size
	switch box.Type {
	case cmaf.Ftyp:
		in.initAt = in.at
	case cmaf.Moov:
		err = in.endInit()
	case cmaf.Styp:
		in.filler = in.filler || cmaf.HasBrand(bytes, "slat")
	case cmaf.Moof:
		err = in.startFragment(bytes)
	case cmaf.Mdat:
		err = in.endFragment()
	default:
	}
	in.at = len(in.held)
	return err
}

func (in *Inspector) endInit() (err error) {
	if in.open && !in.stream || in.fragment.Samples > 0 {
		return refuse(ErrBroken, "an init segment within a media segment")
	}
	segment := slices.Clone(in.held[max(in.initAt, 0):])
	if in.init, err = CheckInit(in.track, segment); err != nil {
		return err
	}
	if err := in.endCopy(); err != nil {
		return err
	}
	in.held, in.initAt, in.hasInit, in.stream = in.held[:0], -1, true, true
	return in.sink.PutInit(segment, in.init)
}

func (in *Inspector) startFragment(moof []byte) (err error) {
	if in.fragment.Samples > 0 || in.initAt >= 0 {
		return refuse(ErrBroken, "a moof where an mdat or a moov was expected")
	}
	if !in.hasInit {
		if in.init, in.hasInit = in.sink.Init(); !in.hasInit {
			return refuse(ErrInit, "this store has none for track %s; send it, and then this segment again", in.track.Name)
		}
	}
	if in.fragment, err = cmaf.ParseFragment(moof, in.init); err != nil {
		return refuse(ErrBroken, "%w", err)
	}
	in.sinceMoof = int64(len(moof))
	slot, err := slotOf(&in.track.Grid, in.fragment)
	if err == nil && in.stream && slot != in.judge.slot {
		err = in.endCopy()
	}
	if err != nil {
		return err
	}
	if !in.open {
		in.judge, in.size, in.hasher = newJudge(&in.track.Grid, slot), 0, outcome.Hasher{}
	}
	in.judge.filler, in.filler = in.judge.filler || in.filler, false
	if err := in.judge.add(in.fragment); err != nil || in.open {
		return err
	}
	in.open = true
	return in.sink.Begin(slot)
}

func (in *Inspector) endFragment() error {
	in.fragment = cmaf.Fragment{}
	if err := in.sink.Progress(in.track.Grid.FrameTime(in.judge.next - 1)); err != nil {
		return err
	}
	if in.stream && in.judge.next == in.judge.end {
		return in.endCopy()
	}
	return nil
}

func (in *Inspector) endCopy() error {
	if !in.open {
		return nil
	}
	in.open = false
	c := in.judge.copy()
	if c.Verdict == Complete {
		c.Value = in.hasher.Value()
	}
	return in.sink.End(c)
}

func (in *Inspector) emitHeld() error {
	held := in.held
	in.held, in.at = in.held[:0], 0
	return in.emit(held)
}

func (in *Inspector) emit(p []byte) error {
	if in.size += int64(len(p)); in.size > MaxCopy {
		return refuse(ErrBroken, "the segment is larger than the limit of %d bytes", MaxCopy)
	}
	if len(p) == 0 || !in.judge.promising() {
		return nil
	}
	in.hasher.Add(p)
	return in.sink.Bytes(p)
}
