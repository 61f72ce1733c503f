package origin_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/presentation"
)

// storyBreaks is a story's ad breaks. Some follow one another at once, return early or are called off, and encoders miss some splices.
type storyBreaks struct {
	board  cue.Board
	last   outcome.Cues
	keyed  []time.Duration // the splices that have keyframes
	starts []time.Duration // of those that air, and are long enough for a Period wherever they are cut
}

func newStoryBreaks(ch *config.Channel, random *rand.Rand, overlaps bool) *storyBreaks {
	b := new(storyBreaks)
	within := func(most time.Duration) time.Duration {
		return time.Duration(random.Int64N(most.Milliseconds())) * time.Millisecond
	}
	at := ch.Start(ch.First).Add(3*time.Second + within(4*time.Second))
	for event := uint32(1); at.Before(ch.Start(ch.End).Add(-6 * time.Second)); event++ {
		fired := config.Cue{Event: event, Fired: at.Add(-time.Minute), Start: at, End: at.Add(time.Second + within(14*time.Second)), Recalled: at.Add(-time.Second)}
		switch at = fired.End; random.IntN(6) {
		case 0:
			fired.Return = fired.Recalled
		case 1:
			fired.Return, at = fired.End, fired.End
			fired.End = fired.End.Add(time.Minute)
		}
		if at.Sub(fired.Start) > 2*ch.SegmentDuration() && fired.Return != fired.Recalled {
			b.starts = append(b.starts, fired.Start.Sub(ch.Epoch))
		}
		for _, signal := range cue.Fired(ch, fired) {
			if b.board.Hear(signal); random.IntN(5) > 0 {
				b.keyed = append(b.keyed, signal.Splices()...)
			}
		}
		at = at.Add(within(9*time.Second) * time.Duration(min(random.IntN(4), 1)))
		if overlaps && random.IntN(2) == 0 {
			at = fired.Start.Add(time.Millisecond + within(at.Sub(fired.Start)))
		}
	}
	return b
}

// cuesOf is called for each slot in turn.
func (b *storyBreaks) cuesOf(ch *config.Channel, n timeline.Slot) outcome.Cues {
	from, to := ch.Segment.Times(n), ch.Segment.Times(n+1)
	fixed := cue.Neighbours{Before: b.last, Settled: from}
	b.last = b.board.WithNesting(b.board.Propose(from, to, fixed), fixed)
	b.board.Learn(b.last)
	return b.board.Announce(b.last, to)
}

func (b *storyBreaks) keyframesOf(track *config.Track, n timeline.Slot) (positions []int, recorded outcome.Keyframes) {
	var all []int64
	for _, at := range b.keyed {
		if k := cue.FrameAt(&track.Grid, at) - track.Grid.FirstFrame(n); track.Kind == config.Video && 0 < k && k < track.Grid.Frames(n) {
			all = append(all, k)
		}
	}
	slices.Sort(all)
	for _, k := range slices.Compact(all) {
		positions = append(positions, int(k))
	}
	return positions, outcome.KeyframesAt(slices.Compact(all)...)
}

// ticksOf fetches a segment, which must start with a keyframe, and returns its decode times [from, to).
func (s *story) ticksOf(track *config.Track, path string) (from, to int64) {
	kind := map[config.Kind]string{config.Video: cmaf.Video, config.Audio: cmaf.Audio, config.Text: cmaf.Text}[track.Kind]
	samples := must(cmaf.Samples(s.await(path).is(http.StatusOK).Body, cmaf.Init{Kind: kind, TrackID: 1}))
	from, to = samples[0].DecodeTime, samples[0].DecodeTime
	for _, sample := range samples {
		if sample.DecodeTime != to || !samples[0].Sync {
			s.Fatalf("%s has a hole, or starts with no keyframe", path)
		}
		to += sample.Duration
	}
	return from, to
}

var (
	representation = regexp.MustCompile(`(?s)<Representation id="(\w+)".*?presentationTimeOffset="(\d+)".*? media="[^/]*([^"]*)".*?<SegmentTimeline>(.*?)</Seg`)
	timelineEntry  = regexp.MustCompile(`<S(?: t="(\d+)")? d="(\d+)"(?: r="(\d+)")?`)
	firstEvent     = regexp.MustCompile(`<Event id="\d+" presentationTime="(\d+)"`)
	playlistEntry  = regexp.MustCompile(`(#EXT-X-CUE-OUT[:\n])?[^#]*(#EXT-X-GAP\n)?#EXTINF:([\d.]+),\n(.*)`)
)

