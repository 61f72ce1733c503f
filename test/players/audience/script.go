package audience

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// Script is an origin whose gaps are fixed beforehand. It serves the product's manifests and
// pictures with no cluster behind them, so that a viewer can be put at an exact distance from a gap.
type Script struct {
	Channel  *config.Channel
	Regions  int                          // how many the manifests list as backups
	Unmarked bool                         // a pause starts no Periods: for experiments
	Whole    bool                         // the window after a long pause does not start short: for experiments
	Rewrite  func(manifest []byte) []byte // if set, changes each manifest: for experiments
	// PeriodStart is where the live MPD's Period before the gap starts.
	PeriodStart timeline.Slot

	gap     Gap
	from    timeline.Slot // the gap's first slot
	shift   time.Duration // by which its clock is ahead of the machine's
	backups []string
}

const (
	publishLag    = 300 * time.Millisecond
	recordedSlots = 4 // after the gap
)

// Rate is the frames a second of the video in NewChannel.
const Rate = 30000.0 / 1001

// AllTracks is every track of NewChannel.
var AllTracks = []int{0, 1, 2}

// NewChannel returns a channel with two small video tracks and one audio track.
func NewChannel() *config.Channel { return NewChannelAt(timeline.NewRatio(30000, 1001)) }

// NewChannelAt is NewChannel with another frame rate.
func NewChannelAt(rate timeline.Ratio) *config.Channel {
	segment := timeline.NewRatio(2, 1)
	video, _ := timeline.NewGrid(segment, rate, timeline.Ratio{}, 0)
	audio, _ := timeline.NewGrid(segment, timeline.NewRatio(375, 8), timeline.Ratio{}, 48000)
	return &config.Channel{
		Name: "news", Epoch: time.Unix(0, 0), Segment: segment, End: config.Forever,
		Tracks: []config.Track{
			{Name: "360p", Kind: config.Video, Grid: video, Bitrate: 300_000, Width: 640, Height: 360},
			{Name: "234p", Kind: config.Video, Grid: video, Bitrate: 100_000, Width: 416, Height: 234},
			{Name: "audio", Kind: config.Audio, Grid: audio, Bitrate: 32_000},
		},
	}
}

// edge returns the newest slot that is listed now.
func (s *Script) edge() timeline.Slot {
	now := time.Now()
	n := s.Channel.SlotAt(now.Add(s.shift))
	for now.Before(s.listedAt(n)) {
		n--
	}
	return n
}

// listedAt returns when slot n is first listed, by the machine's clock.
func (s *Script) listedAt(n timeline.Slot) time.Time {
	lag := publishLag
	if n >= s.from {
		lag = max(lag, s.gap.Overdue-s.Channel.Segment.Times(n-s.from))
	}
	return s.Channel.Start(n + 1).Add(lag - s.shift)
}

// coder returns what made a track's slot.
func (s *Script) coder(track int, n timeline.Slot) *picture.Coder {
	var setup picture.Setup
	if s.gap.Retuned && s.from <= n && n < s.from+s.gap.Slots {
		setup.Tuning = 1
	}
	return picture.NewCoder(s.Channel, track, 0).With(setup)
}

func (s *Script) row(n timeline.Slot) outcome.Row {
	row := outcome.Row{From: n, To: n + 1, Tracks: make([]outcome.Choice, len(s.Channel.Tracks))}
	for i := range row.Tracks {
		row.Tracks[i].Value = outcome.Value{Size: 1, Init: outcome.DigestOf(s.coder(i, n).Init())}
	}
	if s.from <= n && n < s.from+s.gap.Slots {
		for _, i := range s.gap.Tracks {
			row.Tracks[i].Value = outcome.Value{}
		}
		row.Tracks[0].Marks = outcome.Paused.If(s.gap.Pause && !s.Unmarked && n >= s.from+outcome.PauseSlots)
	}
	return row
}

