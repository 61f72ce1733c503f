package main

import (
	"context"

	"lockstep/internal/plan/config"
)

// outputs polls for the playlists of outputs that are meant for advertisements and for several CDNs, in turn with those of live.
func (b *bench) outputs(ctx context.Context) error {
	all := []config.Output{
		{Name: "cdns", Delivery: config.Delivery{CDNs: []config.CDN{{Name: "a", URL: "https://a.example"}, {Name: "b", URL: "https://b.example"}}, Carried: []string{"token"}}},
		{Name: "interstitials", Breaks: config.Breaks{Interstitials: "https://ads.example/list"}},
		{Name: config.LiveOutput},
		{Name: "split", Breaks: config.Breaks{Split: true}},
	}
	return b.onStage(ctx, setting{channels: windowChannels, scale: smallScale, edit: func(c *config.Cluster) { c.Outputs = all }}, func(s *stage) error {
		err := sleep(ctx, s.Config.Channels[0].Segment.Times(s.Config.Window))
		for turn := 0; err == nil && turn < b.rounds*len(all); turn++ {
			name := all[turn%len(all)].Name
			err = s.pollFlatOut(ctx, name, newGuide(s.Config.Channels).of(name, ""), s.packager, s.self.Viewers, true)
		}
		return err
	})
}
