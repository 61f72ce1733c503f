//go:build system

package players

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep/test/inputs"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

func TestPlayersPlayThroughFaultsOfTheHeadEnd(t *testing.T) {
	t.Parallel()
	playThrough(t, inputs.LargeJumps, inputs.Drift, inputs.Failover, inputs.StraySite)
}

func TestPlayersPlayThroughFaultsOfOneSitesFeed(t *testing.T) {
	t.Parallel()
	stories := []inputs.Story{inputs.BlackProgramme}
	for _, name := range []string{"two-black", "two-frozen", "two-silent", "unseen-damage"} {
		i := slices.IndexFunc(inputs.EvidenceStories, func(story inputs.Story) bool { return story.Name == name })
		stories = append(stories, inputs.EvidenceStories[i])
	}
	playThrough(t, stories...)
}

// playThrough has players get through some stories, stalling and skipping only for the slots that were lost. The stories check each picture.
func playThrough(t *testing.T, stories ...inputs.Story) {
	b, browser := inputs.Start(t, inputs.ChannelsOf(stories)...), launch(t)
	b.SleepUntil(8, 0) // so that players start in media: DASH goes by the clock, and the drifting channel is 7 s ahead of that
	houses := map[string]*house{}
	for name, f := range b.Feeds {
		h := &house{Cluster: b.Cluster, t: t, channel: f.Channel, players: []audience.Player{audience.HLSJS, audience.DashJS}}
		for _, p := range h.players {
			v, err := browser.Watch(p, h.folder(b.Viewers(0)))
			rig.Must(t, err)
			h.viewers = append(h.viewers, v)
		}
		houses[name] = h
	}
	for _, h := range houses {
		h.each(func(ctx context.Context, v *audience.Viewer) error { return v.UntilPlaying(ctx) })
	}
	b.CountFromNow()

	var browsing sync.Mutex
	for i, story := range stories {
		stories[i].Tell = func(t *testing.T, f *inputs.Feed) {
			story.Tell(t, f)
			const behind = 4 // slots by which a player trails
			end, lost := f.Now()+behind, time.Duration(0)
			for _, slot := range f.Published(t, 0, end) {
				if slot.Lost() {
					lost += f.Channel.Duration()
				}
			}
			browsing.Lock()
			defer browsing.Unlock()
			h := houses[story.Name]
			h.t = t
			playsOn := fmt.Sprintf("record.pictures.at(-1).at > %d && record.playhead.at(-1).sound > record.playhead.at(-20).sound", time.Now().UnixMilli())
			h.each(func(ctx context.Context, v *audience.Viewer) error { return v.Until(ctx, playsOn) })
			h.leave(func(p audience.Player, e audience.Experience) error {
				e.Slipped, e.Missing = 0, 0 // the page cannot read these pictures' numbers
				if lost == 0 {
					return seamless(p, e)
				}
				return crosses(e, lost)
			})
		}
	}
	b.Tell(t, stories...)
}
