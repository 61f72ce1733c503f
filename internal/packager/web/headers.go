package web

import (
	"bytes"
	"net/http"
	"time"
)

const (
	maxPeriodSeconds = 10
	badlyShared      = time.Duration(1<<63 - 1) // SharedFor, if the header made no sense
)

var badPeriod = Text(http.StatusBadRequest, "Lockstep-Period must be 1 to 10 seconds, as in 2;now=1799106692.123")

// take notes a header that does not concern the connection.
func (r *Request) take(name, value []byte) {
	switch {
	case is(name, "accept-encoding"):
		r.Gzip = r.Gzip || acceptsGzip(value)
	case is(name, "range"):
		r.Range = join(r.Range, value)
	case is(name, "if-range"):
		r.IfRange = join(r.IfRange, value)
	case is(name, "if-match"):
		r.IfMatch = join(r.IfMatch, value)
	case is(name, "if-none-match"):
		r.IfNoneMatch = join(r.IfNoneMatch, value)
	case is(name, "lockstep-period"):
		r.SharedFor = max(r.SharedFor, restOfPeriod(value))
	}
}

func join(list string, more []byte) string {
	if list == "" {
		return string(more)
	}
	return list + "," + string(more)
}

// acceptsGzip reports whether an Accept-Encoding list names gzip with a weight above zero.
func acceptsGzip(list []byte) bool {
	for item := range bytes.SplitSeq(list, []byte{','}) {
		if coding, weight, weighted := bytes.Cut(item, []byte{';'}); is(trim(coding), "gzip") {
			return !weighted || bytes.ContainsAny(weight, "123456789")
		}
	}
	return false
}

// restOfPeriod reads "2;now=1799106692.123". With it a cache says that it cuts its own clock into
// periods of so many seconds, and gives one answer to all the requests of a period. The result is how
// much of the period was left when this request came. The cache's clock need not be right.
func restOfPeriod(value []byte) time.Duration {
	periodText, clock, timed := bytes.Cut(value, []byte(";now="))
	period, ok := Number(periodText)
	if !ok || period < 1 || period > maxPeriodSeconds {
		return badlyShared
	}
	if !timed {
		return time.Duration(period) * time.Second
	}
	secondsText, millisText, _ := bytes.Cut(clock, []byte{'.'})
	seconds, hasSeconds := Number(secondsText)
	millis, hasMillis := Number(millisText)
	if !hasSeconds || !hasMillis || len(millisText) != 3 {
		return badlyShared
	}
	return time.Duration(period-seconds%period)*time.Second - time.Duration(millis)*time.Millisecond
}
