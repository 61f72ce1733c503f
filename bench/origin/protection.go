package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/media/cenc"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// protection compares clear and protected channels of one cluster, which get the same pictures.
func (b *bench) protection(ctx context.Context) error {
	p, err := b.encodePictures(ctx)
	if err != nil {
		return err
	}
	set := setting{channels: 4, scale: 1, edit: halfProtected, feed: func(ctx context.Context, s *stage) error {
		for i := range s.Config.Channels {
			for _, site := range s.Config.Sites {
				err := s.send(ctx, p, i, site)
				if err != nil {
					return err
				}
			}
		}
		return nil
	}}
	return b.onStage(ctx, set, func(s *stage) error {
		ch := s.Config.Channels[0]
		time.Sleep(time.Until(ch.Start(ch.First + 3))) // the stage does not wait for external channels
		kinds := []string{"clear", "protected"}
		for range b.rounds {
			err := s.timeNewSegments(ctx)
			if err != nil {
				return err
			}
			for _, kind := range kinds {
				files, err := s.newestSegments(ctx)
				if err != nil {
					return err
				}
				maps.DeleteFunc(files, func(path string, _ []byte) bool { return !strings.Contains(path, kind) })
				err = s.readFlatOut(ctx, kind, s.packager, s.self.Viewers, files)
				if err != nil {
					return err
				}
			}
			slices.Reverse(kinds)
		}
		return nil
	})
}

func halfProtected(c *config.Cluster) {
	for i, ch := range c.Channels {
		grid, _ := timeline.NewGrid(ch.Segment, timeline.NewRatio(pictureRate, 1), timeline.Ratio{}, pictureTimescale) // they are constants
		ch.Tracks = []config.Track{{Name: "1080p", Kind: config.Video, Grid: grid, Bitrate: pictureBitrate, Width: 1920, Height: 1080}}
		ch.Name, ch.External = fmt.Sprint("clear-", i), true
		if i == 1 || i == 2 {
			ch.Name, ch.Protect = fmt.Sprint("protected-", i), config.Protection{Keys: config.BuiltInKeys, Rotate: 6 * time.Second}
		}
	}
}

// timeNewSegments is each channel's first viewer. It counts from the start of each upload.
func (s *stage) timeNewSegments(ctx context.Context) error {
	listed, read := map[bool]*delays{false: {}, true: {}}, map[bool]*delays{false: {}, true: {}}
	var viewers errgroup.Group
	for i, p := range newGuide(s.Config.Channels).playlists {
		watch := func(v *viewer) error {
			from := p.ch.SlotAt(time.Now())
			for n := from; n < from+p.ch.Segment.Into(s.length); n++ {
				_, err := p.await(v, n)
				if err != nil {
					return err
				}
				listed[p.ch.Protected()].add(time.Since(s.sentAt(i, n)))
				_, err = v.get(p.segment(n))
				if err != nil {
					return err
				}
				read[p.ch.Protected()].add(time.Since(s.sentAt(i, n)))
			}
			return nil
		}
		viewers.Go(func() error { return s.crowd(ctx, s.self.Viewers, 1, watch) })
	}
	err := viewers.Wait()
	for i, kind := range []string{"clear", "protected"} {
		s.results.add(kind, figure{"listed, median ms", listed[i == 1].ms(0.5)}, figure{"first read, median ms", read[i == 1].ms(0.5)})
	}
	return err
}

// encryptors has each program turn one file of 100 segments into a file for each, and checks that their samples agree.
func (b *bench) encryptors(ctx context.Context) error {
	const count = 100
	p, err := b.encodePictures(ctx)
	if err != nil {
		return err
	}
	key, input, whole := cenc.Key{Secret: [16]byte{byte(b.seed)}}, filepath.Join(b.dir, "input.mp4"), slices.Clone(p.init)
	for n := range timeline.Slot(count) {
		whole = append(whole, p.segment(n)...)
	}
	err = os.WriteFile(input, whole, 0o600)
	report := func(name string, spent time.Duration) {
		b.results.add(name, figure{"Gbit/s per core", float64(8*len(whole)) / 1e9 / spent.Seconds()})
	}
	output := func(by string, n int) string { return filepath.Join(b.dir, fmt.Sprint(by, n+1, ".m4s")) }
	for round := 0; round < b.rounds && err == nil; round++ {
		segment, began := p.segment(0), ownTime()
		for n := 0; n < count && err == nil; n++ {
			_, err = cenc.Segment(segment, p.init, key)
		}
		report("lockstep, in memory", ownTime()-began)
		began = ownTime()
		for n := 0; n < count && err == nil; n++ {
			err = encryptFile(input, len(p.init)+n*len(segment), segment, p.init, key, output("lockstep", n))
		}
		report("lockstep, file to file", ownTime()-began)
		if b.shaka == "" || err != nil {
			continue
		}
		plain := []string{fmt.Sprintf("in=%s,stream=video,init_segment=%s/init.mp4,segment_template=%[2]s/shaka$Number$.m4s", input, b.dir), "--segment_duration=2"}
		encrypting := fmt.Sprintf("--enable_raw_key_encryption --keys key_id=%x:key=%x --iv %x --clear_lead 0 --protection_scheme cbcs", key.ID, key.Secret, key.IV)
		for _, run := range [][2]string{{"Shaka Packager, clear", ""}, {"Shaka Packager, file to file", encrypting}} {
			shaka := exec.CommandContext(ctx, b.shaka, slices.Concat(plain, strings.Fields(run[1]))...)
			complaints, err := shaka.CombinedOutput()
			if err != nil {
				return fmt.Errorf("%s: %w\n%s", run[0], err, complaints)
			}
			report(run[0], shaka.ProcessState.UserTime()+shaka.ProcessState.SystemTime())
		}
		for n := range count {
			ours := samplesIn(output("lockstep", n))
			if len(ours) == 0 || !slices.Equal(ours, samplesIn(output("shaka", n))) {
				return fmt.Errorf("segment %d: the two programs made different samples", n)
			}
		}
	}
	return err
}

// encryptFile reads one segment of a file into a buffer of its size.
func encryptFile(input string, offset int, buffer, init []byte, key cenc.Key, output string) error {
	file, err := os.Open(input)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, int64(offset))
	if err != nil {
		return err
	}
	encrypted, err := cenc.Segment(buffer, init, key)
	if err != nil {
		return err
	}
	return os.WriteFile(output, encrypted, 0o600)
}

// samplesIn returns what a file's mdat boxes hold, as far as it can be read.
func samplesIn(file string) (samples []byte) {
	segment, _ := os.ReadFile(file)
	for box, err := range cmaf.Boxes(segment) {
		if err == nil && box.Type == cmaf.Mdat {
			samples = append(samples, box.Body...)
		}
	}
	return samples
}

// ownTime returns this process's user and system time.
func ownTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
