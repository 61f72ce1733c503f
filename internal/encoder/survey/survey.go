// Package survey finds the frame rate and the offset that fit a feed.
package survey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lockstep/internal/encoder/input"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// length is how long a feed is watched, from its first picture.
const length = 2 * time.Second

// Feed is what was seen of one.
type Feed struct {
	Rate     timeline.Ratio
	HasSound bool

	// prompt is the picture that was least delayed, and came at promptAt.
	prompt   mpegts.Unit
	promptAt time.Time
}

// Listen watches one programme of the feed at an address, or with 0 its only one. It fails if no picture has come within patience.
func Listen(ctx context.Context, address string, programme uint16, patience time.Duration) (Feed, error) {
	listening, stop := context.WithCancel(ctx)
	defer stop()
	timer := time.AfterFunc(patience, stop)
	defer timer.Stop()
	var f Feed
	var steps stepper
	demuxer := mpegts.Demuxer{OnUnit: func(u mpegts.Unit) {
		now := time.Now()
		switch {
		case u.Stream.Kind == mpegts.Sound:
			f.HasSound = true
			return
		case !steps.take(u):
			return
		case !f.prompt.Timed:
			timer.Reset(length)
		}
		if !f.prompt.Timed || mpegts.Between(f.prompt.DTS, u.DTS) > now.Sub(f.promptAt) {
			f.prompt, f.promptAt = u, now
		}
	}}
	demuxer.Choose(programme)
	received := 0
	err := input.Read(listening, address, func(p []byte) {
		received += len(p)
		_, _ = demuxer.Write(p) // it never fails
	})
	switch {
	case listening.Err() == nil || ctx.Err() != nil:
		return f, cmp.Or(ctx.Err(), err)
	case received == 0:
		return f, fmt.Errorf("nothing arrived in %s; start the feed first", patience)
	case !f.prompt.Timed && !f.HasSound && demuxer.Tables() > 0:
		return f, errors.New(demuxer.Programmes().WhyNone())
	case len(steps.frames) == 0:
		return f, errors.New("what arrives is not an MPEG-TS with H.264, HEVC or MPEG-2 pictures")
	}
	f.Rate = rateOf(steps.frames)
	return f, nil
}

// stepper measures the frames of the first stream of pictures that it is given. A timestamp may stand for many: the standard asks for one only every 0.7 s.
type stepper struct {
	frames []time.Duration // the mean length of those between two timestamps
	last   mpegts.Unit
	form   mpegts.Form
	fields int // since that unit's timestamp
}

// take reports whether the unit is a picture of that stream, with timestamps.
func (s *stepper) take(u mpegts.Unit) bool {
	if s.last.Timed && s.last.Stream != u.Stream {
		return false
	}
	if u.Timed {
		// Fields cannot be told from frames before a keyframe's headers have been read.
		form, stated := u.Form()
		if stated && form.Fields && s.form.Width == 0 {
			s.frames = nil
		} else if s.last.Timed {
			s.frames = append(s.frames, 2*mpegts.Between(s.last.DTS, u.DTS)/time.Duration(cmp.Or(s.fields, 2)))
		}
		if stated {
			s.form = form
		}
		s.last, s.fields = u, 0
	}
	s.fields += s.form.CountFields(u)
	return u.Timed
}

// rateOf takes the mean of the steps, since timestamps are rounded, and leaves out holes.
func rateOf(steps []time.Duration) timeline.Ratio {
	median := slices.Sorted(slices.Values(steps))[len(steps)/2]
	var sum, count float64
	for _, step := range steps {
		if step > 0 && step < median*7/4 {
			sum, count = sum+step.Seconds(), count+1
		}
	}
	return UsualRate(count / sum)
}

// UsualRate returns the usual frame rate that is nearest to so many frames a second, or to a half or quarter of them.
func UsualRate(frames float64) timeline.Ratio {
	for i := 0; i < 2 && frames > 61; i++ {
		frames /= 2
	}
	rates := []timeline.Ratio{timeline.NewRatio(25, 1), timeline.NewRatio(25, 2), timeline.NewRatio(50, 1), timeline.NewRatio(10, 1), timeline.NewRatio(20, 1)}
	for _, whole := range []int64{15, 24, 30, 48, 60} {
		rates = append(rates, timeline.NewRatio(whole, 1), timeline.NewRatio(whole*1000, 1001))
	}
	miss := func(r timeline.Ratio) float64 { return math.Abs(float64(r.Num)/float64(r.Den) - frames) }
	return slices.MinFunc(rates, func(a, b timeline.Ratio) int { return cmp.Compare(miss(a), miss(b)) })
}

// Offset returns the one by which a picture is decoded about when it arrived, and shown on a frame of a grid that counts from 1970.
func (f Feed) Offset(grid timeline.Grid) timeline.PTS {
	picture, arrived := f.prompt, f.promptAt.Sub(time.Unix(0, 0))
	shown := grid.FrameTime(grid.NearestFrame(arrived + mpegts.Between(picture.DTS, picture.PTS)))
	return (timeline.PTSOf(shown) - picture.PTS) & (timeline.PTSWrap - 1)
}
