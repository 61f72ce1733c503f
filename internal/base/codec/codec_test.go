package codec

import (
	"bytes"
	"math"
	"reflect"
	"testing"
)

// sample has a field of every kind.
type sample struct {
	Small uint8
	Large uint64
	Int   int64
	Fixed uint64
	Bool  bool
	Text  string
	List  []int64
}

func (s *sample) code(c *Coder) {
	Uint(c, &s.Small)
	Uint(c, &s.Large)
	Int(c, &s.Int)
	Fixed(c, &s.Fixed)
	Bool(c, &s.Bool)
	Bytes(c, &s.Text)
	Slice(c, &s.List, 3, Int)
}

func FuzzWhatIsWrittenIsReadBack(f *testing.F) {
	f.Add(uint8(0), uint64(0), int64(0), false, "")
	f.Add(uint8(255), uint64(math.MaxUint64), int64(math.MinInt64), true, "ashford")
	f.Add(uint8(128), uint64(1<<32), int64(math.MaxInt64), true, "\x00\xff")
	f.Fuzz(func(t *testing.T, small uint8, large uint64, n int64, flag bool, text string) {
		want := sample{small, large, n, large, flag, text, []int64{-n, -1}}
		var w Coder
		want.code(&w)
		var got sample
		r := Reader(w.Buf)
		if got.code(r); r.Err() != nil || r.More() || !reflect.DeepEqual(got, want) {
			t.Fatalf("read %+v with error %v, want %+v", got, r.Err(), want)
		}
		for cut := range w.Buf {
			r := Reader(w.Buf[:cut])
			if new(sample).code(r); r.Err() == nil {
				t.Fatalf("the first %d of %d bytes were read without an error", cut, len(w.Buf))
			}
		}
	})
}

func TestReaderRefusesBadFields(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		read  func(*Coder)
	}{
		"number too large for its type": {[]byte{0x80, 0x02}, func(c *Coder) { Uint(c, new(uint8)) }},
		"number of eleven bytes":        {bytes.Repeat([]byte{0xff}, 11), func(c *Coder) { Uint(c, new(uint64)) }},
		"list over its limit":           {[]byte{2, 0, 0}, func(c *Coder) { Slice(c, new([]int64), 1, Int) }},
		"list longer than its input":    {[]byte{0xff, 0xff, 0xff, 0x7f}, func(c *Coder) { Slice(c, new([]int64), math.MaxInt32, Int) }},
	} {
		r := Reader(c.input)
		if c.read(r); r.Err() == nil || r.More() {
			t.Errorf("%s was read", name)
		}
	}
}

func TestBytesDoNotShareTheInput(t *testing.T) {
	input := []byte{1, 'a'}
	var got []byte
	Bytes(Reader(input), &got)
	if input[1] = 'b'; string(got) != "a" {
		t.Fatalf("got %q", got)
	}
}
