package raftlog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
)

// Options is what a Member needs of its host.
type Options struct {
	Store   string // this store's name
	Dir     string // for the member alone; it is made when there is something to keep
	Cluster string // the cluster's identity, which images carry
	Machine StateMachine
	Log     *slog.Logger
	Now     func() time.Time // dates the entries; nil for the host's clock

	// Dial returns an authenticated connection to the port where another store serves Handler.
	Dial func(ctx context.Context, store string) (net.Conn, error)
	// Members returns the stores that the Machine says should be members, or nothing if it does not say yet.
	Members func() []string
	// Witnesses returns the nodes that call ServeWitness.
	Witnesses func() []string
	// AskArchive, which may be nil, returns the position of the newest image in a witness's archive, or zero if that has none.
	AskArchive func(ctx context.Context, witness string) (chain.Position, error)

	// For tests: how many entries call for a snapshot, how many bytes stay below one, and a place to put disk faults.
	SnapshotAfter uint64
	TrailingBytes int
	WrapDatabase  func(Database) Database
}

// Member is one store's part in the log. Every store can run one: it costs nothing until it has been formatted, or a
// leader invites it. It is safe for concurrent use.
type Member struct {
	Options
	replica       *replica
	client        *http.Client
	witnesses     witnesses
	leaderChanged signal
	pace          pace
	orders        chan func()            // run while the folder is closed
	heard         chan membership.Report // from members that ask
	fresh         membership.ID          // a folder that Run has just made, and that so cannot be old

	mu        sync.Mutex
	nextID    membership.ID
	empty     bool       // it is known to have no folder
	folder    *folder    // nil unless one is open
	consensus *consensus // nil unless it has been admitted
	answers   map[string]answer
	lag       membership.Lag
	trouble   error // why it takes no part
}

// New returns a member that does nothing until Run. The machine must have had no entry.
func New(o Options) (*Member, error) {
	r, err := newReplica(o.Machine)
	if err != nil {
		return nil, err
	}
	r.trail.limit = cmp.Or(o.TrailingBytes, trailingBytes)
	if o.Now == nil {
		o.Now = time.Now
	}
	m := &Member{Options: o, replica: r, orders: make(chan func()), heard: make(chan membership.Report, 8)}
	m.nextID, m.client = newID(o.Store), NewClient(o.Dial)
	return m, nil
}

func randomName() string { return strings.ToLower(rand.Text()[:20]) }

func newID(store string) membership.ID { return membership.ID(store + "/" + randomName()) }

// Reasons to stop using a folder.
var (
	errDropped    = errors.New("this store is no longer a member")
	errSuperseded = errors.New("the control log has gone on in another generation")
	errStranded   = errors.New("a member that may have had a confirmed change is gone")
)

// order ends the use of a folder, so that it can be run.
type order func()

func (order) Error() string { return "an operator's order" }

// Run takes part in the log until ctx ends. Whatever goes wrong is logged, shown in Status and tried again: a member's
// trouble never stops its host.
func (m *Member) Run(ctx context.Context) {
	defer m.client.CloseIdleConnections()
	pause := firstRestart
	for ctx.Err() == nil {
		began := time.Now()
		err := m.useFolder(ctx)
		switch {
		case errors.Is(err, errNoFolder):
			err = m.awaitInvitation(ctx)
		case errors.Is(err, errDamaged), errors.Is(err, errForked), errors.Is(err, errDropped), errors.Is(err, errSuperseded):
			m.Log.Warn("setting the control log's folder aside; if this store is a member, it joins as a new one", "cause", err)
			m.replica.reset()
			err = setAside(m.Dir)
		}
		if time.Since(began) > lastRestart {
			pause = firstRestart
		}
		_, ordered := errors.AsType[order](err)
		if err != nil && !ordered && ctx.Err() == nil {
			m.setTrouble(err, slog.LevelError)
			err = m.rest(ctx, pause)
			pause = min(2*pause, lastRestart)
		}
		do, ordered := errors.AsType[order](err)
		if ordered {
			do()
		}
	}
}

// rest waits, and returns an order if one comes.
func (m *Member) rest(ctx context.Context, pause time.Duration) error {
	select {
	case do := <-m.orders:
		return order(do)
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return nil
}

// awaitInvitation returns nil once it has made a folder.
func (m *Member) awaitInvitation(ctx context.Context) error {
	m.replica.reset()
	m.update(func() { m.empty, m.trouble, m.answers = true, nil, nil })
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case do := <-m.orders:
			return order(do)
		case other := <-m.heard:
			self, _ := m.report()
			id := other.Invites(self, newID(m.Store))
			if id == "" {
				continue
			}
			m.Log.Info("joining the control log as a new member", "id", id, "invited_by", other.Store)
			err := draft(m.Dir, id, other.Generation, nil, nil)
			if err != nil {
				return err
			}
			m.update(func() {
				m.empty, m.fresh = false, id
				if id == m.nextID {
					m.nextID = newID(m.Store)
				}
			})
			return adoptDraft(m.Dir)
		}
	}
}

// whileClosed runs work with the folder closed and Raft stopped.
func (m *Member) whileClosed(ctx context.Context, work func() error) error {
	done := make(chan error, 1)
	select {
	case m.orders <- func() { done <- work() }:
		return <-done
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Bootstrap is Format for a store that is running, as in an upgrade.
func (m *Member) Bootstrap(ctx context.Context, members []string) error {
	self, _ := m.report()
	if self.ID != "" {
		return ErrFormatted
	}
	return m.whileClosed(ctx, func() error { return Format(m.Dir, m.Store, members) })
}

func (m *Member) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

// running returns nil unless Raft runs.
func (m *Member) running() *consensus {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.consensus
}

// setTrouble logs each new cause once.
func (m *Member) setTrouble(err error, level slog.Level) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.trouble == nil || m.trouble.Error() != err.Error() {
		m.Log.Log(context.Background(), level, "this store takes no part in the control log for now", "cause", err)
	}
	m.trouble = err
}
