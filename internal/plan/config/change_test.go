package config

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func TestLiveChanges(t *testing.T) {
	now := time.Date(2030, 6, 1, 18, 0, 0, 0, time.UTC)
	soon, later, past := now.Add(MinNotice/2), now.Add(time.Minute), now.Add(-time.Minute)
	longAgo := now.Add(-2 * DefaultRetention)
	addChannel := func(start time.Time) func(*Cluster) {
		return func(c *Cluster) {
			added := *c.Channel("news")
			added.Name, added.First = "late-news", added.SlotFrom(start)
			c.Channels = append(c.Channels, &added)
		}
	}
	end := func(at time.Time) func(*Cluster) {
		return func(c *Cluster) { c.Channels[1].End = c.Channels[1].SlotFrom(at) }
	}
	distrust := func(from time.Time) func(*Cluster) {
		return func(c *Cluster) {
			c.Channels[1].Distrust = []Distrust{{Site: 1, From: c.Channels[1].SlotFrom(from), To: Forever}}
		}
	}
	secondStore := func(from, until time.Time) func(*Cluster) {
		return func(c *Cluster) {
			c.Sites[0].Stores = append(c.Sites[0].Stores[:1], Store{Name: "second", From: from, Until: until})
		}
	}
	turnSlate := func(at time.Time) func(*Cluster) {
		return func(c *Cluster) {
			ch := c.Channels[1]
			plan := ch.opening()
			plan.From, plan.Slate = ch.SlotFrom(at), !ch.Slate
			ch.Changes = []Change{plan}
		}
	}
	addTrack := func(at time.Time) func(*Cluster) {
		return func(c *Cluster) {
			ch := c.Channels[1]
			plan, added := ch.opening(), ch.Tracks[0]
			added.Name, added.From = "added", ch.SlotFrom(at)
			plan.From, plan.Bitrates[len(ch.Tracks)] = added.From, added.Bitrate
			ch.Tracks, ch.Changes = append(ch.Tracks, added), []Change{plan}
		}
	}
	removeChannel := func(c *Cluster) { c.Channels = c.Channels[:1] }
	removeStore := func(c *Cluster) { c.Sites[0].Stores = c.Sites[0].Stores[:1] }
	var never time.Time

	for name, test := range map[string]struct {
		before, change func(*Cluster)
		refusal        string
	}{
		"nothing":                  {change: func(*Cluster) {}},
		"add a channel":            {change: addChannel(later)},
		"add a channel too soon":   {change: addChannel(soon), refusal: "late-news: a change of start must take effect at least 5s ahead"},
		"end a channel":            {change: end(later)},
		"end a channel too soon":   {change: end(past), refusal: "a change of end"},
		"put off an end":           {before: end(later), change: end(later.Add(time.Hour))},
		"put off an end too late":  {before: end(soon), change: end(later), refusal: "is less than 5s away"},
		"revive a channel":         {before: end(past), change: end(later), refusal: "it has ended"},
		"remove a running channel": {change: removeChannel, refusal: "give it an `end`"},
		"remove a held channel":    {before: end(past), change: removeChannel, refusal: "stores still hold it"},
		"remove a freed channel":   {before: end(longAgo), change: removeChannel},
		"distrust":                 {change: distrust(later)},
		"distrust the past":        {change: distrust(past), refusal: "a change of distrust"},
		"forget a distrust":        {before: distrust(past), change: func(c *Cluster) { c.Channels[1].Distrust = nil }, refusal: "a change of distrust"},
		"put off a start":          {before: addChannel(later), change: func(c *Cluster) { c.Channel("late-news").First += 100 }},
		"put off a past start":     {before: addChannel(soon), change: func(c *Cluster) { c.Channel("late-news").First += 100 }, refusal: "it has started"},
		"start too soon":           {before: addChannel(later), change: func(c *Cluster) { c.Channel("late-news").First -= 30 }, refusal: "a change of start"},
		"turn the slate":           {change: turnSlate(later)},
		"turn the slate too soon":  {change: turnSlate(soon), refusal: "a change of ladder or slate"},
		"forget a turn":            {before: turnSlate(past), change: func(c *Cluster) { c.Channels[1].Changes = nil }, refusal: "slots that have begun"},
		"add a track":              {change: addTrack(later)},
		"add a track too soon":     {change: addTrack(soon), refusal: "a change of ladder or slate"},
		"drop an added track": {before: addTrack(later), change: func(c *Cluster) {
			ch := c.Channels[1]
			ch.Tracks, ch.Changes = ch.Tracks[:ch.OpeningTracks()], nil
		}, refusal: "put it off, or end it"},
		"drain":                    {change: func(c *Cluster) { c.Sites[0].DrainFrom = later }},
		"drain too soon":           {change: func(c *Cluster) { c.Sites[0].DrainFrom = soon }, refusal: "a change of drain_from"},
		"add a store":              {change: secondStore(later, never)},
		"add a store with no from": {change: secondStore(never, never), refusal: "store second would change its share"},
		"retire a store":           {before: secondStore(never, never), change: secondStore(never, later)},
		"remove a voting store":    {before: secondStore(never, never), change: removeStore, refusal: "give it an `until`"},
		"remove a holding store":   {before: secondStore(never, past), change: removeStore, refusal: "still holds slots"},
		"remove a freed store":     {before: secondStore(never, longAgo), change: removeStore},
		"remove a packager":        {change: func(c *Cluster) { c.Regions = c.Regions[:1] }},
		"epoch":                    {change: func(c *Cluster) { c.Channels[1].Epoch = time.Unix(1, 0) }, refusal: "timeline"},
		"segment":                  {change: func(c *Cluster) { c.Channels[1].Segment = timeline.NewRatio(4, 1) }, refusal: "timeline"},
		"offset":                   {change: func(c *Cluster) { c.Channels[1].Offset = timeline.NewRatio(1, 2) }, refusal: "timeline"},
		"start":                    {change: func(c *Cluster) { c.Channels[1].First++ }, refusal: "timeline"},
		"rate":                     {change: func(c *Cluster) { c.Channels[1].Tracks[0].Grid.Rate = timeline.NewRatio(50, 1) }, refusal: "timeline"},
		"bitrate":                  {change: func(c *Cluster) { c.Channels[1].Tracks[0].Bitrate++ }, refusal: "ladder"},
		"slate":                    {change: func(c *Cluster) { c.Channels[1].Slate = true }, refusal: "with `changes`"},
		"window":                   {change: func(c *Cluster) { c.Window++ }, refusal: "window"},
		"archive span":             {change: func(c *Cluster) { c.ArchiveSpan++ }, refusal: "archive_span"},
		"order of sites":           {change: func(c *Cluster) { c.Sites[0], c.Sites[1] = c.Sites[1], c.Sites[0] }, refusal: "keep their names"},
	} {
		t.Run(name, func(t *testing.T) {
			old, next := mustParse(t, example(t)), mustParse(t, example(t))
			if test.before != nil {
				test.before(old)
				test.before(next)
			}
			test.change(next)
			err := CheckChange(old, next, now)
			if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
				t.Errorf("got %v, want the refusal %q", err, test.refusal)
			}
		})
	}
}
