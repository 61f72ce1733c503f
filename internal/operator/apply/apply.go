// Package apply hands a changed cluster file to a running cluster, and finds out who took it.
package apply

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/edition"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const (
	// spreadWithin is how long nodes get to take a file. They ask the stores every second.
	spreadWithin = 4 * time.Second
	// askWithin is how long a node that says nothing holds the others up.
	askWithin = time.Second
)

// Change is a file that has been checked against the running cluster.
type Change struct {
	Running, Next *edition.File
	creds         *pki.Credentials
	reach         func(config.Node) client
}

// client is what a change needs of an edition.Client.
type client interface {
	Report(context.Context) (edition.Report, error)
	Offer(context.Context, *edition.File) error
}

// Why a change is not known to be in force.
var (
	ErrTakenBack = errors.New("two voters of each channel that it changes did not accept the file in time, so it was taken back; name a later time and apply it again")
	ErrUnknown   = errors.New("stores at two sites did not answer, so the file could not be taken back, and may be in force; once they are in reach, apply it again, or the previous one")
	ErrSplit     = errors.New("stores at two sites refuse the file, and follow neither it nor the previous one; stop them all, give them the newest file, delete " + edition.KeptFile + " from their data folders, and start them")
)

// Taker is what became of a change at one node.
type Taker struct {
	Name string
	Took bool
	Why  string // if it has not
}

// Prepare finds the file in force by asking the stores of known, and checks content against it.
// Relative paths start from dir. It changes nothing.
func Prepare(ctx context.Context, known *config.Cluster, creds *pki.Credentials, content []byte, dir string) (*Change, error) {
	c := &Change{creds: creds, reach: func(n config.Node) client { return edition.NewClient(creds, n.Name, n.Address) }}
	reports := c.survey(ctx, known.Nodes())
	var newest config.Store
	var number uint64
	var reached []outcome.Site
	for _, store := range known.Stores() {
		r := reports[store.Name]
		if r.err != nil {
			continue
		}
		if newest.Name == "" || r.After(reports[newest.Name].Report) {
			newest = store
		}
		number, reached = max(number, r.Accepted.Number, r.Seen), append(reached, store.Site)
	}
	if len(slices.Compact(reached)) < 2 {
		return nil, errors.Join(errors.New("a change needs stores at two sites, and fewer are in reach"), failures(known, reports))
	}
	var err error
	if c.Running, err = edition.NewClient(creds, newest.Name, newest.Address).File(ctx, dir); err != nil {
		return nil, fmt.Errorf("fetching the file in force from %s: %w", newest.Name, err)
	}
	if reports[newest.Name].Seen > c.Running.Number {
		// Some node has a history that the stores have lost. The file in use, given again, must be news to them to reach it.
		content = fmt.Appendf(slices.Clip(content), "\n# edition %d\n", number+1)
	}
	if c.Next, err = edition.Read(content, dir, number+1); err != nil {
		return nil, err
	}
	if err := edition.MayOffer(creds.Identity(), c.Running.Cluster(), c.Next.Cluster(), time.Now()); err != nil {
		return nil, err
	}
	if err := config.CheckChange(c.Running.Cluster(), c.Next.Cluster(), time.Now(), c.Running.Removed...); err != nil {
		return nil, fmt.Errorf("the running cluster would refuse it: %w", err)
	}
	return c, c.checkOutgoing(ctx)
}

func failures(cluster *config.Cluster, reports map[string]answer) (all error) {
	for _, store := range cluster.Stores() {
		if err := reports[store.Name].err; err != nil {
			all = errors.Join(all, fmt.Errorf("%s: %w", store.Name, err))
		}
	}
	return all
}

