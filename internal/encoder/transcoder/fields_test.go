package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const topField, bottomField, wholeFrame = 1, 2, 3

// states50Hz replaces the eighth byte of a keyframe.
const states50Hz = 0x16

// mpeg2Picture has only headers, which state 25 Hz.
func mpeg2Picture(frame int, key bool, structure byte) (data []byte) {
	kind := byte(2)
	if key {
		kind, data = 1, []byte{0, 0, 1, 0xb3, 4, 0, 0x20, 0x13, 0xff, 0xff, 0, 0, 1, 0xb5, 0x14, 0x82, 0, 1, 0x80, 0x80}
	}
	return append(data, 0, 0, 1, 0, byte(frame>>2), byte(frame<<6)|kind<<3, 0xff, 0xff, 0, 0, 1, 0xb5, 0x8f, 0xff, 0xf0|structure, 0x41, 0, 0, 1, 1, 0xaa, 0xbb, 0xcc)
}

func timed(shown, decoded int, data []byte) mpegts.Unit {
	return mpegts.Unit{Timed: true, PTS: firstPTS + timeline.PTS(shown), DTS: firstPTS + timeline.PTS(decoded), Data: data}
}

// ends is a process that only counts how often its input is ended.
type ends struct{ count *int }

func (ends) Write([]byte)     {}
func (ends) Vet(func() error) {}
func (ends) Kill()            {}
func (e ends) Finish()        { *e.count++ }

// runsEndedBy counts the losses that a site with tracks of that rate finds in some MPEG-2, at most one for each keyframe.
func runsEndedBy(t *testing.T, rate int64, units []mpegts.Unit) (losses int) {
	h, runs := &headEnd{stream: &mpegts.Stream{PID: 256, Type: 2}}, 0
	s := newSite(t, timeline.NewRatio(rate, 1), fittingOffset(0), h.now(), func(*site, *transcoder.Run) transcoder.Process { runs++; return ends{&losses} })
	s.Receive(h.muxer.AppendTables(nil, []*mpegts.Stream{h.stream}), h.now())
	for _, u := range units {
		if u.Stream = h.stream; u.Timed {
			h.frame = int(u.DTS-firstPTS) / frameTicks
		}
		s.Receive(h.muxer.AppendUnit(nil, u, 0), h.now())
	}
	if runs == 0 {
		t.Fatalf("nothing is encoded: %s", &s.log)
	}
	return losses
}

func TestFieldsAndUntimedPicturesNeitherMakeHolesNorHideThem(t *testing.T) {
	type units = []mpegts.Unit
	picture := func(n int, structure byte) []byte {
		return mpeg2Picture(n%keyEvery, n%keyEvery == 0 && structure != bottomField, structure)
	}
	at := func(n, later int, data []byte) mpegts.Unit {
		return timed(n*frameTicks+later, n*frameTicks+later, data)
	}
	frames := func(n int) units { return units{at(n, 0, picture(n, wholeFrame))} }
	fields := func(apart int) func(int) units {
		return func(n int) units { return units{at(n, 0, picture(n, topField)), at(n, apart, picture(n, bottomField))} }
	}
	untimedField := func(n int) units { return units{at(n, 0, picture(n, topField)), {Data: picture(n, bottomField)}} }
	mixed := func(usual, rare func(int) units) func(int) units {
		return func(n int) units {
			if n%50 >= 30 && n%50 < 40 {
				return rare(n)
			}
			return usual(n)
		}
	}
	untimedIf := func(untimed func(int) bool) func(int) units {
		return func(n int) units {
			u := frames(n)
			u[0].Timed = !untimed(n)
			return u
		}
	}
	for name, c := range map[string]struct {
		coded       func(n int) units
		singleField bool // the loss of one is found too
	}{
		"fields":                          {fields(frameTicks / 2), true},
		"fields, and some frames":         {mixed(fields(frameTicks/2), frames), true},
		"frames, and some fields":         {mixed(frames, fields(frameTicks/2)), false},
		"fields a tick apart":             {mixed(frames, fields(1)), false},
		"second fields with no timestamp": {untimedField, true},
		"the same, among frames":          {mixed(frames, untimedField), false},
		"every second frame is untimed":   {untimedIf(func(n int) bool { return n%2 == 1 }), false},
		"one frame in 50 is untimed":      {untimedIf(func(n int) bool { return n%50 == 31 }), false},
		"a frame goes on in another unit": {func(n int) units { return append(frames(n), mpegts.Unit{Data: []byte("more of it")}) }, false},
		"two frames, and two untimed": {func(n int) units {
			u := untimedIf(func(n int) bool { return n%4 > 0 })(n)
			if u[0].Data = append(u[0].Data, picture(n+1, wholeFrame)...); n%2 == 1 {
				return nil
			}
			return u
		}, false},
	} {
		var misstated units
		for n := range 10 * keyEvery {
			if misstated = append(misstated, c.coded(n)...); n%keyEvery == 0 {
				misstated[len(misstated)-len(c.coded(n))].Data[7] = states50Hz
			}
		}
		// Uneven timestamps leave only the stated rate to go by.
		if got := runsEndedBy(t, 50, misstated); got != 0 && name != "fields a tick apart" {
			t.Errorf("%s: the whole feed has %d losses if it states twice its rate", name, got)
		}
		for _, rate := range []int64{25, 50} {
			// Each of the last five groups keeps so many units of its frames 2, 6, 10 and 14.
			losses := func(kept int) int {
				var feed units
				for n := 5; n < 10*keyEvery; n++ {
					u := c.coded(n)
					if n > 5*keyEvery && n%4 == 2 && n%keyEvery < 16 {
						u = u[:min(kept, len(u))]
					}
					feed = slices.Concat(feed, u)
				}
				return runsEndedBy(t, rate, feed)
			}
			if got := losses(2); got != 0 {
				t.Errorf("%s, for %d Hz: the whole feed has %d losses", name, rate, got)
			}
			if got := losses(0); got != 5 {
				t.Errorf("%s, for %d Hz: lost frames are found in %d groups of 5", name, rate, got)
			}
			if got := losses(1); c.singleField && got != 5 {
				t.Errorf("%s, for %d Hz: lost fields are found in %d groups of 5", name, rate, got)
			}
		}
	}
}