func number(digits string) int64 { n, _ := strconv.ParseInt(digits, 10, 64); return n }

// checkSplitMPD follows every track through a recording on an output that splits. Its segments must have each frame once, and
// each break must be one Period, which starts at its splice if that has a keyframe. It returns how many do.
func (s *story) checkSplitMPD(folder, query string, from timeline.Slot) (exact int) {
	ch := s.ch.Joined()
	reached, periods := map[string]int64{}, map[int64]int{}
	for _, period := range wholePeriod.FindAllStringSubmatch(string(s.await(folder+"manifest.mpd"+query).is(http.StatusOK).Body), -1) {
		var event int64
		if found := firstEvent.FindStringSubmatch(period[3]); found != nil {
			event = number(found[1])
			periods[event]++
		}
		for _, r := range representation.FindAllStringSubmatch(period[3], -1) {
			track := &ch.Tracks[ch.Track(r[1])]
			at := max(reached[r[1]], track.Grid.Name(from))
			if early := at - number(r[2]); early < 0 && track.Kind != config.Audio || max(early, -early) > 2*track.Grid.FrameTicks {
				s.Fatalf("%s of Period %s starts %d ticks after it", r[1], period[1], early)
			}
			if r[1] == "360p" && strings.Contains(period[1], "-") && (event/3-at)*(event/3-at) <= 1001*1001 {
				exact++
			}
			for _, entry := range timelineEntry.FindAllStringSubmatch(r[4], -1) {
				if entry[1] != "" && number(entry[1]) != at {
					s.Fatalf("%s of Period %s goes on at %s, and had reached %d", r[1], period[1], entry[1], at)
				}
				for range 1 + number(entry[3]) {
					path := folder + r[1] + strings.Replace(r[3], "$Time$", strconv.FormatInt(at, 10), 1)
					if at += number(entry[2]); strings.Contains(path, "/gap/") {
						continue
					}
					if start, end := s.ticksOf(track, path); start != at-number(entry[2]) || end != at {
						s.Fatalf("%s has the ticks [%d, %d), and is listed with %s", path, start, end, entry[2])
					}
				}
			}
			reached[r[1]] = at
		}
	}
	for _, start := range s.breaks.starts {
		want := 1 + s.rotationsIn(start)
		if s.dividesBreak(start) {
			want = max(1, periods[cue.Ticks(start)])
		}
		if got := periods[cue.Ticks(start)]; got != want {
			s.Errorf("the break at %v has %d Periods, and not %d", start-ch.Segment.Times(ch.First), got, want)
		}
	}
	return exact
}

// dividesBreak reports whether the break that starts then has what no one Period can: the end of a track, or a track with no key as it opens.
func (s *story) dividesBreak(start time.Duration) bool {
	opens := s.ch.SegmentStart(s.ch.Segment.Into(start))
	for _, row := range s.rows(opens, opens+s.ch.Slots(2)) {
		if s.recordOf(row).MayWithhold() {
			return true
		}
	}
	ended := s.rows(s.ch.Tracks[2].Until, s.ch.Tracks[2].Until+1)[0]
	return slices.ContainsFunc(cue.Unpack(ended.Cues()), func(b cue.Break) bool { return b.Start == start })
}

// rotationsIn returns how often the break that starts then goes on with media under another key. A slate needs none of its own.
func (s *story) rotationsIn(start time.Duration) (count int) {
	var opened *presentation.Record // that of the Period's first slot
	for n := s.ch.SegmentOf(s.ch.Segment.Into(start)); n < s.ch.SegmentOf(s.ch.End); n++ {
		rows, from := s.rows(s.ch.Slots(n), s.ch.Slots(n+1)), s.ch.Segment.Times(s.ch.Slots(n))
		record := s.recordOf(rows[0])
		runsIntoIt := func(b cue.Break) bool { return b.Start == start && b.Opens < from && (!b.Closed() || b.Closes > from) }
		if opened == nil || !slices.ContainsFunc(cue.Unpack(rows[0].Cues()), runsIntoIt) {
			opened = record
			continue
		}
		for track := range 2 {
			was, is := opened.Key(&s.ch.Tracks[track]), record.Key(&s.ch.Tracks[track])
			isLost := slices.ContainsFunc(rows, func(row outcome.Row) bool { return row.Tracks[track].IsGap() })
			if was != nil && is != nil && was.ID != is.ID && !isLost && !record.BlackedOut("split") {
				opened, count = record, count+1
			}
		}
	}
	return count
}

