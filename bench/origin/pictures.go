package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const pictureRate, pictureTimescale, pictureBitrate = 25, 25_000, 8_000_000

// pictures is two seconds of 1080p from x264. The synthetic encoder's will not do for encryption: they are mostly filler, which stays clear.
type pictures struct {
	init    []byte
	samples []cmaf.Sample
}

func (b *bench) encodePictures(ctx context.Context) (p pictures, err error) {
	file := filepath.Join(b.dir, "pictures.mp4")
	args := fmt.Sprintf(`-v error -y -f lavfi -i testsrc2=size=1920x1080:rate=%d,noise=alls=10:allf=t:all_seed=%d -t 2 -pix_fmt yuv420p -c:v libx264 -preset veryfast
		-b:v %d -bf 0 -sc_threshold 0 -video_track_timescale %d -movflags +cmaf+empty_moov+frag_keyframe`, pictureRate, b.seed>>33, pictureBitrate, pictureTimescale)
	output, err := exec.CommandContext(ctx, "ffmpeg", append(strings.Fields(args), file)...).CombinedOutput()
	if err != nil {
		return p, fmt.Errorf("ffmpeg: %w\n%s", err, output)
	}
	coded, err := os.ReadFile(file)
	if err != nil {
		return p, err
	}
	p.init = coded[:bytes.Index(coded, []byte("moof"))-4]
	init, err := cmaf.ParseInit(p.init)
	if err == nil {
		p.samples, err = cmaf.Samples(coded[len(p.init):], init)
	}
	return p, err
}

// segment returns the pictures as those of slot n.
func (p pictures) segment(n timeline.Slot) []byte {
	chunk := cmaf.Chunk{Sequence: uint32(n), DecodeTime: 2 * pictureTimescale * n, SampleDuration: pictureTimescale / pictureRate, FirstIsSync: true}
	var data [][]byte
	for _, s := range p.samples {
		chunk.Sizes, data = append(chunk.Sizes, s.Size), append(data, s.Data)
	}
	return append(cmaf.AppendChunkHeader(cmaf.AppendSegmentType(nil), chunk), slices.Concat(data...)...)
}

// sentAt returns when slot n of the stage's i-th channel is uploaded. Channels take turns, so that none waits for another.
func (s *stage) sentAt(i int, n timeline.Slot) time.Time {
	return s.Config.Channels[i].Start(n + 1).Add(time.Duration(i) * 200 * time.Millisecond)
}

// send is the i-th channel's encoder at a site, until ctx ends. A failed upload shows as a gap, which ends the run.
func (s *stage) send(ctx context.Context, p pictures, i int, site config.Site) error {
	creds, err := pki.Load(s.Config.Credentials, site.Encoders[0].Name)
	if err != nil {
		return err
	}
	ch, store := s.Config.Channels[i], site.Stores[0]
	client := creds.Client(store.Name)
	put := func(body []byte) error {
		response, err := client.Post(fmt.Sprintf("https://%s/ingest/%s/%s", store.Address, ch.Name, ch.Tracks[0].Name), "video/mp4", bytes.NewReader(body))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	}
	go func() {
		introduced := false
		for n := ch.First; ; n++ {
			segment := p.segment(n)
			if sleep(ctx, time.Until(s.sentAt(i, n))) != nil {
				return
			}
			introduced = (introduced || put(p.init) == nil) && put(segment) == nil
		}
	}()
	return nil
}
