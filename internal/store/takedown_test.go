package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAStoreFreesATakedownsCopiesAtOnce(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.feed(2 * time.Minute)
	a.Forsake(config.Takedown{Channel: r.ch.Name, From: 100, To: 101}, r.now)
	r.hosts = r.hosts[:2] // it must not make up for the third, though the second has yet to hear
	r.feed(time.Minute)
	if a.holds(100) || a.uses(2) || !r.hosts[1].holds(100) {
		t.Errorf("it has the copy: %t, and keeps its file: %t", a.holds(100), a.uses(2))
	}
}

func TestOtherCopiesAreMovedOutOfATakedownsFileEvenAfterARestart(t *testing.T) {
	r := afterOneSlot(t)
	a, takedown := r.hosts[0], config.Takedown{Channel: r.ch.Name, From: 100, To: 101}
	r.supply(101, 102, 1000, r.hosts...)
	r.feed(time.Minute)
	a.Forsake(takedown, r.now)
	r.feed(time.Second)
	a.mustOpen()
	r.feed(5 * time.Second)

	a.Forsake(takedown, r.now)
	a.SetRoom(Room{FileSize: 1, Files: map[uint32]int64{1: 1, 2: 1}}) // each is full of what must stay
	moves := a.ToMove(r.now)
	if len(moves) != 1 || moves[0].Slot != 101 {
		t.Fatalf("it moves %+v", moves)
	}
	a.Moved(moves[0], Location{First: 10, File: 10}, r.now)
	r.feed(time.Second)
	moves = a.ToMove(r.now)
	if left, _ := a.Forsake(takedown, r.now); left > 0 || len(moves) > 0 || a.uses(1) || a.uses(2) || !a.holds(101) {
		t.Errorf("%d files are left, and it moves %+v", left, moves)
	}
}
