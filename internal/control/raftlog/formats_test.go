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

func FuzzCheckImage(f *testing.F) {
	var whole bytes.Buffer
	err := image{head: imageHead{Version: imageVersion, Blank: true}}.write(&whole)
	if err != nil || CheckImage(whole.Bytes()) != nil || CheckImage(whole.Bytes()[:whole.Len()-1]) == nil {
		f.Fatalf("a whole image and a cut one are not told apart: %v", err)
	}
	f.Add(whole.Bytes())
	f.Fuzz(func(_ *testing.T, content []byte) { _ = CheckImage(content) }) // it must not panic
}
