package web

import (
	"bytes"
	"net/http"
	"strings"
)

// MaxHead is the most bytes in a request line and its headers.
const MaxHead = 16 << 10

// Parsed is what Parse found out besides the Request.
type Parsed struct {
	Length     int       // bytes in the head; 0 if more are needed
	Awaited    int       // bytes in the head and the body, if only some of the body is still needed
	Refusal    *Response // if set, send this and close
	Connection string    // the reply's Connection header; after "close" nothing more may be read
}

func refusal(status int, message string) *Response {
	r := Text(status, message)
	return &r
}

var (
	badRequestLine = refusal(http.StatusBadRequest, "malformed request line")
	badHeader      = refusal(http.StatusBadRequest, "malformed header")
	badHost        = refusal(http.StatusBadRequest, "an HTTP/1.1 request needs exactly one Host header")
	badVersion     = refusal(http.StatusHTTPVersionNotSupported, "only HTTP/1.0 and HTTP/1.1 are served")
	badFraming     = refusal(http.StatusBadRequest, "the length of the request's body is ambiguous")
	badCoding      = refusal(http.StatusNotImplemented, "the only transfer coding that is understood is chunked")
	headTooLarge   = refusal(http.StatusRequestHeaderFieldsTooLarge, "the request's head is over 16 KiB")
)

// tokenByte marks the bytes that a method or a header's name may hold.
var tokenByte = func() (is [256]bool) {
	for _, c := range []byte("!#$%&'*+-.^_`|~0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ") {
		is[c] = true
	}
	return is
}()

// Parse reads the head of one HTTP/1.x request (RFC 9112) from the start of b. r's Path and Query
// point into b. A request that announces a body is answered and its connection closed, so a body's
// bytes are never taken for a request.
func Parse(b []byte, r *Request) Parsed {
	*r = Request{}
	p := parser{request: r}
	rest := b[:min(len(b), MaxHead)]
	for started := false; ; {
		end := bytes.IndexByte(rest, '\n')
		if end < 0 {
			if len(b) >= MaxHead {
				return Parsed{Refusal: headTooLarge, Connection: "close"}
			}
			return Parsed{}
		}
		line := rest[:end]
		if rest = rest[end+1:]; end > 0 && line[end-1] == '\r' {
			line = line[:end-1]
		}
		var refused *Response
		switch {
		case len(line) == 0 && !started: // RFC 9112 asks servers to skip empty lines here
		case !started:
			started, refused = true, p.requestLine(line)
		case len(line) > 0:
			refused = p.header(line)
		case p.chunked && (p.length != nil || p.old):
			refused = badFraming
		case p.hosts > 1 || p.hosts == 0 && !p.old:
			refused = badHost
		default:
			return p.withBody(b, min(len(b), MaxHead)-len(rest))
		}
		if refused != nil {
			return Parsed{Refusal: refused, Connection: "close"}
		}
	}
}

type parser struct {
	request          *Request
	old              bool // HTTP/1.0
	hosts            int
	length           []byte // Content-Length
	chunked          bool
	close, keepAlive bool
}

func (p *parser) connection() string {
	switch {
	case p.close || p.old && !p.keepAlive:
		return "close"
	case p.old:
		return "keep-alive"
	}
	return ""
}

func (p *parser) requestLine(line []byte) *Response {
	method, rest, ok := cutToken(line, ' ')
	target, version, _ := bytes.Cut(rest, []byte{' '})
	if !ok || len(target) == 0 {
		return badRequestLine
	}
	for _, c := range target {
		if c <= ' ' || c == 0x7f {
			return badRequestLine
		}
	}
	switch {
	case string(version) == "HTTP/1.1":
	case string(version) == "HTTP/1.0":
		p.old = true
	case bytes.HasPrefix(version, []byte("HTTP/")):
		return badVersion
	default:
		return badRequestLine
	}
	r := p.request
	r.Method = methodNamed(string(method))
	r.Path, r.Query, _ = bytes.Cut(target, []byte{'?'})
	if target[0] == '/' || r.Method > Head {
		return nil
	}
	// The absolute form, which proxies may send.
	scheme, place, _ := bytes.Cut(r.Path, []byte("://"))
	slash := bytes.IndexByte(place, '/')
	if slash < 1 || !is(scheme, "http") && !is(scheme, "https") {
		return badRequestLine
	}
	r.Path = place[slash:]
	return nil
}

func methodNamed(name string) Method {
	switch name {
	case http.MethodGet:
		return Get
	case http.MethodHead:
		return Head
	case http.MethodOptions:
		return Options
	case http.MethodPost:
		return Post
	}
	return Other
}

func (p *parser) header(line []byte) *Response {
	name, value, ok := cutToken(line, ':')
	if !ok {
		return badHeader
	}
	for _, c := range value {
		if c < ' ' && c != '\t' || c == 0x7f {
			return badHeader
		}
	}
	value = trim(value)
	switch {
	case is(name, "host"):
		p.hosts++
	case is(name, "connection"):
		for option := range bytes.SplitSeq(value, []byte{','}) {
			p.close = p.close || is(trim(option), "close")
			p.keepAlive = p.keepAlive || is(trim(option), "keep-alive")
		}
	case is(name, "content-length"):
		length, ok := Number(value)
		if !ok {
			return badHeader
		}
		if p.length != nil && !bytes.Equal(p.length, value) {
			return badFraming
		}
		p.length, p.close = value, p.close || length > 0
	case is(name, "transfer-encoding"):
		if p.chunked || !is(value, "chunked") {
			return badCoding
		}
		p.chunked, p.close = true, true
	default:
		p.request.take(name, value)
	}
	return nil
}

// cutToken splits b after a token that ends at the separator.
func cutToken(b []byte, separator byte) (token, rest []byte, ok bool) {
	for i, c := range b {
		if !tokenByte[c] {
			return b[:i], b[i+1:], i > 0 && c == separator
		}
	}
	return nil, nil, false
}

func is(b []byte, word string) bool { return len(b) == len(word) && strings.EqualFold(string(b), word) }

func trim(b []byte) []byte { return bytes.Trim(b, " \t") }
