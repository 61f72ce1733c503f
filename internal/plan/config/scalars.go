package config

import (
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"lockstep/internal/media/timeline"
)

var (
	// A name goes unescaped into URLs, manifests, file names, object keys and metric labels.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	// Only plain decimal forms pass: libraries would read 0x10, 1e999999 or 1,5 in surprising ways.
	ratioPattern    = regexp.MustCompile(`^([0-9]+(\.[0-9]+)?|(0|[1-9][0-9]*)/[1-9][0-9]*)$`)
	quantityPattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)? ?[A-Za-z]*$`)
	bitratePattern  = regexp.MustCompile(`^[0-9]+(\.[0-9]+)?[kM]?$`)
)

// scalar parses a single value. parse reports whether the text is what expected describes.
func scalar[T any](v value, unset T, expected string, parse func(string) (T, bool)) T {
	if !v.is(yaml.ScalarNode, expected) {
		return unset
	}
	parsed, ok := parse(v.node.Value)
	if !ok {
		v.failf("expected %s, found %.80q", expected, v.node.Value)
		return unset
	}
	return parsed
}

func (v value) text() string {
	return scalar(v, "", "text", func(s string) (string, bool) { return s, s != "" && !strings.ContainsAny(s, "\x00\r\n") })
}

const nameForm = "a name of up to 63 letters, digits, - and _ that starts with a letter or digit"

func (v value) name() string {
	return scalar(v.required(), "", nameForm, func(s string) (string, bool) { return s, namePattern.MatchString(s) })
}

func (v value) flag() bool {
	return scalar(v, false, "true or false", func(s string) (bool, bool) {
		s = strings.ToLower(s)
		return s == "true", s == "true" || s == "false"
	})
}

func (v value) integer(unset, least, most int64) int64 {
	return scalar(v, unset, fmt.Sprintf("a whole number from %d to %d", least, most), func(s string) (int64, bool) {
		n, err := strconv.ParseInt(s, 10, 64)
		return n, err == nil && least <= n && n <= most
	})
}

func (v value) seed() uint64 {
	return scalar(v, 0, "a whole number that is not negative", func(s string) (uint64, bool) {
		n, err := strconv.ParseUint(s, 10, 64)
		return n, err == nil
	})
}

func (v value) probability() float64 {
	return scalar(v, 0, "a probability from 0 to 1, such as 0.01", func(s string) (float64, bool) {
		p, err := strconv.ParseFloat(s, 64)
		return p, err == nil && 0 <= p && p <= 1
	})
}

func (v value) duration(unset, least, most time.Duration) time.Duration {
	expected := fmt.Sprintf("a duration with its unit (ms, s, m or h) from %s to %s", least, most)
	return scalar(v, unset, expected, func(s string) (time.Duration, bool) {
		d, err := time.ParseDuration(s)
		return d, err == nil && least <= d && d <= most
	})
}

// ParseTime reads a time as the plan may spell it.
func ParseTime(s string) (time.Time, error) {
	s = strings.Replace(s, " ", "T", 1) // as `date --rfc-3339` writes it
	t, err := time.Parse(time.RFC3339, s)
	if err != nil {
		t, err = time.Parse("2006-01-02T15:04:05Z0700", s) // as `date +%FT%T%z` does
	}
	return t, err
}

// time keeps to years between which a time.Duration does not overflow.
func (v value) time(unset time.Time) time.Time {
	const expected = "a time with its zone, such as 2030-06-01T18:00:00Z, in the years 1950 to 2200"
	return scalar(v, unset, expected, func(s string) (time.Time, bool) {
		t, err := ParseTime(s)
		return t.UTC(), err == nil && 1950 <= t.UTC().Year() && t.UTC().Year() <= 2200
	})
}

func (v value) ratio(unset timeline.Ratio) timeline.Ratio {
	const expected = "an exact number, such as 25, 1.92 or 30000/1001, with at most 31 bits above and below the line"
	return scalar(v, unset, expected, func(s string) (timeline.Ratio, bool) {
		if len(s) > 40 || !ratioPattern.MatchString(s) {
			return unset, false
		}
		r, err := timeline.ParseRatio(s)
		return r, err == nil
	})
}

// BytesForm says what ParseBytes accepts.
const BytesForm = "a size of at least 1MiB, such as 512MiB or 2TB"

// ParseBytes reads a size as the cluster file writes it.
func ParseBytes(s string) (int64, bool) {
	n, err := humanize.ParseBytes(s)
	return int64(n), quantityPattern.MatchString(s) && err == nil && 1<<20 <= n && n <= 1<<53
}

func (v value) bytes(unset int64) int64 { return scalar(v, unset, BytesForm, ParseBytes) }

func (v value) bitrate() int64 {
	return scalar(v.required(), 0, "bits a second, up to 200M, such as 128000, 128k or 7.5M", func(s string) (int64, bool) {
		n, _, err := humanize.ParseSI(s)
		return int64(n + 0.5), bitratePattern.MatchString(s) && err == nil && 1 <= n && n <= MaxBitrate
	})
}

// path returns a path that no longer depends on where the file lies.
func (v value) path() string {
	path := v.text()
	switch {
	case path == "":
		return ""
	case strings.HasPrefix(path, "~"):
		v.failf("~ is not expanded; write the whole path")
	case !filepath.IsAbs(path):
		return filepath.Join(v.r.dir, path)
	}
	return filepath.Clean(path)
}

// address reads host:port. Only an address to listen on may leave out the host or give a wildcard.
func (v value) address(unset string, listening bool) string {
	return scalar(v, unset, "host:port, such as store1.example.net:7100", func(s string) (string, bool) {
		host, portText, err := net.SplitHostPort(s)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if err != nil || portErr != nil || port == 0 {
			return "", false
		}
		ip := net.ParseIP(host)
		if host == "" || ip.IsUnspecified() {
			return s, listening
		}
		return s, ip != nil || hostPattern.MatchString(host)
	})
}

// url returns a base URL with no slash at its end.
func (v value) url() string {
	return scalar(v, "", "an http:// or https:// URL with no user, query or fragment", func(s string) (string, bool) {
		u, err := url.Parse(s)
		ok := err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != "" && u.User == nil
		return strings.TrimRight(s, "/"), ok && !strings.ContainsAny(s, "?#\"<> ")
	})
}
