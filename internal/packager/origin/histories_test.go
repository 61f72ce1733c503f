package origin_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
)

// story is a random life of a match: two encoders, losses, pauses, ad breaks, blackouts, moves between stores, a change of bitrate and a track that ends.
// From the seed protectedSeeds on, it also has keys, of which some are late, and it begins under the release before.
type story struct {
	*rig
	decided map[timeline.Slot][]outcome.Choice
	said    map[string]string // what any manifest has said of an entry or a Period
	reached map[string][2]int64
	served  map[string]bool
	breaks  *storyBreaks
}

const storySegments, storyLead, protectedSeeds = 28, 1, 8

// plot is what a story's seed does not choose.
type plot struct {
	segment  timeline.Ratio
	segments timeline.Slot
	kept     timeline.Slot // by the archives, in segments; 0 for all
	overlaps bool          // some breaks start inside the one before
}

func newStory(t *testing.T, seed uint64) *story {
	return newStoryOf(t, seed, plot{segment: timeline.NewRatio(2, 1), segments: storySegments})
}

func newStoryOf(t *testing.T, seed uint64, p plot) *story {
	random, ch := rand.New(rand.NewPCG(seed, 0)), newChannelOf(p.segment)
	ch.First, ch.External, ch.Slate = ch.First+age, true, seed&1 != 0
	ch.End, ch.ArchiveRetention = ch.First+p.segments, ch.Segment.Times(p.kept)
	low := ch.Tracks[0]
	low.Name, low.Captions, low.Until = "low", "CC1=en", ch.First+15+random.Int64N(8)
	codec := [...]string{config.WebVTT, config.IMSC}[seed>>1&1]
	ch.Tracks = append(ch.Tracks, low, config.Track{Name: "en", Kind: config.Text, Codec: codec, Bitrate: 1000, Grid: must(config.TextGrid(ch.Segment))})
	ch.Changes = []config.Change{
		{From: ch.First + 2 + random.Int64N(12), Slate: ch.Slate, Bitrates: [config.MaxTracks]int64{100_000, 32_000, 400_000, 1000}},
		{From: low.Until, Slate: ch.Slate, Bitrates: [config.MaxTracks]int64{100_000, 32_000, 0, 1000}},
	}
	if seed >= protectedSeeds {
		ch.Protect = config.Protection{Keys: config.BuiltInKeys, Rotate: ch.Segment.Times(5)}
	}
	if seed&4 != 0 {
		ch = must(ch.InParts(timeline.NewRatio(p.segment.Num, 2*p.segment.Den)))
	}
	s := &story{newRig(t, ch), map[timeline.Slot][]outcome.Choice{}, map[string]string{}, map[string][2]int64{}, map[string]bool{}, newStoryBreaks(ch, rand.New(rand.NewPCG(seed, 2)), p.overlaps)}
	s.edge, s.named = ch.First-1, outcome.Inits{}
	s.inits = append(s.inits, picture.Init(ch, 2), manifest.Subtitles(&ch.Tracks[3]).Init())
	s.tracksAt = func(n timeline.Slot) []outcome.Choice { return s.decided[n] }
	s.credentials = t.TempDir()
	must(0, wrapping.Create(s.credentials))
	s.decide(random)
	s.move()
	return s
}

// move sends the viewers to a packager that has seen none of the match.
func (s *story) move() {
	s.start()
	s.origin.Reconfigure(&config.Cluster{Channels: []*config.Channel{s.ch}, Window: window, ArchiveSpan: config.DefaultArchiveSpan, Regions: []config.Region{{}}, Outputs: []config.Output{
		{Name: "live"}, {Name: "uk"}, {Name: "cheap", Filter: must(config.ParseFilter("video_bitrate:0-200000"))},
		{Name: "late", Delay: 6 * time.Second}, {Name: "long", Window: 30 * time.Second},
		{Name: "split", Breaks: config.Breaks{Split: true}}, {Name: "late-split", Delay: 6 * time.Second, Window: 30 * time.Second, Breaks: config.Breaks{Split: true}},
		{Name: "long-split", Window: 5 * time.Minute, Breaks: config.Breaks{Split: true}},
		{Name: "cdn", Breaks: config.Breaks{Interstitials: "https://ads.example/list"}, Delivery: config.Delivery{CDNs: []config.CDN{{Name: "a", URL: "https://a.example"}}, Carried: []string{"token"}}},
	}})
}