// hasSplice reports whether a break opens or closes in segment n.
func (s *story) hasSplice(n timeline.Slot) bool {
	isInside := func(at time.Duration) bool { return s.ch.SegmentOf(s.ch.Segment.Into(at)) == n }
	return slices.ContainsFunc(s.rows(s.ch.Slots(n), s.ch.Slots(n+1)), func(row outcome.Row) bool {
		return slices.ContainsFunc(cue.Unpack(row.Cues()), func(b cue.Break) bool { return isInside(b.Opens) || b.Closed() && isInside(b.Closes) })
	})
}

// rotates reports whether a track has another key in segment n than in the one before.
func (s *story) rotates(track *config.Track, n timeline.Slot) bool {
	keyIn := func(n timeline.Slot) *presentation.Key {
		return s.recordOf(s.rows(s.ch.Slots(n), s.ch.Slots(n)+1)[0]).Key(track)
	}
	was, is := keyIn(n-1), keyIn(n)
	return was != nil && is != nil && was.ID != is.ID
}

// checkSplitPlaylist is checkSplitMPD for HLS.
func (s *story) checkSplitPlaylist(folder, query string, from timeline.Slot, track *config.Track) (exact int) {
	folder += track.Name + "/"
	at, n := track.Grid.Name(from), from
	for _, entry := range playlistEntry.FindAllStringSubmatch(string(s.await(folder+"media.m3u8"+query).is(http.StatusOK).Body), -1) {
		seconds := must(strconv.ParseFloat(entry[3], 64))
		start, end := at, at+int64(seconds*float64(track.Grid.Timescale)+0.5)
		if entry[2] == "" {
			start, end = s.ticksOf(track, folder+strings.Replace(entry[4], ".vtt", ".m4s", 1))
		}
		if n++; start != at || seconds >= 4.5 || (float64(end-start)/float64(track.Grid.Timescale)-seconds)*1e5 > 1 || end > track.Grid.Name(n) {
			s.Fatalf("%s has the ticks [%d, %d), and is listed from %d for %v s", folder+entry[4], start, end, at, seconds)
		}
		followsLoneTail := func() bool { return start == track.Grid.Name(n-2) && s.hasSplice(n-3) && s.rotates(track, n-2) }
		if start < track.Grid.Name(n-1) && !s.hasSplice(n-2) && !followsLoneTail() {
			s.Fatalf("%s starts before its slot, and the slot before has no splice", folder+entry[4])
		}
		isSplice := func(splice time.Duration) bool {
			return track.Grid.DecodeTime(cue.FrameAt(&track.Grid, splice)) == start
		}
		if at = end; entry[1] != "" && slices.ContainsFunc(s.breaks.keyed, isSplice) {
			exact++
		}
	}
	if end := s.ch.SegmentOf(s.ch.End); n != end && n != end+1 || at != track.Grid.Name(end) { // one more segment starts before its slot, and so is a tail
		s.Errorf("%s ends before segment %d, at %d", folder, n, at)
	}
	return exact
}

var mapOrMedia = regexp.MustCompile(`(?m)^#EXT-X-MAP:URI="(.*)"|^(#EXT-X-GAP\n)?#EXTINF.*\n(.*)`)

// checkParameterSets follows a decoder through a split playlist. It takes the sets of each new map, and then keeps any that pictures bring.
func (s *story) checkParameterSets(folder, query string) {
	var inForce string
	track := &s.ch.Tracks[0]
	folder += track.Name + "/"
	for _, entry := range mapOrMedia.FindAllStringSubmatch(string(s.await(folder+"media.m3u8"+query).is(http.StatusOK).Body), -1) {
		if entry[1] != "" {
			inForce, _, _ = strings.Cut(entry[1], ".")
		}
		if entry[1] != "" || entry[2] != "" {
			continue
		}
		from, to := s.ticksOf(track, folder+entry[3])
		_, last := manifest.CutName{From: from, To: to}.Slots(&track.Grid)
		own := "the slate"
		if row := s.rows(last, last+1)[0]; !row.Tracks[0].IsGap() && !s.recordOf(row).BlackedOut("split") && !s.recordOf(row).MayWithhold() {
			own, _, _ = strings.Cut(outcome.InitFile(row.Tracks[0].Init), ".")
		}
		if isPlain := !strings.Contains(entry[3], "/"); isPlain && own != inForce {
			s.Fatalf("%s is of %s, and would be decoded under %s", folder+entry[3], own, inForce)
		}
		inForce = own
	}
}

