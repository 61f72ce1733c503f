package manifest

import (
	"slices"

	"lockstep/internal/config"
)

// Master renders the HLS multivariant playlist. The ladder appears once with relative URLs, which
// keep a viewer in the region that it asked, and then once for each backup region.
func Master(l Listing) []byte {
	video, audio := tracksOf(l.Channel, config.Video), tracksOf(l.Channel, config.Audio)
	if len(video) == 0 {
		video, audio = audio, nil
	}
	var audioCodecs []string
	var audioBitrate int64
	for _, i := range audio {
		if codec := l.describe(i).Codec; !slices.Contains(audioCodecs, codec) {
			audioCodecs = append(audioCodecs, codec)
		}
		audioBitrate = max(audioBitrate, l.Channel.Tracks[i].Bitrate)
	}

	t := newText(256 * int64(len(l.Channel.Tracks)*(1+len(l.Backups))))
	t.raw("#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n")
	for group, base := range append([]string{""}, l.Backups...) {
		for _, i := range audio {
			t.rendition(&l, i, group, base, i == audio[0])
		}
		for _, i := range video {
			track := &l.Channel.Tracks[i]
			t.variant(track, track.Bitrate+audioBitrate, append([]string{l.describe(i).Codec}, audioCodecs...))
			if track.Kind == config.Video && !l.Channel.External {
				// Unless told, Shaka looks for captions in a segment, and gives up if that one is a gap.
				// Other encoders' pictures may carry some.
				t.raw(",CLOSED-CAPTIONS=NONE")
			}
			if len(audio) > 0 {
				t.raw(`,AUDIO="audio-`).number(int64(group)).raw(`"`)
			}
			t.raw("\n").playlistURL(&l, i, base).raw("\n")
		}
	}
	t.startBack(&l) // last, because ffmpeg takes the tag for a variant, and numbers the others after it
	return t.b
}

func (t *text) rendition(l *Listing, track, group int, base string, isDefault bool) {
	t.raw(`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-`).number(int64(group))
	t.raw(`",NAME="`).name(l.Channel.Tracks[track].Name).raw(`"`)
	if isDefault {
		t.raw(",DEFAULT=YES,AUTOSELECT=YES")
	}
	if channels := int64(l.describe(track).Channels); channels > 0 {
		t.raw(`,CHANNELS="`).number(channels).raw(`"`)
	}
	t.raw(`,URI="`).playlistURL(l, track, base).raw("\"\n")
}

func (t *text) variant(track *config.Track, bitrate int64, codecs []string) {
	t.raw("#EXT-X-STREAM-INF:BANDWIDTH=").number(peakBitrate(bitrate)).raw(",AVERAGE-BANDWIDTH=").number(bitrate)
	if !slices.Contains(codecs, "") {
		separator := `,CODECS="`
		for _, codec := range codecs {
			t.raw(separator).name(codec)
			separator = ","
		}
		t.raw(`"`)
	}
	if track.Kind == config.Video {
		t.raw(",RESOLUTION=").number(int64(track.Width)).raw("x").number(int64(track.Height))
		t.raw(",FRAME-RATE=").decimal(track.Grid.Rate.Num, track.Grid.Rate.Den, 1000)
	}
}

func (t *text) playlistURL(l *Listing, track int, base string) *text {
	return t.folder(base, l.Channel.Name).name(l.Channel.Tracks[track].Name).raw("/media.m3u8").query(l.Query, "&")
}
