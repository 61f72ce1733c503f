//go:build system

package encoders

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// form is one way in which ffmpeg can write the same programme: a flash and a beep in the middle of each slot.
type form struct {
	name         string
	movflags     string
	options      string
	picturesLate time.Duration // than the slot; the encoder delays its sound to match
	secret       bool
}

var forms = []form{
	{name: "negative offsets", movflags: "+negative_cts_offsets", options: "-use_editlist 0 -video_track_timescale 90000"},
	{name: "edit lists, with a secret", options: "-use_editlist 1 -video_track_timescale 10000000", secret: true},
	{name: "early tfdt", options: "-use_editlist 0 -video_track_timescale 1000"},
	{name: "all late", options: "-use_editlist 0", picturesLate: 80 * time.Millisecond},
}

// Each form has B-frames, a timescale that is not the channel's, and sound in fragments that cross the
// slots' ends. Its tracks go to one site each, so nothing but their timestamps can keep them in step.
func TestSoundAndPicturesStayInStepInEveryForm(t *testing.T) {
	t.Parallel()
	const slots = 3
	c := externalCluster(t, slices.Repeat([]timeline.Ratio{timeline.NewRatio(25, 1)}, len(forms))...)
	first := max(c.Config.Channels[0].SlotAt(time.Now())+2, c.Config.Channels[0].First)
	time.Sleep(time.Until(c.Config.Channels[0].Start(first - 1)))
	var encoders sync.WaitGroup
	for i, f := range forms {
		encoders.Go(func() { f.encode(t, c, c.Config.Channels[i], first-1, slots+2) })
	}
	encoders.Wait()

	for i, f := range forms {
		ch := c.Config.Channels[i]
		flashes := flashTimes(t, recording(t, c, 0, ch, ch.Tracks[0], first, first+slots))
		beeps := beepTimes(t, recording(t, c, 0, ch, ch.Tracks[1], first, first+slots))
		if len(flashes) != slots || len(beeps) != slots {
			t.Fatalf("%s: flashes at %v, and beeps at %v", f.name, flashes, beeps)
		}
		const halfAFrameOfSound = 11 * time.Millisecond
		for n := range timeline.Slot(slots) {
			want := ch.Segment.Times(first+n) + time.Second + f.picturesLate
			if flashes[n] != want || (beeps[n]-want).Abs() > halfAFrameOfSound {
				t.Errorf("%s: the flash is %v off, and the beep %v", f.name, flashes[n]-want, beeps[n]-want)
			}
		}
	}
}

func (f form) encode(t *testing.T, c *rig.Cluster, ch *config.Channel, from timeline.Slot, slots int) {
	output := func(site int, file string) string {
		place, dir := c.Config.Sites[site], c.Config.Credentials
		credential := pki.NodeFile(dir, config.IngestName(place.Name))
		access := "-cert_file " + credential + " -key_file " + credential + " https://"
		if f.secret {
			secret, _ := os.ReadFile(pki.SecretFile(dir, place.Name))
			access = "-auth_type basic https://encoder:" + strings.TrimSpace(string(secret)) + "@"
		}
		return fmt.Sprintf(" -output_ts_offset %.3f -avoid_negative_ts disabled -f mp4 %s -movflags delay_moov+default_base_moof+frag_discont%s -frag_duration 700000 -tls_verify 1 -ca_file %s %s%s/ingest/%s/Streams(%s)",
			(ch.Segment.Times(from) + f.picturesLate).Seconds(), f.options, f.movflags, pki.TrustFile(dir), access, place.Stores[0].Address, ch.Name, file)
	}
	length := strconv.Itoa(2 * slots)
	command := "-nostdin -v error -re -f lavfi -i color=black:size=640x360:rate=25:d=" + length + ",drawbox=c=white:t=fill:enable='eq(mod(n,50),25)'" +
		" -re -f lavfi -i aevalsrc='sin(6000*t)*between(mod(t,2),1,1.1)':s=48000:d=" + length +
		" -map 0 -c:v libx264 -preset ultrafast -threads 1 -pix_fmt yuv420p -bf 3 -b-pyramid normal -g 50 -sc_threshold 0" + output(0, "360p.cmfv") +
		" -map 1 -c:a aac" + output(1, "audio.cmfa")
	if said, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(command)...).CombinedOutput(); err != nil {
		t.Errorf("%s: %v: %s", f.name, err, said)
	}
}

// presented returns when a recording's first frame is presented, after the epoch.
func presented(t *testing.T, recording []byte) time.Duration {
	end := bytes.Index(recording, []byte("styp")) - 4
	in, err := cmaf.ParseInit(recording[:end])
	rig.Must(t, err)
	samples, err := cmaf.Samples(recording[end:], in)
	rig.Must(t, err)
	ticks := samples[0].DecodeTime + samples[0].Offset
	if ticks != samples[0].DecodeTime+in.Delay {
		t.Errorf("the init segment states a delay of %d, and the first frame has %d", in.Delay, samples[0].Offset)
	}
	return timeline.NewRatio(1, in.Timescale).Times(ticks)
}

func flashTimes(t *testing.T, recording []byte) (times []time.Duration) {
	const pixels = 16 * 16
	corners := decode(t, recording, "-fps_mode", "passthrough", "-vf", "format=gray,crop=16:16", "-f", "rawvideo")
	for i := range len(corners) / pixels {
		if brightness := corners[i*pixels]; brightness > 128 {
			times = append(times, presented(t, recording)+time.Duration(i)*40*time.Millisecond)
		}
	}
	return times
}

func beepTimes(t *testing.T, recording []byte) (times []time.Duration) {
	sound, quietFrom := decode(t, recording, "-ac", "1", "-f", "s16le"), 0
	for i := range len(sound) / 2 {
		if level := int16(binary.LittleEndian.Uint16(sound[2*i:])); i >= quietFrom && level > math.MaxInt16/4 {
			times, quietFrom = append(times, presented(t, recording)+time.Duration(i)*time.Second/48000), i+48000
		}
	}
	return times
}
