//go:build system

package encoders

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
	"lockstep/test/sample"
)

// Only one site has an encoder, so every slot after the move has been passed on.
func TestAStreamGoesOnWhileItsChannelMovesToAnotherStore(t *testing.T) {
	t.Parallel()
	c := externalCluster(t, timeline.NewRatio(25, 1))
	ch := c.Config.Channels[0]
	startFFmpeg(t, c, 0, ch)
	moved := ch.SlotFrom(time.Now().Add(config.MinNotice + 3*time.Second))
	c.Change(func(next *config.Cluster) {
		site := &next.Sites[0]
		second := site.Stores[0]
		second.Name, second.Data, second.From = second.Name+"-next", second.Data+"-next", ch.Start(moved)
		second.Address, second.Listen = fmt.Sprint("127.0.0.1:", rig.Ports(t)), ""
		site.Stores[0].Until = second.From
		site.Stores = append(site.Stores, second)
	})
	newcomer := c.Processes.At(c.Config.Sites[0].Name).Of("store")[1:]
	rig.Must(t, newcomer.Format())
	rig.Must(t, newcomer.Start())
	time.Sleep(time.Until(ch.Start(moved + 3)))
	for _, track := range ch.Tracks {
		decode(t, recording(t, c, 0, ch, track, moved-2, moved+3), "-f", "null")
	}
}

// The encoders send whole segments, state nothing and send nothing twice but an init segment.
func TestAWrongEncoderThatIsFirstDoesNotHoldTheTrack(t *testing.T) {
	t.Parallel()
	c := externalCluster(t, timeline.NewRatio(25, 1))
	ch := c.Config.Channels[0]
	put := func(site int, track *config.Track, body []byte) string {
		store := c.Config.Sites[site].Stores[0]
		client := c.Credentials(config.IngestName(c.Config.Sites[site].Name)).Client(store.Name)
		answer, err := client.Post("https://"+store.Address+"/ingest/"+ch.Name+"/"+track.Name, "", bytes.NewReader(body))
		rig.Must(t, err)
		defer answer.Body.Close()
		text, _ := io.ReadAll(answer.Body)
		return fmt.Sprintf("%d %s", answer.StatusCode, text)
	}
	pictures, sound := &ch.Tracks[0], &ch.Tracks[1]
	mono := cmaf.AAC{Timescale: 48000, SampleRate: 48000, Channels: 1, Config: []byte{0x11, 0x88}}.Init()
	inits, joinsAfter := [][]byte{mono, sample.Init(sound), sample.Init(sound)}, []timeline.Slot{0, 2, 4}

	const slots = 7
	first := max(ch.SlotAt(time.Now()), ch.First)
	var answers [slots][3]string
	for n := range timeline.Slot(slots) {
		time.Sleep(time.Until(ch.Start(first + n + 1)))
		for site, init := range inits {
			if n >= joinsAfter[site] {
				put(site, pictures, append(sample.Init(pictures), sample.Segment{Track: pictures, Slot: first + n}.Bytes()...))
				put(site, sound, init)
				answers[n][site] = put(site, sound, sample.Segment{Track: sound, Slot: first + n}.Bytes())
			}
		}
	}
	const refused = "412 init segment needed: this one's channel count"
	if alone, last := answers[3], answers[slots-1]; alone[0] != "200 " || !strings.HasPrefix(alone[1], refused) ||
		!strings.HasPrefix(last[0], refused) || last[1] != "200 " || last[2] != "200 " {
		t.Errorf("the sites were answered %q", answers)
	}
	recording(t, c, 0, ch, *sound, first, first+slots)
	_, master, err := rig.Get(t, http.DefaultClient, c.Viewers(0)+"/live/"+ch.Name+"/master.m3u8")
	if rig.Must(t, err); !bytes.Contains(master, []byte(`CHANNELS="2"`)) {
		t.Errorf("the track is not stereo now:\n%s", master)
	}
}
