//go:build system

package owners

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// audience is viewers who compare notes, as one who hops between packagers would.
type audience struct {
	t       *testing.T
	running sync.WaitGroup

	mu     sync.Mutex
	newest map[string]timeline.Slot // by channel, as listed by any packager
	bodies map[string]outcome.Value // by path
	worst  time.Duration            // from a slot's end to having its bytes
}

func newAudience(t *testing.T) *audience {
	return &audience{t: t, newest: map[string]timeline.Slot{}, bodies: map[string]outcome.Value{}}
}

var segmentLine = regexp.MustCompile(`(?m)^(\d+)\.m4s$`)

// watch plays the slots [from, to) of a track at one packager, which must answer every request.
func (a *audience) watch(ctx context.Context, p config.Packager, ch *config.Channel, track int, from, to timeline.Slot) {
	folder := fmt.Sprintf("/live/%s/%s/", ch.Name, ch.Tracks[track].Name)
	get := func(path string) []byte {
		status, body, err := rig.Get(a.t, http.DefaultClient, p.ViewerURL()+path)
		if (err != nil || status != http.StatusOK) && ctx.Err() == nil {
			a.t.Errorf("%s at %s: %d %.100q, %v", path, p.Name, status, body, err)
		}
		if status != http.StatusOK {
			return nil
		}
		return body
	}
	a.running.Go(func() {
		for n := from; n < to && ctx.Err() == nil; n++ {
			time.Sleep(time.Until(ch.Start(n + 1)))
			seen := a.listed(ch, 0)
			names := segmentLine.FindAllSubmatch(get(fmt.Sprintf("%smedia.m3u8?_HLS_msn=%d", folder, n)), -1)
			if len(names) == 0 {
				return
			}
			name, _ := strconv.ParseInt(string(names[len(names)-1][1]), 10, 64)
			edge, _ := ch.Tracks[track].Grid.SlotNamed(name)
			if a.listed(ch, edge); edge < seen {
				a.t.Errorf("%s lists %s up to %d, after %d was seen", p.Name, ch.Name, edge, seen)
			}
			path := fmt.Sprintf("%s%d.m4s", folder, ch.Tracks[track].Grid.Name(n))
			if body := get(path); body != nil {
				a.got(path, outcome.Of(body), time.Since(ch.Start(n+1)))
			}
		}
	})
}

func (a *audience) listed(ch *config.Channel, edge timeline.Slot) (newest timeline.Slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.newest[ch.Name] = max(a.newest[ch.Name], edge)
	return a.newest[ch.Name]
}

func (a *audience) got(path string, body outcome.Value, lag time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if before, ok := a.bodies[path]; ok && before != body {
		a.t.Errorf("%s has two bodies", path)
	}
	a.bodies[path], a.worst = body, max(a.worst, lag)
}

// leave waits for the viewers, and demands promise 5.
func (a *audience) leave(segment time.Duration) {
	if a.running.Wait(); a.worst > 3*segment {
		a.t.Errorf("a viewer had a segment %v after its end", a.worst)
	}
	a.t.Logf("%d segments, the latest %v after its end", len(a.bodies), a.worst.Round(time.Millisecond))
}