// keysAt returns the set of slot n, given the one before. A period's may come late, and at first without a key for the pictures.
func (s *story) keysAt(n timeline.Slot, last *presentation.KeySet, random *rand.Rand) *presentation.KeySet {
	from, _ := s.ch.KeyPeriod(n)
	if !s.ch.Protected() || last != nil && (last.From == from && last.Has(presentation.ClassOf(&s.ch.Tracks[0])) || random.IntN(3) == 0) {
		return last
	}
	source, classes := must(wrapping.Load(s.credentials)), presentation.ClassesIn(s.ch, n)
	set := &presentation.KeySet{From: from, Layout: presentation.CBCS, WrappingID: source.ID()}
	for i, class := range classes {
		if i == 0 || last == nil || random.IntN(4) > 0 {
			id := [16]byte{1, byte(class), byte(from)}
			set.Keys = append(set.Keys, presentation.Key{
				Class: class, ID: id, IV: id, Wrapped: source.Wrap(id, source.BuiltIn(s.ch.Name, id)), Systems: []presentation.Signalling{{System: config.ClearKey}},
			})
		}
	}
	return set.Withholding(classes)
}

// takeDown removes the first segment, and checks that no output serves it or goes on offering it.
func (s *story) takeDown() {
	s.takedowns = config.Takedowns{{Channel: s.ch.Name, From: s.ch.SegmentOf(s.ch.First), To: s.ch.SegmentOf(s.ch.First) + 1}}
	for _, output := range storyOutputs {
		folder := config.OutputPath(output) + "news/"
		s.get(fmt.Sprint(folder, "audio/", s.ch.Tracks[1].Grid.Name(s.ch.First), ".m4s")).is(http.StatusGone)
		for _, track := range s.ch.Tracks {
			delete(s.said, fmt.Sprint("segment ", s.ch.SegmentOf(s.ch.First), " of ", folder, track.Name, "/")) // it alone may change
			delete(s.served, fmt.Sprint(folder, track.Name, "/", track.Grid.Name(s.ch.First), ".m4s"))
		}
		s.get(folder + "manifest.mpd?start=" + s.timeOf(s.ch.First)).is(http.StatusGone)
	}
}

const storyToken = "?token={$token}"

var storyOutputs = []string{"live", "uk", "cheap", "late", "long", "cdn", "split", "late-split"}

// storyVoters is what outcomes show of the stores that decide them.
type storyVoters struct {
	noted   presentation.Record
	holders outcome.SiteSet
}

// replace moves the channel to another store at a site. That notes the format as if it began with slot n, and reads the source's time anew.
func (v *storyVoters) replace(s *story, site outcome.Site, n timeline.Slot) {
	var own presentation.Record
	own.Add(must(presentation.NewFormat(s.ch, 0, n, presentation.Published, s.inits[0])))
	v.noted.Merge(&own)
	v.noted.NoteAhead(site, time.Duration(n-s.ch.First)*time.Millisecond, 0)
	v.holders = outcome.SiteSet(0).With(site).With((site + 1) % outcome.Sites)
}

