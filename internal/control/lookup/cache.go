package lookup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

const (
	// askEvery is how often a packager that holds any channel asks what has changed. It is well within config.MinNotice.
	askEvery = 500 * time.Millisecond
	// keepFor is how long a channel is held before it is dropped or, if it is in use, asked for again.
	keepFor = time.Minute
	// maxWaiting is how many requests may wait for answers.
	maxWaiting = 1 << 16
)

// The outcomes of a lookup that finds no channel.
var (
	ErrNoChannel = errors.New("the plan has no such channel")
	ErrUnknown   = errors.New("no control member with a quorum has answered")
)

// Options is what a Cache needs.
type Options struct {
	Ask func(context.Context, Question) (Answer, error)
	// Read turns a record into a channel. It may block. Unless current is set, the record may be out of date.
	Read func(ctx context.Context, record *state.Channel, current bool) (*config.Channel, error)
	// InUse reports whether viewers have lately asked for a channel.
	InUse func(name string) bool
	// Changed is called when a channel that was held has changed or gone.
	Changed func()
	// ShareCatalog returns the catalog of the packager's share, which follows the log. It is nil on a node that never calls Catalog.
	ShareCatalog func() *catalog.State
}

// Cache holds the channels that a packager has looked up. It has one question out at a time, which takes all the names that
// have gathered, so no number of viewers can overload the members. It is safe for concurrent use.
type Cache struct {
	Options
	wake  chan struct{}
	after uint64 // only Run uses it

	mu      sync.RWMutex
	held    map[string]*entry
	waiters map[string][]func(error)
	waiting int
}

type entry struct {
	channel *config.Channel
	catalog *catalog.State
	items   []follower.Item
	dueAt   time.Time // when to drop it or ask again
	stale   bool      // ask again at once
	current bool      // the channel was read from an answer that was
}

// New returns an empty Cache. It answers nothing until Run is called.
func New(o Options) *Cache {
	if o.ShareCatalog == nil {
		o.ShareCatalog = func() *catalog.State { return new(catalog.State) }
	}
	return &Cache{Options: o, wake: make(chan struct{}, 1), held: map[string]*entry{}, waiters: map[string][]func(error){}}
}

// Channel returns a channel that is held, or nil.
func (c *Cache) Channel(name string) *config.Channel { return c.entry(name).channel }

// Catalog returns a catalog with the rules of a channel that is held, or nil. Its Mark follows the share's.
func (c *Cache) Catalog(name string) *catalog.State {
	share, rules := c.ShareCatalog(), c.entry(name).catalog
	if !trails(rules, share) {
		return rules
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.held[name]
	if e == nil {
		return nil
	}
	e.takeMark(share)
	return e.catalog
}

// trails reports whether only time has passed between two catalogs. If a rule has changed, it may keep more of the channel.
func trails(rules, later *catalog.State) bool {
	return rules != nil && later != nil && rules.Serial == later.Serial && rules.Mark < later.Mark
}

// takeMark keeps the Mark that it takes, so that what has expired stays so when some other channel's rule changes.
func (e *entry) takeMark(other *catalog.State) {
	if trails(e.catalog, other) {
		e.catalog = new(*e.catalog)
		e.catalog.Mark = other.Mark
	}
}

// noteNewRules asks again for the channels that were looked up under earlier rules, since their Mark stands still until then.
func (c *Cache) noteNewRules() {
	serial := c.ShareCatalog().Serial
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.held {
		e.stale = e.stale || e.catalog != nil && e.catalog.Serial < serial
	}
}

func (c *Cache) entry(name string) entry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if e := c.held[name]; e != nil {
		return *e
	}
	return entry{}
}

// Keep holds a channel that is leaving the packager's share, so that its viewers are served until a member says what has become of it.
func (c *Cache) Keep(ch *config.Channel) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held[ch.Name] = &entry{channel: ch, stale: true}
	c.nudge()
}

// Seek looks a name up, and then calls done. With a nil error, Channel has it.
func (c *Cache) Seek(name string, done func(error)) {
	c.mu.Lock()
	hasRoom := c.waiting < maxWaiting
	if hasRoom {
		c.waiters[name], c.waiting = append(c.waiters[name], done), c.waiting+1
		c.nudge()
	}
	c.mu.Unlock()
	if !hasRoom {
		done(ErrUnknown)
	}
}

