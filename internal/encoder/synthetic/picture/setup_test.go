package picture_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/operator/local"
)

func TestSetupsMakeInitSegmentsDiffer(t *testing.T) {
	ch := local.ReferenceChannel(0, 0.05, time.Now())
	for track := range ch.Tracks {
		seen := map[string]bool{}
		for _, setup := range []picture.Setup{{}, {Tuning: 1}, {Created: 7}} {
			init := picture.NewCoder(ch, track, 0).With(setup).Init()
			if _, err := cmaf.ParseInit(init); err != nil || seen[string(init)] {
				t.Errorf("track %d, %+v: seen before, or %v", track, setup, err)
			}
			seen[string(init)] = true
		}
	}
}

func TestEveryChunkHasAHigherSequenceNumber(t *testing.T) {
	ch := local.ReferenceChannel(0, 0.05, time.Now())
	var last uint32
	for n := ch.First; n < ch.First+2; n++ {
		segment := picture.NewCoder(ch, 0, 0).AppendFrames(nil, n, 0, feed.SlotTokens(1, ch, 0, n))
		for _, header := range bytes.Split(segment, []byte("mfhd"))[1:] {
			number := binary.BigEndian.Uint32(header[4:])
			if last != 0 && int32(number-last) <= 0 {
				t.Fatalf("chunk %d follows chunk %d", number, last)
			}
			last = number
		}
	}
}
