package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// distant is a host whose envelopes take some time, if they go to or from the far one.
type distant struct {
	*host
	far     string
	delay   time.Duration
	sending []func() bool
}

func (d *distant) Send(to string, envelope []byte) {
	if to != d.far && d.name != d.far {
		d.host.Send(to, envelope)
		return
	}
	at := d.now.Mono + d.delay
	d.sending = append(d.sending, func() bool {
		if d.now.Mono >= at {
			d.host.Send(to, envelope)
		}
		return d.now.Mono >= at
	})
}

// In a long partition, only a gets one slot of the second track. The lead's bytes are then so slow that the short window is given up.
func TestSlotsPutOffForAShortWindowThatFailsBecomeNoGaps(t *testing.T) {
	t.Run("the others know that they lack it", func(t *testing.T) { putOffUntilShort(t, 116) })
	t.Run("the others' uploads turn out short after the meeting", func(t *testing.T) { putOffUntilShort(t, 122) })
}

// putOffUntilShort has the uploads of b and c go on until the end of the given slot, and then end short.
func putOffUntilShort(t *testing.T, shortAt timeline.Slot) {
	r := newTrio(t)
	ch, cluster := *r.ch, *r.cluster
	ch.Name, ch.Tracks = "two", []config.Track{ch.Tracks[0], {Name: "w", Kind: config.Video, Grid: ch.Tracks[0].Grid, Bitrate: 1}}
	cluster.Channels, cluster.Window = []*config.Channel{&ch}, 10
	r.ch, r.cluster = &ch, &cluster
	lead, other := ch.Lead(), 1-ch.Lead()
	var links []*distant
	for _, h := range r.hosts {
		h.saved = Saved{Batches: [][]byte{Format().Records}}
		h.mustOpen()
		h.check(h.PutInit(r.ch, 0, initSegment, r.now))
		h.check(h.PutInit(r.ch, 1, initSegment, r.now))
		link := &distant{host: h, far: "a", delay: 60 * time.Millisecond}
		h.env, links = link, append(links, link)
	}
	var doomed []Ref
	upload := func(n timeline.Slot, lost bool) {
		for r.now.Wall.Before(r.ch.Start(n + 1)) {
			r.run(TickEvery)
			for _, l := range links {
				for _, ref := range doomed {
					_, err := l.Begin(ref, r.now)
					l.check(err)
				}
				l.sending = slices.DeleteFunc(l.sending, func(arrived func() bool) bool { return arrived() })
				l.fetched = slices.DeleteFunc(l.fetched, func(f Fetch) bool {
					if l.stalled && f.Track == other {
						l.finishFetch(f)
					}
					return !l.stalled || f.Track == other
				})
			}
		}
		for _, h := range r.hosts {
			for track := range 2 {
				ref := Ref{Channel: r.ch, Track: track, Slot: n}
				if lost && track != lead && h.name != "a" {
					doomed = append(doomed, ref)
					continue
				}
				h.check(h.Complete(ref, Copy{Value: outcome.Of([]byte(h.name)), At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, r.now))
			}
		}
	}
	for n := timeline.Slot(100); n < 126; n++ {
		for _, h := range r.hosts {
			h.losing, h.stalled = 103 <= n && n < 120, n >= 120
		}
		upload(n, n == 114)
		for ; n == shortAt && len(doomed) > 0; doomed = doomed[1:] {
			r.hosts[1].Short(doomed[0], r.now)
			r.hosts[2].Short(doomed[0], r.now)
		}
		// A site asks at once about a slot that it lacks, and leaves those beside it alone.
		if b := r.hosts[1].channels[ch.ID()].tracks[other]; n == 120 && shortAt < n {
			lacked, beside := &b.Open().At(114).Val, &b.Open().At(115).Val
			if !lacked.Records[0].Offered() || beside.Records[0].Offered() {
				t.Errorf("2 s after the meeting, b has a's offer of the slot that it lacks: %t; of the next: %t", lacked.Records[0].Offered(), beside.Records[0].Offered())
			}
		}
	}
	if got := r.hosts[1].Slots(r.ch, 114, 115)[0].Tracks[other].State; got != "media" {
		t.Errorf("the slot is %s", got)
	}
}
