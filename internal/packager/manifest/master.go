package manifest

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// master is a multivariant playlist in the making.
type master struct {
	*text
	*formats
	video     []int
	subtitles []int
	groups    [][]int // the audio tracks, by coding
}

// Master renders the HLS multivariant playlist. The ladder appears once with relative URLs, which
// keep a viewer in the region that it asked, and then once for each backup region; or once for each CDN. It returns nil if the output has no variant to offer.
func Master(l Listing) []byte {
	l.blackOut()
	m := master{text: newText(384 * int64(len(l.Channel.Tracks)*(1+len(l.Backups)))), formats: l.formats()}
	m.chooseTracks()
	if len(m.video)+len(m.groups) == 0 && l.corrected() {
		return nil
	}
	version := int64(6)
	if slices.ContainsFunc(m.captions(), config.Service.IsCEA708) {
		version = 7 // RFC 8216, section 7
	}
	m.playlistHeader(&l, version)
	m.raw("#EXT-X-INDEPENDENT-SEGMENTS\n")
	m.steering()
	m.sessionKeys()
	pathways := l.pathways()
	for _, p := range pathways {
		m.ladder(p)
	}
	for _, p := range pathways {
		m.iFrameStreams(p)
	}
	m.imageStream()
	m.startBack(&l) // last, because ffmpeg takes the tag for a variant, and numbers the others after it
	return m.b
}

// chooseTracks offers a live viewer the tracks that the channel has now. In the other forms a track's
// playlist has gaps before its start and after its end, and a player that meets them may never play. So
// such video, and such a group of audio, is left out while there is another.
func (m *master) chooseTracks() {
	rows := m.Rows
	if m.Form == Live {
		rows = rows[len(rows)-1:]
	}
	partial := func(track int) bool {
		return slices.ContainsFunc(rows, func(row outcome.Row) bool { return row.Tracks[track].IsAbsent() })
	}
	audio := m.tracksOf(config.Audio)
	if m.Form == Live {
		audio = slices.DeleteFunc(audio, partial)
	}
	m.subtitles = slices.DeleteFunc(m.tracksOf(config.Text), partial)
	m.video = m.tracksOf(config.Video)
	if whole := slices.DeleteFunc(slices.Clone(m.video), partial); len(whole) > 0 {
		m.video = whole
	}
	m.groups = groupBy(audio, func(track int) coding { return codingOf(m.usual(track)) })
	if whole := slices.DeleteFunc(slices.Clone(m.groups), func(group []int) bool { return partial(group[0]) }); len(whole) > 0 {
		if m.Output == AsRecorded { // only clips read that, and they fill the gaps with silence
			whole = append(whole, slices.DeleteFunc(m.groups, func(group []int) bool { return !partial(group[0]) })...)
		}
		m.groups = whole
	}
}

func (m *master) content(track int) content {
	return contentOf(&m.Channel.Tracks[track], m.usual(track))
}

// ladder writes every rendition and variant of one pathway.
func (m *master) ladder(p pathway) {
	m.textRenditions(p)
	audio := slices.Concat(m.groups...)
	if len(m.groups) == 0 || len(m.video) == 0 && len(groupBy(audio, m.content)) == 1 {
		for _, track := range slices.Concat(m.video, audio) {
			m.variant(track, nil)
			m.stableVariant(p, track, "", 0)
			m.textGroup(p.place).raw("\n").playlistURL(m.Listing, track, p.base).raw("\n")
		}
		return
	}
	var groups []audioGroup
	for _, tracks := range m.groups {
		groups = append(groups, m.audioGroups(tracks)...)
	}
	for g, group := range groups {
		m.renditions(p, g, group.tracks)
	}
	for g, group := range groups {
		variants := group.video
		if len(variants) == 0 {
			variants = []int{m.defaultOf(group.tracks)}
		}
		for _, track := range variants {
			m.variant(track, group.tracks)
			m.stableVariant(p, track, "", g)
			m.textGroup(p.place).raw(",AUDIO=").groupID(p.place, g).raw("\n").playlistURL(m.Listing, track, p.base).raw("\n")
		}
	}
}

func (t *text) groupID(place, group int) *text {
	if t.raw(`"audio-`).number(int64(place)); group > 0 {
		t.raw("-").number(int64(group))
	}
	return t.raw(`"`)
}

