package medialog

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/outcome"
)

func (l *Log) ringSize() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.ring.bytes)
}

func TestTheRingGrowsOnceAddedChannelsArrive(t *testing.T) {
	l, segment := open(t, Options{}), noise(0, 4*mib)
	l.SetLoad(10*mib, 2*time.Second)
	eventually(t, "a larger ring", func() bool {
		at := mustSave(t, l, segment)
		l.Release(map[uint32]bool{at.First: true})
		return l.ringSize() > minRing
	})
	if l.ringSize() > 40*mib {
		t.Errorf("it has %d bytes, which is more than its channels need", l.ringSize())
	}
}

func TestNoByteIsLostWhileTheRingGrows(t *testing.T) {
	l := open(t, Options{})
	var grown atomic.Bool
	var uploads sync.WaitGroup
	for i := range byte(3) {
		uploads.Go(func() {
			for round := byte(0); !grown.Load() || round < 8; round++ {
				segment := noise(round*3+i, mib+int(round))
				at, err := save(l, Ingest, segment, 50_000)
				if err == nil {
					err = read(l, at, segment)
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for size := int64(minRing + mib); size < minRing+12*mib; size += mib {
		if err := l.grow(size); err != nil {
			t.Error(err)
		}
	}
	grown.Store(true)
	uploads.Wait()
}

func TestARingThatHasGrownKeepsWhatItHadAndClaimsNoMore(t *testing.T) {
	l, early, late := open(t, Options{}), noise(0, mib), noise(1, 20*mib)
	overwritten, err := l.Begin(Ingest)
	if err != nil || overwritten.Append(early) != nil {
		t.Fatal("it takes no copy")
	}
	defer overwritten.Close()
	mustSave(t, l, late)
	at := mustSave(t, l, late) // around the ring's end
	view := l.View()
	added := view.Add(at, outcome.Of(late))
	grown := make(chan error)
	go func() { grown <- l.grow(3 * minRing) }()
	eventually(t, "a larger ring", func() bool { return l.ringSize() > minRing })
	mustSave(t, l, make([]byte, minRing))

	var sent bytes.Buffer
	if _, err := view.Send(&sent); !added || err != nil || !bytes.Equal(sent.Bytes(), late) {
		t.Error("an answer that had begun is broken off")
	}
	if view.Close(); <-grown != nil || !l.ReadRecent(sent.Bytes(), at, outcome.Of(late)) {
		t.Error("the larger ring lacks a copy")
	}
	if overwritten.Peek(early, 0) == nil {
		t.Error("it gives bytes that it never had")
	}
}