func (s *story) decide(random *rand.Rand) {
	ch, media := s.ch, map[[2]int64][]byte{}
	s.bytesOf = func(track int, n timeline.Slot) []byte { return media[[2]int64{int64(track), n}] }
	keep := func(track int, init []byte) outcome.Digest {
		s.named[outcome.InitName{Track: track, Digest: outcome.DigestOf(init)}] = init
		return outcome.DigestOf(init)
	}
	var setup picture.Setup
	var hidden bool
	var keys *presentation.KeySet
	var voters storyVoters
	moves := rand.New(rand.NewPCG(uint64(ch.Changes[0].From), 1))
	for n := ch.First; n < ch.End; n++ {
		if n == ch.SegmentStart(n) {
			hidden = hidden != (random.IntN(7) == 0)
		}
		lost, paused := 0, random.IntN(25) == 0
		if random.IntN(12) == 0 {
			lost = random.IntN(16)
		} else if random.IntN(12) == 0 {
			setup.Tuning ^= 1
		}
		keys = s.keysAt(n, keys, random)
		record := presentation.Record{Keys: keys, Bitrates: ch.ChangedBitrates(n), Version: outcome.Newest}
		if ch.Protected() && n < ch.First+ch.Slots(1) {
			record.Version, lost, hidden = 0, 0, false // that release rewrote the map of hidden subtitles, and its slots keep its ways
		}
		record.Thumbnails = record.Corrected() && ch.SegmentOf(n-ch.First)%19 > 8
		if n > ch.First { // stores have noted the first slot's format
			record.Add(must(presentation.NewFormat(ch, 0, ch.First, presentation.Published, s.inits[0])))
		}
		if record.Corrected() && moves.IntN(6) == 0 {
			voters.replace(s, outcome.Site(moves.IntN(outcome.Sites)), n)
		}
		record.Merge(&voters.noted)
		if hidden {
			record.Blackouts = []config.Blackout{{To: config.Forever, Outputs: []string{"cheap", "late", "long", "split", "uk"}}}
		}
		row := make([]outcome.Choice, len(ch.Tracks))
		for i := range row {
			track, at := &ch.Tracks[i], [2]int64{int64(i), n}
			var init outcome.Digest
			positions, keyframes := s.breaks.keyframesOf(track, n)
			if track.Kind == config.Text {
				init, media[at] = keep(i, s.inits[i]), manifest.Subtitles(track).Saying(n, track.Grid.Name(n), track.Grid.Name(n+1), "goal")
				row[i].Marks = outcome.Text
			} else {
				coder := picture.NewCoder(ch, i, 0).With(setup).WithKeyframes(positions)
				init, media[at] = keep(i, coder.Init()), coder.AppendFrames(nil, n, 0, feed.SlotTokens(1, ch, i, n))
			}
			switch {
			case !ch.Carries(i, n):
				row[i].Marks = outcome.Absent
			case lost>>i&1 == 0:
				row[i].Value, row[i].Holders = outcome.Of(media[at]), voters.holders
				row[i].Keyframes = keyframes
				row[i].Init, row[i].Marks = init, row[i].Marks|outcome.Paused.If(paused && track.Kind != config.Text)
			case track.Kind != config.Text:
				row[i].Names, row[i].Marks = outcome.NamesOf(init, outcome.Digest{}), outcome.Dated.If(ch.HasParts())
			}
		}
		row[storyLead].Names = outcome.NamesOf(row[storyLead].Names.GapInit(), keep(storyLead, record.Encode()))
		row[storyLead].Cues = s.breaks.cuesOf(ch, n)
		s.decided[n] = row
	}
}

// step publishes the next slot, if there is one, and lets the stores free all but the live window.
func (s *story) step() {
	s.edge = min(s.edge+1, s.ch.End-1)
	s.pass(time.Until(s.ch.Start(s.edge + 1)))
	view := s.view(lease)
	view.Inits, s.lowWatermark = s.named, view.Rows[0].From
	past := s.rows(s.ch.First, view.Rows[0].To)
	for i, row := range past {
		if i > 0 && (past[i-1].HasGap() || row.Paused() || !manifest.SameSetup(past[i-1], row, s.named, manifest.AsRecorded)) {
			view.PeriodStart, view.Blackouts = row.From, ""
		}
		view.Blackouts = manifest.DecodedRecord(row.Record(), s.named[row.RecordName()]).EdgesAt(row.From, view.Blackouts)
	}
	s.origin.Publish(view)
}

