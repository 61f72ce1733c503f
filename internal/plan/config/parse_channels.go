package config

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

var (
	defaultEpoch   = time.Unix(0, 0).UTC()
	defaultSegment = timeline.Ratio{Num: 2, Den: 1}
	defaultAudio   = timeline.NewRatio(DefaultAudioClock, 1024)
	zero           = timeline.Ratio{Num: 0, Den: 1}
)

// rung is a track before a channel's segment length completes its grid.
type rung struct {
	Track
	where value
}

func readLadders(v value) map[string][]rung {
	ladders := map[string][]rung{}
	for _, entry := range v.entries() {
		var ladder []rung
		for _, item := range entry.list(1, MaxTracks) {
			track := readTrack(item)
			if i := slices.IndexFunc(ladder, func(r rung) bool { return strings.EqualFold(r.Name, track.Name) }); i >= 0 {
				item.failf("the track name %q is already used on line %d", track.Name, ladder[i].where.line)
			}
			ladder = append(ladder, rung{track, item})
		}
		ladders[entry.key] = ladder
	}
	return ladders
}

func readTrack(v value) Track {
	field := v.fields("name", "kind", "rate", "phase", "timescale", "bitrate", "width", "height", "language", "role", "peak_bitrate", "codec", "captions", "events",
		"colour", "aspect", "layout", "delay", "pid", "wait", "copy", "preset")
	t := Track{Name: field("name").name(), Bitrate: defaultTextBitrate}
	t.Kind = scalar(field("kind").required(), "", "video, audio or text", func(s string) (Kind, bool) {
		return Kind(s), Kind(s) == Video || Kind(s) == Audio || Kind(s) == Text
	})
	if t.Kind != Text || field("bitrate").present() {
		t.Bitrate = field("bitrate").bitrate()
	}
	t.Description = readDescription(field, &t)
	t.Format = readFormat(field, t.Kind)
	t.Encoding = readEncoding(field, &t)
	t.PID = readPID(field("pid"), t.Kind)
	t.Wait = readWait(field("wait"), t.Kind)
	t.Grid.Phase = field("phase").ratio(zero)
	var timescale int64
	switch t.Kind {
	case Text:
		readText(field, &t)
		return t
	case Video:
		t.Grid.Rate = field("rate").required().ratio(zero)
		t.Width, t.Height = int(field("width").required().integer(0, 16, 8192)), int(field("height").required().integer(0, 16, 8192))
		checkNotRounded(field("rate"), t.Grid.Rate)
	case Audio:
		t.Grid.Rate = field("rate").ratio(defaultAudio)
		timescale = audioClock(t.Grid.Rate)
		if field("width").present() || field("height").present() {
			v.failf("an audio track has no width or height")
		}
	}
	if t.Grid.Rate.Num > MaxFrameRate*t.Grid.Rate.Den {
		field("rate").failf("is frames a second, at most %d; AAC at 48 kHz is 375/8", MaxFrameRate)
	}
	// People write their encoder's timescale here. Ingest converts from any, so one that cannot be published is passed over.
	t.Grid.Timescale = field("timescale").integer(timescale, 1, math.MaxUint32)
	if rate := t.Grid.Rate; t.Grid.Timescale > timeline.MaxTimescale || t.Grid.Timescale*rate.Den%max(rate.Num, 1) != 0 {
		t.Grid.Timescale = timescale
	}
	return t
}

// audioClock returns the sample rate that AAC frames at that rate imply, or else 0.
func audioClock(rate timeline.Ratio) int64 {
	if rate.Num*1024%rate.Den != 0 {
		return 0
	}
	return rate.Num * 1024 / rate.Den
}

// checkNotRounded refuses the customary roundings of NTSC rates, which would drift off the source's
// grid by a frame every few hours at most.
func checkNotRounded(v value, rate timeline.Ratio) {
	if !v.present() || !strings.Contains(v.node.Value, ".") {
		return
	}
	for _, whole := range []int64{24, 30, 48, 60, 120} {
		// |rate - whole×1000/1001| < 1/100
		if off := rate.Num*1001 - whole*1000*rate.Den; max(off, -off)*100 < rate.Den*1001 {
			v.failf("%s is rounded; write %d/1001", v.node.Value, whole*1000)
		}
	}
}

