package config

import (
	"regexp"
	"strings"
)

const maxEventStreams = 16

// Events lists the streams of emsg boxes in a track's segments, as in "urn:example:score urn:example:stats=v2". Each is a
// scheme, and after "=" any value. DASH players raise only those that the MPD declares, and a Period's sets may not change
// once it is listed, so they have to be known beforehand.
type Events string

// EventStream is one of Events.
type EventStream struct{ Scheme, Value string }

// usualEvents are declared for outside encoders' tracks when the ladder names none: timed ID3 as the Alliance for Open Media
// and as Apple name it, and SCTE-35.
const usualEvents Events = "https://aomedia.org/emsg/ID3 https://developer.apple.com/streaming/emsg-id3 urn:scte:scte35:2013:bin"

const noEvents Events = "none"

var eventPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*:[!-~]{1,255}$`)

// EventStreams returns the streams that a track's segments may carry.
func (ch *Channel) EventStreams(track int) (streams []EventStream) {
	events := ch.Tracks[track].Events
	if events == "" && ch.External && ch.Feed == nil {
		events = usualEvents
	}
	if events == noEvents {
		return nil
	}
	for word := range strings.FieldsSeq(string(events)) {
		scheme, value, _ := strings.Cut(word, "=")
		streams = append(streams, EventStream{scheme, value})
	}
	return streams
}

func readEvents(v value) Events {
	const expected = "none, or up to 16 schemes of emsg boxes with any values, such as `urn:example:score urn:example:stats=v2`"
	return scalar(v, "", expected, func(s string) (Events, bool) {
		words := strings.Fields(s)
		valid := 0 < len(words) && len(words) <= maxEventStreams
		for _, word := range words {
			valid = valid && eventPattern.MatchString(word)
		}
		return Events(strings.Join(words, " ")), valid || Events(s) == noEvents
	})
}
