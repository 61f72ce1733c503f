package gateway

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const (
	// maxPixels and minStep bound what a sender can have three sites decode.
	maxPixels = 4096 * 2304
	minStep   = time.Second / 240
	// measuredOver is the least time of which Media gives the rates, once there has been as much.
	measuredOver = 4 * time.Second
)

// Remuxer reads one push. Give it what arrives with ReadTS or ReadRTMP, and Take the result for its Feeds.
type Remuxer struct {
	demuxer mpegts.Demuxer
	rtmp    rtmpTracks
	streams []*mpegts.Stream
	listed  []*mpegts.Stream        // copies of those for items to name, since the demuxer alters its own
	video   *mpegts.Stream          // the first to bring a keyframe
	broken  map[*mpegts.Stream]bool // it has brought nothing since a loss
	items   []Item
	refusal error
	flaw    error // the last that has cost a picture

	media           Media
	decoded         timeline.PTS
	played          time.Duration
	measuredFrom    time.Duration
	pictures, bytes int // since then
}

// NewRemuxer returns one that has read nothing.
func NewRemuxer() *Remuxer {
	r := &Remuxer{}
	r.demuxer = mpegts.Demuxer{Provisional: true, OnProgramme: r.list, OnUnit: r.take, OnLoss: r.lose, OnCue: r.cue}
	return r
}

// ReadTS takes the next bytes of a transport stream. After an error the push is to be ended.
func (r *Remuxer) ReadTS(p []byte) error {
	_, _ = r.demuxer.Write(p) // it never fails
	return r.refusal
}

// Take returns what has been read since it was last called. The first items start with a keyframe.
func (r *Remuxer) Take() (items []Item) {
	items, r.items = r.items, nil
	return items
}

// Finish gives up all that waits, once the push has ended.
func (r *Remuxer) Finish() {
	r.demuxer.Finish()
	r.list(nil)
}

// Media describes the push.
func (r *Remuxer) Media() Media { return r.media }

// Played returns how long the pictures so far last, without any jumps of their timestamps. It is 0 until the first keyframe.
func (r *Remuxer) Played() time.Duration { return r.played }

// WhyNoPictures explains a push that has brought none lately.
func (r *Remuxer) WhyNoPictures() error {
	switch {
	case r.video != nil && !r.broken[r.video]:
		return errors.New("its pictures stopped")
	case r.flaw != nil:
		return r.flaw
	case r.video != nil:
		return errors.New("its pictures are damaged")
	case slices.ContainsFunc(r.streams, func(s *mpegts.Stream) bool { return s.Kind == mpegts.Pictures }):
		return errors.New("it brought no keyframe; send one every 2 s")
	case r.demuxer.Tables() > 0 && len(r.streams) == 0:
		return errors.New("a push must have one programme: " + r.demuxer.Programmes().WhyNone())
	}
	return errors.New("it brought no pictures; send H.264 or HEVC, in FLV by RTMP or in MPEG-TS by SRT")
}

func (r *Remuxer) list(streams []*mpegts.Stream) {
	if r.video != nil && !slices.Contains(streams, r.video) {
		r.video, r.items = nil, append(r.items, Item{kind: endItem})
	}
	r.streams, r.listed, r.broken = streams, nil, map[*mpegts.Stream]bool{}
	for _, s := range streams {
		r.listed = append(r.listed, new(*s))
	}
	if r.video != nil {
		r.items = append(r.items, Item{kind: tablesItem, streams: r.listed})
	}
}

// give passes over a unit of a stream that is no longer listed.
func (r *Remuxer) give(kind itemKind, u mpegts.Unit) {
	if i := slices.Index(r.streams, u.Stream); i >= 0 {
		r.broken[u.Stream], u.Stream = kind == lossItem, r.listed[i]
		r.items = append(r.items, Item{kind, u, r.listed})
	}
}

func (r *Remuxer) take(u mpegts.Unit) {
	if form, ok := u.Form(); ok {
		if r.media.Width, r.media.Height = form.Width, form.Height; form.Width*form.Height > maxPixels {
			r.refusal = fmt.Errorf("its pictures are %dx%d, and the most is 4096x2304", form.Width, form.Height)
		}
	}
	if r.video == nil && u.Key {
		r.video, r.decoded = u.Stream, u.DTS
	}
	r.bytes += len(u.Data)
	switch {
	case r.video == nil || r.refusal != nil:
	case u.Stream == r.video:
		r.measure(u)
		r.give(pictureItem, u)
	case u.Stream.Kind == mpegts.Sound:
		r.media.Sound = true
		r.give(soundItem, u)
	}
}

// lose tells of a run of losses once, or each byte of junk would make a packet for every stream.
func (r *Remuxer) lose(s *mpegts.Stream) {
	if r.video != nil && !r.broken[s] {
		r.media.Losses++
		r.give(lossItem, mpegts.Unit{Stream: s})
	}
}

func (r *Remuxer) cue(section []byte) {
	if i := slices.IndexFunc(r.streams, func(s *mpegts.Stream) bool { return s.Kind == mpegts.Cues }); i >= 0 && r.video != nil {
		r.give(cueItem, mpegts.Unit{Stream: r.streams[i], Data: slices.Clone(section)})
	}
}

func (r *Remuxer) measure(u mpegts.Unit) {
	var step time.Duration
	if u.Timed {
		step, r.decoded = mpegts.Between(r.decoded, u.DTS), u.DTS
	} else if (mpegts.Form{}).CountFields(u) == 0 {
		return // it goes on with the last picture
	}
	if step > leap {
		step = 0
	}
	r.played, r.pictures = r.played+max(step, minStep), r.pictures+1
	over := r.played - r.measuredFrom
	if r.measuredFrom == 0 || over >= measuredOver {
		r.media.Rate = math.Round(100*float64(r.pictures)/over.Seconds()) / 100
		r.media.Bitrate = int64(8 * float64(r.bytes) / over.Seconds())
	}
	if over >= measuredOver {
		r.measuredFrom, r.pictures, r.bytes = r.played, 0, 0
	}
}
