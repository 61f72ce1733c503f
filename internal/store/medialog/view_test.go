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
		if _, err := view.Send(&sent); err != nil || !bytes.Equal(sent.Bytes(), slices.Concat(a, b)) {
			t.Errorf("round %d sent other bytes: %v", i, err)
		}
		view.Close()
	}
}

func TestAViewThatIsOvertakenHasSentOnlyRightBytes(t *testing.T) {
	l, first := open(t, Options{}), noise(0, mib)
	at := mustSave(t, l, first)
	view := l.View()
	defer view.Close()
	if !view.Add(at, outcome.Of(first)) {
		t.Fatal("a new copy is not in the ring")
	}
	sent := busyWriter{before: func() { mustSave(t, l, make([]byte, l.ringSize())) }}
	if n, err := view.Send(&sent); !errors.Is(err, ErrOvertaken) || n == 0 || !bytes.Equal(sent.Bytes(), first[:n]) {
		t.Fatalf("it sent %d of %d bytes: %v", sent.Len(), len(first), err)
	}
}

// streamedAround saves a copy in two pieces, with so many other bytes between them.
func streamedAround(t *testing.T, l *Log, segment []byte, between int) Location {
	c, err := l.Begin(Ingest)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	first := c.Append(segment[:len(segment)/2])
	mustSave(t, l, make([]byte, between))
	second := c.Append(segment[len(segment)/2:])
	at, err := c.Commit()
	if err = errors.Join(first, second, err); err != nil {
		t.Fatal(err)
	}
	return at
}

func TestAViewDeclinesACopyThatIsAboutToLeaveTheRing(t *testing.T) {
	l, segment := open(t, Options{}), noise(0, mib)
	at, got := streamedAround(t, l, segment, l.ringSize()*7/8), make([]byte, len(segment))
	view := l.View()
	added := view.Add(at, outcome.Of(segment))
	if view.Close(); added || !l.ReadRecent(got, at, outcome.Of(segment)) {
		t.Errorf("the view took it (%t), or it cannot be copied from the ring either", added)
	}
}

// busyWriter has something happen before each write.
type busyWriter struct {
	bytes.Buffer
	before func()
}

func (w *busyWriter) Write(p []byte) (int, error) {
	w.before()
	return w.Buffer.Write(p)
}

func TestAViewGoesOnThoughWhatItHasSentIsOverwritten(t *testing.T) {
	l, segment := open(t, Options{}), noise(0, mib)
	at := streamedAround(t, l, segment, l.ringSize()/2)
	view := l.View()
	defer view.Close()
	var sent busyWriter
	sent.before = func() {
		if sent.Len() == len(segment)/2 {
			mustSave(t, l, make([]byte, l.ringSize()*3/4))
		}
	}
	added := view.Add(at, outcome.Of(segment))
	if _, err := view.Send(&sent); !added || err != nil || !bytes.Equal(sent.Bytes(), segment) {
		t.Errorf("it sent %d of %d bytes", sent.Len(), len(segment))
	}
}
