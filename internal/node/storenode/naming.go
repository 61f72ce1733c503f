package storenode

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// A path need only have a track's name as a word, so audio-es names the track audio while the ladder has no better.
// An encoder that sends both would have the two mixed. So a track is fed under one name at a time.

// nameLasts is for how many segments after its last upload a name keeps its track.
const nameLasts = 3

var (
	wordOfPath = regexp.MustCompile(`[\pL\d]+`)
	// templateWord matches what tells one track's files apart, and not one track from another.
	templateWord = regexp.MustCompile(`(?i)^(streams?|init\w*|header|media|(seg|chunk|frag|part)\w*|[a-f]{4,}|cmf.|dash|ism.)$`)
)

// qualifier returns the words that stand beside the track's name, in the part of the path that has it.
func (a address) qualifier() string {
	name := a.Tracks[a.track].Name
	for part := range strings.SplitSeq(a.rest, "/") {
		if at := indexOfWord(part, name); at >= 0 {
			words := wordOfPath.FindAllString(part[:at]+" "+part[at+len(name):], -1)
			return strings.Join(slices.DeleteFunc(words, func(word string) bool {
				return templateWord.MatchString(word) || strings.ContainsAny(word, "0123456789") // such as a time
			}), "-")
		}
	}
	return ""
}

// naming is the name under which a track is being fed.
type naming struct {
	mu        sync.Mutex
	qualifier string
	uploads   int           // in progress
	until     time.Duration // when it lapses, once there are none
}

// begin admits an upload, unless the track is being fed under another name. Its own name displaces any other.
func (n *naming) begin(to address, now time.Duration) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	qualifier := to.qualifier()
	if qualifier != "" && qualifier != n.qualifier && (n.uploads > 0 || now < n.until) {
		return refuse(http.StatusNotFound, "channel %s has no track that %.80q names; track %s is being fed under another name", to.Name, to.rest, to.Tracks[to.track].Name)
	}
	n.qualifier, n.uploads = qualifier, n.uploads+1
	return nil
}

// end follows each upload that was admitted. An init segment's name often differs from its media's, so only media keeps one.
func (n *naming) end(to address, hadMedia bool, now time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.uploads--; hadMedia {
		n.until = now + nameLasts*to.SegmentDuration()
	}
}
