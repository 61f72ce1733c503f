package web

import (
	"bytes"
	"net/http"
	"time"
)

const (
	maxSharedFor = 10 * time.Second
	badlyShared  = maxSharedFor + 1 // SharedFor, if the header made no sense
)

var badPeriod = Text(http.StatusBadRequest, "Lockstep-Period must be two times within 10 s, as in 1799106692.123-1799106693.699")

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
	case is(name, "lockstep-cdn-secret"):
		r.Secret = value
	case is(name, "prefer"):
		r.Patience = max(r.Patience, preferredWait(value))
	}
}

// preferredWait reads "wait=8" from a list of preferences (RFC 7240). Any that makes no sense is ignored.
func preferredWait(list []byte) time.Duration {
	for item := range bytes.SplitSeq(list, []byte{','}) {
		name, value, _ := bytes.Cut(item, []byte{'='})
		if seconds, ok := Number(trim(value)); ok && is(trim(name), "wait") {
			return time.Duration(min(seconds, 3600)) * time.Second
		}
	}
	return 0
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

// restOfPeriod reads "1799106692.123-1799106693.699". With it a cache says that it got this request
// in the first millisecond, by its own clock, and will give the answer to all that it gets up to the
// end of the second. Only the difference matters, so the cache's clock need not be right.
func restOfPeriod(value []byte) time.Duration {
	fromText, lastText, _ := bytes.Cut(value, []byte{'-'})
	from, hasFrom := milliseconds(fromText)
	last, hasLast := milliseconds(lastText)
	if !hasFrom || !hasLast || last < from || last-from >= maxSharedFor.Milliseconds() {
		return badlyShared
	}
	return time.Duration(last+1-from) * time.Millisecond
}

// milliseconds reads seconds with three decimals.
func milliseconds(text []byte) (int64, bool) {
	whole, fraction, _ := bytes.Cut(text, []byte{'.'})
	seconds, hasSeconds := Number(whole)
	millis, hasMillis := Number(fraction)
	return 1000*int64(seconds) + int64(millis), hasSeconds && hasMillis && len(whole) <= 12 && len(fraction) == 3
}
