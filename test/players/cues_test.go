//go:build system

package players

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// hearsBreaks is how an application hears of a break in each player. Each notes the section, and the
// picture that was on the screen.
var hearsBreaks = map[string]string{
	audience.HLSJS.Name: `video.textTracks.onaddtrack = ({track}) => track.addEventListener("cuechange", () => {
		for (const cue of track.activeCues) if (cue.value?.key === "SCTE35-OUT") heard(cue.value.data) })`,
	audience.ShakaHLS.Name:  `player.addEventListener("metadata", e => e.payload.key === "SCTE35-OUT" && heard(e.payload.data))`,
	audience.ShakaDASH.Name: `player.addEventListener("timelineregionenter", e => heard(e.detail.eventNode))`,
	audience.DashJS.Name:    `player.on("urn:scte:scte35:2014:xml+bin", e => heard(e.event.messageData))`,
}

const noteBreak = `globalThis.breaks = [];
	const heard = (section) => section && breaks.push(record.pictures.findLast(p => p.number >= 0)?.number ?? 0);`

// Two sites miss the cue, and with it the pictures around the splice.
func TestPlayersRaiseABreakThatTwoSitesMissed(t *testing.T) {
	t.Parallel()
	h := open(t, false)
	h.awaitSlots(settled)
	var players []audience.Player
	for _, p := range audience.Players {
		p.Setup = noteBreak + hearsBreaks[p.Name]
		players = append(players, p)
	}
	h.seat(h.Viewers(0), players...)

	h.Run("drop", "--channel", h.channel.Name, "--sites", strings.Join(local.SiteNames[:2], ","), "--for", "6s")
	said := h.Run("cue", "--channel", h.channel.Name, "--in", "3s", "--duration", "6s")
	date := regexp.MustCompile(`\S+Z`).FindString(said)
	start, err := time.Parse(time.RFC3339, date)
	rig.Must(t, err)
	h.watchThrough(h.channel.SlotAt(start) + 1)
	h.each(func(ctx context.Context, v *audience.Viewer) error { return v.Until(ctx, "breaks.length") })
	splice := h.channel.Tracks[0].Grid.NearestFrame(start.Sub(h.channel.Epoch))
	for i, v := range h.viewers {
		var frames []int64 // from the splice; a bar code has 24 bits
		rig.Must(t, v.Evaluate(fmt.Sprintf("breaks.map(shown => (shown - %d) << 8 >> 8)", splice%(1<<24)), &frames))
		t.Logf("%-18s raised it %v frames from the splice", players[i].Name, frames)
		if len(frames) == 0 || frames[0] < -60 || frames[0] > 60 { // a DASH player raises it again for each Period
			t.Errorf("%s: want the break within two seconds of the splice", players[i].Name)
		}
	}

	// A recording that starts in mid-break.
	query := "?" + url.Values{"start": {start.Add(2 * time.Second).Format(time.RFC3339Nano)}, "end": {start.Add(7 * time.Second).Format(time.RFC3339Nano)}}.Encode()
	for manifest, wanted := range map[string][]string{
		"audio/media.m3u8": {`START-DATE="` + date + `",PLANNED-DURATION=6.000,SCTE35-OUT=0xFC`, "#EXT-X-CUE-OUT-CONT", "#EXT-X-CUE-IN", "#EXT-X-ENDLIST"},
		"manifest.mpd":     {`duration="540000"><Signal`, `type="static"`},
	} {
		rig.Eventually(t, time.Minute, func() error { return h.allRegionsList(manifest+query, wanted) })
	}
}

func (h *house) allRegionsList(manifest string, wanted []string) error {
	var first string
	for region := range h.Config.Regions {
		_, body, err := rig.Get(h.t, http.DefaultClient, h.folder(h.Viewers(region))+manifest)
		if region == 0 {
			first = string(body)
		}
		if err != nil || string(body) != first {
			return errors.Join(err, fmt.Errorf("region %d has\n%s\nand the first\n%s", region, body, first))
		}
	}
	for _, text := range wanted {
		if !strings.Contains(first, text) {
			return fmt.Errorf("no %s in\n%s", text, first)
		}
	}
	return nil
}