func (c *Cache) nudge() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Run asks the questions until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	ticker := time.NewTicker(askEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.dropIdle()
			c.noteNewRules()
		case <-c.wake:
		}
		c.askOnce(ctx)
	}
}

// dropIdle calls InUse with no lock held, since the packager reads the Cache under its own.
func (c *Cache) dropIdle() {
	var due []string
	c.mu.RLock()
	for name, e := range c.held {
		if !e.stale && time.Now().After(e.dueAt) {
			due = append(due, name)
		}
	}
	c.mu.RUnlock()
	dropped := false
	for _, name := range due {
		inUse := c.InUse(name)
		c.mu.Lock()
		c.held[name].stale = true
		if !inUse {
			delete(c.held, name)
			dropped = true
		}
		c.mu.Unlock()
	}
	if dropped {
		c.Changed()
	}
}

func (c *Cache) askOnce(ctx context.Context) {
	waiters, holdsAny := c.takeNames()
	if len(waiters) == 0 && !holdsAny {
		return
	}
	var q Question
	for name := range waiters {
		q.Names = append(q.Names, name)
	}
	if holdsAny {
		q.After = c.after
	}
	answer, err := c.Ask(ctx, q)
	if err != nil {
		answer = Answer{}
	}
	c.noteChanges(answer)
	changed := make([]bool, len(q.Names))
	var reading sync.WaitGroup
	for i, name := range q.Names {
		reading.Go(func() {
			var err error
			changed[i], err = c.settle(ctx, name, answer)
			for _, done := range waiters[name] {
				done(err)
			}
		})
	}
	reading.Wait()
	if slices.Contains(changed, true) {
		c.Changed()
	}
}

// takeNames returns the next question's names, each with the requests that wait for it.
func (c *Cache) takeNames() (waiters map[string][]func(error), holdsAny bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiters = map[string][]func(error){}
	for name, e := range c.held {
		if e.stale && len(waiters) < MaxNames/2 {
			waiters[name] = nil
		}
	}
	for name, theirs := range c.waiters {
		if len(waiters) == MaxNames {
			c.nudge()
			break
		}
		waiters[name], c.waiting = theirs, c.waiting-len(theirs)
		delete(c.waiters, name)
	}
	return waiters, len(c.held) > 0
}

func (c *Cache) noteChanges(a Answer) {
	if !a.Current {
		return
	}
	c.after = a.Revision
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range a.Changed {
		if e := c.held[name]; e != nil {
			e.stale = true
		}
	}
	for _, e := range c.held {
		e.stale = e.stale || a.AllChanged
	}
}

// settle takes what an answer says of one name. One that is not current may be old, so it only fills a void.
func (c *Cache) settle(ctx context.Context, name string, a Answer) (changed bool, err error) {
	was, items := c.entry(name), a.Found[name]
	switch {
	case !a.Current && was.channel != nil:
		return false, nil
	case !a.Current && items == nil:
		return false, ErrUnknown
	case items == nil:
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.held, name)
		return was.channel != nil, ErrNoChannel
	}
	next, err := c.read(ctx, name, items, was, a.Current)
	if err != nil {
		return false, err
	}
	next.stale = !a.Current
	c.mu.Lock()
	defer c.mu.Unlock()
	if held := c.held[name]; held != nil {
		next.takeMark(held.catalog)
		if time.Now().Before(held.dueAt) { // or else frequent changes of rules would keep an idle channel for good
			next.dueAt = held.dueAt
		}
	}
	c.held[name] = next
	return was.channel != nil && was.channel != next.channel, nil
}

// read keeps the channel that it had, if only the catalog's head has changed.
func (c *Cache) read(ctx context.Context, name string, items []follower.Item, was entry, current bool) (next *entry, err error) {
	var decoded state.Items
	for _, item := range items {
		err = errors.Join(err, decoded.Put(item))
	}
	record := decoded.Channels[state.ChannelKey(name)]
	if err != nil || record == nil {
		return nil, errors.Join(ErrUnknown, err)
	}
	own := slices.DeleteFunc(items, func(item follower.Item) bool { return item.Key == state.CatalogKey })
	next = &entry{channel: was.channel, catalog: decoded.Catalog(), items: own, dueAt: time.Now().Add(keepFor), current: current}
	if current != was.current || !slices.EqualFunc(own, was.items, func(a, b follower.Item) bool { return bytes.Equal(a.Value, b.Value) }) {
		next.channel, err = c.Read(ctx, record, current)
	}
	return next, err
}
