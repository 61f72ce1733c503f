package clip

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/text/language"

	"lockstep/internal/media/cmaf"
)

var be = binary.BigEndian

const (
	movieTimescale = 1_000_000
	versionOne     = 1 << 24 // with no flags
	normalRate     = 1 << 16
)

// index returns the moov box (ISO/IEC 14496-12, 8.2 to 8.7).
func (m *movie) index() ([]byte, error) {
	var traks []byte
	var length int64
	for i, t := range m.tracks {
		trak, err := t.trak(uint32(i+1), i == 0 || !m.tracks[i-1].isSound())
		if err != nil {
			return nil, fmt.Errorf("the init segment of %s: %w", t.name, err)
		}
		traks, length = append(traks, trak...), max(length, t.start.Microseconds()+t.length())
	}
	identity := words(1<<16, 0, 0, 0, 1<<16, 0, 0, 0, 1<<30)
	return box("moov", box("mvhd", words(versionOne, 0, 0, 0, 0, movieTimescale), long(length), words(normalRate, 1<<24, 0, 0),
		identity, make([]byte, 24), words(uint32(len(m.tracks)+1))), traks), nil
}

// length returns how long the track plays, in the movie's timescale, rounded up.
func (t *table) length() int64 {
	return (max(t.duration, t.shown)*movieTimescale + t.timescale - 1) / t.timescale
}

// trak describes a track. The sound tracks are alternatives to each other, and a player starts with the one that is enabled.
func (t *table) trak(id uint32, enabled bool) ([]byte, error) {
	const isEnabled, inMovie, inThisFile, soundGroup = 1, 2, 1, 1
	tkhd, errTkhd := find(t.inits[0].bytes, 84, "moov", "trak", "tkhd")
	stbl, errStbl := t.sampleTable()
	if err := errors.Join(errTkhd, errStbl); err != nil {
		return nil, err
	}
	placement := slices.Clone(tkhd.Body[len(tkhd.Body)-60:]) // in either version, what follows the duration ends the box
	flags, handler, kind := uint32(inMovie), "vide", box("vmhd", words(1, 0, 0))
	if t.isSound() {
		handler, kind = "soun", box("smhd", words(0, 0))
		be.PutUint16(placement[10:], soundGroup)
	}
	if enabled {
		flags |= isEnabled
	}
	code, elng := languageBoxes(cmp.Or(t.language, t.inits[0].Language))
	return box("trak",
		box("tkhd", words(versionOne|flags, 0, 0, 0, 0, id, 0), long(t.start.Microseconds()+t.length()), placement),
		t.edits(),
		box("mdia",
			box("mdhd", words(versionOne, 0, 0, 0, 0, uint32(t.timescale)), long(t.duration), words(code<<16)),
			box("hdlr", words(0, 0), []byte(handler), words(0, 0, 0), []byte(t.name+"\x00")), elng,
			box("minf", kind, box("dinf", box("dref", words(0, 1), box("url ", words(inThisFile)))), stbl))), nil
}

// languageBoxes returns a language's three letters as mdhd packs them, and an elng box if its tag says more, as pt-BR does.
func languageBoxes(tag string) (code uint32, elng []byte) {
	primary, _, hasMore := strings.Cut(tag, "-")
	base, _ := language.ParseBase(primary) // an unknown one is "und"
	for _, letter := range []byte(base.ISO3()) {
		code = code<<5 | uint32(letter-'`')
	}
	if hasMore {
		elng = box("elng", words(0), []byte(tag+"\x00"))
	}
	return code, elng
}

// edits plays the whole track, after a wait if it does not start the clip.
func (t *table) edits() []byte {
	const nothing = -1
	edit := func(length, from int64) []byte { return slices.Concat(long(length), long(from), words(normalRate)) }
	edits := [][]byte{edit(t.length(), 0)}
	if wait := t.start.Microseconds(); wait > 0 {
		edits = slices.Insert(edits, 0, edit(wait, nothing))
	}
	return box("edts", box("elst", words(versionOne, uint32(len(edits))), slices.Concat(edits...)))
}

// inBand gives, for each code of pictures, the one under which samples may carry parameter sets.
var inBand = map[string]string{"avc1": "avc3", "hvc1": "hev1"}

// descriptions returns each init segment's sample entry. Readers skip the samples of an entry whose code
// is not the first's, so if some encoders say that parameter sets are in band, all entries do.
func (t *table) descriptions() (all [][]byte, err error) {
	inits := t.inits
	if t.widenings != nil {
		inits = inits[t.widest : t.widest+1]
	}
	for _, init := range inits {
		stsd, err := find(init.bytes, 8+cmaf.MinHeaderSize, "moov", "trak", "mdia", "minf", "stbl", "stsd")
		if err != nil {
			return nil, err
		}
		entry := slices.Clone(stsd.Body[8:])
		code, isPictures := inBand[string(entry[4:8])]
		if isPictures && slices.ContainsFunc(t.inits, func(other namedInit) bool { return strings.HasPrefix(other.Codec, code) }) {
			copy(entry[4:], code)
		}
		all = append(all, entry)
	}
	return all, nil
}

func (t *table) sampleTable() ([]byte, error) {
	descriptions, err := t.descriptions()
	if err != nil {
		return nil, err
	}
	var shapes []uint32
	for i, c := range t.chunks {
		if i == 0 || c.samples != t.chunks[i-1].samples || c.init != t.chunks[i-1].init {
			shapes = append(shapes, uint32(i+1), uint32(c.samples), uint32(min(c.init+1, len(descriptions))))
		}
	}
	list := func(kind string, version uint32, width int, values []uint32) []byte {
		return box(kind, words(version, uint32(len(values)/width)), words(values...))
	}
	boxes := [][]byte{box("stsd", words(0, uint32(len(descriptions))), slices.Concat(descriptions...)), list("stts", 0, 2, t.lengths)}
	if len(t.offsets) > 2 || t.offsets[1] != 0 {
		boxes = append(boxes, list("ctts", versionOne, 2, t.offsets))
	}
	if !t.isSound() {
		boxes = append(boxes, list("stss", 0, 1, t.keys))
	}
	return box("stbl", slices.Concat(boxes...), list("stsc", 0, 3, shapes),
		box("stsz", words(0, 0, uint32(len(t.sizes))), words(t.sizes...)), t.places()), nil
}

// places says where each chunk is: in 32 bits if it can, since not every reader knows the other box.
func (t *table) places() []byte {
	var short, wide []byte
	for _, c := range t.chunks {
		short, wide = be.AppendUint32(short, uint32(c.at)), be.AppendUint64(wide, uint64(c.at))
	}
	if t.chunks[len(t.chunks)-1].at > math.MaxUint32 {
		return box("co64", words(0, uint32(len(t.chunks))), wide)
	}
	return box("stco", words(0, uint32(len(t.chunks))), short)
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
	return slices.Concat(words(uint32(cmaf.MinHeaderSize+len(body))), []byte(kind), body)
}

func words(values ...uint32) (b []byte) {
	for _, v := range values {
		b = be.AppendUint32(b, v)
	}
	return b
}

func long(value int64) []byte { return be.AppendUint64(nil, uint64(value)) }
