// Package clipapi is the API's call that exports a clip: the Server in each packager, and a client. Package clip makes the file.
//
// A clip is the recording: clear, and with no blackout. So the call needs the role that reading the archives needs, and is served
// only over mutual TLS, never on the viewers' port.
package clipapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/archive/clip"
	"lockstep/internal/base/when"
)

// Pattern is the call, as an http.ServeMux takes it.
const Pattern = "GET /v1/channels/{name}/clip"

// SummaryHeader has a Summary, in JSON.
const SummaryHeader = "Lockstep-Clip"

const (
	// MaxLength bounds a range. `lockstep clip` takes longer ones.
	MaxLength = 15 * time.Minute
	// maxStretches keeps a Summary within the 4 KiB that proxies allow for headers.
	maxStretches = 12
)

// Error is an answer that is not 200.
type Error struct {
	Status int    `json:"-"`
	Cause  string `json:"error"`
}

func (e *Error) Error() string { return e.Cause }

func errorf(status int, format string, args ...any) *Error {
	return &Error{status, fmt.Sprintf(format, args...)}
}

// Query is what a call asks for; see clip.Request.
type Query struct {
	Channel    string
	Start, End time.Time
	Video      string
	Audio      []string

	Doubted, MixedLayouts bool
}

// ParseQuery reads a call's parameters. Its error is an *Error.
func ParseQuery(channel, rawQuery string) (Query, error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return Query{}, errorf(http.StatusBadRequest, "the query cannot be read: %v", err)
	}
	known := []string{"start", "end", "video", "audio", "doubted", "mixed_layouts"}
	for name := range values {
		if !slices.Contains(known, name) {
			return Query{}, errorf(http.StatusBadRequest, "unknown parameter %.80q; this call takes %v", name, known)
		}
		if name != "audio" && len(values[name]) > 1 {
			return Query{}, errorf(http.StatusBadRequest, "the parameter %s comes more than once", name)
		}
	}
	start, err := parseTime(values, "start")
	if err != nil {
		return Query{}, err
	}
	end, err := parseTime(values, "end")
	switch {
	case err != nil:
		return Query{}, err
	case !end.After(start):
		return Query{}, errorf(http.StatusBadRequest, "the end must be after the start")
	case end.Sub(start) > MaxLength:
		return Query{}, errorf(http.StatusUnprocessableEntity, "a clip is at most %.0f minutes long; `lockstep clip` exports longer ones", MaxLength.Minutes())
	}
	audio := strings.FieldsFunc(strings.Join(values["audio"], ","), func(r rune) bool { return r == ',' })
	q := Query{Channel: channel, Start: start, End: end, Video: values.Get("video"), Audio: audio}
	return q, cmp.Or(parseFlag(values, "doubted", &q.Doubted), parseFlag(values, "mixed_layouts", &q.MixedLayouts))
}

func parseFlag(values url.Values, name string, flag *bool) error {
	text := values.Get(name)
	if *flag = text == "true"; values.Has(name) && !*flag && text != "false" {
		return errorf(http.StatusBadRequest, "%s=%.64q must be true or false", name, text)
	}
	return nil
}

func parseTime(values url.Values, name string) (time.Time, error) {
	at, err := when.Parse(values.Get(name))
	if err != nil {
		return at, errorf(http.StatusBadRequest, "%s=%.64q %v", name, values.Get(name), err)
	}
	return at, nil
}

// URI returns the call's path and query.
func (q Query) URI() string {
	values := url.Values{"start": {q.Start.UTC().Format(time.RFC3339Nano)}, "end": {q.End.UTC().Format(time.RFC3339Nano)}, "audio": q.Audio}
	if q.Video != "" {
		values.Set("video", q.Video)
	}
	if q.Doubted {
		values.Set("doubted", "true")
	}
	if q.MixedLayouts {
		values.Set("mixed_layouts", "true")
	}
	return "/v1/channels/" + url.PathEscape(q.Channel) + "/clip?" + values.Encode()
}

func (q Query) filename() string {
	return q.Channel + q.Start.UTC().Format("-20060102T150405Z") + ".mp4"
}

// Summary describes a clip; see clip.Result.
type Summary struct {
	Tracks []string   `json:"tracks"`
	Start  time.Time  `json:"start"`
	End    time.Time  `json:"end"`
	Bytes  int64      `json:"bytes"`
	Gaps   []clip.Gap `json:"gaps,omitempty"`
	Late   []clip.Gap `json:"late,omitempty"`
	// Unlisted counts the stretches for which Gaps and Late had no room.
	Unlisted int `json:"unlisted,omitempty"`
	// LateUnknown says that a gap may have a late copy which could not be read. The packager's log has the cause.
	LateUnknown bool `json:"late_unknown,omitempty"`
	// LateDoubted says that the cause is a late copy which only doubted=true would use.
	LateDoubted bool `json:"late_doubted,omitempty"`
}

func summarize(r clip.Result) Summary {
	gaps, late := r.Gaps[:min(len(r.Gaps), maxStretches)], r.Late[:min(len(r.Late), maxStretches)]
	return Summary{r.Tracks, r.Start, r.End, r.Bytes, gaps, late, len(r.Gaps) + len(r.Late) - len(gaps) - len(late), r.LateUnknown != nil, errors.Is(r.LateUnknown, clip.ErrDoubted)}
}

// Head is what an answer says of its file.
type Head struct {
	Filename string
	Summary  Summary
	ETag     string // equal at all packagers that make the same bytes
}

// SetHeaders gives an answer the headers of the file.
func (h Head) SetHeaders(header http.Header) {
	summary, _ := json.Marshal(h.Summary) // it has only names, times and numbers
	header.Set(SummaryHeader, string(summary))
	header.Set("Content-Type", "video/mp4")
	header.Set("Content-Length", strconv.FormatInt(h.Summary.Bytes, 10))
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": h.Filename}))
	header.Set("ETag", h.ETag)
	header.Set("Cache-Control", "no-store")
}
