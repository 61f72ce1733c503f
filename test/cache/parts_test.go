//go:build system

package cache

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge/parse"
	"lockstep/test/rig"
)

// An answer that waited for the end of the cache's period would list several new parts at once.
func TestTheShippedCachePassesOnEachPartAsItComes(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		ch, err := c.Channels[0].InParts(timeline.NewRatio(1, 2))
		rig.Must(t, err)
		c.Channels[0] = ch
	}})
	s := &stage{T: t, cluster: c, ch: c.Config.Channels[0], client: http.DefaultClient}
	cache, track := s.shipped(0, 1), s.ch.Tracks[0]
	folder := fmt.Sprintf("/live/%s/%s/", s.ch.Name, track.Name)
	const reloads = 12
	next, singly := s.ch.SlotAt(time.Now()), 0
	for range reloads {
		playlist, err := s.get(fmt.Sprint(cache.url, folder, "media.m3u8?_HLS_msn=", next/4, "&_HLS_part=", next%4))
		rig.Must(t, err)
		parts, err := parse.Parts(playlist, 4)
		rig.Must(t, err)
		last := parts[len(parts)-1].Slot
		if last == next {
			singly++
		}
		part := fmt.Sprintf("%spart/%d.m4s", folder, track.Grid.Name(last))
		for range 3 {
			_, err = s.get(cache.url + part)
			rig.Must(t, err)
		}
		if counts, _ := s.originRequests(cache); counts[part] != 1 || last < next {
			t.Errorf("asked for part %d and got %d, which the packager served %d times", next, last, counts[part])
		}
		next = last + 1
	}
	if singly < reloads*2/3 {
		t.Errorf("only %d of %d reloads were answered with just the next part", singly, reloads)
	}
}
