package storenode

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"lockstep/internal/plan/config"
)

// ingestPrefix and a channel's name are its publishing point.
const ingestPrefix = "/ingest/"

// address is what an upload's path names, as far as that is configured.
type address struct {
	channel        // its Channel is nil if none is named
	track   int    // -1 if none is named
	rest    string // of the path, after the publishing point
}

// isForOwnEncoder reports whether Lockstep's encoder makes the track. A feed's subtitles and cues come from outside.
func (a address) isForOwnEncoder() bool {
	return a.Channel != nil && a.IsCutByCluster() && a.track >= 0 && (a.Feed == nil || a.Tracks[a.track].Kind != config.Text && !a.isEventTrack())
}

// names returns the channel's and the track's, or "" for each that is not known.
func (a address) names() (channel, track string) {
	if a.Channel != nil {
		channel = a.Name
	}
	if a.track >= 0 {
		track = a.Tracks[a.track].Name
	}
	return channel, track
}

// numberedStream is how ffmpeg's DASH muxer names files unless it is told otherwise.
var numberedStream = regexp.MustCompile(`^(?:init|chunk)-stream(\d+)[-.]`)

// errNotInForce is no fault of anyone's: an encoder may have the file that adds a store, a channel or a track before that is in force here.
var errNotInForce = refuse(http.StatusServiceUnavailable, "the cluster file that has this address may not be in force here yet")

// unknownAddress refuses an upload to a channel or track that the file in use lacks.
func (l *lineup) unknownAddress(format string, args ...any) error {
	if _, listed := l.stores[l.self.Name]; !listed || l.unknownName() != http.StatusNotFound {
		return fmt.Errorf("%s; %w", fmt.Sprintf(format, args...), errNotInForce)
	}
	return refuse(http.StatusNotFound, format, args...)
}

// addressOf reads an upload's path. After the publishing point, DASH-IF ingest allows TRACK/NAME,
// Streams(TRACK.EXT), and any name that a template makes from the track's, such as TRACK-123.m4s.
// So the track is the first part of the path, or else the longest track name that stands as a word in it.
func (l *lineup) addressOf(path string) (address, error) {
	name, rest, _ := strings.Cut(strings.TrimPrefix(path, ingestPrefix), "/")
	rest = strings.TrimLeft(rest, "/")
	a := address{channel: l.channels[name], track: -1, rest: rest}
	if a.Channel == nil {
		return a, l.unknownAddress("the plan has no channel %.80q", name)
	}
	first, _, _ := strings.Cut(rest, "/")
	if a.track = a.Track(first); a.track >= 0 {
		return a, nil
	}
	var names []string
	var foundAt, foundLength int
	for i, t := range a.Tracks {
		names = append(names, t.Name)
		at := indexOfWord(rest, t.Name)
		if at >= 0 && (len(t.Name) > foundLength || len(t.Name) == foundLength && at < foundAt) {
			a.track, foundAt, foundLength = i, at, len(t.Name)
		}
	}
	if numbered := numberedStream.FindStringSubmatch(rest); a.track < 0 && numbered != nil {
		if i, err := strconv.Atoi(numbered[1]); err == nil && i < len(a.Tracks) {
			a.track = i
		}
	}
	if a.track < 0 {
		return a, l.unknownAddress("channel %s has no track that %.80q names; expected one of %v", a.Name, rest, names)
	}
	return a, nil
}

// indexOfWord returns where word first stands in s with no letter or digit beside it, or -1.
func indexOfWord(s, word string) int {
	joined := func(i int) bool {
		return i >= 0 && i < len(s) && (unicode.IsLetter(rune(s[i])) || unicode.IsDigit(rune(s[i])))
	}
	for at := range len(s) {
		if strings.HasPrefix(s[at:], word) && !joined(at-1) && !joined(at+len(word)) {
			return at
		}
	}
	return -1
}