// Make offers the file to the stores, from which every other node fetches it, and waits for that. If
// it has not come into force by then, it is taken back. Once Make returns, nothing is deleted by the previous file.
func (c *Change) Make(ctx context.Context) (takers []Taker, err error) {
	refusals := c.offer(ctx, c.Next)
	nodes, reports, inForce := c.Next.Cluster().Nodes(), map[string]answer{}, false
	look := func(ctx context.Context) {
		for name, r := range c.survey(ctx, nodes) {
			if reports[name].InUse.Text != c.Next.Text || r.InUse.Text == c.Next.Text { // silence takes nothing back
				reports[name] = r
			}
		}
		takers, inForce = c.takers(nodes, reports, refusals)
	}
	for deadline := time.Now().Add(spreadWithin + c.Next.ReadingTime()); ; time.Sleep(100 * time.Millisecond) {
		look(ctx)
		if ctx.Err() != nil || time.Now().After(deadline) || !slices.ContainsFunc(takers, func(t Taker) bool { return !t.Took }) {
			break
		}
	}
	if !inForce {
		undone := c.twoSitesAgreed(c.offer(context.WithoutCancel(ctx), c.Running))
		// A store refuses to go back from a file that has come into force meanwhile.
		if look(context.WithoutCancel(ctx)); !inForce && undone {
			return takers, ErrTakenBack
		} else if !inForce {
			return takers, ErrUnknown
		}
	}
	if c.split(reports, refusals) {
		return takers, ErrSplit
	}
	if c.mayStillDelete(takers) {
		select {
		case <-ctx.Done():
		case <-time.After(edition.ReportLasts + edition.AskEvery):
		}
	}
	return takers, nil
}

// twoSitesAgreed reports whether stores at two sites took what they were offered.
func (c *Change) twoSitesAgreed(answers map[string]answer) bool {
	return c.twoSites(func(store string) bool { return answers[store].err == nil })
}

// split reports whether stores at two sites refused the file, and still go by a plan of their own. They confirm each
// other, so a third that has the file does not show it to be in force.
func (c *Change) split(reports, refusals map[string]answer) bool {
	return c.twoSites(func(store string) bool {
		plan := reports[store].InUse.Plan
		return refusals[store].err != nil && plan != "" && plan != c.Running.Plan && plan != c.Next.Plan
	})
}

func (c *Change) twoSites(has func(store string) bool) bool {
	var sites []outcome.Site
	for _, store := range c.Running.Cluster().Stores() {
		if has(store.Name) {
			sites = append(sites, store.Site)
		}
	}
	return len(slices.Compact(sites)) >= 2
}

// mayStillDelete reports whether a packager could delete what the new file keeps. One that has not taken it goes
// by the stores' last word on the previous file, until that lapses.
func (c *Change) mayStillDelete(takers []Taker) bool {
	running, next := c.Running.Cluster(), c.Next.Cluster()
	return !config.KeepsAlike(running, next) && slices.ContainsFunc(running.Packagers(), func(p config.Packager) bool {
		return !slices.Contains(takers, Taker{Name: p.Name, Took: true})
	})
}

func (c *Change) offer(ctx context.Context, f *edition.File) map[string]answer {
	stores := slices.DeleteFunc(c.Running.Cluster().Nodes(), func(n config.Node) bool { return n.Role != "store" })
	return c.each(stores, func(node client) answer { return answer{err: node.Offer(ctx, f)} })
}

func (c *Change) takers(nodes []config.Node, reports, refusals map[string]answer) (takers []Taker, inForce bool) {
	using := map[string]string{}
	for name, r := range reports {
		for follower, text := range r.Followers {
			if using[follower] != c.Next.Text {
				using[follower] = text
			}
		}
		// A store that the file adds was started on it, and shows nothing by using it.
		_, wasAsked := refusals[name]
		inForce = inForce || wasAsked && r.InUse.Text == c.Next.Text
	}
	for _, node := range nodes {
		r, asked := reports[node.Name]
		t := Taker{Name: node.Name, Took: r.InUse.Text == c.Next.Text || !asked && using[node.Name] == c.Next.Text}
		switch {
		case t.Took:
		case r.err != nil, !asked && using[node.Name] == "":
			t.Why = "it is out of reach"
		case refusals[node.Name].err != nil:
			t.Why = refusals[node.Name].err.Error()
		default:
			t.Why = "it still follows the previous file"
		}
		takers = append(takers, t)
	}
	return takers, inForce
}

type answer struct {
	edition.Report
	err error
}

// survey asks those of the nodes that can be asked.
func (c *Change) survey(ctx context.Context, nodes []config.Node) map[string]answer {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n config.Node) bool { return n.Role != "store" && n.Role != "packager" })
	return c.each(nodes, func(node client) answer {
		report, err := node.Report(ctx)
		return answer{report, err}
	})
}

func (c *Change) each(nodes []config.Node, ask func(client) answer) map[string]answer {
	answers := map[string]answer{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			a := ask(c.reach(node))
			mu.Lock()
			defer mu.Unlock()
			answers[node.Name] = a
		})
	}
	asking.Wait()
	return answers
}
