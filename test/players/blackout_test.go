//go:build system

package players

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// The channel has parts, subtitles, thumbnails and its own slate, and the output has a window of its own. A site dies in the blackout.
func TestPlayersCrossALostPartAndABlackoutOnTheSlate(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		whole := subtitled(t, dealt(barCoded(c.Channels[0])))
		whole.Slate, whole.Thumbnails = true, true
		var err error
		c.Channels[0], err = whole.InParts(timeline.NewRatio(1, 2))
		rig.Must(t, err)
		c.Outputs = []config.Output{{Name: "uk", Window: time.Minute}}
	}})
	h := &house{Cluster: c, t: t, channel: c.Config.Channels[0].Joined(), output: "uk"}
	h.showOnSlate(red)
	h.awaitSlots(settled)
	from := h.now() + 10
	c.Run("channel", "blackout", "start", h.channel.Name, "--outputs", "uk",
		"--from", h.channel.Start(from).Format(time.RFC3339Nano), "--until", h.channel.Start(from+2).Format(time.RFC3339Nano))
	c.Config.Channels[0].Blackouts = []config.Blackout{{From: 4 * from, To: 4 * (from + 2), Outputs: []string{"uk"}}}
	verdict := c.WatchOutput(c.Config, "uk")
	var players []audience.Player
	for _, p := range []audience.Player{advised(audience.HLSJS), audience.ShakaHLS, audience.DashJS, audience.ShakaDASH} {
		p = choosing(p, "en")
		p.Setup += noteRed
		players = append(players, p)
	}
	h.seat(h.Viewers(0), players...)
	lost := h.drop(200*time.Millisecond, local.SiteNames[:]...)
	h.watchThrough(lost + 1)
	stall := openbug.Expect(t, "lost-part-stalls-players", "at the lost part")
	waits := map[string]int{}
	for i, v := range h.viewers {
		var record audience.Record
		rig.Must(t, v.Evaluate("record", &record))
		e := record.Judge(audience.Rate)
		waits[players[i].Name] = e.Waits
		if e.Stall > h.channel.Segment.Times(3) {
			t.Errorf("%s stalled for %v", players[i].Name, e.Stall)
		} else if e.Stall > time.Second {
			stall.Errorf("%s stalled for %v at the lost part", players[i].Name, e.Stall)
		}
	}
	time.Sleep(time.Until(h.channel.Start(from + 1)))
	loss := h.lose("ashford")
	h.watchThrough(max(h.now(), from+2))
	h.expectThumbnails()
	h.showOnSlate(blue)
	for i, v := range h.viewers {
		var said, reds int
		if rig.Must(t, v.Evaluate("reds", &reds)); reds < 5 {
			t.Errorf("%s showed the operator's picture at only %d moments", players[i].Name, reds)
		}
		rig.Must(t, v.Evaluate("new Set(words.map(w => w.text)).size", &said))
		if said < 5 {
			t.Errorf("%s showed only %d subtitles", players[i].Name, said)
		}
	}
	h.leave(func(p audience.Player, e audience.Experience) error {
		if e.Slates < 60 {
			return fmt.Errorf("it showed only %d pictures of the slate for the blackout", e.Slates)
		}
		e.Waits -= waits[p.Name]
		return seamless(p, e)
	})
	live := &house{Cluster: c, t: t, channel: h.channel}
	if !h.thumbnailIsRed(from) || h.thumbnailIsRed(from+2) || live.thumbnailIsRed(from) {
		t.Error("the blackout's thumbnails are not its slate as it aired, or others are")
	}
	verdict(loss)
}
