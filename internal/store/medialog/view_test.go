package medialog

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"lockstep/internal/outcome"
)

func TestAViewSendsCopiesAcrossFilesAndTheRingsEnd(t *testing.T) {
	l := open(t, Options{})
	for i := range 7 { // 42 MiB, in a ring of 32
		a, b := noise(byte(i), 3*mib), noise(byte(100+i), 3*mib+1)
		atA, atB := mustSave(t, l, a), mustSave(t, l, b)
		view := l.View()
		var sent bytes.Buffer
		if view.Add(atA, outcome.Of(b[1:])) || !view.Add(atA, outcome.Of(a)) || !view.Add(atB, outcome.Of(b)) {
			t.Error("the view took a wrong copy, or refused a right one")
		}
		if err := view.Send(&sent); err != nil || !bytes.Equal(sent.Bytes(), slices.Concat(a, b)) {
			t.Errorf("round %d sent other bytes: %v", i, err)
		}
		view.Close()
	}
}

func TestAViewThatIsOvertakenNeverSendsAWholeCopy(t *testing.T) {
	l, first := open(t, Options{}), noise(0, mib)
	at := mustSave(t, l, first)
	view := l.View()
	defer view.Close()
	if !view.Add(at, outcome.Of(first)) {
		t.Fatal("a new copy is not in the ring")
	}
	mustSave(t, l, make([]byte, len(l.ring)))
	var sent bytes.Buffer
	if err := view.Send(&sent); !errors.Is(err, ErrOvertaken) || sent.Len() >= len(first) {
		t.Fatalf("it sent %d of %d bytes: %v", sent.Len(), len(first), err)
	}
}
