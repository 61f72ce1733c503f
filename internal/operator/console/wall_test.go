package console

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/node/packagernode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/packager"
	"lockstep/internal/store"
)

// tenThousand has 24 stores and 64 packagers. One channel has a gap, and every thousandth an ad break.
func tenThousand(t testing.TB) *rig {
	r := newRigOf(t, forOne, local.Size{Encoders: 8, Stores: 8, Packagers: 16, Groups: 8}, 10_000)
	dice, now := rand.New(rand.NewPCG(1, 2)), time.Now()
	noise := func() time.Duration { return time.Duration(dice.Int64N(int64(time.Second))) }
	for _, node := range r.cluster.Nodes() {
		share := r.cluster.ShareOf(node.Name)
		s, p := storenode.Status{Status: store.Status{Voting: true}}, packagernode.Status{}
		for _, peer := range share.Stores {
			s.Peers = append(s.Peers, store.PeerStatus{Name: peer.Name, Live: true})
		}
		for _, ch := range share.Channels {
			n := ch.SlotAt(now)
			listing := packager.ChannelStatus{Name: ch.Name, Listed: true, Edge: n - 1, Lag: noise(), Still: noise()}
			listing.Content.Break = ch.Name[len(ch.Name)-3:] == "000"
			if ch.Name == "ch9999" {
				listing.Gaps = 1
			}
			p.Channels = append(p.Channels, listing)
			s.Channels = append(s.Channels, store.ChannelStatus{Name: ch.Name, Voting: true, Now: n, Top: n, Delivered: n, SourceOffset: noise()})
		}
		r.says[node.Name], _ = json.Marshal(map[string]any{"store": s, "packager": p}[node.Role])
	}
	return r
}

func TestTheWallOfTenThousandChannelsIsSearchedAndPagedByTheServer(t *testing.T) {
	t.Parallel()
	r := tenThousand(t)
	first := r.view("")
	if got := fmt.Sprint(first.Wall.Counts); got != "[{gap 1} {ok 9999} {break 10}]" || first.Selected.Name != "ch9999" {
		t.Errorf("the counts are %s, and %s is open", got, first.Selected.Name)
	}
	if reasons := first.Wall.Reasons; len(reasons) != 1 || !slices.Equal(reasons[0].Names, []string{"ch9999"}) {
		t.Errorf("the reasons are %v", reasons)
	}
	if size := r.send("GET /api/report", "", "Accept-Encoding", "gzip").Body.Len(); size > 10_000 {
		t.Errorf("a page gets %d bytes each second", size)
	}
	seen := map[string]bool{}
	for page := -1; page <= first.Wall.Pages; page++ {
		for _, tile := range r.view(fmt.Sprint("page=", page)).Wall.Tiles {
			seen[tile.Name] = true
		}
	}
	if len(seen) != 10_000 {
		t.Errorf("the pages have %d channels", len(seen))
	}
	for find, want := range map[string]int{"CH999": 11, "break": 10, "gap,+ch1234,": 2, "off+air": 0, "gap@2027-01-01T00:00:00Z": 0, "%20": 10_000} {
		wall := r.view("page=3&find=" + find).Wall
		if wall.Matches != want || wall.Tiles == nil || len(wall.Tiles) != min(want, pageTiles) {
			t.Errorf("%q finds %d and shows %d, and should find %d", find, wall.Matches, len(wall.Tiles), want)
		}
	}
}

func BenchmarkTenThousandChannels(b *testing.B) {
	r := tenThousand(b)
	b.Run("round", func(b *testing.B) {
		for b.Loop() {
			tilesOf(r.client().Report(b.Context()), r.cluster)
		}
	})
	r.snapshot()
	r.latest.made = time.Now().Add(time.Hour)
	for name, query := range map[string]string{"page": "", "search": "find=ch99"} {
		b.Run(name, func(b *testing.B) {
			size := 0
			for b.Loop() {
				size = r.send("GET /api/report?"+query, "", "Accept-Encoding", "gzip").Body.Len()
			}
			b.ReportMetric(float64(size), "bytes/op")
		})
	}
}
