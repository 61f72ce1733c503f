package uploads

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

// readAll joins the parts of neighbouring Pieces of one upload.
func readAll(from io.Reader) (all []Frame, err error) {
	err = Read(from, func(f Frame) error {
		last := len(all) - 1
		if last >= 0 && f.Kind == Piece && all[last].Kind == Piece && all[last].Number == f.Number {
			all[last].Body = append(all[last].Body, f.Body...)
		} else {
			all = append(all, Frame{f.Kind, f.Number, append([]byte{}, f.Body...)})
		}
		return nil
	}, func() {})
	return all, err
}

func TestFramesAreReadHoweverTheyAreCut(t *testing.T) {
	want := []Frame{{Begin, 7, []byte("/ingest/a/b")}, {Piece, 7, bytes.Repeat([]byte("abc"), readSize)}, {Piece, 8, []byte{}}, {End, 7, []byte{}}}
	var stream []byte
	for _, f := range want {
		stream = Append(stream, f.Kind, f.Number, func(b []byte) []byte { return append(b, f.Body...) })
	}
	for _, from := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
		got, err := readAll(from)
		if !errors.Is(err, io.EOF) || !reflect.DeepEqual(got, want) {
			t.Errorf("read %d frames that are not those written, and then %v", len(got), err)
		}
	}
}

func TestALongMessageIsCutToFitItsAnswer(t *testing.T) {
	got, _ := readAll(bytes.NewReader(AppendAnswer(nil, 3, 422, strings.Repeat("x", 2*maxBody))))
	if len(got) != 1 {
		t.Fatalf("read %d frames", len(got))
	}
	status, message, err := got[0].Status()
	if status != 422 || len(message) != maxBody-2 || err != nil {
		t.Errorf("status %d, a message of %d bytes, error %v", status, len(message), err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(AppendAnswer(Append(nil, End, 1, nil), 1, 200, "a note"))
	f.Add([]byte{byte(Piece), 0, 0, 0, 1, 255, 255, 255, 255, 1, 2})
	f.Add([]byte{byte(Begin), 0, 0, 0, 1, 255, 255, 255, 255, 1, 2})
	f.Fuzz(func(t *testing.T, stream []byte) {
		whole, _ := readAll(bytes.NewReader(stream))
		cut, _ := readAll(iotest.OneByteReader(bytes.NewReader(stream)))
		if !reflect.DeepEqual(whole, cut) {
			t.Errorf("read %v at once, and %v byte by byte", whole, cut)
		}
		for _, frame := range whole {
			_, _, _ = frame.Status()
		}
	})
}
