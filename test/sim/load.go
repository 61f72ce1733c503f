package sim

import (
	"slices"
	"strings"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// The full job, which the channels of a loaded run stand for between them.
const (
	fullTracks = 2400
	fullCPU    = 0.25 // of a store's processor, at the costs in processor.go
)

// load is how much of its processors and links a run uses when nothing is wrong.
type load struct {
	weight  time.Duration // how many real tracks one stands for, on a processor
	spare   int           // how many times the channels' bitrate a link carries; 0 for no limit
	bulk    int           // how many real bytes one byte of media stands for
	catchUp time.Duration // the least time in which these can take in a window while live goes on

	servingCost time.Duration // what it takes a store to send a copy to a peer, if the run counts that
}

// drawCrowd says how many channels a run has. Hundreds cost seconds, so they are rare.
func (w *world) drawCrowd() int {
	switch luck := w.dice.Float64(); {
	case luck < 0.001:
		return 100 + w.dice.IntN(200)
	case luck < 0.04 || strings.HasSuffix(focus, "load") && !isScene(focus):
		return 6 + w.dice.IntN(16)
	}
	return pick(w.dice, 1, 1, 1, 1, 2)
}

func (w *world) crowded() bool { return len(w.cluster.Channels) > 2 }

// drawLoad makes a crowd of channels as heavy as the full job, or a part of it.
func (w *world) drawLoad(c *config.Cluster) {
	w.load = load{weight: 1, bulk: 1}
	if !w.crowded() {
		return
	}
	if w.mark("load"); len(c.Channels) >= 100 {
		w.mark("load: hundreds of channels")
	}
	tracks, bits := 0, 0
	for _, ch := range c.Channels {
		for _, t := range ch.Tracks {
			tracks, bits = tracks+1, bits+int(t.Bitrate)
		}
	}
	segment := c.Channels[0].Duration() // the work is for each slot, be it a segment or a part
	share := pick(w.dice, 0.4, 1)
	w.weight = time.Duration(max(1, share*fullTracks*segment.Seconds()/2/float64(tracks)))
	w.spare, w.bulk = pick(w.dice, 8, 20), pick(w.dice, 100, 1000)
	w.linkRate = max(int64(w.spare*w.bulk*bits/8), 125<<20) // at least a gigabit
	w.catchUp = w.timeForWindow(c, max(share*fullCPU, 1/float64(w.spare)))
}

// timeForWindow is how long a window's work takes beside live work that keeps a resource so busy.
func (w *world) timeForWindow(c *config.Cluster, busy float64) time.Duration {
	return time.Duration(float64(c.Channels[0].Segment.Times(c.Channels[0].Slots(c.Window))) * busy / (1 - busy))
}

// weighed gives a copy the size of the real one that it stands for, as stores, disks and links see it.
func (w *world) weighed(v outcome.Value) outcome.Value {
	v.Size *= uint32(w.bulk)
	return v
}

// carry is how long so many bytes take from one place to another. They wait behind all that was
// sent before, whether or not anybody still wants it, as in a router with a deep buffer.
func (w *world) carry(from, to, bytes int) time.Duration {
	took := w.transit(from, to)
	if crossesSites(from, to) {
		w.crossed += int64(bytes)
	}
	r := &w.net[from][to]
	rate := w.linkRate
	if r.thin > 0 {
		rate = w.thinRate()
	}
	if rate == 0 || from == to {
		return took
	}
	free := &w.linkFree[from][to]
	if *free = max(*free, w.now); *free-w.now < maxBuffer {
		*free += time.Duration(int64(bytes) * int64(time.Second) / rate)
	}
	w.noteDelay(from, to, *free+took)
	return took + *free - w.now
}

func crossesSites(from, to int) bool { return from != to && max(from, to) < outcome.Sites }

// noteDelay keeps a link from counting as sound until what a fault has held up on it has arrived.
func (w *world) noteDelay(from, to int, arrives time.Duration) {
	if !w.net[from][to].sound() {
		w.delayedUntil[from][to] = max(w.delayedUntil[from][to], arrives)
	}
}

// traceQueues shows the stores' processors and links that are far behind.
func (w *world) traceQueues() {
	for _, s := range w.stores {
		if link := slices.Max(w.linkFree[s.place]) - w.now; s.queued() > 100 || link > 200*ms {
			w.tracef("%s has %d calls waiting, and %v of bytes to send", s.name, s.queued(), max(link, 0).Round(ms))
		}
	}
}

// maxBuffer is the most that a link holds. Senders that find it full are slowed down, and so is all else.
const maxBuffer = 3 * time.Second

// thinRate is half of what the channels need.
func (w *world) thinRate() (bytes int64) {
	for _, t := range w.channels[0].Tracks {
		bytes += t.Bitrate / 8
	}
	return bytes * int64(w.bulk*len(w.channels)) / 2
}
