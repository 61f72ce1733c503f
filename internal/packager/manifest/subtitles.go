package manifest

import (
	"slices"
	"strings"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/subtitle"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// A text track has a segment in every slot, since a gap is served as an empty one, and it has one init
// segment for life. So only the flags of subtitle_gaps.go depend on whether any subtitles came.

// WebVTTSuffix ends the name of a WebVTT segment as a text file, which is how HLS lists it.
const WebVTTSuffix = ".vtt"

// Subtitles returns what makes and reads a text track's segments.
func Subtitles(track *config.Track) subtitle.Track {
	return subtitle.Track{Grid: track.Grid, Entry: track.Codec}
}

// textSegment is segment for a text track. It is a gap only in the slots that do not have the track, or are taken down.
func (t *text) textSegment(track *config.Track, n int64, choice outcome.Choice, gone bool) {
	t.segmentAs(&track.Grid, n, hiddenFolder(choice), suffixOf(track), choice.IsAbsent() || gone)
}

// suffixOf returns how the names of a track's segments end in HLS.
func suffixOf(track *config.Track) string {
	if track.Codec == config.WebVTT {
		return WebVTTSuffix
	}
	return ".m4s"
}

// captions returns the services inside the newest listed pictures.
func (l *Listing) captions() []config.Service { return l.captionsIn(l.to()-1, l.corrected()) }

// captionsIn returns those of slot n. The first video track that names any speaks for all from its start,
// even where it has ended or is filtered out.
func (l *Listing) captionsIn(n timeline.Slot, corrected bool) []config.Service {
	for i := range l.Channel.Tracks {
		if t := &l.Channel.Tracks[i]; t.Captions != "" && (corrected && t.From <= n || !corrected && l.Lists(i)) {
			return t.Captions.Services()
		}
	}
	return nil
}

// textRenditions writes one pathway's subtitles, and with the first the captions, which have no URL.
// None is a default: a viewer turns them on.
func (m *master) textRenditions(p pathway) {
	var offered []content
	for _, i := range m.subtitles {
		track := &m.Channel.Tracks[i]
		c := content{shortLanguage(track.Language), track.Role}
		m.raw(`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text-`).number(int64(p.place)).raw(`",NAME="`).name(track.Name)
		if m.raw(`",LANGUAGE="`).name(c.language).raw(`"`); !slices.Contains(offered, c) {
			m.raw(",AUTOSELECT=YES") // HLS wants no two of these alike
		}
		switch offered = append(offered, c); track.Role {
		case config.Caption:
			m.raw(`,CHARACTERISTICS="public.accessibility.transcribes-spoken-dialog,public.accessibility.describes-music-and-sound"`)
		case config.Forced:
			m.raw(",FORCED=YES")
		default:
		}
		if p.name != "" { // Shaka learns no pathway from the variants that use subtitles, as it does for sound
			m.raw(`,PATHWAY-ID="`).name(p.name).raw(`"`)
		}
		m.stableRendition(p, i).raw(`,URI="`).playlistURL(m.Listing, i, p.base).raw("\"\n")
	}
	if p.place > 0 {
		return
	}
	for _, service := range m.captions() {
		m.raw(`#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="captions",NAME="`).name(service.ID)
		m.raw(`",LANGUAGE="`).name(shortLanguage(service.Language)).raw(`",INSTREAM-ID="`).name(service.ID).raw("\"\n")
	}
}

// textGroup ends a variant's attributes with its region's subtitles.
func (m *master) textGroup(place int) *text {
	if len(m.subtitles) > 0 {
		m.raw(`,SUBTITLES="text-`).number(int64(place)).raw(`"`)
	}
	return m.text
}

// withText adds to a variant what its subtitles need. A WebVTT file has no codec to name. Players take
// a codec to hold for the whole group, so beside WebVTT they are left to find IMSC themselves.
func (m *master) withText(peak int64, codecs []string) (int64, []string) {
	most, allIMSC := int64(0), len(m.subtitles) > 0
	for _, i := range m.subtitles {
		most, allIMSC = max(most, m.peak(i)), allIMSC && m.Channel.Tracks[i].Codec == config.IMSC
	}
	if allIMSC {
		codecs = append(codecs, cmaf.IMSC)
	}
	return peak + most, codecs
}

// accessibility declares the captions in a set of pictures, as SCTE 214-1 has it.
func (w periodWriter) accessibility() {
	var cea608, cea708 []string
	for _, service := range w.captionsIn(w.start, w.record(w.row).Corrected()) {
		if number, is708 := strings.CutPrefix(service.ID, "SERVICE"); is708 {
			cea708 = append(cea708, number+"=lang:"+threeLetters(service.Language))
		} else {
			cea608 = append(cea608, service.ID+"="+threeLetters(service.Language))
		}
	}
	if cea608 != nil {
		w.descriptor("Accessibility", "urn:scte:dash:cc:cea-608:2015", strings.Join(cea608, ";"))
	}
	if cea708 != nil {
		w.descriptor("Accessibility", "urn:scte:dash:cc:cea-708:2015", strings.Join(cea708, ";"))
	}
}

// textSets writes one AdaptationSet for each text track that the Period has.
func (w periodWriter) textSets() {
	const firstID = 1000 // above those of pictures and sound
	for _, i := range w.tracksOf(config.Text) {
		if w.row.Tracks[i].IsAbsent() {
			continue
		}
		track, role := &w.Channel.Tracks[i], "subtitle"
		if track.Role != config.Main {
			role = string(track.Role)
		}
		w.raw(`<AdaptationSet id="`).number(int64(firstID + i)).raw(`" contentType="text" mimeType="application/mp4" lang="`)
		w.name(shortLanguage(track.Language)).raw("\" segmentAlignment=\"true\" startWithSAP=\"1\">\n")
		w.descriptor("Role", roleScheme, role)
		w.raw(`<Representation id="`).name(track.Name).raw(`" bandwidth="`).number(w.bandwidth(i))
		w.raw(`" codecs="`).raw(Subtitles(track).Codec()).raw("\">\n")
		w.segmentTemplate(&track.Grid, w.segmentFolder(hiddenFolder(w.row.Tracks[i])), outcome.FirstInitFile)
		w.standIns(i, 0, func(row outcome.Row) bool { return w.lacksSubtitles(i, row) })
		w.segmentTimeline(i, 0)
		w.raw("</SegmentTemplate>\n</Representation>\n</AdaptationSet>\n")
	}
}
