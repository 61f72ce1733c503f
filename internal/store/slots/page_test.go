package slots

import (
	"testing"

	"lockstep/internal/outcome"
)

func FuzzPage(f *testing.F) {
	t := &Track{Channel: &Channel{Book: new(Book)}}
	var p page
	for n := range int64(3) {
		sp := Span{From: n, To: n + 1, Val: t.newRange()}
		sp.Val.copies[0].Value = outcome.Of([]byte{byte(n)})
		p.add(&sp)
	}
	p.pack()
	f.Add(p.bytes)
	f.Fuzz(func(tb *testing.T, b []byte) {
		ranges, whole := t.decode(b, true)
		if !whole {
			return
		}
		var again page
		for i := range ranges {
			again.add(&ranges[i])
		}
		back, whole := t.decode(again.bytes, again.packed)
		if !whole || len(back) != len(ranges) || back[0].Val.copies != ranges[0].Val.copies {
			tb.Errorf("%d ranges came back as %d", len(ranges), len(back))
		}
	})
}
