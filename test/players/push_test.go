//go:build system

package players

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

var watchPush = flag.Duration("watch-push", 12*time.Second, "how long players watch each push")

func TestPlayersPlayAPush(t *testing.T) {
	t.Parallel()
	// The amateur leaves out one picture in 100, falls to 24 a second for part of the time, jitters by 11 ms, and has no microphone.
	const flaws = "select='mod(n+1,100)*(lt(mod(t,20),12)+mod(n,5))',settb=1/90000,setpts='PTS+(0.1+0.011*(2*random(0)-1))/TB'"
	for name, c := range map[string]struct {
		scheme, container, options string
		edit                       func(*config.Channel)
	}{
		"from an amateur": {"rtmp", "flv", "-an -fps_mode passthrough -enc_time_base 1/90000 -g 47 -vf " + flaws, func(ch *config.Channel) { ch.Tracks[0].Preset = "medium" }},
		"copied and protected": {"srt", "mpegts", "-vf fps=30000/1001 -g 60 -sc_threshold 0", func(ch *config.Channel) {
			// The page numbers protected pictures by their times, at that rate.
			starts := ch.Start(ch.First)
			ch.Segment, ch.Tracks[0].Grid.Rate = timeline.NewRatio(1001, 500), timeline.NewRatio(30000, 1001)
			ch.First = ch.SlotFrom(starts)
			ch.Tracks[0].Copy, ch.Tracks[1].Copy, ch.Protect = true, true, config.Protection{Keys: config.BuiltInKeys}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			film := filepath.Join(t.TempDir(), "film.ts")
			rig.Must(t, exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-f lavfi -i smptebars=s=320x180:r=30 -f lavfi -i sine=r=48000 -t %.0f -c:v libx264 -preset veryfast -c:a aac %s %s",
				watchPush.Seconds()+70, c.options, film))...).Run())
			cluster := rig.New(t, rig.Options{Edit: func(cluster *config.Cluster) {
				cluster.Channels, cluster.Sites[1].Encoders[0].Push = nil, fmt.Sprint("127.0.0.1:", local.PortOf(cluster)+local.Ports-1)
				rig.Must(t, local.AddPush(cluster, local.Plan{Start: time.Now()}))
				ch := cluster.Channels[0]
				ch.Tracks = ch.Tracks[1:]
				c.edit(ch)
			}})
			rig.Must(t, cluster.Processes.Start())
			cluster.AwaitLive()
			h := &house{Cluster: cluster, t: t, channel: cluster.Config.Channels[0]}
			time.Sleep(time.Until(h.channel.Start(h.channel.First - 1)))
			rig.Background(t, "ffmpeg", "-nostdin", "-re", "-i", film, "-c", "copy", "-f", c.container, config.PushURL(c.scheme, cluster.Config.Gateways()[0].Push, h.channel.Feed.Key))
			h.awaitSlots(settled + 2)
			hls := audience.HLSJS
			if h.channel.Protected() {
				hls = licensed(hls, h.folder(h.Viewers(0))+"licence")
			}
			h.seat(h.Viewers(0), hls, audience.DashJS, audience.ShakaDASH)
			cluster.Processes.Where(func(n config.Node) bool { return n.Place == "ashford" }).Kill()
			time.Sleep(*watchPush)
			h.leave(seamless)
		})
	}
}
