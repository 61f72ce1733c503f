package ingest

import (
	"bytes"
	"errors"
	"testing"
	"time"
)

func TestASecondEncodersInitSegmentChangesNothingForTheOneThatRuns(t *testing.T) {
	running := Sender{"host", "agent", "1"}
	refused, accepted := videoInit(30000, 320), bytes.ReplaceAll(goodInit, []byte{0x42, 0xc0, 0x1e}, []byte{0x4d, 0x40, 0x1f})
	for name, c := range map[string]struct {
		from      Sender
		init      []byte
		next      string // the connection of the media that follows
		afterLoss bool
		keepsOwn  bool
	}{
		"refused, from another host":       {Sender{"standby", "agent", "2"}, refused, "3", false, true},
		"accepted, from another host":      {Sender{"standby", "agent", "2"}, accepted, "3", false, true},
		"refused, from another program":    {Sender{"host", "trial", "2"}, refused, "3", false, true},
		"refused, over another connection": {Sender{"host", "agent", "2"}, refused, "1", false, true},

		"refused, from itself":              {running, refused, "1", false, false},
		"refused, and it reconnects":        {Sender{"host", "agent", "2"}, refused, "3", false, false},
		"accepted, over another connection": {Sender{"host", "agent", "2"}, accepted, "1", false, false},
		"it restarts behind two proxies":    {Sender{"proxy", "agent", "2"}, refused, "1", true, false},
	} {
		r := newRig(t, true)
		r.from = running
		r.put(video, goodInit, frames(960, 1019))
		r.from = c.from
		_, _ = r.upload(video, 100, c.init)
		r.from = Sender{running.Host, running.Agent, c.next}
		if !c.afterLoss {
			_, _ = r.upload(video, 100, frames(1019, 1079))
		}
		_, err := r.upload(video, 100, frames(1139, 1199))
		last := r.saved[len(r.saved)-1]
		if keptOwn := err == nil && bytes.Equal(last.init, r.saved[0].init); keptOwn != c.keepsOwn {
			t.Errorf("%s: %v, %v", name, r.events, err)
		}
	}
}

func TestAnInitSegmentThatCannotGoOnAirIsNotAnnouncedWhileAnotherEncoderRuns(t *testing.T) {
	mono := audioInit(0x11, 0x88)
	r := newRig(t, true)
	r.put(audio, join(stereo, fragment(sound(1500, 1594))))
	r.rivals.OnAir, r.from.Connection = stereo, "another"
	for _, c := range []struct {
		after     time.Duration
		announces bool
	}{{time.Second, false}, {3 * time.Second, true}} {
		r.announced = nil
		r.pass(c.after)
		if _, err := r.upload(audio, 100, mono); err == nil || len(r.announced) > 0 != c.announces {
			t.Errorf("%v later: %v, and %d are announced", c.after, err, len(r.announced))
		}
	}
}

// The second init segment comes within a slot of a stream, whose encoder would not reconnect.
func TestAStreamGoesOnWhateverInitSegmentAnotherEncoderSends(t *testing.T) {
	for _, runs := range [][2]string{{"", ""}, {"A", "B"}, {"A", ""}, {"", "B"}} {
		for _, other := range [][]byte{videoInit(30000, 320), bytes.ReplaceAll(goodInit, []byte{0x42, 0xc0, 0x1e}, []byte{0x42, 0xc0, 0x28})} {
			r := newRig(t, true)
			r.run = runs[0]
			stream := r.begin(video)
			err := stream.Write(join(goodInit, frames(960, 1050)))
			r.run = runs[1]
			_, _ = r.upload(video, 100, other)
			err = errors.Join(err, stream.Write(frames(1050, 1139)), stream.Close())
			if answer, ready := stream.Answer(); err != nil || !ready || answer.Err != nil || answer.Note != "" {
				t.Fatalf("runs %q: %v, and the answer is %+v", runs, err, answer)
			}
			if r.expectShown(video, 960, 1139, 0); !bytes.Equal(r.saved[2].init, r.saved[0].init) {
				t.Errorf("runs %q: the stream's last slot has another init segment", runs)
			}
		}
	}
}
