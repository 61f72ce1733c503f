// Package picture is the stand-in for a real encoder: H.264 that shows each frame's number as a bar
// code, and silent AAC, in CMAF, padded to a track's bitrate.
//
// Every byte is a pure function of the channel, the track, the slot and the frames' tokens. Sites
// therefore match without talking, and a segment can be made again instead of being kept.
package picture

import (
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	chunkLength     = 200 * time.Millisecond
	chunkHeaderSize = 108 // a moof and an mdat header, less 4 bytes for each sample
	sizeSwing       = 150 // thousandths by which a segment's size may differ from the mean
)

// sample is what one frame's bytes are made from.
type sample struct {
	slot     timeline.Slot
	start    int // of its group of pictures, in the slot
	position int // in that group
	mark     Mark
	padTo    int // bytes
	tuning   uint8
}

type codec interface {
	init(tuning uint8) []byte
	// keyframeExtra is roughly how many more bytes a slot's first sample needs than the others.
	keyframeExtra() int
	appendSample(dst []byte, s sample) []byte
}

// Coder makes one track's segments. It never changes, so goroutines may share it.
type Coder struct {
	channel *config.Channel
	track   config.Track
	codec   codec
	mark    Mark // with no frame
	seed    uint64
	setup   Setup
	chunks  int // in a slot that has at least so many frames

	keyframes []int // see WithKeyframes
}

// WithKeyframes returns a coder that starts groups of pictures at those positions in a slot too. They must rise.
func (c *Coder) WithKeyframes(positions []int) *Coder {
	if len(positions) == 0 {
		return c
	}
	spliced := *c
	spliced.keyframes = positions
	return &spliced
}

// groupOf returns the positions [start, end) of the group of pictures that holds one, in a slot of so many frames.
func (c *Coder) groupOf(position, frames int) (start, end int) {
	for _, key := range c.keyframes {
		if key > position {
			return start, key
		}
		start = key
	}
	return start, frames
}

// NewCoder returns the coder of a channel's track. Coders with different variants make different
// media segments, as real encoders do. Their init segments differ only by With.
func NewCoder(ch *config.Channel, track int, variant uint8) *Coder {
	c := &Coder{
		channel: ch,
		track:   ch.Tracks[track],
		mark:    Mark{Channel: uint32(ch.ID()), Track: uint8(track), Variant: variant},
		seed:    feed.Mix(ch.ID(), uint64(track)<<8|uint64(variant)),
		chunks:  chunksOf(ch, chunkLength),
	}
	switch c.track.Kind {
	case config.Audio:
		c.codec = aac{c.track.Grid}
	case config.Text: // see appendText
	default:
		c.codec = newH264(c.track, ch.HasParts())
	}
	return c
}

// Init returns the track's init segment.
func (c *Coder) Init() []byte {
	if c.track.Kind == config.Text {
		return c.setup.date(c.subtitles().Init())
	}
	return c.setup.date(c.codec.init(c.setup.Tuning))
}

// Budget returns the size that slot n's segment is padded to. A segment is larger if its bare
// frames are.
func (c *Coder) Budget(n timeline.Slot) int {
	g := c.track.Grid
	mean := c.channel.BitrateAt(int(c.mark.Track), n) * g.Frames(n) / 8 * g.Rate.Den / g.Rate.Num
	return int(mean * (1000 - sizeSwing + int64(feed.Mix(c.seed, uint64(n))%(2*sizeSwing+1))) / 1000)
}

// chunksOf returns how many chunks of about that length a slot has.
func chunksOf(ch *config.Channel, length time.Duration) int {
	return max(1, int((ch.Duration()+length/2)/length))
}

// ChunkEnd returns the position after the last frame of the chunk that holds position, in a slot of
// so many frames. Chunks divide a slot evenly, so they are anchored to the epoch as slots are.
func (c *Coder) ChunkEnd(position, frames int) int {
	if c.track.Kind == config.Text {
		return frames
	}
	next := position*c.chunks/frames + 1
	return (next*frames + c.chunks - 1) / c.chunks
}

// AppendFrames appends the part of slot n's segment that holds the frames from position from on,
// one for each token. A frame whose token is feed.Missing is left out, which makes a short copy.
// Parts that are split at chunk ends join to the same bytes as one whole.
func (c *Coder) AppendFrames(dst []byte, n timeline.Slot, from int, tokens []feed.Token) []byte {
	if c.track.Kind == config.Text {
		return c.appendText(dst, n, tokens)
	}
	if from == 0 && c.channel.SegmentStart(n) == n {
		dst = cmaf.AppendSegmentType(dst)
	}
	frames := int(c.track.Grid.Frames(n))
	padTo := (c.Budget(n)-c.chunks*chunkHeaderSize-c.codec.keyframeExtra())/frames - 4
	for len(tokens) > 0 {
		start, end := c.groupOf(from, frames)
		run := tokens[:min(len(tokens), c.ChunkEnd(from, frames)-from, end-from)]
		switch hole := slices.Index(run, feed.Missing); hole {
		case 0:
			from, tokens = from+1, tokens[1:]
			continue
		case -1:
		default:
			run = run[:hole]
		}
		dst = c.appendChunk(dst, sample{slot: n, start: start, position: from - start, padTo: padTo}, run)
		from, tokens = from+len(run), tokens[len(run):]
	}
	return dst
}

// appendChunk appends a moof and an mdat with one sample for each token, starting with s.
func (c *Coder) appendChunk(dst []byte, s sample, tokens []feed.Token) []byte {
	g := c.track.Grid
	var usual [16]uint32
	s.mark, s.tuning = c.mark, c.setup.Tuning
	s.mark.Frame = g.FirstFrame(s.slot) + int64(s.start+s.position)
	chunk := cmaf.Chunk{
		// DASH-IF ingest asks that it rise with every chunk. A frame's number does, and needs no state.
		Sequence:       uint32(s.mark.Frame + 1),
		DecodeTime:     g.DecodeTime(s.mark.Frame),
		SampleDuration: g.FrameTicks,
		Sizes:          slices.Grow(usual[:0], len(tokens))[:len(tokens)],
		FirstIsSync:    s.position == 0 || c.track.Kind == config.Audio,
		RestAreSync:    c.track.Kind == config.Audio,
	}
	// The header comes first and needs the sizes, so room is left for it.
	start := len(dst)
	dst = append(dst, make([]byte, chunkHeaderSize+4*len(tokens))...)
	samples := len(dst)
	for i, token := range tokens {
		before := len(dst)
		s.mark.Token = token
		dst = c.codec.appendSample(dst, s)
		chunk.Sizes[i] = uint32(len(dst) - before)
		s.position++
		s.mark.Frame++
	}
	end := len(dst)
	dst = cmaf.AppendChunkHeader(dst, chunk)
	return slices.Replace(dst[:end], start, samples, dst[end:]...)
}

// Init returns the init segment of a channel's track.
func Init(ch *config.Channel, track int) []byte { return NewCoder(ch, track, 0).Init() }

// Segment returns the complete segment that an encoder of that variant makes of slot n, when the
// source has that seed.
func Segment(ch *config.Channel, track int, n timeline.Slot, seed uint64, variant uint8) []byte {
	return NewCoder(ch, track, variant).AppendFrames(nil, n, 0, feed.SlotTokens(seed, ch, track, n))
}
