package origin

import (
	"net/http"

	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
)

var unreadableText = web.Text(http.StatusInternalServerError, "this slot's subtitles cannot be read")

// textResponse serves a slot of subtitles, and a gap as a segment in which nothing is said.
func textResponse(ref segments.Ref, found *segments.Segment, asTextFile bool) web.Response {
	track := &ref.Channel.Tracks[ref.Track]
	subtitles, segment := manifest.Subtitles(track), found.Bytes
	if found.IsGap() {
		segment = subtitles.Segment(ref.Slot, nil)
	}
	if !asTextFile {
		return mediaResponse(track, newBody(segment))
	}
	file, err := subtitles.File(ref.Slot, segment)
	if err != nil {
		return unreadableText
	}
	response := mediaResponse(track, newBody(file))
	response.Type = "text/vtt; charset=utf-8"
	return response
}
