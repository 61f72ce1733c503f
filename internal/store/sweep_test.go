package store

import (
	"fmt"
	"testing"
	"time"
)

// crowd returns b, which has missed a minute of so many more channels. Its peers lack those, so it can decide nothing.
func crowd(r *trio, channels int) *host {
	b, cluster := r.hosts[1], *r.cluster
	for i := range channels {
		ch := *r.ch
		ch.Name = fmt.Sprint("more", i)
		cluster.Channels = append(cluster.Channels, &ch)
	}
	b.Reconfigure(&cluster, r.now)
	r.run(startDelay)
	r.now.Mono, r.now.Wall = r.now.Mono+time.Minute, r.now.Wall.Add(time.Minute)
	return b
}

// stepped counts the open runs that have had a step since then.
func (h *host) stepped(since time.Duration) (runs, of int) {
	for _, ch := range h.channelList[1:] {
		for _, run := range ch.tracks[0].open {
			if of++; run.Val.stepAt >= since && run.Val.stepAt != 0 {
				runs++
			}
		}
	}
	return runs, of
}

func TestTicksShareOutABacklog(t *testing.T) {
	r := newTrio(t)
	b := crowd(r, 2500)
	r.run(5 * time.Second)
	most := (sweepEffort[pausedPace]+sweepEffort[backlogPace])/stepEffort + 50 // a tick finishes the channel that it is in
	began := r.now.Mono + maxStepGap + 1
	r.run(TickEvery)
	if runs, open := b.stepped(began); runs == 0 || runs > most || open < 4*most {
		t.Fatalf("one tick stepped %d of %d runs", runs, open)
	}
	r.run(30 * TickEvery)
	if runs, open := b.stepped(began); runs != open {
		t.Fatalf("only %d of %d runs got a turn", runs, open)
	}
}

func TestEveryWaitingRunIsSteppedSoonAfterAPeerComesBack(t *testing.T) {
	r := newTrio(t)
	all, b := r.hosts, crowd(r, 2500)
	r.hosts = []*host{b}
	r.run(5 * time.Second)
	for r.hosts = all; !b.live(b.peers["a"]); {
		r.run(TickEvery)
	}
	b.eachTrack(func(t *track) {
		for i := range t.open {
			t.open[i].Val.stepAt, t.open[i].Val.sentAt = time.Hour, time.Hour
		}
	})
	r.run(4 * TickEvery)
	if left, open := b.stepped(time.Hour); left > 0 || open < 5000 {
		t.Fatalf("%d of %d runs were not stepped", left, open)
	}
}

func TestRepeatsAreBoundedHoweverManyRunsWait(t *testing.T) {
	r := newTrio(t)
	b := crowd(r, 5000)
	r.run(6 * time.Second)
	r.sent = nil
	r.run(2 * time.Second)
	_, open := b.stepped(0)
	if parts, most := r.partsSent(), 2*int(2*time.Second/repeatSpacing)+5000; parts < open/2 || parts > most {
		t.Fatalf("in 2 s it sent a peer %d records of %d runs; expected %d at most", parts, open, most)
	}
}
