package manifest

import (
	"strconv"
	"time"

	"lockstep/internal/cmaf"
	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

// kinds is the order of the AdaptationSets. A set's id is its position here; the sets that hold
// only a kind's lost renditions come after.
var kinds = [...]config.Kind{config.Video, config.Audio}

// delaySlots is how far behind live a DASH player should stay: a segment's own length, the three
// that publishing may trail by, and one update period.
const delaySlots = 5

// MPD renders the DASH manifest. Like HLS it lists every slot of every track, and marks the gaps.
func MPD(l Listing) []byte {
	ch := l.Channel
	all := periods(&l)
	inits := describeAll(&l)

	// A recording starts at zero; the other forms keep to the epoch's timeline.
	var zero timeline.Slot
	if l.Form == Recording {
		zero = l.from()
	}

	t := newText(1024 + 512*int64(len(l.Backups)+len(all)*len(ch.Tracks)) + 24*min(l.to()-l.from(), 1<<16))
	t.mpdHeader(&l, ch.Segment.Times(l.to()-zero))
	t.backups(&l)
	for i, p := range all {
		// The last Period stays open: it may grow, and dash.js ends for good at the end of a sole Period.
		t.periodElement(ch, inits, p, p.start-zero, i < len(all)-1 || l.finished())
	}
	if l.Form != Recording {
		for _, base := range append([]string{""}, l.Backups...) {
			t.raw(`<UTCTiming schemeIdUri="urn:mpeg:dash:utc:http-xsdate:2014" value="`).region(base).raw("/time\"/>\n")
		}
	}
	return t.raw("</MPD>\n").b
}

func (t *text) mpdHeader(l *Listing, length time.Duration) {
	ch := l.Channel
	t.raw(`<?xml version="1.0" encoding="UTF-8"?>` + "\n")
	t.raw(`<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" id="`).name(ch.Name)
	t.raw(`" minBufferTime="`).period(ch.Duration())
	if l.Form == Recording {
		t.raw(`" type="static`)
	} else {
		t.raw(`" type="dynamic" availabilityStartTime="`).raw(ch.Epoch.UTC().Format(time.RFC3339Nano))
		t.raw(`" publishTime="`).date(ch.Start(l.to()))
		t.raw(`" suggestedPresentationDelay="`).period(ch.Segment.Times(delaySlots))
	}
	if l.Form == Live {
		t.raw(`" timeShiftBufferDepth="`).period(ch.Segment.Times(max(l.to()-l.from(), 2*delaySlots)))
	}
	if l.finished() {
		t.raw(`" mediaPresentationDuration="`).period(length)
	} else {
		t.raw(`" minimumUpdatePeriod="`).period(ch.Duration())
	}
	t.raw("\">\n")
}

// backups lists the region that the viewer asked and then all regions, for segments and for updates.
func (t *text) backups(l *Listing) {
	if len(l.Backups) == 0 {
		return
	}
	t.raw("<BaseURL serviceLocation=\"nearest\">./</BaseURL>\n")
	for i, base := range l.Backups {
		t.raw(`<BaseURL serviceLocation="backup-`).number(int64(i+1)).raw(`">`).folder(base, l.Channel.Name).raw("</BaseURL>\n")
	}
	if l.finished() {
		return
	}
	for _, base := range append([]string{""}, l.Backups...) {
		t.raw("<Location>").folder(base, l.Channel.Name).raw("manifest.mpd").query(l.Query, "&amp;").raw("</Location>\n")
	}
}

// periodElement writes a Period that starts position slots into the presentation.
func (t *text) periodElement(ch *config.Channel, inits descriptions, p period, position int64, closed bool) {
	start := ch.Segment.Times(position)
	t.raw(`<Period id="`).number(p.start).raw(`" start="`).period(start)
	if closed {
		t.raw(`" duration="`).period(ch.Segment.Times(position+p.to-p.start) - start)
	}
	t.raw("\">\n")
	for id, kind := range kinds {
		// Players need a set of each kind in every Period, but must not pick a gap while there is media.
		aside := !ch.Slate && hasMedia(ch, p.tracks, kind)
		var offered, withheld []int
		for _, i := range tracksOf(ch, kind) {
			if aside && p.tracks[i].IsGap() {
				withheld = append(withheld, i)
			} else {
				offered = append(offered, i)
			}
		}
		t.adaptationSet(ch, inits, p, id, offered, "")
		t.adaptationSet(ch, inits, p, len(kinds)+id, withheld, `<EssentialProperty schemeIdUri="`+gapScheme+"\"/>\n")
	}
	t.raw("</Period>\n")
}

// adaptationSet writes tracks of one kind, if there are any.
func (t *text) adaptationSet(ch *config.Channel, inits descriptions, p period, id int, tracks []int, property string) {
	if len(tracks) == 0 {
		return
	}
	kind := string(ch.Tracks[tracks[0]].Kind)
	t.raw(`<AdaptationSet id="`).number(int64(id)).raw(`" contentType="`).raw(kind)
	t.raw(`" mimeType="`).raw(kind).raw("/mp4\" startWithSAP=\"1\">\n").raw(property)
	for _, i := range tracks {
		if p.tracks[i].IsGap() {
			t.representation(ch, &ch.Tracks[i], &inits.gap[i], p, true)
		} else {
			t.representation(ch, &ch.Tracks[i], &inits.media[i], p, false)
		}
	}
	t.raw("</AdaptationSet>\n")
}

func (t *text) representation(ch *config.Channel, track *config.Track, init *cmaf.Init, p period, gap bool) {
	g := &track.Grid
	t.raw(`<Representation id="`).name(track.Name).raw(`" bandwidth="`).number(peakBitrate(track.Bitrate))
	if init.Codec != "" {
		t.raw(`" codecs="`).name(init.Codec)
	}
	if track.Kind == config.Video {
		t.raw(`" width="`).number(int64(track.Width)).raw(`" height="`).number(int64(track.Height))
		t.raw(`" frameRate="`).number(g.Rate.Num).raw("/").number(g.Rate.Den).raw("\">\n")
	} else {
		t.raw(`" audioSamplingRate="`).number(int64(init.SampleRate)).raw("\">\n")
		t.raw(`<AudioChannelConfiguration schemeIdUri="urn:mpeg:dash:23003:3:audio_channel_configuration:2011" value="`)
		t.number(int64(init.Channels)).raw("\"/>\n")
	}
	var initFolder, mediaFolder string
	switch {
	case gap && ch.Slate:
		t.raw(`<SupplementalProperty schemeIdUri="` + slateClass + "\"/>\n")
		if mediaFolder = SlateFolder; ch.External {
			initFolder = SlateFolder
		}
	case gap:
		initFolder, mediaFolder = GapFolder, GapFolder
	}
	offset := timeline.NewRatio(1, g.Timescale).Into(ch.Segment.Times(p.start))
	t.raw(`<SegmentTemplate timescale="`).number(g.Timescale).raw(`" presentationTimeOffset="`).number(offset)
	t.raw(`" initialization="$RepresentationID$/`).raw(initFolder)
	t.raw(`init.mp4" media="$RepresentationID$/`).raw(mediaFolder).raw("$Time$.m4s\">\n")
	if gap {
		// With no d it lasts to the Period's end, so it stays as it is while the Period grows.
		t.raw(`<FailoverContent valid="`).raw(strconv.FormatBool(ch.Slate))
		t.raw(`"><FCS t="`).number(g.Name(p.from)).raw("\"/></FailoverContent>\n")
	}
	t.segmentTimeline(g, p.from, p.to)
	t.raw("</SegmentTemplate>\n</Representation>\n")
}

// segmentTimeline writes the slots [from, to) as runs of equal length.
func (t *text) segmentTimeline(g *timeline.Grid, from, to timeline.Slot) {
	t.raw("<SegmentTimeline>")
	for n := from; n < to; {
		frames, run := g.Frames(n), int64(1)
		for n+run < to && g.Frames(n+run) == frames {
			run++
		}
		t.raw("<S")
		if n == from {
			t.raw(` t="`).number(g.Name(n)).raw(`"`)
		}
		t.raw(` d="`).number(frames * g.FrameTicks)
		if run > 1 {
			t.raw(`" r="`).number(run - 1)
		}
		t.raw(`"/>`)
		n += run
	}
	t.raw("</SegmentTimeline>\n")
}
