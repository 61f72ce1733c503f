package bitstream

import "testing"

func TestFieldsAreReadHighBitFirstAcrossBytes(t *testing.T) {
	r := New([]byte{0b101_00000, 0, 0, 0, 0b0001_1000, 0xAB, 0xCD})
	if r.Int(3) != 5 || r.Uint(33) != 1 || !r.Align() || r.Sub(1).Int(8) != 0xAB || r.Left() != 8 || r.Failed() {
		t.Fatalf("it stands at %+v", r)
	}
}

func TestCodes(t *testing.T) {
	r := New([]byte{0b1_011_0010, 0b0_00101_00, 0b111_00000})
	got := [...]int{r.UpTo(0), r.UpTo(2), r.Signed(), r.Signed()}
	if got != [...]int{0, 2, 2, -2} || r.Failed() {
		t.Fatalf("it read %v", got)
	}
	if r.UpTo(5) != 0 || !r.Failed() {
		t.Fatal("it took 6 for at most 5")
	}
}

func TestAReaderThatHasFailedGivesZeros(t *testing.T) {
	for name, overrun := range map[string]func(*Reader){
		"field": func(r *Reader) { r.Uint(17) },
		"bytes": func(r *Reader) { r.Sub(3) },
		"skip":  func(r *Reader) { r.Skip(99) },
	} {
		r := New([]byte{0xFF, 0xFF})
		overrun(&r)
		if r.Flag() || r.Left() != 0 || !r.Failed() || !r.Sub(0).Failed() {
			t.Errorf("%s: it stands at %+v", name, r)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("some bytes to read"), []byte{3, 0, 64, 13, 64, 1})
	f.Fuzz(func(t *testing.T, data, sizes []byte) {
		whole, single := New(data), New(data)
		for _, size := range sizes {
			var want uint64
			for range size % 65 {
				want = want<<1 | single.Uint(1)
			}
			got := whole.Uint(int(size % 65))
			if whole.Failed() != single.Failed() || !whole.Failed() && got != want {
				t.Fatalf("%d bits are %x at once, and %x one by one", size%65, got, want)
			}
			other := whole
			other.SkipCodes(2)
			other.Sub(int(size)).Signed()
		}
	})
}
