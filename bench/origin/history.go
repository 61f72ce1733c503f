package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/local"
	"lockstep/internal/outcome"
	"lockstep/internal/picture"
	"lockstep/internal/timeline"
)

const (
	historyChannels = 40
	recordingSlots  = 300 // ten minutes
	recordings      = 20  // in a round
)

// history restarts a packager, with an empty disk, in a cluster whose channels are old. Those channels'
// past is gaps, since nothing fed them then. So the packager alone also has a channel whose archive
// lists media for every slot of that age; of that archive only indexes and init segments are made.
func (b *bench) history(ctx context.Context) error {
	for _, age := range []time.Duration{time.Hour, 14 * 24 * time.Hour} {
		err := b.onStage(ctx, setting{channels: historyChannels, scale: smallScale, age: age}, func(s *stage) error {
			recorded := local.ReferenceChannel(historyChannels, smallScale, time.Now().Add(-age))
			recorded.End = recorded.SlotAt(time.Now().Add(-6*time.Minute)) / s.view.ArchiveSpan * s.view.ArchiveSpan
			s.view.Channels = append(s.view.Channels, recorded)
			err := writeIndexes(s.view.Regions[0].Archive.Dir, recorded, s.view.ArchiveSpan)
			for round := 0; err == nil && round < b.rounds; round++ {
				err = s.restartAndRead(ctx, fmt.Sprintf("%.0f hours", age.Hours()), recorded)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *stage) restartAndRead(ctx context.Context, name string, recorded *config.Channel) error {
	if err := s.launch(product); err != nil {
		return err
	}
	launched := time.Now()
	if err := awaitListening(ctx, s.packager, s.self.Viewers); err != nil {
		return err
	}
	g := newGuide(s.Config.Channels)
	err := s.crowd(ctx, s.self.Viewers, len(g.playlists), func(v *viewer) error {
		_, err := g.playlists[v.number].poll(v)
		return err
	})
	if err != nil {
		return err
	}
	s.results.add(name, figure{"start to all live, ms", time.Since(launched).Seconds() * 1000})

	// Each range is new to the packager, so it is rendered for the request.
	var live, startOver, recording delays
	err = s.crowd(ctx, s.self.Viewers, 1, func(v *viewer) error {
		timed := func(d *delays, p *playlist, query string, wantEdge timeline.Slot) error {
			began := time.Now()
			edge, err := p.load(v, p.path+query)
			if d.add(time.Since(began)); err == nil && edge < wantEdge {
				err = fmt.Errorf("%s%s ends with slot %d, before %d", p.path, query, edge, wantEdge)
			}
			return err
		}
		at := func(ch *config.Channel, n timeline.Slot) string { return ch.Start(n).UTC().Format(time.RFC3339) }
		edge, err := g.playlists[0].await(v, g.playlists[0].newest.Load()+1)
		for i := 1; i <= recordings && err == nil; i++ {
			p, old := g.playlists[i*len(recorded.Tracks)], newGuide([]*config.Channel{recorded}).playlists[0]
			from := recorded.First + v.Int64N(recorded.End-recorded.First-recordingSlots)
			err = errors.Join(timed(&live, p, "", edge-1), timed(&startOver, p, "?start="+at(p.ch, edge-recordingSlots), edge-1),
				timed(&recording, old, "?start="+at(recorded, from)+"&end="+at(recorded, from+recordingSlots), from+recordingSlots-1))
		}
		return err
	})
	resident, _, memoryErr := residentBytes(s.packager)
	s.results.add(name, figure{"live ms", live.ms(.5)}, figure{"start-over ms", startOver.ms(.5)},
		figure{"recording ms", recording.ms(.5)}, figure{"MiB", resident / (1 << 20)})
	return errors.Join(err, memoryErr)
}

func writeIndexes(dir string, ch *config.Channel, span int64) (err error) {
	write := func(key string, b []byte) {
		if path := filepath.Join(dir, key); err == nil {
			err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o750), os.WriteFile(path, b, 0o600))
		}
	}
	for track := range ch.Tracks {
		init := picture.Init(ch, track)
		write(object.InitKey(ch, track), init)
		write(object.InitDigestKey(ch, track), []byte(outcome.Of(init).Digest.String()+"\n"))
	}
	for from := ch.First; from < ch.End; {
		x := object.Index{Fingerprint: ch.Fingerprint(), Span: span, From: from, To: object.SpanEnd(ch, span, from, 1)}
		for ; from < x.To; from++ {
			row := outcome.Row{From: from, To: from + 1}
			for track := range ch.Tracks {
				row.Tracks = append(row.Tracks, outcome.Choice{Value: outcome.Of(fmt.Append(nil, track, from))})
			}
			x.Rows = append(x.Rows, row)
		}
		write(object.Indexes(ch).Key(x.From), x.Encode())
	}
	return err
}
