//go:build system

package players

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// settled is how many slots a channel needs before every player starts at its usual distance from live.
const settled = 6

func TestASiteLossAndShortCopiesAreInvisible(t *testing.T) {
	t.Parallel()
	h := open(t, false)
	h.awaitSlots(settled)
	h.seat(h.Viewers(0), audience.Players...)

	short := h.drop(300*time.Millisecond, "ashford", "brennan-point")
	h.awaitSlots(short - h.channel.First + 1)
	if why := h.Run("status", "--channel", h.channel.Name, "--slot", strconv.FormatInt(short, 10)); !strings.Contains(why,
		"published as encoded at coralline (frames missing at ashford and brennan-point)") {
		t.Errorf("the drop did not make two short copies:\n%s", why)
	}
	ashford := h.Processes.At("ashford")
	ashford.Kill()
	h.watchThrough(h.drop(300*time.Millisecond, "brennan-point"))
	rig.Must(t, ashford.Start())
	h.watchThrough(h.now() + 1)
	h.leave(seamless)
}

func TestAChangeOfRegionOnEveryRequestIsInvisible(t *testing.T) {
	t.Parallel()
	h := open(t, false)
	var requests atomic.Int64
	front := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			region, _ := url.Parse(h.Viewers(int(requests.Add(1)) % len(h.Config.Regions)))
			r.SetURL(region)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	})
	t.Cleanup(front.Close)
	h.awaitSlots(settled)
	h.seat(front.URL, audience.Players...)
	before, from := requests.Load(), h.now()
	h.watchThrough(from + 5)
	h.leave(seamless)
	if got, least := requests.Load()-before, 2*(h.now()-from)*int64(len(audience.Players)); got < least {
		t.Errorf("only %d requests changed region, want %d or more", got, least)
	}
}

func TestPlayersLeaveADeadRegionByThemselves(t *testing.T) {
	t.Parallel()
	for region, players := range map[int][]audience.Player{
		// The first region is the hard case: it is also the first backup. Shaka leaves any other with its defaults.
		0: {audience.HLSJS, audience.ShakaHLS, advised(audience.ShakaHLS), advised(audience.DashJS), advised(audience.ShakaDASH)},
		2: {audience.ShakaDASH},
	} {
		t.Run(local.RegionNames[region], func(t *testing.T) {
			t.Parallel()
			h := open(t, false)
			h.awaitSlots(settled)
			h.seat(h.Viewers(region), players...)
			h.watchThrough(h.now() - 2)
			h.Processes.At(h.Config.Regions[region].Name).Kill()
			h.watchThrough(h.now() + 4)
			h.leave(seamless)
		})
	}
}

func TestPlayersCrossARealGap(t *testing.T) {
	t.Parallel()
	h := open(t, false)
	h.awaitSlots(settled)
	h.seat(h.Viewers(0), atGaps...)
	lost := h.drop(300*time.Millisecond, local.SiteNames[:]...)
	h.watchThrough(lost + 2)
	h.leave(func(p audience.Player, e audience.Experience) error {
		if slot := h.channel.Duration(); p == mendedShaka && e.Jumped > slot {
			return allowance{skip: earlyJump}.crosses(e, slot)
		}
		return h.crossed(1)(p, e)
	})
}

func TestTheSlateFillsAGap(t *testing.T) {
	t.Parallel()
	h := open(t, true)
	h.awaitSlots(settled)
	h.seat(h.Viewers(0), audience.Players...)
	lost := h.drop(3*time.Second, local.SiteNames[:]...)
	h.watchThrough(lost + 3)
	h.leave(func(p audience.Player, e audience.Experience) error {
		if e.Slates == 0 {
			return errors.New("it showed no slate")
		}
		return seamless(p, e)
	})
}

func TestPlayersJoinAChannelAtItsFirstSlot(t *testing.T) {
	t.Parallel()
	h := open(t, false)
	h.seat(h.Viewers(0), audience.Players...)
	h.watchThrough(h.channel.First + 3)
	// With a slot or two in hand, a player may have to wait for the next.
	h.leave(func(_ audience.Player, e audience.Experience) error { return crosses(e, h.channel.Duration()) })
}