func readChannels(whole *Cluster, v value, ladders map[string][]rung) {
	ports, recorded := feedPorts{}, v.r.recorded
	for _, entry := range v.list(0, MaxChannels) {
		field := entry.fields("name", "ladder", "start", "end", "epoch", "segment", "part", "offset", "external", "feed", "slate", "order", "distrust", "changes", "group", "encoders", "pinned", "moves",
			"archive_retention", "holds", "protect", "blackouts", "priority", "archived", "rebooked", "wait_for_encoder", "trails", "slate_picture", "thumbnails", "start_with_push", "end_after_silence")
		c, archived := whole, field("archived").flag()
		if v.r.recorded = recorded || archived; archived {
			c = whole.forRecordings()
		}
		ch := &Channel{
			Name: field("name").uniqueName("channel"), Epoch: field("epoch").time(defaultEpoch),
			Segment: field("segment").ratio(defaultSegment), Offset: field("offset").ratio(zero),
			External: field("external").flag(), Slate: field("slate").flag(), Order: readOrder(c, field("order")),
		}
		if d := ch.Duration(); d < MinSegment || d > MaxSegment {
			field("segment").failf("is in seconds, from %g to %g", MinSegment.Seconds(), MaxSegment.Seconds())
			continue
		}
		ch.First, ch.End = field("start").required().slot(ch, 0), field("end").slot(ch, Forever)
		if ch.End <= ch.First {
			field("end").failf("must be at least one slot after start")
		}
		ch.Tracks = readChannelTracks(ch, field("ladder"), ladders)
		readChanges(ch, field("changes"), ladders)
		readFeed(c, ch, field("feed"))
		readTriggers(ch, field)
		checkPIDs(ch, entry)
		ch.LeavesEpoch = leavesEpoch(whole, ch, field)
		ch.EncoderWaits = readEncoderWaits(ch, field)
		ch.Priority = int(field("priority").integer(0, -MaxPriority, MaxPriority))
		ch.Rebooked = field("rebooked").integer(0, 0, math.MaxInt32)
		ch.Group = field("group").group()
		readPinning(ch, field("pinned"), field("group"))
		if encoders := field("encoders"); encoders.present() {
			ch.Encoders = GroupLabel(encoders.group())
		}
		if moves := field("moves"); moves.present() {
			readMoves(ch, moves)
		}
		readRights(ch, field("archive_retention"), field("holds"))
		ch.Protect, ch.Blackouts = readProtection(ch, field("protect")), readBlackouts(ch, field("blackouts"))
		ch.Pictures = readPictures(ch, field)
		checkKeyServerOf(c, ch, field("protect"))
		checkBlackoutOutputs(c, ch, field("blackouts"))
		checkText(ch, field)
		checkWindow(c, ch, field("segment"))
		checkFitsS3(c, ch, entry)
		for _, item := range field("distrust").list(0, MaxDistrusts) {
			ch.Distrust = append(ch.Distrust, readDistrust(c, ch, item))
		}
		for _, d := range ch.Distrust {
			if !slices.ContainsFunc(c.EncodingSites(), func(site outcome.Site) bool { return ch.Trusts(site, d.From) }) {
				field("distrust").failf("leaves no site to take pictures from at %s", ch.Start(d.From).Format(time.RFC3339Nano))
			}
		}
		if !ch.External && c.Source == nil {
			entry.failf("%s has nothing to feed it: give it a `feed` or `external: true`, or add a source", ch.Name)
		}
		ch = readParts(ch, field("part"))
		checkFormats(ch, field("ladder"))
		checkEncodings(ch, field("ladder"))
		if ch.Archived = archived; !archived {
			ports.add(c, ch, field("feed"))
		}
		whole.Channels = append(whole.Channels, ch)
	}
}

