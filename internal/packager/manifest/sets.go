package manifest

import (
	"cmp"
	"html"
	"slices"
	"strconv"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// kinds numbers the AdaptationSets.
var kinds = [...]config.Kind{config.Video, config.Audio}

// commonFamilies are the codecs that every player decodes.
var commonFamilies = []string{"H.264", "AAC"}

const roleScheme = "urn:mpeg:dash:role:2011"

// periodWriter writes the AdaptationSets of one Period.
type periodWriter struct {
	*text
	*formats
	period
	split *splitter // nil unless the output splits
}

// set is an AdaptationSet: tracks among which a player may switch by itself.
type set struct {
	id       int
	tracks   []int
	priority int  // higher for the sets that come first in the ladder; 0 if it is its kind's only one
	withheld bool // it holds only the gaps of another set's renditions
}

// like returns what a track is like in this Period, even if it has no media there.
func (w periodWriter) like(track int) *cmaf.Init {
	if choice := w.row.Tracks[track]; !choice.IsGap() {
		return w.named(track, choice.Init)
	}
	return w.usual(track)
}

// sets writes first the sets that every player keeps. dash.js remembers its set by its place among those
// that it kept, but while it asks the browser about a new Period's codecs it looks that place up among
// all of them. If a set that it drops came earlier, it would switch to that one, fail, and from then on
// stall at every Period. Ids and priorities, not places, carry the ladder's order.
// See journal/order-of-adaptation-sets.md.
func (w periodWriter) sets() {
	all := w.grouped()
	slices.SortStableFunc(all, func(a, b set) int { return cmp.Compare(w.keptBy(a), w.keptBy(b)) })
	for _, s := range all {
		w.adaptationSet(s, all)
	}
	w.textSets()
	w.imageSet()
}

// Which players keep a set, and do not drop it as unplayable.
const (
	allPlayers = iota
	somePlayers
	noPlayer
)

func (w periodWriter) keptBy(s set) int {
	switch init := w.like(s.tracks[0]); {
	case s.withheld:
		return noPlayer
	case slices.Contains(commonFamilies, init.Family()) && codingOf(init).hdr == 0:
		return allPlayers
	}
	return somePlayers
}

// purpose is what tracks must share for a player to switch among them.
type purpose struct {
	coding
	content
	sound uint8
}

func (w periodWriter) purpose(track int) purpose {
	return purpose{codingOf(w.like(track)), contentOf(&w.Channel.Tracks[track], w.like(track)), w.record(w.row).Sound(track)}
}

// grouped returns the Period's sets by kind, and then in the ladder's order.
func (w periodWriter) grouped() (all []set) {
	type key struct {
		purpose
		class presentation.Class
	}
	lost := func(track int) bool { return w.row.Tracks[track].IsGap() }
	for k, kind := range kinds {
		carried := slices.DeleteFunc(w.tracksOf(kind), func(track int) bool { return w.row.Tracks[track].IsAbsent() })
		groups := groupBy(carried, func(track int) key { return key{w.purpose(track), w.keyClass(track)} })
		for g, group := range groups {
			offered := set{id: 2*len(kinds)*g + k, tracks: slices.DeleteFunc(slices.Clone(group), lost)}
			if len(groups) > 1 {
				offered.priority = len(groups) - g
			}
			// Players need their set in every Period, but must not pick a gap while that set has media.
			if len(offered.tracks) == 0 || w.Channel.SlateIn(w.row) {
				offered.tracks = group
			}
			all = append(all, offered)
			if rest := slices.DeleteFunc(slices.Clone(group), func(track int) bool { return slices.Contains(offered.tracks, track) }); len(rest) > 0 {
				all = append(all, set{id: offered.id + len(kinds), tracks: rest, withheld: true})
			}
		}
	}
	return all
}

func (w periodWriter) adaptationSet(s set, all []set) {
	track, init := &w.Channel.Tracks[s.tracks[0]], w.like(s.tracks[0])
	kind, content := string(track.Kind), contentOf(track, init)
	w.raw(`<AdaptationSet id="`).number(int64(s.id)).raw(`" contentType="`).raw(kind).raw(`" mimeType="`).raw(kind).raw("/mp4")
	if content.language != "" {
		w.raw(`" lang="`).name(content.language)
	}
	if w.aligned(s.tracks) {
		w.raw(`" segmentAlignment="true`)
	}
	if s.priority > 0 || s.withheld {
		w.raw(`" selectionPriority="`).number(int64(s.priority))
	}
	w.raw("\" startWithSAP=\"1\">\n")
	w.contentProtection(w.key(s.tracks[0], w.row))
	if s.withheld {
		w.raw(`<EssentialProperty schemeIdUri="` + gapScheme + "\"/>\n")
	}
	w.switching(s, all)
	if codingOf(init).hdr != 0 {
		w.colour(init.Colour)
	}
	w.inbandEvents(s.tracks)
	if w.record(w.row).Sound(s.tracks[0]) != 0 { // players list sets that nothing else tells apart as one
		w.raw("<Label>").name(w.soundName(s.tracks[0])).raw("</Label>\n")
	}
	if track.Kind == config.Video {
		w.accessibility()
	}
	switch {
	case s.withheld: // for a player that ignores the property, but prefers a set with no such role
		w.descriptor("Role", roleScheme, string(config.Alternate))
	case content.role == config.AudioDescription:
		w.descriptor("Accessibility", roleScheme, string(content.role))
		w.descriptor("Role", roleScheme, string(config.Alternate))
	case content.role != config.Main:
		w.descriptor("Role", roleScheme, string(content.role))
	case s.priority > 0:
		w.descriptor("Role", roleScheme, "main")
	}
	for _, i := range s.tracks {
		w.representation(i)
	}
	w.raw("</AdaptationSet>\n")
}

// soundName returns that of the ladder's first track with the same sound, so that it stays when a track has a gap.
func (w periodWriter) soundName(track int) string {
	all := w.tracksOf(config.Audio)
	return w.Channel.Tracks[all[slices.IndexFunc(all, func(other int) bool { return w.purpose(other) == w.purpose(track) })]].Name
}

// inbandEvents declares the emsg boxes that a set's segments may carry.
func (w periodWriter) inbandEvents(tracks []int) {
	var written []config.EventStream
	for _, track := range tracks {
		for _, stream := range w.Channel.EventStreams(track) {
			if slices.Contains(written, stream) {
				continue
			}
			written = append(written, stream)
			w.raw(`<InbandEventStream schemeIdUri="`).raw(html.EscapeString(stream.Scheme))
			if stream.Value != "" {
				w.raw(`" value="`).raw(html.EscapeString(stream.Value))
			}
			w.raw("\"/>\n")
		}
	}
}

func (t *text) descriptor(element, scheme, value string) {
	t.raw("<").raw(element).raw(` schemeIdUri="`).raw(scheme).raw(`" value="`).raw(value).raw("\"/>\n")
}

// colour is supplemental, because a player drops a set whose essential property it does not know.
func (t *text) colour(c cmaf.Colour) {
	const scheme = "urn:mpeg:mpegB:cicp:"
	t.descriptor("SupplementalProperty", scheme+"ColourPrimaries", strconv.Itoa(c.Primaries))
	t.descriptor("SupplementalProperty", scheme+"TransferCharacteristics", strconv.Itoa(c.Transfer))
	t.descriptor("SupplementalProperty", scheme+"MatrixCoefficients", strconv.Itoa(c.Matrix))
}

// aligned reports whether the tracks' segments start at the same instants in every slot. At 59.94 and
// 29.97 frames a second they do not, since each is cut on its own grid.
func (w periodWriter) aligned(tracks []int) bool {
	a, aDelay := &w.Channel.Tracks[tracks[0]].Grid, w.delay(tracks[0], w.row)
	wholeFrames := func(g *timeline.Grid) bool { return g.Segment.Num*g.Rate.Num%(g.Segment.Den*g.Rate.Den) == 0 }
	return !slices.ContainsFunc(tracks, func(track int) bool {
		b := &w.Channel.Tracks[track].Grid
		sameCuts := a.Rate == b.Rate && a.Phase == b.Phase ||
			wholeFrames(a) && wholeFrames(b) && a.Name(0)*b.Timescale == b.Name(0)*a.Timescale
		return !sameCuts || aDelay*b.Timescale != w.delay(track, w.row)*a.Timescale
	})
}

// delay returns by how many ticks a track's media or slate in a row is presented after its decode time.
func (f *formats) delay(track int, row outcome.Row) int64 {
	if choice := row.Tracks[track]; !choice.IsGap() {
		return f.named(track, choice.Init).Delay
	}
	return SlateDelay(f.Channel, f.Inits, track, row)
}

// segmentTemplate names a folder of segments and an init segment, both within the track's folder or that of its parts.
func (w periodWriter) segmentTemplate(g *timeline.Grid, folder, init string) {
	if w.Channel.HasParts() {
		folder, init = PartFolder+folder, PartFolder+init
	}
	starts, _ := w.times(w.Channel, 0)
	offset := ticksInto(g, starts)
	w.raw(`<SegmentTemplate timescale="`).number(g.Timescale).raw(`" presentationTimeOffset="`).number(offset)
	w.raw(`" initialization="$RepresentationID$/`).raw(init)
	w.raw(`" media="$RepresentationID$/`).raw(folder).raw("$Time$.m4s\">\n")
}

func (w periodWriter) representation(i int) {
	ch, choice := w.Channel, w.row.Tracks[i]
	track, g, init, slate := &ch.Tracks[i], &ch.Tracks[i].Grid, w.like(i), ch.SlateIn(w.row)
	if slate && choice.NamesInit() {
		init = w.named(i, choice.Init)
	} else if choice.IsGap() {
		init = w.standIn(i, w.row)
	}
	w.raw(`<Representation id="`).name(track.Name).raw(`" bandwidth="`).number(w.bandwidth(i))
	if init.Codec != "" {
		w.raw(`" codecs="`).name(init.Codec)
	}
	if track.Kind == config.Video {
		w.vision(init.Vision)
		w.raw(`" width="`).number(int64(track.Width)).raw(`" height="`).number(int64(track.Height))
		w.raw(`" frameRate="`).number(g.Rate.Num).raw("/").number(g.Rate.Den).raw("\">\n")
	} else {
		w.raw(`" audioSamplingRate="`).number(int64(init.SampleRate)).raw("\">\n")
		w.descriptor("AudioChannelConfiguration", "urn:mpeg:dash:23003:3:audio_channel_configuration:2011", strconv.Itoa(init.Channels))
		w.atmos(init)
	}
	folder, file := "", outcome.InitFile(choice.Init)
	switch {
	case choice.IsGap() && slate:
		folder, file = SlateFolder, slateInitPath(ch, i, w.row)
		w.raw(`<SupplementalProperty schemeIdUri="` + SlateClass + "\"/>\n")
	case choice.IsGap():
		folder, file = GapFolder, GapFolder+standInFile(ch, i, w.row)
	}
	w.segmentTemplate(g, w.segmentFolder(folder), labelled(file, w.key(i, w.row)))
	delay := w.delay(i, w.row)
	if choice.IsGap() {
		// With no d it lasts to the Period's end, so it stays as it is while the Period grows.
		w.raw(`<FailoverContent valid="`).raw(strconv.FormatBool(slate))
		w.raw(`"><FCS t="`).number(g.Name(w.listedFrom) + delay).raw("\"/></FailoverContent>\n")
	} else if w.cuts != nil && w.cuts.conformed {
		w.standIns(i, delay, func(row outcome.Row) bool { return row.Tracks[i].IsGap() })
	}
	w.segmentTimeline(i, delay)
	w.raw("</SegmentTemplate>\n</Representation>\n")
}
