package input

import (
	"strings"
	"testing"
	"time"

	"lockstep/test/openbug"
)

// The rival has been seen beside the first sender. It is hung up on, calls again, and is heard first after both have paused.
func TestAnSRTRivalThatCallsAgainInAPauseIsNotPassedOn(t *testing.T) {
	marked := openbug.Expect(t, "rival-takes-over-in-a-pause", "the rival's bytes")
	var taken strings.Builder
	feed := newArbiter(func(p []byte) { taken.Write(p) })
	feed.offer(1, []byte("a"), time.UnixMilli(0))
	feed.offer(2, []byte("b"), time.UnixMilli(100))
	feed.offer(1, []byte("a"), time.UnixMilli(200))
	if feed.offer(2, []byte("b"), time.UnixMilli(300)) {
		t.Fatal("the rival may stay")
	}
	feed.leave(2)
	feed.offer(3, []byte("b"), time.UnixMilli(1000))
	feed.offer(1, []byte("a"), time.UnixMilli(1010))
	if strings.Contains(taken.String(), "b") {
		marked.Errorf("the feed has the rival's bytes: %s", &taken)
	}
}
