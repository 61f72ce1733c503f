//go:build system

package encoders

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// soundCluster has one channel of outside encoders, with one track of sound.
func soundCluster(t *testing.T, edit func(*config.Channel) *config.Channel) (*rig.Cluster, *config.Channel) {
	c := rig.New(t, rig.Options{Channels: 1, Edit: func(c *config.Cluster) {
		makeExternal(t, c, timeline.NewRatio(25, 1))
		c.Channels[0].Tracks = c.Channels[0].Tracks[1:]
		c.Channels[0] = edit(c.Channels[0])
	}})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	return c, c.Config.Channels[0]
}

// post uploads to a channel's first track, and returns the answer's status and text.
func post(t *testing.T, c *rig.Cluster, site int, ch *config.Channel, body []byte) string {
	store := c.Config.Sites[site].Stores[0]
	client := c.Credentials(config.IngestName(c.Config.Sites[site].Name)).Client(store.Name)
	answer, err := client.Post("https://"+store.Address+"/ingest/"+ch.Name+"/"+ch.Tracks[0].Name, "", bytes.NewReader(body))
	rig.Must(t, err)
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return fmt.Sprintf("%d %s", answer.StatusCode, text)
}

// lateSilence returns an init segment, and a slot of stereo that is presented so many ticks late.
func lateSilence(g timeline.Grid, n timeline.Slot, ticks int32) []byte {
	frames := int(g.Frames(n))
	header := cmaf.AppendChunkHeader(slate.StereoAAC(g).Init(), cmaf.Chunk{
		Sequence: uint32(n), DecodeTime: g.Name(n), SampleDuration: g.FrameTicks, FirstIsSync: true, RestAreSync: true,
		Sizes: slices.Repeat([]uint32{uint32(len(slate.StereoSilence))}, frames), Offsets: slices.Repeat([]int32{ticks}, frames),
	})
	return append(header, strings.Repeat(slate.StereoSilence, frames)...)
}

// listedSegment fetches a segment of a channel's first track as its playlist says, and returns it behind its init segment.
func listedSegment(t *testing.T, c *rig.Cluster, region int, ch *config.Channel, n timeline.Slot) (media []byte, init cmaf.Init, samples []cmaf.Sample) {
	get := func(name string) (body []byte) {
		rig.Eventually(t, 20*time.Second, func() error {
			status, got, err := rig.Get(t, http.DefaultClient, fmt.Sprintf("%s/live/%s/%s/%s", c.Viewers(region), ch.Name, ch.Tracks[0].Name, name))
			body = got
			if err == nil && status != http.StatusOK {
				err = fmt.Errorf("%s: status %d: %s", name, status, body)
			}
			return err
		})
		return body
	}
	playlist := get("media.m3u8?start=" + ch.Start(n).UTC().Format(time.RFC3339) + "&end=" + ch.Start(n+1).UTC().Format(time.RFC3339))
	files := regexp.MustCompile(`(?s).*MAP:URI="([^"]*)".*\n(\S+\.m4s)\n`).FindSubmatch(playlist)
	if files == nil {
		t.Fatalf("no segment is listed under a map:\n%s", playlist)
	}
	head, segment := get(string(files[1])), get(string(files[2]))
	init, err := cmaf.ParseInit(head)
	rig.Must(t, err)
	samples, err = cmaf.Samples(segment, init)
	rig.Must(t, err)
	return slices.Concat(head, segment), init, samples
}

func TestOpeningSlatesHaveTheDeclaredFormatAndAnotherIsRefused(t *testing.T) {
	t.Parallel()
	c, ch := soundCluster(t, func(ch *config.Channel) *config.Channel {
		ch.Slate, ch.Tracks[0].Format = true, config.Format{Layout: config.Surround51, Delay: 512, HasDelay: true}
		return ch
	})
	track := ch.Tracks[0]
	for site := range c.Config.Sites {
		if answer := post(t, c, site, ch, slate.StereoAAC(track.Grid).Init()); !strings.HasPrefix(answer, "412 ") || !strings.Contains(answer, "expected 6 (5.1)") {
			t.Errorf("stereo is answered %q", answer)
		}
	}
	slates, _, samples := listedSegment(t, c, 0, ch, ch.First)
	if other, _, _ := listedSegment(t, c, 1, ch, ch.First); !bytes.Equal(slates, other) {
		t.Error("two regions have different slates")
	}
	if got, want := len(decode(t, slates, "-f", "u8")), 6*len(samples)*int(track.Grid.FrameTicks); got != want || samples[0].Offset != 512 {
		t.Errorf("the slate has %d samples, and is %d ticks late; want %d and 512", got, samples[0].Offset, want)
	}
}

// The first site is late and on air. The others are punctual and are refused, since no change declares that.
func TestSitesThatSendPartsComeToOneDelay(t *testing.T) {
	t.Parallel()
	c, ch := soundCluster(t, func(whole *config.Channel) *config.Channel {
		ch, err := whole.InParts(timeline.NewRatio(1, 1))
		rig.Must(t, err)
		return ch
	})
	const parts = 14
	first := ch.SegmentStart(max(ch.SlotAt(time.Now()), ch.First) + 1)
	delays, joinsAfter := []int32{512, 0, 0}, []timeline.Slot{0, 4, 8}
	var answers [parts][3]string
	for n := range timeline.Slot(parts) {
		time.Sleep(time.Until(ch.Start(first + n + 1)))
		for site, delay := range delays {
			if n >= joinsAfter[site] {
				answers[n][site] = post(t, c, site, ch, lateSilence(ch.Tracks[0].Grid, first+n, delay))
			}
		}
	}
	refused := func(answer string) bool {
		return strings.HasPrefix(answer, "412 ") && strings.Contains(answer, "ticks late")
	}
	if alone, last := answers[7], answers[parts-1]; alone[0] != "200 " || !refused(alone[1]) || last[0] != "200 " || !refused(last[1]) || !refused(last[2]) {
		t.Errorf("the sites were answered %q", answers)
	}
	whole := ch.Joined()
	for segment := ch.SegmentOf(first); segment < ch.SegmentOf(first+parts); segment++ {
		_, init, samples := listedSegment(t, c, 0, whole, segment)
		if slices.ContainsFunc(samples, func(s cmaf.Sample) bool { return s.Offset != init.Delay }) {
			t.Errorf("segment %d has parts of two delays", segment)
		}
	}
}
