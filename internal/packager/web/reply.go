package web

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const methods = "GET, HEAD, OPTIONS"

// Field is one header line.
type Field struct{ Name, Value string }

// Reply is a Response cut to a request's Conditions.
type Reply struct {
	Status int
	Fields []Field // all but Content-Length, Date and Connection
	Length int     // Content-Length, or -1 if the status has none
	Body   []byte  // what to send; empty for HEAD
	Offset int     // of Body in the Response's
}

// Prepare fills in the reply, reusing its Fields. It follows RFC 9110, sections 13.2.2 and 14.
func (y *Reply) Prepare(c *Conditions, r *Response) {
	*y = Reply{Status: r.Status, Fields: y.Fields[:0], Body: r.Body}
	y.add("Access-Control-Allow-Origin", "*")
	y.add("Access-Control-Expose-Headers", "*")
	switch r.Status {
	case http.StatusOK:
		y.represent(c, r)
	case http.StatusNoContent:
		y.add("Allow", methods)
		y.add("Access-Control-Allow-Methods", methods)
		y.add("Access-Control-Allow-Headers", "*")
		y.add("Access-Control-Max-Age", "86400")
	case http.StatusMethodNotAllowed:
		y.add("Allow", methods)
	case http.StatusServiceUnavailable:
		y.add("Retry-After", "1")
	}
	if r.Negotiated {
		y.add("Vary", "Accept-Encoding")
	}
	switch y.Status {
	case http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		y.add("Cache-Control", Unstorable)
		y.Body = nil
	case http.StatusNotModified, http.StatusNoContent:
		y.add("Cache-Control", r.CacheControl)
		y.Body, y.Length = nil, -1
	default:
		y.add("Cache-Control", r.CacheControl)
		y.add("Content-Type", r.Type)
		if y.Status >= http.StatusBadRequest {
			y.add("X-Content-Type-Options", "nosniff") // messages quote the viewer's text
		}
		if r.Gzipped {
			y.add("Content-Encoding", "gzip")
		}
		y.Length = len(y.Body)
	}
	if c.Method == Head {
		y.Body = nil
	}
}

func (y *Reply) add(name, value string) {
	if value != "" {
		y.Fields = append(y.Fields, Field{name, value})
	}
}

// represent applies the preconditions and the range to a 200.
func (y *Reply) represent(c *Conditions, r *Response) {
	y.add("ETag", r.ETag)
	y.add("Accept-Ranges", "bytes")
	switch {
	case c.IfMatch != "" && !listsTag(c.IfMatch, r.ETag, false):
		y.Status = http.StatusPreconditionFailed
	case c.IfNoneMatch != "" && listsTag(c.IfNoneMatch, r.ETag, true):
		y.Status = http.StatusNotModified
	case c.Range != "" && c.Method == Get && (c.IfRange == "" || c.IfRange == r.ETag):
		size := len(r.Body)
		switch from, to, ok := parseRange(c.Range, size); {
		case !ok: // a server may ignore a Range, and must if it does not understand it
		case from >= to:
			y.Status = http.StatusRequestedRangeNotSatisfiable
			y.add("Content-Range", fmt.Sprintf("bytes */%d", size))
		default:
			y.Status, y.Body, y.Offset = http.StatusPartialContent, r.Body[from:to], from
			y.add("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, to-1, size))
		}
	}
}

// listsTag reports whether an If-Match or If-None-Match list names etag.
func listsTag(list, etag string, weak bool) bool {
	for tag := range strings.SplitSeq(list, ",") {
		if tag = strings.Trim(tag, " \t"); weak {
			tag = strings.TrimPrefix(tag, "W/")
		}
		if tag == "*" || tag == etag && etag != "" {
			return true
		}
	}
	return false
}

// parseRange returns the part [from, to) of size bytes that a single range asks for. It is empty if
// the range lies outside them.
func parseRange(header string, size int) (from, to int, ok bool) {
	unit, spec, _ := strings.Cut(header, "=")
	first, last, dashed := strings.Cut(spec, "-")
	if !dashed || !strings.EqualFold(unit, "bytes") {
		return 0, 0, false
	}
	from, hasFrom := Number(first)
	to, hasTo := Number(last)
	switch {
	case first == "" && hasTo:
		return max(size-to, 0), size, true
	case hasFrom && last == "":
		return from, size, true
	case hasFrom && hasTo && from <= to:
		return from, min(to, size-1) + 1, true
	}
	return 0, 0, false
}

// Number reads decimal digits and nothing else. A number too large for an int saturates.
func Number[T string | []byte](digits T) (n int, ok bool) {
	for i := range len(digits) {
		d := int(digits[i]) - '0'
		if d < 0 || d > 9 {
			return 0, false
		}
		if n > (math.MaxInt-9)/10 {
			n = math.MaxInt
		} else {
			n = n*10 + d
		}
	}
	return n, len(digits) > 0
}

// AppendHead appends the reply's HTTP/1.1 head. connection may be empty.
func (y *Reply) AppendHead(b []byte, date []byte, connection string) []byte {
	if y.Status == http.StatusOK {
		b = append(b, "HTTP/1.1 200 OK"...)
	} else {
		b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(y.Status), 10)
		b = append(append(b, ' '), http.StatusText(y.Status)...)
	}
	b = append(append(b, "\r\nDate: "...), date...)
	for _, f := range y.Fields {
		b = append(append(append(append(b, '\r', '\n'), f.Name...), ':', ' '), f.Value...)
	}
	if y.Length >= 0 {
		b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(y.Length), 10)
	}
	if connection != "" {
		b = append(append(b, "\r\nConnection: "...), connection...)
	}
	return append(b, "\r\n\r\n"...)
}

// AppendDate appends the present time as the Date header has it.
func AppendDate(b []byte) []byte { return time.Now().UTC().AppendFormat(b, http.TimeFormat) }