func (s *Script) listing() manifest.Listing {
	l := manifest.Listing{Channel: s.Channel, Backups: s.backups, Form: s.gap.Form, PeriodStart: s.PeriodStart}
	from, to := s.from-s.gap.Lead, s.edge()+1
	switch l.Form {
	case manifest.Live:
		if end := s.from + s.gap.Slots; s.gap.Last && to >= end {
			l.Ended, to = true, end
		}
		from = to - config.DefaultWindow
		if s.gap.Opens {
			from = max(from, s.from-s.gap.Lead)
		}
		if resumes := s.from + s.gap.Slots - 1; s.gap.Pause && s.gap.Slots >= config.DefaultWindow && to > resumes && !s.Whole {
			from = max(from, s.Channel.ShortWindowFrom(resumes))
		}
	case manifest.Recording:
		if to = s.from + s.gap.Slots; !s.gap.Last {
			to += recordedSlots
		}
	case manifest.Event:
		if end := s.from + s.gap.Slots; s.gap.Last && to >= end {
			l.Form, to = manifest.Recording, end
		}
	}
	for n := from; n < to; n++ {
		l.Rows = append(l.Rows, inNewestVersion(&l, s.row(n)))
	}
	for n := s.from; n <= min(from, s.from+s.gap.Slots); n++ {
		if s.row(n-1).HasGap() || s.row(n).Paused() || s.row(n).Setup() != s.row(n-1).Setup() {
			l.PeriodStart = n
		}
	}
	for i := range s.Channel.Tracks {
		for _, n := range []timeline.Slot{s.from - 1, s.from} {
			init := s.coder(i, n).Init()
			l.Inits = l.Inits.With(outcome.InitName{Track: i, Digest: outcome.DigestOf(init)}, init)
		}
	}
	return l
}

// newestRecord has rows presented as they are once the version gate is open.
var newestRecord = (&presentation.Record{Version: outcome.Newest}).Encode()

// inNewestVersion returns a row that names newestRecord, and adds that to a listing.
func inNewestVersion(l *manifest.Listing, row outcome.Row) outcome.Row {
	row.Tracks[0].Names = outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(newestRecord))
	l.Inits = l.Inits.With(row.RecordName(), newestRecord)
	return row
}

func (s *Script) serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	isManifest := strings.HasSuffix(r.URL.Path, ".mpd") || strings.HasSuffix(r.URL.Path, ".m3u8")
	body := s.answer(r)
	if edge := s.edge(); s.gap.Pause && isManifest && s.from <= edge && edge < s.from+s.gap.Slots-1 {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if body == nil {
		w.WriteHeader(http.StatusGone)
	}
	if s.Rewrite != nil && isManifest {
		body = s.Rewrite(body)
	}
	_, _ = w.Write(body) // a player may hang up
}

func (s *Script) answer(r *http.Request) []byte {
	ch := s.Channel
	path := strings.TrimPrefix(r.URL.Path, "/live/"+ch.Name+"/")
	name, file, _ := strings.Cut(path, "/")
	track := ch.Track(name)
	switch {
	case path == "/time":
		return time.Now().Add(s.shift).UTC().AppendFormat(nil, "2006-01-02T15:04:05.000Z")
	case path == "master.m3u8":
		return manifest.Master(s.listing())
	case path == "manifest.mpd":
		return manifest.MPD(s.listing())
	case path == manifest.FinalPrefix+"manifest.mpd":
		l := s.listing()
		l.Final = true
		return manifest.MPD(l)
	case track < 0:
		return nil
	case file == "media.m3u8":
		if wanted, err := strconv.ParseInt(r.FormValue("_HLS_msn"), 10, 64); err == nil {
			time.Sleep(time.Until(s.listedAt(min(wanted, s.edge()+2))))
		}
		return manifest.Media(s.listing(), track, r.FormValue("_HLS_skip") != "")
	case strings.HasSuffix(file, "/init.mp4"):
		return manifest.Slate(ch, track, nil).Init()
	case file == "init.mp4":
		return picture.Init(ch, track)
	case strings.HasPrefix(file, "init-"):
		digest, _ := outcome.ParseInitFile(file)
		return s.listing().Inits[outcome.InitName{Track: track, Digest: digest}]
	}
	file, slate := strings.CutPrefix(file, manifest.SlateFolder)
	file, missing := strings.CutPrefix(file, manifest.GapFolder)
	decodeTime, _ := strconv.ParseInt(strings.TrimSuffix(file, ".m4s"), 10, 64)
	n, ok := ch.Tracks[track].Grid.SlotNamed(decodeTime)
	if !ok || n > s.edge() || (slate || missing) != s.row(n).Tracks[track].IsGap() {
		return nil
	}
	if missing {
		return []byte(manifest.MissingContent)
	}
	if slate {
		return manifest.Slate(ch, track, nil).Segment(n)
	}
	return s.coder(track, n).AppendFrames(nil, n, 0, feed.SlotTokens(1, ch, track, n))
}
