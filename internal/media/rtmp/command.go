package rtmp

import (
	"cmp"
	"encoding/binary"

	"github.com/bluenviron/gortmplib/pkg/amf0"
)

// command is a caller's request. The zero one is none.
type command struct {
	name        string
	transaction int
	arguments   amf0.Data // nil if any has a type that the library lacks
}

func commandIn(m Message) (c command) {
	const marker, length, number = 1, 2, 9
	body := m.Body
	switch {
	case m.Type == commandAMF3 && len(body) > 0: // it is AMF0 after one byte
		body = body[1:]
	case m.Type != commandAMF0:
		return command{}
	}
	if len(body) < marker+length {
		return command{}
	}
	end := min(marker+length+int(binary.BigEndian.Uint16(body[marker:]))+number, len(body))
	if head, _ := amf0.Unmarshal(body[:end]); len(head) == 2 {
		transaction, _ := head[1].(float64)
		c.name, _ = head[0].(string)
		c.transaction = int(transaction)
		c.arguments, _ = amf0.Unmarshal(body[end:])
	}
	return c
}

// server returns the URL that a connect names.
func (c command) server() string {
	var properties amf0.Object
	if len(c.arguments) > 0 {
		array, _ := c.arguments[0].(amf0.ECMAArray)
		if properties, _ = c.arguments[0].(amf0.Object); properties == nil {
			properties = amf0.Object(array)
		}
	}
	url, _ := properties.GetString("tcUrl")
	lower, _ := properties.GetString("tcurl")
	return cmp.Or(url, lower)
}

// streamName returns what a publish names.
func (c command) streamName() (name string) {
	if len(c.arguments) > 1 {
		name, _ = c.arguments[1].(string)
	}
	return name
}
