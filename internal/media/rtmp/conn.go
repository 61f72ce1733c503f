package rtmp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"path"
	"strings"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rc4rw"
)

const (
	// MaxHandshake bounds the messages of a caller that has not been let in.
	MaxHandshake = 64 << 10
	window       = 2_500_000
)

// ErrPlayer is the refusal of a caller that asks to play.
var ErrPlayer = errors.New("this address only takes pushes")

// Conn is a caller that asks to publish.
type Conn struct {
	// Key is the last part of the path that it names.
	Key string

	counted     *bytecounter.ReadWriter
	chunks      *chunkReader
	parts       parts
	out         message.Writer
	transaction int    // of its request
	window      uint64 // after how many bytes it wants them acknowledged, or 0
	acked       uint64
}

// Accept shakes hands, and answers the caller until it asks to publish. Follow it with Start or Reject.
func Accept(rw io.ReadWriter) (*Conn, error) {
	counted := bytecounter.NewReadWriter(rw)
	keyIn, keyOut, err := handshake.DoServer(counted, false)
	if rw = counted; err == nil && keyIn != nil {
		rw, err = rc4rw.New(counted, keyIn, keyOut)
	}
	if err != nil {
		return nil, err
	}
	c := newConn(rw, counted)
	return c, c.awaitPublish()
}

func newConn(rw io.ReadWriter, counted *bytecounter.ReadWriter) *Conn {
	c := &Conn{counted: counted, chunks: newChunkReader(rw, MaxHandshake), out: message.Writer{BW: rw, BCW: counted.Writer}}
	c.out.Initialize()
	return c
}

func (c *Conn) awaitPublish() error {
	server := ""
	for {
		m, err := c.Read()
		if err != nil {
			return err
		}
		call := commandIn(m)
		switch c.transaction = call.transaction; call.name {
		case "connect":
			server = call.server()
			err = errors.Join(
				c.out.Write(&message.SetWindowAckSize{Value: window}),
				c.out.Write(&message.SetPeerBandwidth{Value: window, Type: 2}),
				c.out.Write(&message.SetChunkSize{Value: MaxHandshake}),
				c.answer(
					amf0.Object{{Key: "fmsVer", Value: "LNX 9,0,124,2"}, {Key: "capabilities", Value: 31.0}},
					append(status("status", "NetConnection.Connect.Success", "Connection succeeded."), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})))
		case "createStream":
			err = c.answer(nil, 1.0)
		case "publish":
			c.Key = path.Base(cmp.Or(pathIn(call.streamName()), pathIn(server)))
			return nil
		case "play":
			return ErrPlayer
		}
		if err != nil {
			return err
		}
	}
}

// pathIn leaves out a query, and the spaces that come with pasting.
func pathIn(name string) string {
	name, _, _ = strings.Cut(name, "?")
	return strings.Trim(name, "'/ \t\r\n")
}

func (c *Conn) answer(arguments ...any) error {
	const commandChunks = 3
	return c.out.Write(&message.CommandAMF0{ChunkStreamID: commandChunks, Name: "_result", CommandID: c.transaction, Arguments: arguments})
}

func status(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

func (c *Conn) tell(transaction int, status amf0.Object) error {
	const statusChunks, firstStream = 5, 0x1000000
	return c.out.Write(&message.CommandAMF0{ChunkStreamID: statusChunks, MessageStreamID: firstStream, Name: "onStatus", CommandID: transaction, Arguments: []any{nil, status}})
}

// Start tells the caller to send.
func (c *Conn) Start() error {
	c.chunks.limit = MaxMessage
	return c.tell(c.transaction, status("status", "NetStream.Publish.Start", "publish start"))
}

// Reject tells the caller why it may not send, or no longer.
func (c *Conn) Reject(cause error) error {
	return c.tell(0, status("error", "NetStream.Publish.Rejected", cause.Error()))
}

// Read returns the next message of any type, once it has given any answer that the protocol asks for.
// An aggregate is followed by each of its parts.
func (c *Conn) Read() (Message, error) {
	if m, ok := c.parts.next(); ok {
		return m, nil
	}
	const pingRequest = "\x00\x06"
	m, err := c.chunks.next()
	switch {
	case err != nil:
	case m.Type == aggregate:
		c.parts = partsOf(m)
	case m.Type == setWindow && len(m.Body) >= 4:
		c.window = uint64(binary.BigEndian.Uint32(m.Body))
	case m.Type == userControl && len(m.Body) >= 6 && bytes.HasPrefix(m.Body, []byte(pingRequest)):
		err = c.out.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(m.Body[2:])})
	}
	// A sender may wait once a whole window is unacknowledged, and that may be within a message.
	if read := c.counted.Reader.Count(); err == nil && c.window > 0 && read-c.acked >= c.window/2 {
		c.acked, err = read, c.out.Write(&message.Acknowledge{Value: uint32(read)})
	}
	return m, err
}