var (
	partEntry   = regexp.MustCompile(`#EXT-X-PART:DURATION=([\d.]+),URI="([^"]*)"(,GAP)?`)
	reportEntry = regexp.MustCompile(`URI="../360p/media.m3u8",LAST-MSN=(\d+),LAST-PART=(\d+)`)
)

// checkSplitParts reads a live playlist with parts. They must never change, and must make up their segments. A reload for any of the
// newest must be answered, and one for the next must wait for the next step. It returns that, and how many parts are cut.
func (s *story) checkSplitParts(track *config.Track) (next *call, cut int) {
	folder := "/out/split/news/" + track.Name + "/"
	c := s.get(folder + "media.m3u8")
	if status := c.response.Load(); status == nil || status.Status != http.StatusOK || s.edge == s.ch.End-1 {
		return nil, 0
	}
	n, _ := c.listed()
	var parts int
	var seconds float64
	var newest string
	for line := range strings.Lines(string(c.is(http.StatusOK).Body)) {
		if length, ends := strings.CutPrefix(line, "#EXTINF:"); ends {
			if whole := must(strconv.ParseFloat(strings.TrimSuffix(length, ",\n"), 64)); parts > 0 && math.Abs(whole-seconds) > 1e-5 {
				s.Fatalf("segment %d of %s lasts %v s, and its parts %v s", n, folder, whole, seconds)
			}
			n, parts, seconds = n+1, 0, 0
		}
		part := partEntry.FindStringSubmatch(line)
		if part == nil {
			continue
		}
		newest = fmt.Sprint(n, "&_HLS_part=", parts)
		s.stays("part "+newest+" of "+folder, line)
		length := must(strconv.ParseFloat(part[1], 64))
		parts, seconds = parts+1, seconds+length
		if path := folder + strings.Replace(part[2], ".vtt", ".m4s", 1); part[3] == "" && !s.served[path] {
			s.served[path], cut = true, cut+strings.Count(path, "/cut/")
			if from, to := s.ticksOf(track, path); math.Abs(float64(to-from)/float64(track.Grid.Timescale)-length) > 1e-5 {
				s.Fatalf("%s has the ticks [%d, %d), and is listed with %v s", path, from, to, length)
			}
		}
	}
	if report := reportEntry.FindStringSubmatch(string(s.get("/out/split/news/audio/media.m3u8").is(http.StatusOK).Body)); track.Name == "360p" && report[1]+"&_HLS_part="+report[2] != newest {
		s.Fatalf("the newest part is %s, and is reported as %s", newest, report[0])
	}
	s.get(folder + "media.m3u8?_HLS_msn=" + newest).is(http.StatusOK)
	s.get(fmt.Sprint(folder, "media.m3u8?_HLS_msn=", n-1)).is(http.StatusOK)
	return s.get(fmt.Sprint(folder, "media.m3u8?_HLS_msn=", n, "&_HLS_part=", parts)).held(), cut
}

// checkSplit checks the whole story's recording, and returns how many breaks start at their splices in DASH and in HLS.
func (s *story) checkSplit(start timeline.Slot) (dash, hls int) {
	const folder = "/out/split/news/"
	query, from := "?start="+s.timeOf(start)+"&end="+s.timeOf(s.ch.End), s.ch.SegmentOf(start)
	tracks := s.ch.Joined().Tracks
	if !s.ch.HasParts() { // each first part brings its own
		s.checkParameterSets(folder, query)
	}
	for i := range tracks[1:] {
		s.checkSplitPlaylist(folder, query, from, &tracks[1+i])
	}
	return s.checkSplitMPD(folder, query, from), s.checkSplitPlaylist(folder, query, from, &tracks[0])
}
