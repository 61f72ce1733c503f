package store

import (
	"fmt"
	"testing"
	"time"
)

func TestTicksShareOutABacklog(t *testing.T) {
	r := newTrio(t)
	const channels, most = 2500, sweepEffort/stepEffort + 50 // a tick finishes the channel that it is in
	for i := range channels {
		ch := *r.ch
		ch.Name = fmt.Sprint("more", i)
		r.cluster.Channels = append(r.cluster.Channels, &ch)
	}
	r.hosts = r.hosts[:1] // alone, it can decide nothing
	s := r.hosts[0].Store
	s.Reconfigure(r.cluster, r.now)
	r.run(TickEvery)
	r.now.Mono, r.now.Wall = r.now.Mono+time.Minute, r.now.Wall.Add(time.Minute)

	stepped := func(since time.Duration) (runs, of int) {
		for _, ch := range s.channelList[1:] {
			for _, run := range ch.tracks[0].open {
				if of++; run.Val.stepAt >= since {
					runs++
				}
			}
		}
		return runs, of
	}
	began := r.now.Mono
	r.run(TickEvery)
	if runs, open := stepped(began); runs == 0 || runs > most || open < 4*most {
		t.Fatalf("one tick stepped %d of %d runs", runs, open)
	}
	r.run(10 * TickEvery)
	if runs, open := stepped(began); runs != open {
		t.Fatalf("only %d of %d runs got a turn", runs, open)
	}
}
