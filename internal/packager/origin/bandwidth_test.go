package origin_test

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"lockstep/internal/plan/config"
)

func TestAStatedBandwidthCoversBoxesAndEncryption(t *testing.T) {
	const bitrate, fragmentsPerSecond, fragmentBytes = 48_000, 10, 150
	edit := func(ch *config.Channel) *config.Channel {
		ch.External, ch.Tracks[1].Bitrate = true, bitrate
		return ch
	}
	stated := func(r *rig) int {
		return must(strconv.Atoi(string(regexp.MustCompile(`"audio" bandwidth="(\d+)`).FindSubmatch(r.get(mpd).is(http.StatusOK).Body)[1])))
	}
	var inClear int
	simulate(t, func(r *rig) {
		r.openGate()
		edit(r.ch)
		r.publish(0, lease)
		if inClear = stated(r); inClear < bitrate+8*fragmentsPerSecond*fragmentBytes {
			r.Errorf("clear sound is stated at %d", inClear)
		}
	})
	simulateProtected(t, edit, func(r *protectedRig) {
		r.list()
		served := r.get(fmt.Sprintf("/live/news/audio/%d.m4s", r.ch.Tracks[1].Grid.Name(r.edge))).is(http.StatusOK).Body
		growth := (len(served) - len(r.bytesOf(1, r.edge))) / bytes.Count(served, []byte("moof"))
		if added := stated(r.rig) - inClear; growth <= 0 || added < 8*fragmentsPerSecond*growth {
			r.Errorf("encryption adds %d bytes to a fragment, and %d bit/s to the figure", growth, added)
		}
	})
}
