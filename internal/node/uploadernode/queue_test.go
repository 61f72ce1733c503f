package uploadernode

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

func TestUploadsLeaveInOneOrderHoweverTheyCame(t *testing.T) {
	var requests []*request
	for i := range 20 {
		ch := local.ReferenceChannel(i, 1, time.Now())
		for _, u := range []uploader.Upload{{Init: true}, {Slot: 7}, {Slot: 8}} {
			u.Channel = ch
			requests = append(requests, &request{part: uploader.Part{Upload: &u}})
		}
	}
	order := func() (left []*uploader.Upload) {
		var q queue
		for _, i := range rand.Perm(len(requests)) {
			q.add(requests[i])
		}
		for next := q.take(); next != nil; next = q.take() {
			left = append(left, next.part.Upload)
		}
		return left
	}
	first := order()
	if len(first) != len(requests) || !slices.Equal(first, order()) {
		t.Error("the order depends on when the uploads came")
	}
	if !slices.IsSortedFunc(first, func(a, b *uploader.Upload) int { return int(a.Slot - b.Slot) }) {
		t.Error("a slot left before an older one, or before an init segment")
	}
}

func TestLiveUploadsLeaveBeforeTheBacklog(t *testing.T) {
	cfg := local.ReferenceChannel(0, 1, time.Now())
	var q queue
	c := uploader.Uploader{Options: uploader.Options{Send: func(p uploader.Part) { q.add(&request{part: p}) }}}
	ch := c.Open(cfg)
	ch.Route(cfg, config.Tenures{{Store: "store", From: 0, To: config.Forever}})
	now := cfg.First + 10
	ch.SetTime(cfg.Segment.Times(now), true)
	track := ch.Track(0)
	track.SetInit([]byte("init"))
	c.Tick(0)
	c.Answered(q.take().part.Upload, http.StatusOK, "", 0)
	for _, n := range []timeline.Slot{now - 5, now - 1} {
		track.Put(n, uploader.Segment{State: uploader.Complete, Body: uploader.Chunks{[]byte("frames")}}, 0)
	}
	if first, second := q.take().part.Slot, q.take().part.Slot; first != now-1 || second != now-5 {
		t.Errorf("slot %d left before slot %d, at slot %d", first, second, now)
	}
}
