// Package relay carries TCP connections between places on one machine, and does to their bytes what a
// network would: delay, loss, a narrow pipe or a cut.
package relay

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	packetSize = 1448
	// tailTimeout is Linux's least retransmission timeout, which a lost packet waits for when no others follow it.
	tailTimeout = 200 * time.Millisecond
)

// Trouble is something wrong with a Path.
type Trouble struct {
	Cut   bool
	Delay time.Duration // on top of the path's own
	Loss  float64       // share of packets; TCP sends each again, and all behind it wait
	Rate  float64       // bytes a second, shared by all connections; 0 for no limit
}

// Path is one direction between two places. It is safe for concurrent use.
type Path struct {
	delay time.Duration

	mu       sync.Mutex
	random   *rand.Rand
	troubles []*Trouble
	changed  chan struct{} // closed and replaced when a trouble ends
	busy     time.Time     // until when a narrow pipe is taken
	carried  int64
}

// NewPath returns a path with no trouble.
func NewPath(delay time.Duration, seed uint64) *Path {
	return &Path{delay: delay, random: rand.New(rand.NewPCG(seed, 0)), changed: make(chan struct{})}
}

// Add starts a trouble, and returns the function that ends it. Troubles may overlap.
func (p *Path) Add(t Trouble) (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.troubles = append(p.troubles, &t)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.troubles = slices.DeleteFunc(p.troubles, func(other *Trouble) bool { return other == &t })
		close(p.changed)
		p.changed = make(chan struct{})
	}
}

// Carried returns the bytes that have entered the path.
func (p *Path) Carried() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.carried
}

// send returns when so many bytes, sent now, will have left, and when they will arrive.
func (p *Path) send(size int) (left, arrive time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.carried += int64(size)
	left, delay, rate := time.Now(), p.delay, math.Inf(1)
	for _, t := range p.troubles {
		delay += t.Delay
		if t.Rate > 0 {
			rate = min(rate, t.Rate)
		}
		// The first try may lose any packet; a later one, the packet that is sent again.
		chance := 1 - math.Pow(1-t.Loss, math.Ceil(float64(size)/packetSize))
		for timeout := tailTimeout + 2*p.delay; p.random.Float64() < chance; timeout, chance = 2*timeout, t.Loss {
			delay += timeout
		}
	}
	if !math.IsInf(rate, 1) { // the narrowest pipe sets the pace
		if p.busy.After(left) {
			left = p.busy
		}
		left = left.Add(time.Duration(float64(size) / rate * float64(time.Second)))
		p.busy = left
	}
	return left, left.Add(delay)
}

func (p *Path) isCut() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.troubles, func(t *Trouble) bool { return t.Cut })
}

// awaitOpen waits while the path is cut, unless done is closed first.
func (p *Path) awaitOpen(done <-chan struct{}) bool {
	for {
		p.mu.Lock()
		changed := p.changed
		p.mu.Unlock()
		if !p.isCut() {
			return true
		}
		select {
		case <-changed:
		case <-done:
			return false
		}
	}
}
