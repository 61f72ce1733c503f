// Package cenc encrypts CMAF tracks with Common Encryption's cbcs scheme (ISO/IEC 23001-7).
//
// Every function is pure: cbcs has a constant IV, so the same media and key give the same bytes in every region.
// Each fragment is encrypted alone, so an encrypted segment is still its encrypted parts joined.
//
// Caches keep these bytes for ever, which makes their layout a released format. The files in testdata pin it.
package cenc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/mp4"

	"lockstep/internal/media/cmaf"
)

// Label is the part of a key that players are told.
type Label struct{ ID, IV [16]byte }

// Key is a content key.
type Key struct {
	Label
	Secret [16]byte
}

// Format prints only the key's id, whatever the verb, so that no log or error can hold the secret.
func (k Key) Format(f fmt.State, _ rune) { _, _ = fmt.Fprintf(f, "key %x", k.ID) }

// Of a picture's slices, one block in ten is encrypted. Of sound, every block is.
const encryptedBlocks, skippedBlocks = 1, 9

// defaults returns how a kind of track is encrypted under a key.
func (l Label) defaults(kind string) *mp4.TencBox {
	tenc := &mp4.TencBox{Version: 1, DefaultIsProtected: 1, DefaultKID: l.ID[:], DefaultConstantIV: l.IV[:]}
	if kind == cmaf.Video {
		tenc.DefaultCryptByteBlock, tenc.DefaultSkipByteBlock = encryptedBlocks, skippedBlocks
	}
	return tenc
}

// Init returns the init segment of a track of pictures or sound under a key. It has no pssh box:
// only manifests name DRM systems, so that adding one changes no media.
func Init(clear []byte, label Label) ([]byte, error) {
	init, err := parseInit(clear)
	if err != nil {
		return nil, err
	}
	path := []string{"moov", "trak", "mdia", "minf", "stbl", "stsd"}
	return replaceBody(clear, path, func(stsd []byte) ([]byte, error) {
		const entryAt = 8 // after the version, the flags and the count
		header, err := cmaf.ReadBoxHeader(stsd[entryAt:])
		if err != nil {
			return nil, err
		}
		var information mp4.SchiBox
		information.AddChild(label.defaults(init.Kind))
		var protection mp4.SinfBox
		protection.AddChild(&mp4.FrmaBox{DataFormat: header.Type.String()})
		protection.AddChild(&mp4.SchmBox{SchemeType: "cbcs", SchemeVersion: 0x10000})
		protection.AddChild(&information)

		entry, err := appendEncoded(slices.Clone(stsd[entryAt:][header.HeaderSize:header.Size]), &protection)
		code := "enca"
		if init.Kind == cmaf.Video {
			code = "encv"
		}
		return appendBox(slices.Clone(stsd[:entryAt]), code, entry), err
	})
}

func parseInit(segment []byte) (cmaf.Init, error) {
	init, err := cmaf.ParseInit(segment)
	if err == nil && init.Kind == cmaf.Text {
		err = fmt.Errorf("%w: subtitles are not encrypted", cmaf.ErrUnsupported)
	}
	return init, err
}

// replaceBody returns boxes with another body for the box at the end of a path. All else keeps its bytes.
func replaceBody(boxes []byte, path []string, replace func(body []byte) ([]byte, error)) ([]byte, error) {
	if len(path) == 0 {
		return replace(boxes)
	}
	var out []byte
	for box, err := range cmaf.Boxes(boxes) {
		if err != nil {
			return nil, err
		}
		if box.Type.String() != path[0] {
			out = append(out, box.Bytes...)
			continue
		}
		body, err := replaceBody(box.Body, path[1:], replace)
		if err != nil {
			return nil, err
		}
		out = appendBox(out, path[0], body)
	}
	return out, nil
}

func appendBox(dst []byte, code string, body []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(cmaf.MinHeaderSize+len(body)))
	return append(append(dst, code...), body...)
}

func appendEncoded(dst []byte, box mp4.Box) ([]byte, error) {
	out := bytes.NewBuffer(dst)
	err := box.Encode(out)
	return out.Bytes(), err
}
