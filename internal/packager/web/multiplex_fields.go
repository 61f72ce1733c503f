package web

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// pseudoFields are those that a request may start with. All but the last must be there.
var pseudoFields = []string{":method", ":scheme", ":path", ":authority"}

const requiredFields = 0b111

// fieldParser makes a Request of HTTP/2's header fields (RFC 9113, sections 8.2 and 8.3).
type fieldParser struct {
	request Request
	refused *Response // if set, the answer

	seen      int // a bit for each of pseudoFields
	ordinary  bool
	malformed bool
	size      int
	target    []byte // what request's Path and Query point into
}

func (p *fieldParser) reset() { *p = fieldParser{target: p.target[:0]} }

func (p *fieldParser) isMalformed() bool {
	return p.refused == nil && (p.malformed || p.seen&requiredFields != requiredFields)
}

func (p *fieldParser) take(f hpack.HeaderField) {
	// One byte can stand for a whole entry of the table, so the bound is on what they unpack to.
	if p.size += len(f.Name) + len(f.Value) + len(": \r\n"); p.size > MaxHead {
		p.refused = headTooLarge
		return
	}
	switch {
	case !httpguts.ValidHeaderFieldValue(f.Value):
		p.malformed = true
	case f.IsPseudo():
		p.takePseudo(f)
	case !httpguts.ValidHeaderFieldName(f.Name), f.Name != strings.ToLower(f.Name), concernsConnection(f):
		p.malformed = true
	default:
		p.ordinary = true
		p.request.take([]byte(f.Name), []byte(f.Value))
	}
}

func concernsConnection(f hpack.HeaderField) bool {
	switch f.Name {
	case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
		return true
	}
	return f.Name == "te" && f.Value != "trailers"
}

func (p *fieldParser) takePseudo(f hpack.HeaderField) {
	i := slices.Index(pseudoFields, f.Name)
	if i < 0 || p.ordinary || p.seen&(1<<i) != 0 {
		p.malformed = true
		return
	}
	p.seen |= 1 << i
	switch f.Name {
	case ":method":
		p.request.Method = methodNamed(f.Value)
	case ":path":
		rooted := strings.HasPrefix(f.Value, "/") || f.Value == "*"
		p.malformed = p.malformed || !rooted || strings.ContainsAny(f.Value, " \t")
		p.target = append(p.target, f.Value...)
		p.request.Path, p.request.Query, _ = bytes.Cut(p.target, []byte{'?'})
	}
}

func (c *Conditions) size() int {
	return len(c.Range) + len(c.IfRange) + len(c.IfMatch) + len(c.IfNoneMatch)
}

// packHead returns the reply's HTTP/2 head. Every field is a literal (RFC 7541, section 6.2.2), so
// it is as long as HTTP/1.1's, and the connection keeps no table for it.
func (y *Reply) packHead(date []byte) []byte {
	const noTable = 0x20 // sets the table's size to 0, which suits whatever size the viewer has asked for
	var digits [20]byte
	b := append(make([]byte, 0, 384), noTable)
	b = packField(b, ":status", strconv.AppendInt(digits[:0], int64(y.Status), 10))
	b = packField(b, "date", date)
	for _, f := range y.Fields {
		b = packField(b, f.Name, f.Value)
	}
	if y.Length >= 0 {
		b = packField(b, "content-length", strconv.AppendInt(digits[:0], int64(y.Length), 10))
	}
	return b
}

func packField[T string | []byte](b []byte, name string, value T) []byte {
	b = packLength(append(b, 0), len(name))
	for _, c := range []byte(name) {
		b = append(b, c|0x20) // lowers a letter, and leaves '-' and ':' as they are
	}
	return append(packLength(b, len(value)), value...)
}

func packLength(b []byte, n int) []byte {
	const prefix = 127
	if n < prefix {
		return append(b, byte(n))
	}
	return binary.AppendUvarint(append(b, prefix), uint64(n-prefix))
}
