package parse

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/verify/judge"
)

// PartFolder is where, inside a track's folder, its parts are.
const PartFolder = "part/"

// Parts returns the parts that a live media playlist lists, numbered as so many to each segment.
func Parts(text []byte, perSegment int64) (parts []judge.Entry, err error) {
	var (
		segment  judge.Entry // the one that the next part is in
		position int64
		target   time.Duration
		goesOn   bool // it hints at the next part, or says that there is none
	)
	for line := range bytes.Lines(withoutCarried(text)) {
		line = bytes.TrimSpace(line)
		switch tag, value, _ := strings.Cut(string(line), ":"); tag {
		case "":
		case "#EXT-X-PART-INF":
			target, err = time.ParseDuration(attribute(value, "PART-TARGET") + "s")
		case "#EXT-X-PART":
			var part judge.Entry
			part, err = readPart(value, segment, position, target)
			part.Slot = segment.Slot*perSegment + position
			parts, position = append(parts, part), position+1
		case "#EXT-X-PRELOAD-HINT", "#EXT-X-ENDLIST":
			goesOn = true
		case "#EXT-X-RENDITION-REPORT":
			last := segment.Slot*perSegment + position - 1
			if attribute(value, "LAST-MSN") != fmt.Sprint(last/perSegment) || attribute(value, "LAST-PART") != fmt.Sprint(last%perSegment) {
				err = errors.New("another rendition is said to be at another part")
			}
		default:
			switch isURL := line[0] != '#'; {
			case !isURL && position > 0 && (tag == "#EXT-X-MAP" || tag == "#EXT-X-KEY" || tag == "#EXT-X-PROGRAM-DATE-TIME"):
				err = errors.New("it comes after its segment's first part")
			case !isURL:
				err = applyTag(&segment, line)
			case position != perSegment && len(parts) > 0:
				err = fmt.Errorf("a segment of %d parts", position)
			default:
				segment, position = judge.Entry{Slot: segment.Slot + 1, Group: segment.Group, Init: segment.Init, Key: segment.Key}, 0
			}
		}
		if err != nil {
			return nil, fmt.Errorf("line %.80q: %w", line, err)
		}
	}
	if len(parts) == 0 || position >= perSegment || !goesOn {
		return nil, errors.New("a playlist with no part, no hint, or all the parts of a segment that it does not list")
	}
	return parts, nil
}

func readPart(attributes string, segment judge.Entry, position int64, target time.Duration) (part judge.Entry, err error) {
	part.Group, part.Gap = segment.Group, attribute(attributes, "GAP") == "YES"
	name, inFolder := strings.CutPrefix(attribute(attributes, "URI"), PartFolder)
	name, slate := strings.CutPrefix(name, "slate/")
	part.Gap = part.Gap || slate
	if position == 0 {
		part.Date = segment.Date
	}
	if !part.Gap {
		part.Init, part.Key = segment.Init, segment.Key
	}
	part.Name, err = strconv.ParseInt(strings.TrimSuffix(name, ".m4s"), 10, 64)
	if err != nil || !inFolder {
		return part, errors.New("not the URL of a part")
	}
	if part.Length, err = time.ParseDuration(attribute(attributes, "DURATION") + "s"); err != nil || part.Length > target {
		return part, fmt.Errorf("no length within the part target of %v", target)
	}
	if !part.Gap && attribute(attributes, "INDEPENDENT") != "YES" {
		return part, errors.New("not said to start with a keyframe")
	}
	return part, nil
}

// attribute reads from a list whose values hold no comma.
func attribute(list, name string) string {
	for pair := range strings.SplitSeq(list, ",") {
		if value, ok := strings.CutPrefix(pair, name+"="); ok {
			return strings.Trim(value, `"`)
		}
	}
	return ""
}

// Essence returns a hash of a part's samples, less any delimiter and parameter sets in front of the first.
// An origin adds parameter sets to a part that follows one from another kind of encoder, and no site's copy has them.
func Essence(part []byte) uint64 {
	leading := func(header byte) bool {
		return slices.Contains([]byte{7, 8, 9}, header&31) || slices.Contains([]byte{32, 33, 34, 35, 39}, header>>1)
	}
	hash, first := xxh3.New(), true
	for kind, body := range boxes(part) {
		if kind != "mdat" {
			continue
		}
		for first && len(body) > 4 && leading(body[4]) && int64(binary.BigEndian.Uint32(body)) < int64(len(body)-4) {
			body = body[4+binary.BigEndian.Uint32(body):]
		}
		first = false
		_, _ = hash.Write(body) // hashing cannot fail
	}
	return hash.Sum64()
}
