package parse

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/verify/judge"
)

// keyUse is what a tenc box, or a fragment's seig group, says of a key under cbcs. The zero keyUse stands for clear media.
type keyUse struct {
	encrypted, skipped int // blocks, in turn; both 0 if all are encrypted
	id, iv             [aes.BlockSize]byte
}

// readKeyUse reads the fields that the two have in common.
func readKeyUse(f *fields) keyUse {
	head := f.take(4)
	use := keyUse{encrypted: int(head[1] >> 4), skipped: int(head[1] & 15), id: [16]byte(f.take(16))}
	ivSize := f.take(1)[0]
	use.iv = [16]byte(f.take(16))
	if f.short || head[2] != 1 || head[3] != 0 || ivSize != aes.BlockSize {
		return keyUse{}
	}
	return use
}

// trackKey returns the key that a track's one sample entry names.
func trackKey(mdia []byte) keyUse {
	stsd := &fields{b: child(child(child(mdia, "minf"), "stbl"), "stsd")}
	stsd.take(8)
	entry := &fields{b: child(stsd.b, "encv")}
	entry.take(78)
	if entry.short {
		entry = &fields{b: child(stsd.b, "enca")}
		entry.take(28)
	}
	tenc := &fields{b: child(child(child(entry.b, "sinf"), "schi"), "tenc")}
	tenc.take(4)
	return readKeyUse(tenc)
}

// fragmentKey returns the key that a fragment names.
func fragmentKey(traf []byte) keyUse {
	sgpd := &fields{b: child(traf, "sgpd")}
	sgpd.take(16)
	return readKeyUse(sgpd)
}

// IsProtected reports whether the init segment names a key.
func (i Init) IsProtected() bool { return i.key != keyUse{} }

// Decrypted returns a copy of a segment whose samples are decrypted. Its boxes stay as they are.
func Decrypted(segment []byte, init Init, secret [16]byte) []byte {
	block, _ := aes.NewCipher(secret[:]) // 16 bytes are a key
	segment = slices.Clone(segment)
	var traf []byte
	for kind, body := range boxes(segment) {
		switch kind {
		case "moof":
			traf = child(body, "traf")
		case "mdat":
			decryptFragment(block, traf, body, init)
		}
	}
	return segment
}

func decryptFragment(block cipher.Block, traf, data []byte, init Init) {
	next := func(size uint32) (run []byte) {
		end := min(int(size), len(data))
		run, data = data[:end], data[end:]
		return run
	}
	senc := &fields{b: child(traf, "senc")}
	senc.take(8)
	divided := !senc.short
	for _, size := range sampleSizes(traf, init) {
		if !divided {
			init.key.decrypt(block, next(size))
			continue
		}
		for range binary.BigEndian.Uint16(senc.take(2)) {
			next(uint32(binary.BigEndian.Uint16(senc.take(2))))
			init.key.decrypt(block, next(senc.u32()))
		}
	}
}

// decrypt works in place on one protected run.
func (k keyUse) decrypt(block cipher.Block, run []byte) {
	chain := cipher.NewCBCDecrypter(block, k.iv[:])
	for i := 0; len(run) >= aes.BlockSize; i, run = i+1, run[aes.BlockSize:] {
		if k.skipped == 0 || i%(k.encrypted+k.skipped) < k.encrypted {
			chain.CryptBlocks(run[:aes.BlockSize], run[:aes.BlockSize])
		}
	}
}

func sampleSizes(traf []byte, init Init) []uint32 {
	m := measure{Shape: judge.Shape{Sound: true, Samples: 1}} // so that it need not start on a keyframe
	m.runs(traf, init)
	return m.sizes
}

// Outline returns a hash of the sizes of a segment's samples, which encryption does not change. It leaves out the
// first sample, to which an origin may add parameter sets.
func Outline(segment []byte) uint64 {
	var sizes []byte
	for kind, body := range boxes(segment) {
		if kind == "moof" {
			sizes, _ = binary.Append(sizes, binary.BigEndian, sampleSizes(child(body, "traf"), Init{}))
		}
	}
	return xxh3.Hash(sizes[min(4, len(sizes)):])
}
