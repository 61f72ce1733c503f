//go:build system

package players

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

const (
	// A busy machine can hold a picture, or the playhead, this long with no fault of the stream's.
	hiccup = 250 * time.Millisecond
	// A decoder runs up to this many frames ahead of the screen.
	decoderQueue = 5
	// Once Shaka has what follows a gap, it jumps from up to this far before it.
	earlyJump = 500 * time.Millisecond
)

func launch(t *testing.T) *audience.Browser {
	t.Helper()
	browser, err := audience.Launch(".")
	rig.Must(t, err)
	t.Cleanup(func() { rig.Must(t, browser.Close()) })
	return browser
}

// mendedShaka has default settings. As released, it skips media at one gap in fifty by a race of its own,
// which would hide a slot that our playlists lose.
var mendedShaka = audience.Player{Name: "shaka-hls-mended", Library: "shaka", Manifest: "master.m3u8", Mended: true}

// atGaps are the players, with default settings, whose crossing of a gap is judged to the slot.
var atGaps = []audience.Player{audience.HLSJS, mendedShaka, audience.DashJS, audience.ShakaDASH}

func advised(p audience.Player) audience.Player {
	p.Name, p.Advised = p.Name+"-advised", true
	return p
}

// house is a real cluster with one channel, and a viewer for each player.
type house struct {
	*rig.Cluster
	t       *testing.T
	channel *config.Channel
	output  string // that viewers watch; "" for live
	players []audience.Player
	viewers []*audience.Viewer
}

// open starts the cluster. Its channel runs at 30000/1001, and every rendition has room for the bar code.
func open(t *testing.T, slate bool) *house {
	t.Helper()
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		c.Channels[0] = barCoded(c.Channels[0])
		c.Channels[0].Slate = slate
	}})
	return &house{Cluster: c, t: t, channel: c.Config.Channels[0]}
}

// dealt gives a channel an epoch that is no whole second, as a cluster that spreads them would.
func dealt(ch *config.Channel) *config.Channel {
	ch.Epoch = ch.NthEpoch(3)
	return ch
}

// barCoded returns a channel that starts when the given one does.
func barCoded(like *config.Channel) *config.Channel {
	ch := local.ReferenceChannel(1, 0.02, like.Start(like.First))
	ch.Tracks = ch.Tracks[2:]
	ch.Tracks[2].Name, ch.Tracks[2].Width, ch.Tracks[2].Height = "234p", 416, 234
	return ch
}

// awaitSlots waits until the first region has listed the channel's first n slots. After a slow start they have left the live window.
func (h *house) awaitSlots(n int64) {
	h.t.Helper()
	track := h.channel.Tracks[0]
	rig.Eventually(h.t, time.Minute, func() error {
		_, playlist, err := rig.Get(h.t, http.DefaultClient, h.folder(h.Viewers(0))+track.Name+"/media.m3u8")
		for slot := h.channel.First + n - 1; slot <= h.now(); slot++ {
			if strings.Contains(string(playlist), fmt.Sprint(track.Grid.Name(slot))) {
				return nil
			}
		}
		return cmp.Or(err, errors.New("the channel is too young"))
	})
}

func (h *house) folder(base string) string {
	return base + config.OutputPath(h.output) + h.channel.Name + "/"
}

// seat returns once each of the players shows the channel.
func (h *house) seat(base string, players ...audience.Player) {
	h.t.Helper()
	browser := launch(h.t)
	for _, p := range players {
		v, err := browser.Watch(p, h.folder(base))
		rig.Must(h.t, err)
		h.players, h.viewers = append(h.players, p), append(h.viewers, v)
	}
	h.each(func(ctx context.Context, v *audience.Viewer) error { return v.UntilPlaying(ctx) })
}

func (h *house) now() timeline.Slot { return h.channel.SlotAt(time.Now()) }

// watchThrough returns once every player has shown all of slot n.
func (h *house) watchThrough(n timeline.Slot) {
	h.t.Helper()
	frame := h.channel.Tracks[0].Grid.FirstFrame(n + 1)
	h.each(func(ctx context.Context, v *audience.Viewer) error { return v.UntilFrame(ctx, frame) })
}