func (s *story) stays(what, is string) {
	s.Helper()
	if was, said := s.said[what]; said && was != is {
		s.Fatalf("at slot %d, %s changed from\n%s\nto\n%s", s.edge, what, was, is)
	}
	s.said[what] = is
}

func (s *story) serves(path string) {
	s.Helper()
	if !s.served[path] {
		s.served[path] = true
		s.await(path).is(http.StatusOK)
	}
}

func (s *story) await(path string) *call {
	c := s.send(path)
	for synctest.Wait(); c.response.Load() == nil; {
		s.pass(20 * time.Millisecond)
	}
	return c
}

func (s *story) recordOf(row outcome.Row) *presentation.Record {
	return must(presentation.Decode(s.named[row.RecordName()]))
}

// readPlaylist checks a media playlist. As in the live form a gap has the map of whatever is listed beside it, only media's is compared.
func (s *story) readPlaylist(folder, file string) {
	c := s.get(folder + file)
	if status := c.response.Load(); status == nil || status.Status == http.StatusNotFound {
		return // it is waiting for a delayed segment, or has no slot of the track
	}
	n, to := c.listed()
	if last := s.reached[folder+file]; n < last[0] || to < last[1] {
		s.Fatalf("%s went back from %d to [%d %d]", folder+file, last, n, to)
	}
	s.reached[folder+file] = [2]int64{n, to}
	var entry, init, key string
	var target float64
	ranges := map[string]string{}
	for line := range strings.Lines(string(c.is(http.StatusOK).Body)) {
		line, carries := strings.ReplaceAll(line, storyToken, ""), strings.Contains(line, storyToken)
		if hasURL := line[0] != '#' || strings.Contains(line, `URI="`); hasURL && carries != strings.HasPrefix(folder, "/out/cdn/") {
			s.Fatalf("%s has the token wrong in %s", folder+file, line)
		}
		switch tag, value, _ := strings.Cut(strings.TrimSpace(line), ":"); tag {
		case "#EXT-X-MAP":
			init = strings.Trim(strings.TrimPrefix(value, "URI="), `"`)
		case "#EXT-X-KEY":
			key = value
		case "#EXT-X-TARGETDURATION":
			target = float64(number(value))
		case "#EXT-X-DATERANGE":
			id, _, _ := strings.Cut(value, ",")
			s.stays(fmt.Sprint("the date range ", id, " of ", folder, strings.Contains(value, ",DURATION=")), value)
			if ranges[id] += value; strings.Contains(value, "interstitial") && !strings.Contains(ranges[id], "X-ASSET-LIST") {
				s.Fatalf("%s has an interstitial with no assets: %s", folder+file, value)
			}
		case "#EXT-X-GAP", "#EXTINF", "#EXT-X-PROGRAM-DATE-TIME", "#EXT-X-CUE-OUT", "#EXT-X-CUE-OUT-CONT", "#EXT-X-CUE-IN":
			if seconds, _ := strconv.ParseFloat(strings.TrimSuffix(value, ","), 64); tag == "#EXTINF" && math.Round(seconds) > target {
				s.Fatalf("%s has a segment of %v s under a target of %v", folder+file, seconds, target)
			}
			entry += line
		default:
			if tag[0] == '#' {
				continue
			}
			if !strings.Contains(entry, "GAP") {
				s.serves(folder + tag)
				if entry += init + key; init != "" {
					s.serves(folder + init)
				}
			}
			s.stays(fmt.Sprint("segment ", n, " of ", folder), entry+" "+tag)
			entry, n = "", n+1
		}
	}
}

