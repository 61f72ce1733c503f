package controlnode

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/flight"
	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/load"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/control/webhook"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

// seedFile has a new log's first entry, from the order until the log has a plan.
const seedFile = "seed"

// member is what a store adds. It is idle unless the store is its site's member.
type member struct {
	*raftlog.Member
	node      *Node
	state     *state.State
	api       *api.Server
	clock     *api.Clock
	loads     *load.Tracker
	mending   mending
	followers follower.Server
	blackouts blackoutReports
	balancing balancing
	webhooks  webhook.Sender
	starting  sync.Map // the names of unstarted stores that have asked for their shares
	barriers  flight.Rounds[uint64]

	mu    sync.Mutex
	tally catalog.Tally

	// Only chores uses these.
	archived   time.Time
	unreadable map[string]bool // forks' images, by path
	reported   string          // the last failure, so that it is logged once
}

func newMember(n *Node) (m *member, err error) {
	m = &member{node: n, state: state.New(), clock: api.NewClock(n.Now, timeline.Mono), unreadable: map[string]bool{}}
	m.mending.heldUp = make(chan struct{}, 1)
	m.Member, err = raftlog.New(raftlog.Options{
		Store: n.Name, Dir: filepath.Join(n.self.Data, Folder), Cluster: n.creds.ClusterID(), Machine: m.state, Log: n.Log, Now: m.clock.Now,
		Dial: n.dial, Members: m.wanted, Witnesses: n.witnesses, AskArchive: n.askArchivedPosition, SnapshotAfter: n.SnapshotAfter, WrapDatabase: n.WrapDatabase,
	})
	if err != nil {
		return nil, err
	}
	m.api = api.New(m.state, m.Member, m.Now)
	m.loads, m.api.ClusterID, m.api.History, m.api.Members = m.api.Loads, m.Cluster, m.View, m
	m.api.AskStore, m.api.AskEnds, m.api.AskHealth = n.askStore, n.askEnds, n.askHealth
	m.api.AskErased, m.api.AskRecorded, m.api.AskAccounts = n.askErased, n.askRecorded, n.askAccounts
	m.webhooks = webhook.Sender{State: m.state, Log: m.Member, Now: m.Now}
	m.api.AskFingerprints, m.api.Relief = n.askFingerprints, m
	m.followers = follower.Server{Member: prompt{m.Member}, Source: m.state, Fork: m.saveFork, Shares: new(follower.Collector)}
	return m, nil
}

func (m *member) wanted() []string {
	var names []string
	for _, member := range m.state.Members() {
		names = append(names, member.Name)
	}
	return names
}

// Format orders a store to begin a new cluster's log, with the plan of the cluster file at path, when it starts. It does
// nothing for a store that is no member. If the other members turn out to have a plan, that one stands.
func Format(path, store string) error {
	write, err := PrepareFormat(path, store)
	if err != nil {
		return err
	}
	return write()
}

