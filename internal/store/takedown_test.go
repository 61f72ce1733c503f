package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAStoreFreesATakedownsCopiesAtOnce(t *testing.T) {
	r := afterOneSlot(t)
	r.feed(2 * time.Minute)
	takedown := config.Takedown{Channel: r.ch.Name, From: 100, To: 101}
	r.hosts[0].Forsake(takedown, r.now)
	r.feed(10 * time.Second)
	switch left, known := r.hosts[0].Forsake(takedown, r.now); {
	case !known || left > 1:
		t.Errorf("of one copy, %d are left; the store knows the channel: %v", left, known)
	case left == 1:
		openbug.Expect(t, "stores-keep-a-takedowns-bytes", "still has").Error("the store still has the copy")
	}
}
