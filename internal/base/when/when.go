// Package when reads the times that people give for a rewind or a clip.
package when

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Each reads on from the text that was refused.
var (
	errUnknown = errors.New("is neither an RFC 3339 time such as 2027-01-04T22:00:00Z, nor POSIX seconds")
	errNoZone  = errors.New("has no time zone, so it could be any of many instants: add Z, or an offset such as +01:00")
)

var (
	posixSeconds = regexp.MustCompile(`^(\d{1,11})(?:\.(\d{1,9}))?$`)

	// isoTime splits a date, a time of day and a zone. A space before the zone is a "+" that was decoded on the way.
	isoTime = regexp.MustCompile(`^(\d{4})-?(\d\d)-?(\d\d)[T +](\d\d):?(\d\d)(?::?(\d\d)([.,]\d+)?)?(?:(Z)|([-+ ])(\d\d)(?::?(\d\d))?)?$`)
)

// Parse reads an instant as guides, scripts and proxies spell it: RFC 3339 in either case, ISO 8601's
// shorter forms, or POSIX seconds.
func Parse(text string) (time.Time, error) {
	text = strings.ToUpper(text)
	if m := posixSeconds.FindStringSubmatch(text); m != nil {
		seconds, _ := strconv.ParseInt(m[1], 10, 64)
		nanoseconds, _ := strconv.ParseInt((m[2] + "000000000")[:9], 10, 64)
		return time.Unix(seconds, nanoseconds).UTC(), nil
	}
	m := isoTime.FindStringSubmatch(text)
	if m == nil {
		return time.Time{}, errUnknown
	}
	zone := m[8]
	if m[9] != "" {
		zone = strings.ReplaceAll(m[9], " ", "+") + m[10] + ":" + cmp.Or(m[11], "00")
	}
	if zone == "" {
		return time.Time{}, errNoZone
	}
	t, err := time.Parse(time.RFC3339Nano, fmt.Sprintf("%s-%s-%sT%s:%s:%s%s%s", m[1], m[2], m[3], m[4], m[5], cmp.Or(m[6], "00"), m[7], zone))
	if err != nil {
		return time.Time{}, errUnknown
	}
	return t.UTC(), nil
}
