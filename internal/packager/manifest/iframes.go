package manifest

// IFrameFolder is the folder, inside a video track's, of its I-frame playlist. It is laid out as the
// track's own is, but each segment in it holds only its first picture.
const IFrameFolder = "iframe/"

// IFrames renders a video track's I-frame playlist. That is its media playlist without parts, read from
// IFrameFolder, so the two always agree on slots, dates, gaps and init segments.
func IFrames(l Listing, track int, skip bool) []byte {
	l.Parts, l.iFrames = nil, true
	return Media(l, track, skip)
}

// iFrameStreams names the I-frame playlists of one pathway.
//
// No outcome gives a first picture's size, and that of a still scene is nearly all of its segment. So
// the bandwidth is the track's own, which is the only bound that always holds.
func (m *master) iFrameStreams(p pathway) {
	for _, track := range m.video {
		m.raw("#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=").number(m.peak(track))
		m.codecList(m.codecs(nil, track)).resolution(track).videoRange(track)
		m.stableVariant(p, track, IFrameFolder, 0).raw(`,URI="`).folder(p.base, m.Listing).name(m.Channel.Tracks[track].Name)
		m.raw("/" + IFrameFolder + "media.m3u8").carryAfter(m.playlistQuery()).raw("\"\n")
	}
}
