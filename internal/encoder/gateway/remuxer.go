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

// Remuxer makes a feed of one push. Give it what arrives with ReadTS or ReadRTMP, and Take the result.
type Remuxer struct {
	demuxer  mpegts.Demuxer
	rtmp     rtmpTracks
	streams  []*mpegts.Stream
	video    *mpegts.Stream // the first to bring a keyframe
	steadier steadier
	muxer    mpegts.Muxer
	made     []byte
	refusal  error

	media           Media
	decoded         timeline.PTS
	played          time.Duration
	measuredFrom    time.Duration
	pictures, bytes int // since then
}

// NewRemuxer returns one that puts pictures on the grid of a rate, unless that is zero.
func NewRemuxer(rate timeline.Ratio) *Remuxer {
	r := &Remuxer{}
	r.steadier = steadier{rate: rate, give: r.write}
	r.demuxer = mpegts.Demuxer{Provisional: true, OnProgramme: r.list, OnUnit: r.take, OnLoss: r.lose, OnCue: r.cue}
	return r
}

// ReadTS takes the next bytes of a transport stream. After an error the push is to be ended.
func (r *Remuxer) ReadTS(p []byte) error {
	_, _ = r.demuxer.Write(p) // it never fails
	return r.refusal
}

// Take returns the whole packets that have been made since it was last called. The first start with a keyframe.
func (r *Remuxer) Take() (packets []byte) {
	packets, r.made = r.made, nil
	return packets
}

// Finish makes packets of all that waits, once the push has ended.
func (r *Remuxer) Finish() {
	r.demuxer.Finish()
	r.steadier.flush()
}

// Media describes the push.
func (r *Remuxer) Media() Media { return r.media }

// Played returns how long the pictures so far last, without any jumps of their timestamps. It is 0 until the first keyframe.
func (r *Remuxer) Played() time.Duration { return r.played }

// WhyNoPictures explains a push that has brought none lately.
func (r *Remuxer) WhyNoPictures() error {
	switch {
	case r.video != nil:
		return errors.New("its pictures stopped")
	case slices.ContainsFunc(r.streams, func(s *mpegts.Stream) bool { return s.Kind == mpegts.Pictures }):
		return errors.New("it brought no keyframe; send one every 2 s")
	case r.demuxer.Tables() > 0 && len(r.streams) == 0:
		return errors.New("a push must have one programme: " + r.demuxer.Programmes().WhyNone())
	}
	return errors.New("it brought no pictures; send H.264 or HEVC, in FLV by RTMP or in MPEG-TS by SRT")
}

func (r *Remuxer) list(streams []*mpegts.Stream) {
	if !slices.Contains(streams, r.video) {
		r.steadier.flush()
		r.video = nil
	}
	if r.streams = streams; r.video != nil {
		r.made = r.muxer.AppendTables(r.made, streams)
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
		r.made = r.muxer.AppendTables(r.made, r.streams)
	}
	r.bytes += len(u.Data)
	switch {
	case r.video == nil || r.refusal != nil:
	case u.Stream == r.video:
		r.measure(u)
		r.steadier.take(u)
	case u.Stream.Kind == mpegts.Sound:
		r.media.Sound = true
		r.write(u)
	}
}

func (r *Remuxer) write(u mpegts.Unit) {
	if u.Key {
		r.made = r.muxer.AppendTables(r.made, r.streams)
	}
	r.made = r.muxer.AppendUnit(r.made, u, 0)
}

func (r *Remuxer) lose(s *mpegts.Stream) {
	if r.video == nil {
		return
	}
	r.media.Losses++
	r.made = r.muxer.AppendLoss(r.made, s)
}

func (r *Remuxer) cue(section []byte) {
	if i := slices.IndexFunc(r.streams, func(s *mpegts.Stream) bool { return s.Kind == mpegts.Cues }); i >= 0 && r.video != nil {
		r.made = r.muxer.AppendCue(r.made, r.streams[i], section)
	}
}

func (r *Remuxer) measure(u mpegts.Unit) {
	var step time.Duration
	if u.Timed {
		step, r.decoded = mpegts.Between(r.decoded, u.DTS), u.DTS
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
