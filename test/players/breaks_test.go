//go:build system

package players

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/transport/pki"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// fire has the source signal a break that starts a third of the way into slot n, and returns when it does.
// It asks the source itself, since the time that the cue command takes to start would move the splice.
func (h *house) fire(n timeline.Slot, c source.Cue) time.Time {
	h.t.Helper()
	simulator := source.Client{HTTP: h.Credentials(pki.OperatorName).Client(h.Config.Source.Name), Address: h.Config.Source.Address}
	_, err := simulator.Record(h.t.Context(), time.Now()) // opens the connection
	rig.Must(h.t, err)
	c.Channel, c.In = h.channel.Name, time.Until(h.channel.Start(n).Add(h.channel.Duration()/3))
	cued, err := simulator.Cue(h.t.Context(), c)
	rig.Must(h.t, err)
	return cued.Start
}

// Some players get the advertisement from a stitcher, and some fetch it as an interstitial, at low latency.
// The rest cross the cuts with no advertisement, in parts or in a recording.
func TestPlayersShowAnAdvertisementInPlaceOfABreakWhileASiteDies(t *testing.T) {
	t.Parallel()
	const lasts = 4600 * time.Millisecond
	inserter := newStitcher()
	server := httptest.NewServer(inserter)
	t.Cleanup(server.Close)
	c := rig.Start(t, rig.Options{Differ: true, Edit: func(c *config.Cluster) {
		var err error
		c.Channels[0], err = barCoded(c.Channels[0]).InParts(timeline.NewRatio(1, 2))
		rig.Must(t, err)
		c.Outputs = []config.Output{{Name: "guided", Breaks: config.Breaks{Interstitials: server.URL + "/ad/list.json"}}, {Name: "split", Breaks: config.Breaks{Split: true}}}
	}})
	ch := c.Config.Channels[0].Joined()
	inserter.channel, inserter.origin = ch, c.Viewers(0)
	stitched, guided := &house{Cluster: c, t: t, channel: ch, output: "split"}, &house{Cluster: c, t: t, channel: ch, output: "guided"}
	guided.awaitSlots(settled + 2)
	verdict := c.WatchOutput(c.Config, "split")
	stitched.seat(server.URL, audience.Players...)
	shaka := audience.ShakaHLS
	shaka.Setup = `player.configure("ads.supportsMultipleMediaElements", false); player.getAdManager().setContainers(document.createElement("div"), document.createElement("div"))`
	guided.seat(c.Viewers(0), audience.HLSJS, shaka)
	quick := &house{Cluster: c, t: t, channel: ch, output: "split"}
	quick.seat(c.Viewers(0), audience.QuickHLSJS, audience.QuickShaka, audience.QuickDashJS)

	opens := guided.now() + 4
	start := guided.fire(opens, source.Cue{Duration: lasts})
	rig.Eventually(t, time.Until(start), func() error {
		return errors.Join(guided.allRegionsList("audio/media.m3u8", []string{"X-ASSET-LIST"}), stitched.allRegionsList("audio/media.m3u8", []string{"SCTE35-OUT"}))
	})
	time.Sleep(time.Until(start.Add(lasts / 2)))
	loss := quick.lose("ashford")

	g := &ch.Tracks[0].Grid
	from, to := cue.FrameAt(g, start.Sub(ch.Epoch)), cue.FrameAt(g, start.Add(lasts).Sub(ch.Epoch))
	quick.watchThrough(g.SlotOf(to) + 1)
	quick.leave(seamless)
	recording := &house{Cluster: c, t: t, channel: ch, output: "split"}
	for _, p := range []audience.Player{audience.HLSJS, audience.DashJS} {
		p.Manifest += "?start=" + ch.Start(opens-1).Format(time.RFC3339) + "&end=" + ch.Start(g.SlotOf(to)+2).Format(time.RFC3339)
		recording.seat(c.Viewers(0), p)
	}
	recording.watchThrough(g.SlotOf(to))
	recording.leave(seamless)
	for _, h := range []*house{guided, stitched} {
		h.watchThrough(g.SlotOf(to) + 1)
		for i, v := range h.viewers {
			var record audience.Record
			rig.Must(t, v.Evaluate("record", &record))
			if err := showsAd(record, from, to, h == stitched); err != nil {
				t.Errorf("%s on %s: %v\n%s", h.players[i].Name, h.output, err, strings.Join(record.Log, "\n"))
			}
		}
	}
	stitched.leave(seamless)
	verdict(loss)
}

