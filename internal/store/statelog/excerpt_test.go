package statelog

import (
	"bytes"
	"slices"
	"testing"
)

func TestAnExcerptIsReadBackOrFailsEveryLaterWrite(t *testing.T) {
	fs := newMemFS()
	l, _ := open(t, fs)
	for _, w := range drafts[:5] {
		if err := l.Write(w); err != nil {
			t.Fatal(err)
		}
	}
	records := slices.Concat(drafts[1].Draft.Ledger...)
	want := records[650:750]
	e := ExcerptOf(2, 650, want)
	if got := l.Read(e); !bytes.Equal(got, want) || !bytes.Equal(e.In(records), want) || l.Write(drafts[5]) != nil {
		t.Fatalf("read %q; expected %q, and writes to go on", got, want)
	}
	fs.names[fileName(ledgerKind, 2)].bytes[headerSize+700]++
	if l.Read(e) != nil || l.Write(drafts[5]) == nil {
		t.Error("a damaged excerpt was believed, or a write followed it")
	}
}