func (h *house) each(wait func(context.Context, *audience.Viewer) error) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	for i, v := range h.viewers {
		if err := wait(ctx, v); err != nil {
			var log []string
			rig.Must(h.t, v.Evaluate("record.log.slice(0, 30)", &log))
			h.t.Errorf("%s: %v\n%s", h.players[i].Name, err, strings.Join(log, "\n"))
		}
	}
}

// leave closes the players and judges what each showed.
func (h *house) leave(judge func(audience.Player, audience.Experience) error) {
	h.t.Helper()
	for i, v := range h.viewers {
		record, err := v.Stop()
		rig.Must(h.t, err)
		p, e := h.players[i], joined(h.t, record).Judge(audience.Rate)
		h.t.Logf("%-18s %v", p.Name, e)
		if err := judge(p, e); err != nil {
			h.t.Errorf("%s: %v\n%s", p.Name, err, strings.Join(record.Log, "\n"))
		}
	}
}

// drop withholds the channel's frames, from the middle of a slot on, and returns that slot.
func (h *house) drop(length time.Duration, sites ...string) timeline.Slot {
	h.t.Helper()
	n := h.now() + 1
	time.Sleep(time.Until(h.channel.Start(n).Add(h.channel.Duration() / 4)))
	h.Run("drop", "--channel", h.channel.Name, "--sites", strings.Join(sites, ","), "--for", length.String())
	return n
}

// lose kills a site for the rest of the test, and returns what the judge must know of that.
func (h *house) lose(site string) judge.Outage {
	loss := judge.Outage{Window: judge.Window{From: time.Now(), To: time.Now().Add(time.Hour)}, Part: judge.Store, Place: site}
	h.Processes.At(site).Kill()
	return loss
}

// seamless is what a viewer must get whenever there is no gap.
func seamless(_ audience.Player, e audience.Experience) error {
	switch {
	case !e.Played:
		return errors.New("it never played")
	case e.Waits > 0:
		return fmt.Errorf("it ran out of media %d times, and stalled for %v", e.Waits, e.Stall)
	case e.Jumped > 0 || e.Slipped > 0 || e.Missing > decoderQueue || e.Missing < -decoderQueue:
		return errors.New("it skipped or repeated frames")
	}
	return nil
}

// crossed demands that a viewer met a gap, and crossed it as one of at most so many slots.
func (h *house) crossed(slots int64) func(audience.Player, audience.Experience) error {
	return func(_ audience.Player, e audience.Experience) error {
		if e.Jumped < h.channel.Duration()-hiccup {
			return errors.New("it met no gap")
		}
		return crosses(e, h.channel.Segment.Times(slots))
	}
}

// crosses allows a stall of a gap's length, and no skip but the gap itself.
func crosses(e audience.Experience, gap time.Duration) error {
	return allowance{}.crosses(e, gap)
}

// allowance is how much more a player may stall and skip, for a known habit of its own.
type allowance struct {
	stall, skip time.Duration
	// lose, if set, bounds the pictures beyond the gap that it never shows. Leaps to and fro add up as skips, but lose nothing.
	lose time.Duration
}

func (a allowance) crosses(e audience.Experience, gap time.Duration) error {
	switch {
	case !e.Played:
		return errors.New("it never played")
	case e.Stall > gap+4*hiccup+a.stall:
		return fmt.Errorf("it stalled for %v at a gap of %v", e.Stall, gap)
	case e.Slipped > 0:
		return fmt.Errorf("it slipped at the gap of %v", gap)
	case e.Jumped > gap+2*hiccup+a.skip:
		return fmt.Errorf("it skipped more than the gap of %v", gap)
	case a.lose > 0 && float64(e.Missing-decoderQueue) > (gap+a.lose).Seconds()*audience.Rate:
		return fmt.Errorf("it lost %d frames at a gap of %v", e.Missing, gap)
	}
	return nil
}