// checkWindow demands the three target durations that HLS wants in a live playlist. One slot is
// added, since a run of segments may be a frame shorter than its slots.
func checkWindow(c *Cluster, ch *Channel, where value) {
	if where.r.failed() {
		return // the tracks may have no grid
	}
	least := time.Duration(3*ch.TargetDuration()) * time.Second
	if slots := ch.SlotFrom(ch.Epoch.Add(least)) + 1; c.Window < slots {
		where.failf("HLS needs a live window of over %s, so segments this short need a window of %d slots or more", least, slots)
	}
}

func checkFitsS3(c *Cluster, ch *Channel, where value) {
	if !slices.ContainsFunc(c.Regions, func(r Region) bool { return r.Archive.S3 != nil }) {
		return
	}
	for i, t := range ch.Tracks {
		if size := ch.HighestBitrate(i, ch.First, Forever) / 8 * int64(ch.Segment.Times(c.ArchiveSpan)/time.Second); size > MaxS3Object {
			where.failf("%s/%s would make archive objects of %.1f GB, and the limit for S3 is %g GB: lower archive_span",
				ch.Name, t.Name, float64(size)/1e9, MaxS3Object/1e9)
		}
	}
}

// slot reads a time, and returns the first slot that starts at or after it.
func (v value) slot(ch *Channel, unset timeline.Slot) timeline.Slot {
	t := v.time(time.Time{})
	if t.IsZero() {
		return unset
	}
	if t.Before(ch.Epoch) {
		v.failf("is before the channel's epoch")
	}
	return ch.SlotFrom(t)
}

func readChannelTracks(ch *Channel, v value, ladders map[string][]rung) []Track {
	name := v.required().text()
	ladder, ok := ladders[name]
	if !ok && name != "" && len(v.r.mistakes) < maxMistakes {
		v.failf("there is no ladder %q; the file has %v", name, slices.Sorted(maps.Keys(ladders)))
	}
	if v.r.failed() {
		return nil // a ladder with a mistake in it would only repeat that mistake here
	}
	tracks := make([]Track, len(ladder))
	for i, r := range ladder {
		grid, err := timeline.NewGrid(ch.Segment, r.Grid.Rate, r.Grid.Phase, r.Grid.Timescale)
		if r.Kind == Text {
			grid, err = TextGrid(ch.Segment)
		}
		if err != nil {
			r.where.failf("track %s, as %s uses it on line %d: %v", r.Name, ch.Name, v.line, err)
		}
		tracks[i] = r.Track
		tracks[i].Grid = grid
	}
	return tracks
}

func (v value) site(c *Cluster) outcome.Site {
	if slices.ContainsFunc(c.Sites[:], func(site Site) bool { return site.Name == "" }) {
		return 0 // the mistake is in the list of sites, and is reported there
	}
	expected := "one of the sites " + c.Sites[0].Name + ", " + c.Sites[1].Name + " and " + c.Sites[2].Name
	return scalar(v.required(), 0, expected, c.SiteNamed)
}

func readOrder(c *Cluster, v value) [outcome.Sites]outcome.Site {
	var order [outcome.Sites]outcome.Site
	if !v.present() {
		return order
	}
	var seen outcome.SiteSet
	for i, item := range v.list(outcome.Sites, outcome.Sites) {
		if order[i] = item.site(c); seen.Has(order[i]) && !v.r.failed() {
			item.failf("names %s twice", c.Sites[order[i]].Name)
		}
		seen = seen.With(order[i])
	}
	return order
}

func readDistrust(c *Cluster, ch *Channel, v value) Distrust {
	field := v.fields("site", "from", "until")
	d := Distrust{Site: field("site").site(c), From: field("from").required().slot(ch, 0), To: field("until").slot(ch, Forever)}
	if d.To <= d.From {
		field("until").failf("must be at least one slot after from")
	}
	return d
}
