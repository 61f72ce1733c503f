package uploader

import (
	"net/http"
	"testing"
	"time"

	"lockstep/internal/protocol/wire"
)

// The channel has moved, and its former store has dropped it sooner than the encoder's keep is over. Then the encoder restarts.
func TestAFormerStoreIsSentNothingWhileNoSegmentWaitsForIt(t *testing.T) {
	r := newMoveRig(40, map[string]wire.Voters{"new": {Number: 1, Stores: moveAt(10)}})
	r.uploader.Terms.Keep = 3 * time.Minute
	refused, send := 0, r.uploader.Send
	r.uploader.Send = func(p Part) {
		if p.Store != "old" {
			send(p)
			return
		}
		refused++
		r.due = append(r.due, func() { r.uploader.Answered(p.Upload, http.StatusNotFound, "", r.now) })
	}
	r.makeUntil(50)
	refused = 0
	r.makeUntil(60)
	r.expect(t, 50, 60, "new")
	if refused > 0 {
		t.Errorf("the former store has refused %d uploads in 10 s", refused)
	}

	r.uploader.Send, r.running["old"] = send, r.running["new"]
	r.channel.Track(0).Put(9, Segment{State: Complete, Body: Chunks{[]byte("segment")}}, r.now)
	r.makeUntil(62)
	r.expect(t, 9, 10, "old")
}