var (
	wholePeriod    = regexp.MustCompile(`(?s)<Period id="([\d-]+)" (start="[^"]*")[^>]*>(.*?)</Period>`)
	growsInPeriod  = regexp.MustCompile(`(?s:<EventStream.*</EventStream>\n)|<SegmentTimeline>.*</SegmentTimeline>|<FCS[^>]*>|<FailoverContent valid="true">(<FCS t="\d+" d="\d+"/>)+</FailoverContent>\n`) // the last flags subtitles
	wholeEvent     = regexp.MustCompile(`<Event id="(\d+)".*`)
	periodsOffsets = regexp.MustCompile(`presentationTimeOffset="\d+"`)
	firstSegment   = regexp.MustCompile(`(?s)<Representation id="(\w+)".*?initialization="[^/]*([^"]*)" media="[^/]*([^"]*)".*?<S t="(\d+)"`)
)

func (s *story) readMPD(folder, file string) {
	c := s.get(folder + file)
	if status := c.response.Load(); status == nil || status.Status == http.StatusNotFound {
		return
	}
	var before string
	for _, period := range wholePeriod.FindAllStringSubmatch(string(c.is(http.StatusOK).Body), -1) {
		fixed := growsInPeriod.ReplaceAllString(period[3], "")
		what := "Period " + period[1] + " of " + folder + strings.TrimPrefix(file, manifest.FinalPrefix)
		isNew := s.said[what] == ""
		s.stays(what, period[2]+fixed)
		for _, event := range wholeEvent.FindAllStringSubmatch(period[3], -1) {
			s.stays("Event "+event[1]+" of "+what, event[0])
		}
		if strings.Contains(folder, "split") { // an inserter goes by it
			s.stays("the first Event of "+what, fmt.Sprintf("%q", wholeEvent.FindString(period[3])))
		}
		if !strings.Contains(fixed, "cea-608") {
			s.Fatalf("Period %s of %s has no captions", period[1], folder+file)
		}
		for _, r := range firstSegment.FindAllStringSubmatch(period[3], -1) {
			s.serves(folder + r[1] + r[2])
			s.serves(folder + r[1] + strings.Replace(r[3], "$Time$", r[4], 1))
		}
		s.staysInPeriod(folder+strings.TrimPrefix(file, manifest.FinalPrefix), period[1], period[3])
		offers := periodsOffsets.ReplaceAllString(fixed, "")
		if isNew && offers == before && file == "manifest.mpd" && !s.ch.HasParts() && !strings.Contains(folder, "split") {
			s.explain(folder, must(strconv.ParseInt(period[1], 10, 64)))
		}
		before = offers
	}
}

// staysInPeriod checks that no segment of an MPD has had another Period, length or URL.
func (s *story) staysInPeriod(mpd, id, period string) {
	for _, r := range representation.FindAllStringSubmatch(period, -1) {
		var at int64
		for _, entry := range timelineEntry.FindAllStringSubmatch(r[4], -1) {
			at = max(at, number(entry[1]))
			for range 1 + number(entry[3]) {
				s.stays(fmt.Sprint("the segment at ", at, " of ", r[1], " in ", mpd), id+" "+r[3]+" "+entry[2])
				at += number(entry[2])
			}
		}
	}
}

// explain wants a cause for a Period that offers just what the one before it does.
func (s *story) explain(folder string, n timeline.Slot) {
	rows := s.rows(n-1, n+1)
	keysOf := func(row outcome.Row) *presentation.KeySet { return s.recordOf(row).Keys }
	switch {
	case rows[0].HasGap(), rows[1].HasGap(), rows[1].Paused(), n%s.periodEvery() == 0:
	case rows[0].Tracks[0].Init != rows[1].Tracks[0].Init, s.ch.NextChange(n-1) == n:
	case !manifest.Corrected(rows[:1], s.named), !keysOf(rows[0]).Equal(keysOf(rows[1])):
	default:
		s.Errorf("%s starts Period %d for no cause", folder, n)
	}
}

// periodEvery returns how often an output with its own window and no delay starts a Period.
func (s *story) periodEvery() timeline.Slot {
	if s.ch.ArchiveRetention == 0 {
		return manifest.PeriodSlots(s.ch)
	}
	const slack = 6
	return s.ch.Segment.Into(s.ch.ArchiveRetention) - slack - window
}

