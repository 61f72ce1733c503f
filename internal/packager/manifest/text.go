package manifest

import (
	"strconv"
	"strings"
	"time"

	"lockstep/internal/plan/config"
)

// text is a manifest under construction. Numbers are written from integers, never from floats.
type text struct {
	b       []byte
	carried string // the query that ends each URL of a playlist; see carried.go
}

func newText(capacity int64) *text { return &text{b: make([]byte, 0, capacity)} }

// raw writes markup.
func (t *text) raw(s string) *text {
	t.b = append(t.b, s...)
	return t
}

func (t *text) number(n int64) *text {
	t.b = strconv.AppendInt(t.b, n, 10)
	return t
}

// decimal writes num/den, rounded to the nearest 1/scale. scale is a power of ten.
func (t *text) decimal(num, den, scale int64) *text {
	scaled := (num*scale + den/2) / den
	return t.number(scaled/scale).fraction(scaled%scale, scale)
}

// fraction writes a point and n/scale with its leading zeros.
func (t *text) fraction(n, scale int64) *text {
	point := len(t.b)
	t.number(scale + n).b[point] = '.'
	return t
}

// period writes an XML duration, exactly.
func (t *text) period(d time.Duration) *text {
	t.raw("PT").number(int64(d / time.Second))
	if rest := int64(d % time.Second); rest != 0 {
		t.fraction(rest, int64(time.Second))
		for t.b[len(t.b)-1] == '0' {
			t.b = t.b[:len(t.b)-1]
		}
	}
	return t.raw("S")
}

// date writes a UTC time, rounded down to a millisecond.
func (t *text) date(at time.Time) *text {
	t.b = at.UTC().AppendFormat(t.b, time.RFC3339)
	t.b = t.b[:len(t.b)-len("Z")]
	return t.fraction(int64(at.Nanosecond()/1e6), 1000).raw("Z")
}

// name writes a user's text so that it is safe in a URL's path, a quoted HLS attribute, an XML
// attribute and a DASH template alike.
func (t *text) name(s string) *text { return t.escaped(s, "") }

// escaped percent-encodes all but the unreserved characters of a URL and those in keep.
func (t *text) escaped(s, keep string) *text {
	const hex = "0123456789ABCDEF"
	for _, c := range []byte(s) {
		switch {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9',
			c == '-', c == '_', c == '.', c == '~', strings.IndexByte(keep, c) >= 0:
			t.b = append(t.b, c)
		default:
			t.b = append(t.b, '%', hex[c>>4], hex[c&15])
		}
	}
	return t
}

// region writes a region's base URL, with no final slash.
func (t *text) region(base string) *text { return t.escaped(strings.TrimRight(base, "/"), ":/[]%") }

// folder writes the URL of a channel's folder in a region. For the base "" it writes nothing, which
// leaves the URL relative to the manifest.
func (t *text) folder(base string, l *Listing) *text {
	if base == "" {
		return t
	}
	return t.region(base).raw(config.OutputPath(l.Output)).name(l.Channel.Name).raw("/")
}

// query writes a URL-encoded query, if there is one, with the format's own spelling of "&".
func (t *text) query(q, ampersand string) *text {
	if q == "" {
		return t
	}
	separator := "?"
	for pair := range strings.SplitSeq(q, "&") {
		t.raw(separator).escaped(pair, "=%+:")
		separator = ampersand
	}
	return t
}
