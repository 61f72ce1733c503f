package transcoder_test

import (
	"bytes"
	"cmp"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// site is a transcoder with a store that takes everything. Unless the site is given a voter, that store is of
// a release that has no anchors, so the plan's offsets are the anchors.
type site struct {
	sync.Mutex
	*transcoder.Transcoder
	cfg        *config.Channel
	disk       disktest.Memory
	tape       *tape.Tape
	uploader   uploader.Uploader
	log        bytes.Buffer
	doubts     []func(whole bool) // that wait for an answer
	away       bool
	hasVoter   bool
	keepsFirst bool // of two complete copies of a slot, as a real store does
	ended      []uploader.Part
	copies     [4]map[timeline.Slot]uploader.Chunks // by track: the init segment, and then chunks
}

const primary = "udp://:5000"

var tenures = config.Tenures{{Store: "store", To: config.Forever}}

func newSite(t *testing.T, rate timeline.Ratio, offset timeline.PTS, now timeline.Instant, launch func(*site, *transcoder.Run) transcoder.Process) *site {
	return newSiteOn(t, disktest.Memory{}, nil, rate, offset, now, launch)
}

// newSiteOn returns one whose encoder finds some files. With no channel it has the usual one.
func newSiteOn(t *testing.T, disk disktest.Memory, cfg *config.Channel, rate timeline.Ratio, offset timeline.PTS, now timeline.Instant, launch func(*site, *transcoder.Run) transcoder.Process) *site {
	s := &site{disk: disk, copies: [4]map[timeline.Slot]uploader.Chunks{{}, {}, {}, {}}}
	s.cfg = &config.Channel{
		Name: "feed", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever,
		Feed: &config.Feed{Inputs: [3]string{primary, primary, primary}, Offsets: []config.FeedOffset{{Ticks: offset}}},
	}
	video, err := timeline.NewGrid(s.cfg.Segment, rate, timeline.Ratio{}, 0)
	audio, _ := timeline.NewGrid(s.cfg.Segment, timeline.NewRatio(375, 8), timeline.Ratio{}, 48000)
	if err != nil {
		t.Fatal(err)
	}
	s.cfg.Tracks = []config.Track{
		{Name: "video", Kind: config.Video, Grid: video, Width: 160, Height: 90, Bitrate: 200_000},
		{Name: "audio", Kind: config.Audio, Grid: audio, Bitrate: 96_000},
	}
	s.cfg = cmp.Or(cfg, s.cfg)
	s.uploader.Options = uploader.Options{
		Send: func(p uploader.Part) {
			if p.Last {
				s.ended = append(s.ended, p)
			}
		},
		Failed: func(*uploader.Upload, int, string) {}, Abandoned: func(*config.Channel, int, timeline.Slot) {},
	}
	if s.tape, err = tape.Open(disk, func() (int64, error) { return 1 << 40, nil }); err != nil {
		t.Fatal(err)
	}
	s.Transcoder = transcoder.New(transcoder.Options{
		Tape: s.tape, Out: s.uploader.Open(s.cfg), Log: slog.New(slog.NewTextHandler(&s.log, nil)), Seed: uint32(now.Mono / time.Millisecond),
		Examine: func(_ mpegts.Doubt, answer func(bool)) { s.doubts = append(s.doubts, answer) },
		Launch:  func(r *transcoder.Run) transcoder.Process { return launch(s, r) }, IsOld: func(string) bool { return !s.hasVoter },
		Writes: func(outcome.Version) bool { return true },
	}, now)
	s.Configure(s.cfg, time.Minute, tenures)
	return s
}

// Receive takes bytes of the primary input.
func (s *site) Receive(p []byte, now timeline.Instant) {
	s.Transcoder.Receive(s.Addresses()[0], p, now)
	s.uploader.Replied("store", nil)
}

func (s *site) Status() transcoder.Status { return s.Transcoder.Status(anchor.Primary) }

// deliver answers the uploads that have ended.
func (s *site) deliver(now timeline.Instant) {
	_ = s.tape.Work(now.Wall, nil) // its folder never fails
	s.uploader.Tick(now.Mono)
	ended := s.ended
	s.ended = nil
	for _, p := range ended {
		if s.away {
			s.uploader.Answered(p.Upload, uploader.NoAnswer, "away", now.Mono)
			continue
		}
		isRepeat := s.keepsFirst && s.copies[p.Track][p.Slot] != nil
		if !p.Init && !isRepeat && frames(p.Body.(uploader.Chunks)) == s.cfg.Tracks[p.Track].Grid.Frames(p.Slot) {
			s.copies[p.Track][p.Slot] = p.Body.(uploader.Chunks)
		}
		s.uploader.Answered(p.Upload, http.StatusOK, "", now.Mono)
	}
}

func frames(chunks uploader.Chunks) int64 {
	samples, _ := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
	return int64(len(samples))
}

// complete returns a track's complete slots, counted from first.
func (s *site) complete(track int, first timeline.Slot) (slots []int64) {
	for _, n := range slices.Sorted(maps.Keys(s.copies[track])) {
		slots = append(slots, n-first)
	}
	return slots
}
