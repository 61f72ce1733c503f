package watch

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"lockstep/internal/verify/judge"
)

const fourSlots = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:100\n#EXT-X-MAP:URI=\"init.mp4\"\n" +
	"#EXTINF:2.000,\n5000.m4s\n#EXTINF:2.000,\n5050.m4s\n#EXTINF:2.000,\n5100.m4s\n#EXTINF:2.000,\n5150.m4s\n"

// probed returns a watcher that has probed two packagers in one region and one in another, of which some hang up on everyone.
func probed(t *testing.T, dead []int) *Watcher {
	ch := judge.Channel{Name: "news", Segment: "2", First: 100, End: judge.Endless, Tracks: []judge.Track{{Name: "v", Rate: "25", Phase: "0", Timescale: 25}}}
	target := &Target{Cluster: judge.Cluster{Channels: []judge.Channel{ch}}}
	var askedTwice sync.WaitGroup
	for i, region := range []string{"north", "north", "south"} {
		var requests atomic.Int32
		askedTwice.Add(1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if requests.Add(1) == 2 {
				askedTwice.Done()
			}
			if slices.Contains(dead, i) {
				panic(http.ErrAbortHandler)
			}
			_, _ = io.WriteString(w, fourSlots)
		}))
		t.Cleanup(server.Close)
		target.Cluster.Origins = append(target.Cluster.Origins, judge.Origin{Name: fmt.Sprint(i), Region: region})
		target.Origins = append(target.Origins, Origin{Address: server.Listener.Addr().String()})
	}
	w, err := New(target, Options{Sampling: judge.Sampling{Playlists: 1, Reread: 1}}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	w.probeAll(ctx)
	askedTwice.Wait()
	stop()
	w.tasks.Wait()
	return w
}

func TestTheLivingPackagersAreAskedForEverythingAtTheEnd(t *testing.T) {
	for name, c := range map[string]struct{ dead, asked []int }{
		"none is dead":     {nil, []int{0, 2}},
		"one of a region":  {[]int{0}, []int{1, 2}},
		"a whole region":   {[]int{2}, []int{0}},
		"all, which fails": {[]int{0, 1, 2}, []int{0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			w := probed(t, c.dead)
			ch, l := w.own[0], w.own[0].hls[0]
			l.live(reply{status: http.StatusOK, body: []byte(fourSlots)}, 0, true)
			rereader{Watcher: w}.playlist(t.Context(), ch, l)

			asked, slots := map[int]bool{}, map[int64]bool{}
			for _, read := range l.playlist.Reads {
				asked[int(read.Place)], slots[read.Slot] = true, true
			}
			delete(slots, judge.InitSlot)
			if !slices.Equal(slices.Sorted(maps.Keys(asked)), c.asked) || len(slots) != 4 {
				t.Errorf("it asked %v for %v", asked, slots)
			}
		})
	}
}

func TestAnOutageThatOutlastsTheWatchCoversTheReading(t *testing.T) {
	w := probed(t, []int{2})
	watched := Now()
	w.Reread(t.Context())
	outages := w.record.Faults.Outages
	if len(outages) != 1 || outages[0].To.UnixNano() < watched {
		t.Errorf("the watch ended at %d, and the outages are %+v", watched, outages)
	}
}