// PrepareFormat makes all the checks of Format, and returns the step that writes.
func PrepareFormat(path, store string) (write func() error, err error) {
	text, err := config.ReadFile(path)
	if err != nil {
		return nil, err
	}
	cluster, err := config.Parse(text, filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	node, err := cluster.Node("store", store)
	if err != nil || !slices.Contains(MembersOf(cluster), store) {
		return func() error { return nil }, err
	}
	if err := pki.CheckNewClusterID(cluster.Credentials); err != nil {
		return nil, err
	}
	file, _, err := document.Split(text, filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	seed, err := draft.Seed(file, "format", time.Now())
	if err != nil {
		return nil, err
	}
	return func() error {
		dir := filepath.Join(node.Data, Folder)
		err := keepSeed(dir, seed.Encode())
		if err != nil {
			return err
		}
		return raftlog.Format(dir, store, MembersOf(cluster))
	}, nil
}

func keepSeed(dir string, change []byte) error {
	return errors.Join(disk.MakeDir(dir), disk.WriteFile(filepath.Join(dir, seedFile), change, 0o600))
}

// run takes part in the log. A store that was formatted to join a cluster which already has a plan must not begin a log
// of its own, as it could with other new stores, so it first asks the nodes.
func (m *member) run(ctx context.Context) {
	_, err := os.Stat(filepath.Join(m.Dir, seedFile))
	if err == nil && m.node.gatherShares(ctx).newest.Revision > 0 {
		err = errors.Join(raftlog.Unformat(m.Dir), os.Remove(filepath.Join(m.Dir, seedFile)))
		m.Log.Info("the cluster already has a plan, so this store's file is not taken for one", "trouble", err)
	}
	m.Run(ctx)
}

func (m *member) chores(ctx context.Context) {
	if !m.Current() {
		return
	}
	err := flight.Contain(func() error {
		return errors.Join(m.seed(ctx), m.mergeForkImages(ctx), m.recordStarts(ctx), m.lead(ctx))
	})
	if err != nil && !errors.Is(err, raftlog.ErrNoQuorum) && err.Error() != m.reported {
		m.reported = err.Error()
		m.Log.Error("a chore of the control member has failed, and will be tried again", "cause", err)
	}
}

func (m *member) seed(ctx context.Context) error {
	path := filepath.Join(m.Dir, seedFile)
	change, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if m.state.Topology() == nil {
		result, err := m.Propose(ctx, raftlog.Proposal{Data: change})
		if err == nil && m.state.Topology() == nil {
			m.Log.Error("the first plan was not taken; format the members again", "outcome", string(result.Data))
		}
		if err != nil {
			return err
		}
	}
	return os.Remove(path)
}

// lead makes the changes that the cluster makes by itself.
func (m *member) lead(ctx context.Context) error {
	leads := m.Status().Leads()
	var problems []error
	for _, command := range m.due(leads) { // one by one, so that a refusal holds up no other
		_, err := m.Propose(ctx, raftlog.Proposal{Data: (&state.Change{Who: api.Cluster, Catalog: []catalog.Command{command}}).Encode()})
		problems = append(problems, err)
	}
	agreed := m.blackouts.agreed()
	if leads {
		problems = append(problems, m.api.NoteBlackoutStarts(ctx, agreed), m.api.OpenGate(ctx, m.Log))
	}
	if leads && m.node.time.now().Unproven == 0 && time.Since(m.archived) > api.ArchiveEvery {
		m.archived = time.Now()
		problems = append(problems, m.api.ArchiveEnded(ctx), m.api.TidyAssignments(ctx))
	}
	return errors.Join(problems...)
}

// due returns the catalog's commands that packagers' progress calls for. Only a leader keeps their tally.
func (m *member) due(leads bool) (commands []catalog.Command) {
	var editions map[string]uint64
	var excused map[string]bool
	if leads {
		editions, excused = m.owing()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !leads {
		m.tally = catalog.Tally{}
		return nil
	}
	m.tally.Retention, m.tally.Editions, m.tally.Excused = m.node.known().Retention, editions, excused
	active, _ := m.state.Tagged(state.ActiveTag)
	now := m.Now().Add(-m.node.time.now().Unproven)
	m.tally.MayRewind = m.node.known().Gate.Writes(outcome.Accounted) && m.node.time.vouchesFor(now)
	m.tally.Idle = !slices.ContainsFunc(active, func(ch *state.Channel) bool { return ch.Start.Before(now) })
	packagers := map[string][]string{}
	for _, p := range m.node.known().Packagers() {
		packagers[p.Region] = append(packagers[p.Region], p.Name)
	}
	m.state.ReadCatalog(func(c *catalog.State) { commands = m.tallied(c, packagers, now) })
	return commands
}

// tallied holds deletions to this node's own certain time, since the other members' may have moved now.
func (m *member) tallied(c *catalog.State, packagers map[string][]string, now time.Time) []catalog.Command {
	m.tally.Assumed = max(now.Sub(m.node.time.certain()), 0)
	return m.tally.Due(c, packagers, now)
}

func (m *member) hear(p catalog.Progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tally.Hear(p)
}