// defaultOf returns a group's first track of the main sound, or else its first.
func (m *master) defaultOf(group []int) int {
	return group[max(0, slices.IndexFunc(group, func(track int) bool { return m.Channel.Tracks[track].Role == config.Main }))]
}

// renditions writes one audio group. Players match renditions across groups by name, so the same
// sound has one name in all of them.
func (m *master) renditions(p pathway, g int, group []int) {
	for _, track := range group {
		c := m.content(track)
		alike := func(other int) bool { return m.content(other) == c }
		same := func(other int) bool { return m.sound(other) == m.sound(track) }
		name, first := track, group[slices.IndexFunc(group, alike)] == track
		if all := slices.Concat(m.groups...); group[slices.IndexFunc(group, same)] == track {
			name = all[slices.IndexFunc(all, same)]
		}
		m.raw("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=").groupID(p.place, g).raw(`,NAME="`).name(m.Channel.Tracks[name].Name).raw(`"`)
		if c.language != "" {
			m.raw(`,LANGUAGE="`).name(c.language).raw(`"`)
		}
		switch {
		case track == m.defaultOf(group):
			m.raw(",DEFAULT=YES,AUTOSELECT=YES")
		case first && c.role != config.Commentary && c.role != config.Alternate:
			m.raw(",AUTOSELECT=YES")
		}
		if c.role == config.AudioDescription {
			m.raw(`,CHARACTERISTICS="public.accessibility.describes-video"`)
		}
		m.channels(m.usual(track))
		m.stableRendition(p, track).raw(`,URI="`).playlistURL(m.Listing, track, p.base).raw("\"\n")
	}
}

// variant writes the attributes of a track that plays with any member of an audio group.
func (m *master) variant(track int, group []int) {
	t := &m.Channel.Tracks[track]
	average := func(track int) int64 { return m.Channel.HighestBitrate(track, m.from(), m.to()) }
	var peak, mean int64
	codecs := m.codecs(nil, track)
	for _, member := range group {
		peak, mean, codecs = max(peak, m.peak(member)), max(mean, average(member)), m.codecs(codecs, member)
	}
	if !slices.Contains(group, track) {
		peak, mean = peak+m.peak(track), mean+average(track)
	}
	peak, codecs = m.withText(peak, codecs)
	m.raw("#EXT-X-STREAM-INF:BANDWIDTH=").number(peak).raw(",AVERAGE-BANDWIDTH=").number(mean)
	if m.codecList(codecs); t.Kind != config.Video {
		return
	}
	m.resolution(track).raw(",FRAME-RATE=").decimal(t.Grid.Rate.Num, t.Grid.Rate.Den, 1000)
	m.videoRange(track)
	if m.captions() != nil {
		m.raw(`,CLOSED-CAPTIONS="captions"`)
	} else if !m.Channel.External {
		// Unless told, Shaka looks for captions in a segment, and gives up if that one is a gap.
		// Other encoders' pictures may carry some.
		m.raw(",CLOSED-CAPTIONS=NONE")
	}
}

// codecList writes nothing if any codec is unknown.
func (m *master) codecList(codecs []string) *master {
	if !slices.Contains(codecs, "") {
		separator := `,CODECS="`
		for _, codec := range codecs {
			m.raw(separator).name(codec)
			separator = ","
		}
		m.raw(`"`)
	}
	return m
}

func (m *master) resolution(track int) *master {
	t := &m.Channel.Tracks[track]
	m.raw(",RESOLUTION=").number(int64(t.Width)).raw("x").number(int64(t.Height))
	return m
}

func (m *master) videoRange(track int) {
	switch codingOf(m.usual(track)).hdr { // SDR goes without saying
	case transferPQ:
		m.raw(",VIDEO-RANGE=PQ")
	case transferHLG:
		m.raw(",VIDEO-RANGE=HLG")
	}
	m.supplementalCodecs(m.usual(track).Vision)
}

func (t *text) playlistURL(l *Listing, track int, base string) *text {
	return t.folder(base, l).name(l.Channel.Tracks[track].Name).raw("/media.m3u8").carryAfter(l.playlistQuery())
}
