package clip

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
)

const fileType = "\x00\x00\x00\x1cftypisom\x00\x00\x02\x00isomiso4mp41"

// movie writes an ordinary MP4 whose index comes first, so that a player can start at once and seek
// anywhere. Room is left for the index, the samples follow as they arrive, and the index is written last.
type movie struct {
	tracks   []*table
	dataFrom int64 // where the mdat box starts
	end      int64
	buffer   []byte // for one chunk at a time
}

// table is what the index says of one track.
type table struct {
	*track
	start    time.Duration // of its first sample, in the clip
	next     int64         // the decode time after its last sample
	init     int           // of its last chunk
	sizes    []uint32
	keys     []uint32 // the numbers of the samples at which decoding can start
	lengths  runs
	offsets  runs
	chunks   []chunk
	duration int64
	shown    int64 // when its last picture ends, which is past its duration if a later encoder shows pictures later

	// Browsers read only a track's first description. So sound that changes its layout gets one that has all its channels, if it can.
	widest    int
	widenings []slate.Widening // for each init segment, or nil
}

// chunk is one slot of a track.
type chunk struct {
	at            int64
	samples, init int
}

// runs is a sequence of values, as pairs of a count and a value.
type runs []uint32

func (r *runs) add(value int64) {
	if last := len(*r) - 1; last > 0 && (*r)[last] == uint32(value) {
		(*r)[last-1]++
	} else {
		*r = append(*r, 1, uint32(value))
	}
}

// lengthenLast adds to the last value.
func (r *runs) lengthenLast(by int64) error {
	last := len(*r) - 1
	value := int64((*r)[last]) + by
	if by < 0 || value > math.MaxInt32 {
		return errors.New("the pictures overlap, or have a gap too long for one file")
	}
	if (*r)[last-1]--; (*r)[last-1] == 0 {
		*r = (*r)[:last-1]
	}
	r.add(value)
	return nil
}

func newTable(t *track) *table {
	var inits []cmaf.Init
	for _, init := range t.inits {
		inits = append(inits, init.Init)
	}
	widest, widenings := slate.CommonLayout(inits)
	return &table{track: t, widest: widest, widenings: widenings}
}

func newMovie(tracks []*track) *movie {
	const perTrack, perSlot, perSample = 2048, 64, 16
	m := &movie{dataFrom: int64(len(fileType))}
	for _, t := range tracks {
		m.tracks = append(m.tracks, newTable(t))
		m.dataFrom += perTrack
		for _, init := range t.inits {
			m.dataFrom += int64(len(init.bytes))
		}
		for _, e := range t.entries {
			if m.dataFrom += perSlot; !e.gap || t.isSound() {
				m.dataFrom += perSample * t.frames(e)
			}
		}
	}
	m.end = m.dataFrom + cmaf.MaxHeaderSize
	return m
}

// add writes a track's next slot. Browsers play a file's sound without a break, whatever its timestamps
// say, so a gap in the sound is filled with silence. Across a gap in the pictures the last one stays.
func (m *movie) add(w io.Writer, t *table, e entry, segment []byte) error {
	var samples []cmaf.Sample
	var err error
	switch {
	case !e.gap:
		t.init = t.initNamed(e.init)
		samples, err = cmaf.Samples(segment, t.inits[t.init].Init)
	case t.isSound():
		samples, err = t.silence(e)
	}
	if err != nil || len(samples) == 0 {
		return err
	}
	init := &t.inits[t.init]
	if len(t.inits) > 1 && !t.isSound() {
		// A clip whose init segment changes describes each, but browsers read only the first description.
		samples[0].Data = cmaf.WithParameterSets(samples[0].Data, init.Init)
	}
	if skipped := e.decodeTime - t.next; len(t.chunks) > 0 && skipped != 0 {
		if err := t.lengths.lengthenLast(skipped); err != nil {
			return err
		}
		t.duration += skipped
	}
	t.next, t.chunks = e.decodeTime, append(t.chunks, chunk{m.end, len(samples), t.init})
	m.buffer = m.buffer[:0]
	for _, s := range samples {
		if t.widenings != nil {
			s.Data, err = t.widenings[t.init].Of(s.Data)
			if err != nil {
				return err
			}
		}
		m.buffer, t.sizes = append(m.buffer, s.Data...), append(t.sizes, uint32(len(s.Data)))
		if s.Sync {
			t.keys = append(t.keys, uint32(len(t.sizes)))
		}
		t.lengths.add(s.Duration)
		offset := s.Offset + init.Edit - t.inits[0].Delay // the track's start has the first delay
		t.offsets.add(offset)
		t.shown = max(t.shown, t.duration+offset+s.Duration)
		t.next, t.duration = t.next+s.Duration, t.duration+s.Duration
	}
	n, err := w.Write(m.buffer)
	m.end += int64(n)
	return err
}

func (t *table) silence(e entry) ([]cmaf.Sample, error) {
	init := t.inits[t.init].Init
	frame, err := slate.Silence(init)
	if err != nil {
		return nil, fmt.Errorf("filling a gap: %w", err)
	}
	return slices.Repeat([]cmaf.Sample{{Duration: t.frameTicks, Offset: init.Delay - init.Edit, Sync: true, Data: frame}}, int(t.frames(e))), nil
}

// head returns all that comes before the samples, once they have been added.
func (m *movie) head() ([]byte, error) {
	moov, err := m.index()
	if err != nil {
		return nil, err
	}
	spare := m.dataFrom - int64(len(fileType)+len(moov)) - cmaf.MinHeaderSize
	if spare < 0 {
		return nil, errors.New("the segments hold more samples than their playlist allows")
	}
	mdat := be.AppendUint64([]byte("\x00\x00\x00\x01mdat"), uint64(m.end-m.dataFrom))
	return slices.Concat([]byte(fileType), moov, box("free", make([]byte, spare)), mdat), nil
}
