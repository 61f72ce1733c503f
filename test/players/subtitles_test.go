//go:build system

package players

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// noteWords records, for each picture, the cues that are due at that picture's own time. The page cannot
// see the browser draw them, and on a busy machine it hears of that late.
const noteWords = `globalThis.words = [];
	const note = () => {
		video.requestVideoFrameCallback(note);
		const picture = record.pictures.at(-1);
		const cues = [...video.textTracks].filter(t => t.kind != "metadata" && t.mode != "disabled").flatMap(t => [...t.cues]);
		const due = cues.filter(c => picture && c.startTime <= picture.time && picture.time < c.endTime);
		if (picture) words.push({number: picture.number, text: [...new Set(due.map(c => c.getCueAsHTML().textContent))].join("|")});
	};
	video.requestVideoFrameCallback(note);`

// choosing returns the player with the subtitles of one language turned on.
func choosing(p audience.Player, language string) audience.Player {
	choice := map[string]string{
		"hlsjs":  `player.config.subtitlePreference = {lang: %q}`,
		"dashjs": `queueMicrotask(() => player.setInitialMediaSettingsFor("text", {lang: %q}))`,
		"shaka":  `player.addEventListener("loaded", () => player.selectTextTrack(player.getTextTracks().find(t => t.language == %q)))`,
	}
	p.Name, p.Setup = p.Name+"-"+language, noteWords+fmt.Sprintf(choice[p.Library], language)
	return p
}

// TestSubtitlesComeAtTheRightFrame has WebVTT and IMSC in a real cluster, at epoch times. The stand-in's words
// name their slot, in its middle half. While viewers watch, every site loses the subtitles of one slot.
func TestSubtitlesComeAtTheRightFrame(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		ch := dealt(barCoded(c.Channels[0]))
		grid, err := config.TextGrid(ch.Segment)
		rig.Must(t, err)
		for _, track := range [][2]string{{"en", config.WebVTT}, {"nl", config.IMSC}} {
			ch.Tracks = append(ch.Tracks, config.Track{
				Name: track[0], Kind: config.Text, Codec: track[1], Grid: grid, Bitrate: 8000, Description: config.Description{Language: track[0]},
			})
		}
		c.Channels[0] = ch
	}})
	h := &house{Cluster: c, t: t, channel: c.Config.Channels[0]}
	h.awaitSlots(settled)
	// Each codec meets each format, and WebVTT's map meets both players that read it.
	players := []audience.Player{audience.HLSJS, audience.ShakaHLS, audience.DashJS, audience.HLSJS, audience.ShakaDASH}
	languages := []string{"en", "en", "en", "nl", "nl"}
	for i, p := range players {
		players[i] = choosing(p, languages[i])
	}
	h.seat(h.Viewers(0), players...)
	from := h.now()
	time.Sleep(time.Until(h.channel.Start(from + 1)))
	h.Run("drop", "--channel", h.channel.Name, "--sites", c.Config.Sites[0].Name+","+c.Config.Sites[1].Name+","+c.Config.Sites[2].Name, "--kind", "text", "--for", "1s")
	to := h.now() + 4
	h.each(func(ctx context.Context, v *audience.Viewer) error {
		return v.UntilFrame(ctx, h.channel.Tracks[0].Grid.FirstFrame(to))
	})
	for i, v := range h.viewers {
		h.expectWords(players[i].Name, v, languages[i], from, to)
	}
	h.leave(func(_ audience.Player, e audience.Experience) error {
		if !e.Played || e.Jumped > hiccup || e.Slipped > 0 {
			return fmt.Errorf("the pictures did not run on: %v", e)
		}
		return nil
	})
}

// expectWords judges each picture of the slots [from, to), in which the subtitles stop and come back.
func (h *house) expectWords(player string, v *audience.Viewer, track string, from, to int64) {
	var shown []struct {
		Number int64
		Text   string
	}
	rig.Must(h.t, v.Evaluate("words", &shown))
	g := &h.channel.Tracks[0].Grid
	said, silent := map[int64]int{}, map[int64]int{}
	for _, picture := range shown {
		k := g.FirstFrame(from) + audience.FramesBetween(g.FirstFrame(from), picture.Number)
		n := g.SlotOf(k)
		// How far the picture is outside the words' time. WebVTT counts in milliseconds.
		outside := (g.FrameTime(k) - h.channel.Segment.Times(n) - h.channel.Duration()/2).Abs() - h.channel.Duration()/4
		switch want := fmt.Sprintf("%s %d", track, n); {
		case n < from || n >= to || math.Abs(outside.Seconds()) <= 0.001:
		case outside < 0 && picture.Text == want:
			said[n]++
		case picture.Text != "":
			h.t.Errorf("%s shows %q with frame %d of slot %d, %v outside that slot's words", player, picture.Text, k-g.FirstFrame(n), n, outside)
			return
		case outside < 0:
			silent[n]++
		}
	}
	for n := range silent {
		if said[n] > 0 {
			h.t.Errorf("%s shows %d of the pictures that have slot %d's words without them", player, silent[n], n)
		}
	}
	if len(said) < 2 || len(silent) == 0 || slices.Max(slices.Collect(maps.Keys(said))) < slices.Min(slices.Collect(maps.Keys(silent))) {
		h.t.Errorf("%s, slots %d to %d: pictures with words %v, and without %v", player, from, to-1, said, silent)
	}
}