// The archives keep little more than the window, so that retention passes through breaks, Periods and the longer windows.
// Each deletion comes as early as it may, and viewers keep moving to packagers that have kept no rows.
func TestNoManifestChangesAsRetentionPasses(t *testing.T) {
	for i, seed := range []uint64{0, 1, 2, 4, 9, 12} {
		inParallel(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			const segments = 48
			kept := timeline.Slot(21 + seed%3)
			segment := [...]timeline.Ratio{timeline.NewRatio(2, 1), timeline.NewRatio(12, 5)}[i%2]
			s := newStoryOf(t, seed, plot{segment, segments, kept, i%3 > 0})
			for step := range s.ch.Slots(segments) - 1 {
				if s.expired = s.ch.SegmentStart(s.edge + 2 - s.ch.Slots(kept-6)); step%5 == 0 {
					s.move()
				}
				s.step()
				for _, output := range []string{"long", "split", "late-split", "long-split", "cdn"} {
					folder := config.OutputPath(output) + "news/"
					s.readPlaylist(folder+"360p/", "media.m3u8")
					s.readMPD(folder, "manifest.mpd")
					s.readMPD(folder, manifest.PartsMPD)
				}
			}
			if len(s.said) < 4*3*segments {
				t.Errorf("only %d entries were listed", len(s.said))
			}
		})
	}
}

func TestNoHistoryRewritesAManifestOrListsWhatIsNotServed(t *testing.T) {
	var exactInDASH, exactInHLS, cutParts atomic.Int64
	t.Cleanup(func() {
		if dash, hls := exactInDASH.Load(), exactInHLS.Load(); dash < 2*protectedSeeds || hls < protectedSeeds || cutParts.Load() == 0 {
			t.Errorf("only %d breaks start at their splices in DASH, and %d in HLS, with %d parts cut", dash, hls, cutParts.Load())
		}
	})
	for seed := range uint64(2 * protectedSeeds) {
		inParallel(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStory(t, seed)
			start := s.ch.First
			var reloads []*call
			for step := range s.ch.Slots(storySegments + 4) {
				switch step {
				case s.ch.Slots(window + 4):
					s.takeDown()
					start += s.ch.Slots(1)
				case int64(3 + seed), s.ch.Slots(storySegments + 2):
					s.move()
					reloads = nil
				}
				if s.step(); s.edge == s.ch.End-1 {
					s.pass(s.ch.Duration() / 2)
				}
				for _, reload := range reloads {
					s.pass(time.Millisecond)
					reload.is(http.StatusOK)
				}
				reloads = nil
				for i := 0; i < len(s.ch.Tracks) && s.ch.HasParts(); i++ {
					if next, cut := s.checkSplitParts(&s.ch.Tracks[i]); next != nil {
						reloads = append(reloads, next)
						cutParts.Add(int64(cut))
					}
				}
				for _, output := range storyOutputs {
					folder, fromStart := config.OutputPath(output)+"news/", "?start="+s.timeOf(start)
					for _, track := range s.ch.Tracks {
						s.readPlaylist(folder+track.Name+"/", "media.m3u8")
						s.readPlaylist(folder+track.Name+"/", "media.m3u8"+fromStart)
					}
					s.readMPD(folder, "manifest.mpd"+fromStart)
					for _, file := range []string{"manifest.mpd", manifest.PartsMPD} {
						if s.edge == s.ch.End-1 {
							file = manifest.FinalPrefix + file
						}
						s.readMPD(folder, file)
					}
				}
			}
			if len(s.served) < 5*3*storySegments {
				t.Errorf("only %d URLs were listed", len(s.served))
			}
			dash, hls := s.checkSplit(start)
			exactInDASH.Add(int64(dash))
			exactInHLS.Add(int64(hls))
		})
	}
}

func inParallel(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, test)
	})
}
