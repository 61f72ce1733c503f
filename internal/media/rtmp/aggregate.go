package rtmp

// parts is what is left of an aggregate message, which is a piece of an FLV file.
type parts struct {
	fields
	shift uint32 // from their timestamps to the stream's
}

func partsOf(m Message) parts {
	p := parts{fields: fields{rest: m.Body}}
	peek := p
	first, _ := peek.next()
	p.shift = m.Time - first.Time
	return p
}

func (p *parts) next() (m Message, ok bool) {
	const streamID, backPointer = 3, 4
	kind, size := p.number(1), p.number(3)
	at := uint32(p.number(3)) | uint32(p.number(1))<<24
	p.take(streamID)
	m = Message{Type(kind), at + p.shift, p.take(size)}
	ok = !p.isShort
	p.take(backPointer)
	return m, ok
}
