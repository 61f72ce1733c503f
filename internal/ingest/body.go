package ingest

import (
	"errors"
	"io"
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cmsd"
)

const (
	// MaxCopy is the size of the largest segment, in bytes.
	MaxCopy = config.MaxCopy
	// MaxHeld bounds what must be held in memory to be parsed: an init segment, or a moof together
	// with the boxes before it.
	MaxHeld = 256 << 10
)

// contents is told what a body holds. An error from it ends the body. It must not keep a slice
// other than an init segment.
type contents interface {
	initSegment(segment []byte) error
	segment(isFiller bool)
	event(emsg []byte)
	evidence(dictionary []byte)
	lookahead(moof []byte) *lookahead
	fragment(moof []byte) (cmaf.Fragment, error)
	// data takes the next bytes of that fragment's samples, and of nothing else.
	data(p []byte) error
}

// body splits a request's bytes into boxes as they arrive: any init segments, and fragments of media.
// Samples are passed on from the caller's slice, and never held.
type body struct {
	to        contents
	ahead     *lookahead // while the current box is a moof that waits for it
	hasWaited bool       // only one may, or a body could be read over and over

	held  []byte         // an ftyp and what has followed it, and then the start of the current box
	box   cmaf.BoxHeader // the current box; zero until its header is whole
	at    int            // where the current box starts in held
	left  int64          // how much of it is still to come
	since int64          // bytes of boxes since the last mdat or moov

	fragment  cmaf.Fragment // waiting for its mdat, or within it, if Samples > 0
	sinceMoof int64         // bytes from that fragment's moof on
	inInit    bool          // an ftyp waits for its moov
	useful    bool          // it has had an init segment or a frame
}

// write takes the next bytes, cut anywhere.
func (b *body) write(p []byte) error {
	for len(p) > 0 {
		if b.ahead != nil {
			if b.ahead.take(p) {
				return b.catchUp()
			}
			return nil
		}
		n := int(min(int64(len(p)), b.left))
		b.left -= int64(n)
		var err error
		switch {
		case b.box.Size == 0:
			n, err = b.readHeader(p)
		case b.box.Type == cmaf.Mdat:
			err = b.readData(p[:n])
		case b.box.Type != cmaf.Mfra: // the index that ends a stream is of no use here
			b.held = append(b.held, p[:n]...)
		}
		if err == nil && b.box.Size != 0 && b.left == 0 {
			if b.box.Type == cmaf.Moof && !b.hasWaited {
				b.ahead = b.to.lookahead(b.held[b.at:])
			}
			if b.ahead == nil {
				err = b.endBox()
			}
		}
		if err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

// catchUp reads the moof that has waited, and all that has come since.
func (b *body) catchUp() error {
	since := b.ahead.conclude()
	b.ahead, b.hasWaited = nil, true
	if err := b.endBox(); err != nil {
		return err
	}
	return b.write(since)
}

// close says that the body ended as the encoder meant it to. An empty body is no error.
func (b *body) close() error {
	if b.ahead != nil {
		if err := b.catchUp(); err != nil {
			return err
		}
	}
	switch {
	case b.box.Size != 0:
		return refuse(ErrBroken, "it ends %d bytes before the end of a %s box", b.left, b.box.Type)
	case b.at < len(b.held):
		return refuse(ErrBroken, "it ends within the header of a box")
	case b.fragment.Samples > 0:
		return refuse(ErrBroken, "it ends after a moof; expected an mdat")
	case b.inInit:
		return refuse(ErrBroken, "it ends after an ftyp; expected a moov")
	case b.since > 0 && !b.useful:
		return refuse(ErrBroken, "it has no frames; expected a moof and an mdat")
	}
	return nil
}

// readHeader takes bytes until a box's header is whole.
func (b *body) readHeader(p []byte) (n int, err error) {
	have := len(b.held) - b.at
	n = min(len(p), cmaf.MinHeaderSize-have%cmaf.MinHeaderSize)
	b.held = append(b.held, p[:n]...)
	box, err := cmaf.ReadBoxHeader(b.held[b.at:])
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return n, nil
	}
	if err != nil {
		return n, refuse(ErrBroken, "%w", err)
	}
	b.box, b.left = box, box.Size-int64(box.HeaderSize)

	switch {
	case box.Type == cmaf.Mdat:
		return n, b.startData()
	case box.Type == cmaf.Mfra && box.Size <= MaxCopy:
		b.held = b.held[:b.at]
	case box.Size > MaxHeld-b.since:
		return n, refuse(ErrBroken, "a %s box of %d bytes; expected CMAF, with at most %d bytes of boxes before each mdat", box.Type, box.Size, MaxHeld)
	default:
		b.since += box.Size
	}
	return n, nil
}

func (b *body) startData() error {
	if b.fragment.Samples == 0 {
		return refuse(ErrBroken, "an mdat with no moof before it; expected fragmented MP4")
	}
	if err := b.fragment.CheckData(b.box, b.sinceMoof); err != nil {
		return refuse(ErrBroken, "%w", err)
	}
	if b.left > MaxCopy {
		return refuse(ErrTooLarge, "an mdat of %d bytes; the limit is %d", b.left, MaxCopy)
	}
	b.sinceMoof += int64(b.box.HeaderSize)
	return nil
}

// readData passes on the part of p that is samples: an mdat may hold more.
func (b *body) readData(p []byte) error {
	from := max(b.fragment.DataOffset-b.sinceMoof, 0)
	to := min(b.fragment.DataOffset+b.fragment.DataBytes-b.sinceMoof, int64(len(p)))
	if b.sinceMoof += int64(len(p)); from >= to {
		return nil
	}
	return b.to.data(p[from:to])
}

func (b *body) endBox() (err error) {
	box, bytes := b.box, b.held[b.at:]
	b.box = cmaf.BoxHeader{}
	b.sinceMoof += box.Size
	switch box.Type {
	case cmaf.Ftyp:
		b.held, b.inInit = append(b.held[:0], bytes...), true
	case cmaf.Moov:
		if b.fragment.Samples > 0 {
			return refuse(ErrBroken, "an init segment within a fragment; expected an mdat")
		}
		b.inInit, b.useful, b.since = false, true, 0
		err = b.to.initSegment(slices.Clone(b.held))
	case cmaf.Styp:
		b.to.segment(cmaf.HasBrand(bytes, "slat"))
	case cmaf.Emsg:
		b.to.event(bytes)
	case cmsd.Box:
		b.to.evidence(bytes[box.HeaderSize:])
	case cmaf.Moof:
		if b.fragment.Samples > 0 || b.inInit {
			return refuse(ErrBroken, "a moof where an mdat or a moov was expected")
		}
		b.fragment, err = b.to.fragment(bytes)
		b.sinceMoof = box.Size
	case cmaf.Mdat:
		b.fragment, b.useful, b.since = cmaf.Fragment{}, true, 0
	default:
	}
	if !b.inInit {
		b.held = b.held[:0]
	}
	b.at = len(b.held)
	return err
}
