// Package flight runs slow work once for all who ask for it at the same time, within fixed bounds.
// Callers wait by callback, so a waiting caller costs no goroutine.
package flight

import (
	"context"
	"errors"
	"sync"
	"time"

	"lockstep/internal/base/stack"
)

// ErrShed says that work was refused or never started because too much was ahead of it.
var ErrShed = errors.New("too many requests are waiting")

// Limits bounds a Pool.
type Limits struct {
	Running int           // jobs at work at once
	Jobs    int           // jobs at work or queued
	Callers int           // callers waiting for them
	Queued  time.Duration // how long a job may wait for its turn
	Timeout time.Duration // how long it may then take
}

// Pool is one class of work. It is safe for concurrent use.
type Pool[K comparable, V any] struct {
	ctx    context.Context
	limits Limits
	turns  chan struct{}

	mu      sync.Mutex
	jobs    map[K][]func(V, error)
	callers int
}

// NewPool returns a Pool whose work is cancelled when ctx ends.
func NewPool[K comparable, V any](ctx context.Context, limits Limits) *Pool[K, V] {
	return &Pool[K, V]{ctx: ctx, limits: limits, turns: make(chan struct{}, limits.Running), jobs: map[K][]func(V, error){}}
}

// Do calls done exactly once, with the result of work or of the job for key that is already under
// way. It does not block. If the pool is full it calls done with ErrShed before it returns.
func (p *Pool[K, V]) Do(key K, work func(context.Context) (V, error), done func(V, error)) {
	p.mu.Lock()
	waiting, started := p.jobs[key]
	full := p.callers >= p.limits.Callers || !started && len(p.jobs) >= p.limits.Jobs
	if !full {
		p.jobs[key] = append(waiting, done)
		p.callers++
	}
	p.mu.Unlock()
	switch {
	case full:
		var none V
		done(none, ErrShed)
	case !started:
		p.Start(key, work)
	}
}

// Claim makes a job for key that later callers of Do wait for, unless there is one or the pool is full. The claimant
// must end it with Settle or Start. That lets one Run do the work of several keys.
func (p *Pool[K, V]) Claim(key K) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, started := p.jobs[key]
	if started || len(p.jobs) >= p.limits.Jobs {
		return false
	}
	p.jobs[key] = nil
	return true
}

// Start does a claimed job's work in the background.
func (p *Pool[K, V]) Start(key K, work func(context.Context) (V, error)) {
	go func() {
		value, err := p.Run(work)
		p.Settle(key, value, err)
	}()
}

// Settle ends a claimed job, and gives its callers the result.
func (p *Pool[K, V]) Settle(key K, value V, err error) {
	p.mu.Lock()
	waiting := p.jobs[key]
	delete(p.jobs, key)
	p.callers -= len(waiting)
	p.mu.Unlock()
	for _, done := range waiting {
		done(value, err)
	}
}

// Run does some work in its turn, within the time limit.
func (p *Pool[K, V]) Run(work func(context.Context) (V, error)) (value V, err error) {
	if !p.awaitTurn() {
		return value, ErrShed
	}
	defer func() { <-p.turns }()
	stack.Grow() // only now, since many more may wait than run
	ctx, cancel := context.WithTimeout(p.ctx, p.limits.Timeout)
	defer cancel()
	err = Contain(func() (err error) {
		value, err = work(ctx)
		return err
	})
	return value, err
}

// awaitTurn sets a timer only if it must wait.
func (p *Pool[K, V]) awaitTurn() bool {
	select {
	case p.turns <- struct{}{}:
		return true
	default:
	}
	select {
	case p.turns <- struct{}{}:
		return true
	case <-time.After(p.limits.Queued):
		return false
	}
}