// showsAd demands grey pictures in place of the frames [from, to). If exact, those must be all that the advertisement covers.
// Otherwise the player has switched by itself, and may be a hiccup out.
func showsAd(r audience.Record, from, to int64, exact bool) error {
	isGrey := func(p audience.Picture) bool { return p.Number < 0 }
	first := slices.IndexFunc(r.Pictures, isGrey)
	if first < 1 {
		return errors.New("it showed no advertisement")
	}
	before, margin := r.Pictures[first-1], int64(0)
	if !exact {
		margin = int64(hiccup.Seconds() * audience.Rate)
	}
	grey := 0
	for _, p := range r.Pictures {
		if isGrey(p) {
			grey++
			covers := audience.FramesBetween(from, before.Number) + int64(math.Round((p.Time-before.Time)*audience.Rate))
			if exact && (covers < 0 || covers >= to-from) {
				return fmt.Errorf("the advertisement covered frame %d of a break of %d", covers, to-from)
			}
		} else if k := audience.FramesBetween(from, p.Number); margin <= k && k < to-from-margin {
			return fmt.Errorf("it showed frame %d of a break of %d", k, to-from)
		}
	}
	if int64(grey) < (to-from)/2 {
		return fmt.Errorf("it showed only %d pictures of the advertisement", grey)
	}
	return nil
}

// withoutParts keeps a player as far behind live as a lost part needs.
var withoutParts = map[string]string{"hlsjs": "player.config.lowLatencyMode = false", "shaka": `player.configure("streaming.lowLatencyMode", false)`}

// The channel has parts and subtitles. During the break its keys change, a site dies and every site loses a part.
// It returns early, and another is called off.
func TestPlayersCrossAProtectedBreakThatOnlyItsKeysDivide(t *testing.T) {
	t.Parallel()
	const lasts, keySlots = 10400 * time.Millisecond, 8
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		whole := subtitled(t, barCoded(c.Channels[0]))
		whole.Slate, whole.Protect = true, config.Protection{Keys: config.BuiltInKeys, Rotate: whole.Segment.Times(keySlots)}
		var err error
		c.Channels[0], err = whole.InParts(timeline.NewRatio(1, 2))
		rig.Must(t, err)
		c.Regions[0].URL = c.Regions[0].Packagers[0].ViewerURL()
		c.Outputs = []config.Output{{Name: "split", Breaks: config.Breaks{Split: true}}}
	}})
	h := &house{Cluster: c, t: t, channel: c.Config.Channels[0].Joined(), output: "split"}
	h.showOnSlate(red)
	h.awaitSlots(settled + 2)
	var players []audience.Player
	for _, p := range audience.Players {
		p = choosing(licensed(p, h.folder(h.Viewers(0))+"licence"), "en")
		p.Setup += ";" + withoutParts[p.Library]
		players = append(players, p)
	}
	h.seat(h.Viewers(0), players...)
	parts := c.Config.Channels[0]
	_, nextKeys := parts.KeyPeriod(parts.Slots(h.now() + 5))
	opens := parts.SegmentOf(nextKeys) - 3
	start := h.fire(opens, source.Cue{Duration: time.Minute, Return: lasts})
	calledOff := h.channel.Start(opens + 6).Add(h.channel.Duration() / 3)
	h.Run("cue", "--channel", h.channel.Name, "--duration", lasts.String(), "--in", time.Until(calledOff).String(), "--cancel", "2s")
	time.Sleep(time.Until(start))
	c.Processes.At("ashford").Kill()
	time.Sleep(time.Until(h.channel.Start(opens + 1)))
	h.drop(200*time.Millisecond, local.SiteNames[1:]...)
	time.Sleep(time.Until(h.channel.Start(opens + 8)))
	h.watchFor(10 * time.Second)
	h.each(func(ctx context.Context, v *audience.Viewer) error {
		return v.Until(ctx, "new Set(words.map(w => w.text)).size > 8")
	})
	h.expectSeamlessFrom(start) // every viewer is behind live, and so has the splice still to come
	h.leaveProtectedSlate()

	query := "?start=" + h.channel.Start(opens-1).Format(time.RFC3339) + "&end=" + h.channel.Start(opens+7).Format(time.RFC3339)
	rig.Must(t, h.allRegionsList("manifest.mpd"+query, []string{fmt.Sprintf(`<Period id="%d-1"`, opens), fmt.Sprintf(`<Period id="%d"`, opens+3), `<FailoverContent valid="true">`}))
	_, mpd, err := rig.Get(t, http.DefaultClient, h.folder(h.Viewers(0))+"manifest.mpd"+query)
	rig.Must(t, err)
	if periods, breaks := strings.Count(string(mpd), "<Period "), strings.Count(string(mpd), "<EventStream"); periods != 4 || breaks != 2 {
		t.Errorf("the recording has %d Periods, of which %d have the break:\n%s", periods, breaks, mpd)
	}
}

// expectSeamlessFrom judges what each viewer has seen since some moment, so that a bug which is excused before then hides nothing after.
func (h *house) expectSeamlessFrom(moment time.Time) {
	for i, v := range h.viewers {
		var record audience.Record
		rig.Must(h.t, v.Evaluate("record", &record))
		record.Pictures = slices.DeleteFunc(record.Pictures, func(p audience.Picture) bool { return p.At < moment.UnixMilli() })
		if err := seamless(h.players[i], record.Judge(audience.Rate)); err != nil {
			h.t.Errorf("%s, since the break began: %v\n%s", h.players[i].Name, err, strings.Join(record.Log, "\n"))
		}
	}
}
