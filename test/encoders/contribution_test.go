//go:build system

package encoders

import (
	"net"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/feed"
	"lockstep/test/rig"
)

// throughOwnEncoder returns a broadcast whose channel has a feed, with its encoders not yet started.
func throughOwnEncoder(t *testing.T, rate timeline.Ratio, slots int) *broadcast {
	const toStart = 30 // slots: the cluster file holds the offset, so the feed plays before the cluster starts
	made, err := feed.Make(t.Context(), rate, time.Duration(toStart+slots+3)*2*time.Second)
	rig.Must(t, err)
	b, port, inputs := &broadcast{t: t, feed: made}, rig.Ports(t), config.Feed{}
	for site := range b.encoders {
		b.addresses = append(b.addresses, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port + 1 + site})
		inputs.Inputs[site] = "udp://" + b.addresses[site].String()
	}
	rig.Must(t, made.Play(t.Context(), time.Now(), b.addresses))
	offset := timeline.PTS(made.Offset()) & (timeline.PTSWrap - 1)
	b.Cluster = rig.New(t, rig.Options{Edit: func(c *config.Cluster) {
		sites, ch := c.Sites, c.Channels[0]
		makeExternal(t, c, rate)
		// The same offset again makes every site hand over to a second ffmpeg, in the middle of the story.
		inputs.Offsets = []config.FeedOffset{{Ticks: offset}, {From: ch.First + 16, Ticks: offset}}
		c.Sites, ch.Feed = sites, &inputs
	}})
	rig.Must(t, b.Processes.Where(func(n config.Node) bool { return n.Role != "encoder" }).Start())
	b.AwaitLive()
	b.ch = b.Config.Channels[0]
	b.first = b.ch.SlotAt(time.Now()) + 1
	return b
}
