package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/object"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const (
	historyChannels = 40
	recordingSlots  = 300             // ten minutes
	recordings      = 20              // in a round
	recoverAfter    = 5 * time.Second // for the nodes to link up, and the packager to read its archive
)

// history restarts a packager, with an empty disk, in a cluster whose channels are old. Those channels'
// past is gaps, since nothing fed them then. So there is also an ended channel whose archive lists
// media for every slot of that age; of that archive only indexes and init segments are made.
func (b *bench) history(ctx context.Context) error {
	for _, age := range []time.Duration{time.Hour, 14 * 24 * time.Hour} {
		recorded := local.ReferenceChannel(historyChannels, smallScale, time.Now().Add(-age))
		recorded.End = recorded.SlotAt(time.Now().Add(-6*time.Minute)) / config.DefaultArchiveSpan * config.DefaultArchiveSpan
		set := setting{
			channels: historyChannels, scale: smallScale, age: age,
			edit: func(c *config.Cluster) { c.Channels = append(c.Channels, recorded) },
			archived: func(ctx context.Context, s *stage) error {
				if err := writeIndexes(s.view.Regions[0].Archive.Dir, recorded, s.view.ArchiveSpan); err != nil {
					return err
				}
				return s.vouchFor(ctx)
			},
		}
		err := b.onStage(ctx, set, func(s *stage) (err error) {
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

// rebuild starts the cluster as after the loss of every store's disk. Formatted stores would decide
// gaps for the slots that the archive has.
func (s *stage) rebuild(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for _, store := range s.view.Groups()[0].AllStores() {
		if err := os.RemoveAll(store.Data); err != nil {
			return err
		}
	}
	if err := errors.Join(s.startSites(), s.launch(product)); err != nil {
		return err
	}
	time.Sleep(recoverAfter)
	if output, err := exec.CommandContext(ctx, program("lockstep"), "recover", "--yes", "--dir", s.dir).CombinedOutput(); err != nil {
		return fmt.Errorf("lockstep recover: %w\n%s", err, output)
	}
	return s.AwaitLive(ctx)
}

// vouchFor confirms the made-up history, which no store could bear out.
func (s *stage) vouchFor(ctx context.Context) error {
	creds, err := pki.Load(s.view.Credentials, pki.OperatorName)
	if err != nil {
		return err
	}
	_, err = audit.ConfirmOwner(ctx, s.view, s.view.Regions[0], creds)
	return err
}

func (s *stage) restartAndRead(ctx context.Context, name string, recorded *config.Channel) error {
	if err := s.launch(product); err != nil {
		return err
	}
	launched := time.Now()
	if err := awaitListening(ctx, s.packager, s.self.Viewers); err != nil {
		return err
	}
	g := newGuide(s.Config.Channels[:historyChannels])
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
		write(object.InitKey(ch, track, outcome.Digest{}), init)
		write(object.InitChecksumKey(ch, track), []byte(outcome.ChecksumOf(init).String()+"\n"))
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
