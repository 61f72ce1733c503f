//go:build system

package transcoder_test

import (
	"bytes"
	"strings"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

func TestHEVCWithPartsIsHVC1AndRepeatsItsParameterSets(t *testing.T) {
	stream := green(t, []float64{5}, "setdar=16/9"+avc)
	withEachFFmpeg(t, func(t *testing.T) {
		firstCopy := func(parts int64) [][]byte {
			s := play(t, stream, declare(config.Format{Codec: config.HEVC}), func(ch *config.Channel) { ch.Parts = parts })
			s.seen(t, 0)
			s.Lock()
			defer s.Unlock()
			return s.copies[0][first]
		}
		plain, parts := firstCopy(0), firstCopy(2)
		init, err := cmaf.ParseInit(parts[0])
		rig.Must(t, err)
		if !strings.HasPrefix(init.Codec, "hvc1.") || !bytes.Equal(parts[0], plain[0]) {
			t.Errorf("with parts the codec is %s, and the init segment\n%x\nwithout, it is\n%x", init.Codec, parts[0], plain[0])
		}
		const vps = "\x40\x01\x0c\x01\xff\xff"
		if !bytes.Contains(bytes.Join(parts[1:], nil), []byte(vps)) {
			t.Error("a part has no parameter sets of its own")
		}
	})
}

// ffmpeg keeps the first init segment of an HLS recording, which may be the slate's.
func TestPicturesThatMayFollowTheSlateRepeatTheirParameterSets(t *testing.T) {
	s := play(t, green(t, []float64{5}, "setdar=16/9"+avc), func(ch *config.Channel) { ch.Slate = true })
	s.seen(t, 0)
	s.Lock()
	defer s.Unlock()
	chunks := s.copies[0][first]
	init, err := cmaf.ParseInit(chunks[0])
	rig.Must(t, err)
	if sets, _ := cmaf.ParameterSets(init); !bytes.Contains(bytes.Join(chunks[1:], nil), sets[0]) {
		t.Error("the segment has none of its own")
	}
}
