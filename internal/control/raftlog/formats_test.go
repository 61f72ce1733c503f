package raftlog

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

func FuzzDecodeCommand(f *testing.F) {
	f.Add(stamped(command{kind: forkCommand, id: "id", node: "node", data: []byte("data")}.encode(), time.Unix(1, 2)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c, err := decodeCommand(encoded)
		if err != nil {
			return
		}
		again, err := decodeCommand(stamped(c.encode(), c.time))
		if err != nil || !reflect.DeepEqual(c, again) {
			t.Errorf("%+v came back as %+v, %v", c, again, err)
		}
	})
}

func FuzzSummarize(f *testing.F) {
	var whole bytes.Buffer
	err := image{head: imageHead{Version: imageVersion, Blank: true}}.write(&whole)
	if err != nil || checkImage(whole.Bytes()) != nil || checkImage(whole.Bytes()[:whole.Len()-1]) == nil {
		f.Fatalf("a whole image and a cut one are not told apart: %v", err)
	}
	f.Add(whole.Bytes())
	f.Fuzz(func(_ *testing.T, content []byte) { _ = checkImage(content) }) // it must not panic
}

func checkImage(image []byte) error {
	_, err := Summarize(image)
	return err
}
