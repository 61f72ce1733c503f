// Package rights is the operator's side of a takedown.
package rights

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/takedown"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const (
	// spreadWithin is how long nodes get to hear of it. They ask the stores every second, and it takes them two
	// such steps, and a few more to cross many groups.
	spreadWithin = 6 * time.Second
	askWithin    = time.Second
)

// Order is a takedown that an operator means to make.
type Order struct {
	config.Takedown
	Cluster *config.Cluster
	Creds   *pki.Credentials
}

// Check returns why two of the channel's voters would not seal it. It changes nothing.
func (o Order) Check(ctx context.Context) error { return o.askVoters(ctx, false) }

// Make has it decided, and waits for the nodes to hear so. It returns the stores and packagers that have not.
func (o Order) Make(ctx context.Context) (behind []string, err error) {
	if err := o.Check(ctx); err != nil {
		return nil, err
	}
	if err := o.askVoters(ctx, true); err != nil {
		return nil, fmt.Errorf("%w\nit may be decided all the same; run this again to be sure", err)
	}
	for _, node := range o.Cluster.Nodes() {
		if node.Role == "store" || node.Role == "packager" {
			behind = append(behind, node.Name)
		}
	}
	for deadline := time.Now().Add(spreadWithin); len(behind) > 0 && time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(200 * time.Millisecond)
		behind = o.unaware(ctx, behind)
	}
	if unaware := slices.DeleteFunc(o.voters(), func(name string) bool { return !slices.Contains(behind, name) }); len(unaware) > 1 {
		return behind, errors.New("two sites have sealed it, but have yet to hear so from each other; it takes effect when they do")
	}
	return behind, nil
}

func (o Order) voters() []string {
	return o.Cluster.VoterSets([]*config.Channel{o.Cluster.Channel(o.Channel)}, time.Now())[0][:]
}

func (o Order) askVoters(ctx context.Context, confirmed bool) error {
	refusals := o.each(o.voters(), func(c takedown.Client) error {
		return c.Ask(ctx, takedown.Request{Takedown: o.Takedown, Confirmed: confirmed})
	})
	if refusals = slices.DeleteFunc(refusals, func(err error) bool { return err == nil }); len(refusals) > 1 {
		return fmt.Errorf("a takedown needs two of the channel's three stores:\n%w", errors.Join(refusals...))
	}
	return nil
}

// unaware returns those of the nodes that do not say that it is decided.
func (o Order) unaware(ctx context.Context, names []string) (still []string) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	for i, err := range o.each(names, func(c takedown.Client) error {
		book, err := c.Book(ctx)
		if err == nil && !book.Decided.Has(o.Takedown) {
			return errors.New("it has not heard")
		}
		return err
	}) {
		if err != nil {
			still = append(still, names[i])
		}
	}
	return still
}

func (o Order) each(names []string, ask func(takedown.Client) error) []error {
	addresses := map[string]string{}
	for _, node := range o.Cluster.Nodes() {
		addresses[node.Name] = node.Address
	}
	answers := make([]error, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() {
			if err := ask(takedown.Client{Name: name, Address: addresses[name], HTTP: o.Creds.Client(name)}); err != nil {
				answers[i] = fmt.Errorf("%s: %w", name, err)
			}
		})
	}
	asking.Wait()
	return answers
}
