package usage

import (
	"math"
	"runtime"
	"time"
)

const (
	// A process gets twice the processors when it has used fullShare of them for fullFor, or has had a longQueue of goroutines
	// at two ticks in a row. On a crowded machine only the second shows that they are full.
	fullShare, fullFor, longQueue = 0.8, 60 * time.Millisecond, 4 * time.Millisecond
	// After calmFor with neither, it keeps as many as leave it using calmShare of them.
	calmShare, calmFor = 0.6, 500 * time.Millisecond
)

// Processors chooses how many of its cores the runtime should use just now. With one to spare, nearly every goroutine that
// becomes ready wakes a second thread, and waking a core costs more than most messages do. journal/packager-wake-ups.md has the figures.
type Processors struct {
	most, inUse  int
	recent, calm reading // where each span began
	hadQueue     bool
}

// reading is a process's processor time at a monotonic time.
type reading struct{ at, used time.Duration }

func (r reading) coresSince(before reading) float64 {
	return float64(r.used-before.used) / float64(r.at-before.at)
}

// NewProcessors starts with all of them, and takes the process's processor time so far.
func NewProcessors(most int, now, used time.Duration) *Processors {
	return &Processors{most: most, inUse: most, recent: reading{now, used}, calm: reading{now, used}}
}

// Queue returns how long the goroutines that are ready to run keep another waiting. Unlike a timer's delay, it leaves out
// the time that a crowded machine takes to wake a thread, which more threads would only lengthen.
func Queue() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}

// Tick takes a reading of Queue, several times in fullFor. It returns how many to use, and whether that is news.
func (p *Processors) Tick(now, used, queue time.Duration) (count int, changed bool) {
	r, before, hasQueue := reading{now, used}, p.inUse, queue >= longQueue
	isShort := hasQueue && p.hadQueue
	p.hadQueue = hasQueue
	if now-p.recent.at >= fullFor {
		isShort = isShort || r.coresSince(p.recent) >= fullShare*float64(p.inUse)
		p.recent = r
	}
	if isShort {
		p.inUse, p.recent, p.calm = min(2*p.inUse, p.most), r, r
	} else if now-p.calm.at >= calmFor {
		needed := int(math.Ceil(r.coresSince(p.calm) / calmShare))
		p.inUse, p.calm = min(max(needed, 1), p.inUse), r
	}
	return p.inUse, p.inUse != before
}
