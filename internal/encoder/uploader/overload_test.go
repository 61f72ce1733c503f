package uploader

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// crowdRig is many channels of one track, whose store takes uploads in the order that they were sent.
type crowdRig struct {
	Uploader
	now    time.Duration
	queue  []*Upload
	got    map[*config.Channel][]timeline.Slot
	gotAll map[*config.Channel]timeline.Slot // below this slot
}

func newCrowdRig(channels int, priorityOf func(i int) int) *crowdRig {
	r := &crowdRig{got: map[*config.Channel][]timeline.Slot{}, gotAll: map[*config.Channel]timeline.Slot{}}
	r.Terms.Window = config.DefaultWindow
	r.Send = func(p Part) { r.queue = append(r.queue, p.Upload) }
	for i := range channels {
		cfg := &config.Channel{Name: fmt.Sprint(i), Segment: timeline.NewRatio(2, 1), End: config.Forever, Tracks: make([]config.Track, 1), Priority: priorityOf(i)}
		ch := r.Open(cfg)
		ch.Route(cfg, config.Tenures{{Store: "store", To: config.Forever}})
		ch.Track(0).SetInit([]byte("init"))
	}
	r.Tick(0)
	r.take(channels, Overloaded)
	return r
}

func (r *crowdRig) take(uploads, status int) {
	for ; uploads > 0 && len(r.queue) > 0; uploads-- {
		u := r.queue[0]
		r.queue = r.queue[1:]
		if !u.Init {
			r.got[u.Channel] = append(r.got[u.Channel], u.Slot)
		}
		for slices.Contains(r.got[u.Channel], r.gotAll[u.Channel]) {
			r.gotAll[u.Channel]++
		}
		r.Answered(u, status, "", r.now)
	}
}

func (r *crowdRig) endSlot(n timeline.Slot) {
	r.now = time.Duration(n+1) * 2 * time.Second
	for _, ch := range r.channels {
		ch.SetTime(r.now, true)
	}
	r.Tick(r.now)
	for _, ch := range r.channels {
		ch.Track(0).Put(n, Segment{State: Complete, Body: Chunks{{1}}}, r.now)
	}
}

// behind returns by how many slots the channels of a priority trail, at least and at most.
func (r *crowdRig) behind(priority int) (least, most timeline.Slot) {
	var all []timeline.Slot
	for _, ch := range r.channels {
		if ch.cfg.Priority == priority {
			all = append(all, ch.current-r.gotAll[ch.cfg])
		}
	}
	return slices.Min(all), slices.Max(all)
}

// onAir counts the channels of a priority that trail by less than a pause.
func (r *crowdRig) onAir(priority int) (count int) {
	for _, ch := range r.channels {
		if ch.cfg.Priority == priority && ch.current-r.gotAll[ch.cfg] < outcome.PauseSlots {
			count++
		}
	}
	return count
}

func TestInABriefOverloadEqualsAreEquallyLate(t *testing.T) {
	const channels, limit = 2600, 2400
	r := newCrowdRig(channels, func(int) int { return 0 })
	for n := range timeline.Slot(12) {
		r.endSlot(n)
		r.take(limit, Overloaded)
		if least, most := r.behind(0); most > least+1 || most == 0 {
			t.Fatalf("after slot %d they trail by %d to %d slots", n, least, most)
		}
	}
}

func TestInALastingOverloadMostOfTheChannelsThatFitStayOnAir(t *testing.T) {
	const channels, limit, overloadedSlots = 900, 600, 40
	r := newCrowdRig(channels, func(int) int { return 0 })
	for n := range timeline.Slot(overloadedSlots) {
		r.endSlot(n)
		r.take(limit, Overloaded)
		if got := r.onAir(0); n >= overloadedSlots/2 && got < limit*3/4 {
			t.Fatalf("after slot %d, %d channels are on air, where %d fit", n, got, limit)
		}
	}
	r.now += overloadLasts
	r.Tick(r.now)
	r.take(overloadedSlots*channels, http.StatusOK)
	for _, ch := range r.channels {
		if pending := ch.Track(0).pending(); pending != nil {
			t.Fatalf("a store with time to spare has not been sent %v", pending)
		}
	}
}

func TestUnderOverloadTheHigherPriorityIsOnTimeAndSoAreAsManyOthersAsFit(t *testing.T) {
	const channels, limit, overloadedSlots = 2600, 2000, 16
	r := newCrowdRig(channels, func(i int) int { return i % 3 })
	for n := range timeline.Slot(overloadedSlots) {
		r.endSlot(n)
		r.take(limit, Overloaded)
		_, highest := r.behind(2)
		_, middle := r.behind(1)
		least, most := r.behind(0)
		if highest > 0 || middle > 1 || least > 2 || most == 0 {
			t.Fatalf("after slot %d the priorities trail by %d, %d, and %d to %d slots", n, highest, middle, least, most)
		}
	}
	const fit = limit - 2*channels/3
	if got := r.onAir(0); got < fit*9/10 {
		t.Errorf("%d channels of the lowest priority are on air, where %d fit", got, fit)
	}
	r.take(overloadedSlots*channels, http.StatusOK)
	if _, most := r.behind(0); most > 0 {
		t.Errorf("a store with time to spare has not been sent %d slots of a channel", most)
	}
}
