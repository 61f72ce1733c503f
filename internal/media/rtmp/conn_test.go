package rtmp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
)

// connTo returns a connection whose handshake is over, and what it answers.
func connTo(sent ...[]byte) (*Conn, *bytes.Buffer) {
	answers := new(bytes.Buffer)
	counted := bytecounter.NewReadWriter(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(slices.Concat(sent...)), answers})
	return newConn(counted, counted), answers
}

func readAll(c *Conn) (all []Message, err error) {
	for {
		m, err := c.Read()
		if err != nil {
			return all, err
		}
		all = append(all, m)
	}
}

func big(n uint32, size int) []byte { return binary.BigEndian.AppendUint32(nil, n)[4-size:] }

// header returns a full one on chunk stream 4.
func header(kind Type, at uint32, size int) []byte {
	h := slices.Concat([]byte{4}, big(min(at, extended), 3), big(uint32(size), 3), []byte{byte(kind), 1, 0, 0, 0})
	if at >= extended {
		h = append(h, big(at, 4)...)
	}
	return h
}

func whole(kind Type, at uint32, body []byte) []byte {
	return append(header(kind, at, len(body)), bytes.Join(slices.Collect(slices.Chunk(body, 128)), []byte{0xc4})...)
}

func TestChunksAreJoinedAsSendersCutThem(t *testing.T) {
	const late = extended + 5
	long, x := bytes.Repeat([]byte("frame"), 30), []byte("x")
	part := func(kind Type, at uint32) []byte {
		return slices.Concat([]byte{byte(kind), 0, 0, 1}, big(at, 3), []byte{0, 0, 0, 0, 'x', 0, 0, 0, 12})
	}
	both := append(part(Video, 7), part(Audio, 27)...)
	for name, c := range map[string]struct {
		sent [][]byte
		want []Message
	}{
		"a repeated extended timestamp": {[][]byte{header(Video, late, 150), long[:128], {0xc4}, big(late, 4), long[128:]}, []Message{{Video, late, long}}},
		"one that is not repeated":      {[][]byte{whole(Video, late, long)}, []Message{{Video, late, long}}},
		"a header in each chunk":        {[][]byte{header(Video, 9, 150), long[:128], header(Video, 9, 150), long[128:]}, []Message{{Video, 9, long}}},
		"shorter headers": {
			[][]byte{whole(Audio, 20, x), {0xc4, 'x'}, {0x84, 0, 0, 5, 'x'}, {0xc4, 'x'}, {0x44, 0, 0, 1, 0, 0, 0, 9}},
			[]Message{{Audio, 20, x}, {Audio, 40, x}, {Audio, 45, x}, {Audio, 50, x}, {Video, 51, nil}},
		},
		"long stream ids, in turn": {
			[][]byte{{0, 6}, header(Video, 1, 150)[1:], long[:128], {1, 6, 1}, whole(Audio, 2, x)[1:], {0xc1, 6, 0}, long[128:]},
			[]Message{{Audio, 2, x}, {Video, 1, long}},
		},
		"larger chunks": {[][]byte{whole(setChunkSize, 0, big(4096, 4)), header(Video, 1, 150), long}, []Message{{setChunkSize, 0, big(4096, 4)}, {Video, 1, long}}},
		"an abort": {
			[][]byte{header(Video, 1, 150), long[:128], {2}, whole(abort, 0, big(4, 4))[1:], whole(Video, 2, long)},
			[]Message{{abort, 0, big(4, 4)}, {Video, 2, long}},
		},
		"an aggregate": {[][]byte{whole(aggregate, 100, both)}, []Message{{aggregate, 100, both}, {Video, 100, x}, {Audio, 120, x}}},
	} {
		conn, _ := connTo(c.sent...)
		if got, err := readAll(conn); !reflect.DeepEqual(got, c.want) || !errors.Is(err, io.EOF) || conn.chunks.unfinished != 0 {
			t.Errorf("%s gives %v (%v), want %v", name, got, err, c.want)
		}
	}
}

func TestWhatASenderMayLeaveUnfinishedIsBounded(t *testing.T) {
	for cause, size := range map[string]int{"may be under way": 4 << 20, "chunk streams": 200} {
		var sent [][]byte
		for id := range uint32(300) {
			sent = append(sent, []byte{1}, big(id, 2), header(Video, 0, size)[1:], make([]byte, 128))
		}
		c, _ := connTo(sent...)
		if _, err := readAll(c); !strings.Contains(err.Error(), cause) {
			t.Errorf("before its key, got %v, want %q", err, cause)
		}
		c, _ = connTo(sent...)
		_ = c.Start()
		if _, err := readAll(c); !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func call(values ...any) []byte {
	body, _ := amf0.Data(values).Marshal()
	return body
}

func publishing(server, name string) [][]byte {
	return [][]byte{
		whole(commandAMF0, 0, call("connect", 1.0, amf0.Object{{Key: "tcUrl", Value: server}})),
		whole(commandAMF0, 0, append(call("FCPublish", 2.0), 0x0b, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)), // with a date
		whole(commandAMF3, 0, append([]byte{0}, call("createStream", 3.0, nil)...)),
		whole(commandAMF0, 0, call("publish", 4.0, nil, name, "live")),
	}
}

func TestTheKeyIsTheLastPartOfWhatACallerNames(t *testing.T) {
	for _, named := range [][2]string{{"rtmp://host/live", "key"}, {"rtmp://host/live/key", ""}, {"rtmp://host/live/key?a=b", "?a=b"}, {"rtmp://host", "live/key?a=/b"}, {"", "key "}} {
		c, answers := connTo(publishing(named[0], named[1])...)
		if err := c.awaitPublish(); err != nil || c.Key != "key" || !bytes.Contains(answers.Bytes(), call("_result", 3.0)) {
			t.Errorf("%q gives the key %q (%v)", named, c.Key, err)
		}
	}
}

func TestPingsAndWindowsAreAnswered(t *testing.T) {
	c, answers := connTo(whole(userControl, 0, []byte{0, 6, 1, 2, 3, 4}), whole(setWindow, 0, big(100, 4)), whole(Video, 0, make([]byte, 100)))
	_, _ = readAll(c)
	got, _ := connTo(answers.Bytes())
	const acknowledgement = 3
	if all, _ := readAll(got); len(all) != 2 || string(all[0].Body) != "\x00\x07\x01\x02\x03\x04" || all[1].Type != acknowledgement {
		t.Errorf("it answers %v", all)
	}
}

func FuzzConn(f *testing.F) {
	f.Add(slices.Concat(publishing("rtmp://host/live", "key")...))
	f.Add(slices.Concat(whole(Video, extended, make([]byte, 200)), whole(aggregate, 0, []byte("\x09\x00\x00\x06\x00\x00\x00\x00\x00\x00\x00\x17\x01\x00\x00\x00x"))))
	f.Fuzz(func(t *testing.T, sent []byte) {
		c, _ := connTo(sent)
		_ = c.awaitPublish()
		c, _ = connTo(sent)
		all, _ := readAll(c)
		size := 0
		for _, m := range all {
			size += len(m.Body)
		}
		if size > 2*len(sent) || c.chunks.unfinished < 0 {
			t.Errorf("%d bytes make %d, and leave %d unfinished", len(sent), size, c.chunks.unfinished)
		}
	})
}
