package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/plan/config"
)

const (
	windowChannels = 100
	longWindow     = 2 * time.Hour
	deltaQuery     = "?_HLS_skip=YES"
)

// windows polls for delta updates of the cluster's window, and of an output's long one. The channels' past is
// made up, as in history: the archive lists media for all but the last minutes of it, which are gaps.
func (b *bench) windows(ctx context.Context) error {
	set := setting{
		channels: windowChannels, scale: smallScale, age: longWindow + time.Hour,
		edit: func(c *config.Cluster) { c.Outputs = []config.Output{{Name: "long", Window: longWindow}} },
		archived: func(ctx context.Context, s *stage) (err error) {
			for _, ch := range s.view.Channels {
				past := ch.EndingAt(ch.SlotAt(time.Now().Add(-time.Minute)) / s.view.ArchiveSpan * s.view.ArchiveSpan)
				err = errors.Join(err, writeIndexes(s.view.Regions[0].Archive.Dir, past, s.view.ArchiveSpan))
			}
			return errors.Join(err, s.vouchFor(ctx))
		},
	}
	return b.onStage(ctx, set, func(s *stage) error {
		short, long := newGuide(s.Config.Channels).of(config.LiveOutput, deltaQuery), newGuide(s.Config.Channels).of("long", deltaQuery)
		err := sleep(ctx, s.Config.Channels[0].Segment.Times(s.Config.Window))
		if err == nil {
			err = s.crowd(ctx, s.self.Viewers, 1, long.playlists[0].checkIsLong)
		}
		for round := 0; err == nil && round < b.rounds; round++ {
			err = errors.Join(s.pollFlatOut(ctx, "20 seconds", short, s.packager, s.self.Viewers, true),
				s.pollFlatOut(ctx, "two hours", long, s.packager, s.self.Viewers, true))
		}
		return err
	})
}

// of makes the guide ask one output, with some query.
func (g *guide) of(output, query string) *guide {
	for _, p := range g.playlists {
		p.path = config.OutputPath(output) + p.ch.Name + "/" + p.track.Name + "/media.m3u8" + query
	}
	return g
}

func (p *playlist) checkIsLong(v *viewer) error {
	body, err := v.get(p.path)
	if err == nil && p.ch.Segment.Times(int64(numberAfter(body, skipTag))) < longWindow-time.Minute {
		err = fmt.Errorf("%s does not skip about %v:\n%.2000s", p.path, longWindow, body)
	}
	return err
}
