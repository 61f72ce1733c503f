package edition

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/takedown"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const (
	// AskEvery is how often a node asks its informants, and askSoon the same while it has no confirmed file.
	AskEvery, askSoon = time.Second, 200 * time.Millisecond
	// ReportLasts is how long a store's word counts, from when it was asked for.
	ReportLasts = 5 * time.Second
)

// keeper is a node's state with the disk, network and clock around it.
type keeper struct {
	role, name string
	path       string // of the node's own file
	keptAt     string // empty for a node that keeps nothing
	creds      *pki.Credentials
	live       *config.Live
	log        *slog.Logger
	takedowns  *takedown.Keeper // nil for a node that keeps nothing

	changing   sync.Mutex                // held through a whole change, so that Live sees them in order
	voterSets  lately[[]config.VoterSet] // under changing; see ownVoterSets
	unreadable error                     // under changing; why the node's own file cannot be read

	unrelated [2]string // recall's alone: the Text of this store's file and of a packager's, which it need not fetch again

	mu        sync.Mutex
	state     State
	heard     map[string]lately[Report]
	followers map[string]lately[string]
	asking    map[string]bool
	askedAt   map[string]time.Time // when each node's last question began
	answered  chan struct{}        // closed and replaced whenever a question ends
}

type lately[T any] struct {
	word T
	at   time.Time
}

func recent[T any](all map[string]lately[T]) map[string]T {
	maps.DeleteFunc(all, func(_ string, l lately[T]) bool { return time.Since(l.at) > ReportLasts })
	words := make(map[string]T, len(all))
	for name, l := range all {
		words[name] = l.word
	}
	return words
}

// Node is the process that keeps a file.
type Node struct {
	Path       string // of its own
	Role, Name string
	Restored   bool // its data folder comes from a backup
}

// Keep returns the configuration for a node to follow until ctx ends. The node's own file is
// read again when it changes, and whenever reload yields.
func Keep(ctx context.Context, node Node, reload <-chan os.Signal, log *slog.Logger) (*config.Live, error) {
	k, err := keep(ctx, node, reload, log)
	if err != nil {
		return nil, err
	}
	return k.live, nil
}

func keep(ctx context.Context, node Node, reload <-chan os.Signal, log *slog.Logger) (*keeper, error) {
	path, err := filepath.Abs(node.Path)
	if err != nil {
		return nil, err
	}
	k := &keeper{
		role: node.Role, name: node.Name, path: path, log: log,
		heard: map[string]lately[Report]{}, followers: map[string]lately[string]{}, asking: map[string]bool{},
		askedAt: map[string]time.Time{}, answered: make(chan struct{}),
	}
	edits := config.WatchEdits(path)
	if err := k.open(ctx, node.Restored); err != nil {
		return nil, err
	}
	k.live.Reconfirm = func(caller context.Context, c *config.Cluster) bool { return k.stillInForce(caller, ctx, c) }
	go edits.Follow(ctx, reload, k.judgeOwnFile)
	go k.follow(ctx)
	return k, nil
}

// Follow is Keep for a user's program, such as the console.
func Follow(ctx context.Context, path, user string, log *slog.Logger) (*config.Live, error) {
	return Keep(ctx, Node{Path: path, Role: string(pki.Operator), Name: user}, nil, log)
}

func (k *keeper) dir() string { return filepath.Dir(k.path) }

// current returns the state and the stores' reports.
func (k *keeper) current() (State, Reports) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.state, recent(k.heard)
}

// withOwn adds a store's own word to what it has heard.
func (k *keeper) withOwn(s State, heard Reports) Reports {
	if k.role == "store" {
		heard[k.name] = s.Report()
	}
	return heard
}

// ofGroup leaves the reports of the stores of the node's own group.
func (k *keeper) ofGroup(s State, heard Reports) Reports {
	return heard.of(groupOf(s.InUse.cluster, k.name).AllStores())
}

// change alters the state, draws what follows, and has it on disk before anyone acts on it.
func (k *keeper) change(alter func(*State, Reports) error) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	before, heard := k.current()
	s := before
	err := alter(&s, heard)
	s.Hear(k.withOwn(s, heard))
	s.succeed(before)
	if s != before {
		k.save(s)
	}
	if k.live.SetRemoved(s.InUse.Removed); s.InUse.cluster != k.live.Current() {
		s.InUse.cluster.ShareOf(k.name) // worked out here, so that no listener does it under its lock
		k.live.Set(s.InUse.cluster)
		k.voterSets.at = time.Time{}
	}
	if s.InUse.Text != before.InUse.Text {
		k.log.Info("cluster file reloaded", "edition", s.InUse.Number, "channels", len(s.InUse.cluster.Channels))
	}
	k.mu.Lock()
	k.state = s
	k.mu.Unlock()
	k.live.SetStanding(s.Standing(k.withOwn(s, heard), k.ownVoterSets(s.InUse.cluster)...), k.refusal(s))
	return err
}

// ownVoterSets returns those of the node's own channels, which change only when one moves.
func (k *keeper) ownVoterSets(c *config.Cluster) []config.VoterSet {
	if now := time.Now(); now.Sub(k.voterSets.at) > AskEvery {
		k.voterSets = lately[[]config.VoterSet]{c.VoterSets(c.ShareOf(k.name).Channels, now), now}
	}
	return k.voterSets.word
}

// judgeOwnFile takes or refuses the node's own file. One that cannot be read is no new word: it may be the same when it can.
func (k *keeper) judgeOwnFile(edit config.Edit) {
	_ = k.change(func(s *State, heard Reports) error {
		before := k.refusal(*s)
		// Touching a file must not undo what was applied since.
		if k.unreadable = edit.Err; edit.Err == nil && (digest(edit.Content) != s.OnDisk || s.Refusal != "") {
			f, err := Read(edit.Content, k.dir(), s.NextNumber(heard))
			if err == nil {
				err = k.accept(s, f, edit.Since)
			}
			if s.OnDisk, s.Refusal, s.Refused = digest(edit.Content), "", nil; err != nil {
				s.Refusal = k.path + ": " + err.Error()
			}
			if err != nil && f != nil {
				s.Refused = f.givenAt(edit.Since.Round(0))
			}
		}
		if err := k.refusal(*s); err != nil && (edit.Err == nil || before == nil || err.Error() != before.Error()) {
			k.log.Error("cluster file refused; the previous one stays in use", "cause", err)
		}
		return nil
	})
}

// accept is State's, but for a file that would drop what this store holds.
func (k *keeper) accept(s *State, f *File, arrived time.Time) error {
	with := *s
	if err := with.Accept(f, arrived); err != nil {
		return err
	}
	if with.Pending != nil {
		if err := config.CheckHoldings(s.InUse.cluster, with.Pending.cluster, arrived, k.live.Holdings()); err != nil {
			return err
		}
	}
	*s = with
	return nil
}

// refusal says why the node's own file is not in use, if it is not.
func (k *keeper) refusal(s State) error {
	if k.unreadable != nil || s.Refusal == "" {
		return k.unreadable
	}
	return errors.New(s.Refusal)
}

// follow asks the stores what they have, for as long as the node runs.
func (k *keeper) follow(ctx context.Context) {
	ticker := time.NewTicker(askSoon)
	defer ticker.Stop()
	var listed *config.Cluster
	var stores []config.Store
	heardAt := time.Now()
	for asked := (time.Time{}); ctx.Err() == nil; {
		if !k.live.Confirmed() || time.Since(asked) >= AskEvery {
			asked = time.Now()
			k.reconsider(nil) // reports lapse
			s, heard := k.current()
			if listed != s.InUse.cluster {
				listed, stores = s.InUse.cluster, informants(s.InUse.cluster, k.name)
			}
			for _, store := range slices.Concat(stores, s.toCount(k.name)) {
				k.askOnce(store.Name, func() { k.ask(ctx, store) })
			}
			if s.mayHaveForgotten() && s.Source(heard) == "" {
				k.askOnce("the packagers", func() { k.recall(ctx) })
			}
			if len(heard) > 0 {
				heardAt = asked
			} else if time.Since(heardAt) >= AskEvery {
				heardAt = asked
				k.askBystanders(ctx, s)
			}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// askOnce asks a node in the background, unless it has yet to answer the last time.
func (k *keeper) askOnce(name string, ask func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if name == k.name || k.asking[name] {
		return
	}
	k.asking[name], k.askedAt[name] = true, time.Now()
	go func() {
		ask()
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.asking, name)
		close(k.answered)
		k.answered = make(chan struct{})
	}()
}

// ask takes a store's report, and its file if this node has missed that, or what it lists of earlier ones.
func (k *keeper) ask(ctx context.Context, informant config.Store) {
	s, _ := k.current()
	store := NewClient(k.creds, informant.Name, informant.Address)
	asked := time.Now()
	report, err := store.report(ctx, s.InUse.Text, s.agreed(), s.era())
	if err != nil || k.hearTakedowns(ctx, informant, report) != nil {
		return // its links' health is reported elsewhere
	}
	k.mu.Lock()
	k.heard[store.Name] = lately[Report]{report, asked}
	k.mu.Unlock()
	k.reconsider(nil)
	if s, heard := k.current(); s.Source(heard) != store.Name && !s.mustWeigh(report, k.ofGroup(s, heard)) && !s.lacksRemovals(report) && !s.lacksHistory(report) {
		return
	}
	f, err := store.File(ctx, k.dir())
	if err != nil {
		k.log.Warn("this node has missed a cluster file, and cannot fetch it", "from", store.Name, "cause", err)
		return
	}
	// A node that has just been added may have started before the file that adds it came into force.
	if k.named(f) || s.InUse.Number > 0 {
		k.reconsider(f)
	}
}

// reconsider draws what follows from the reports, and takes a fetched file if one still calls for it.
func (k *keeper) reconsider(fetched *File) {
	_ = k.change(func(s *State, heard Reports) error {
		if fetched == nil {
			return nil
		}
		if heard[s.Source(heard)].InUse.Text == fetched.Text {
			if !k.isOwnVersion(*s, fetched) {
				s.Use(fetched, true)
				return nil
			}
			s.standFor(fetched)
		}
		group := k.ofGroup(*s, heard)
		for _, r := range heard {
			if r.InUse == fetched.Edition && s.mustWeigh(r, group) {
				s.weigh(fetched, r.Era, group)
			}
		}
		s.learnRemovals(fetched)
		s.learnHistory(fetched)
		return nil
	})
}

func (k *keeper) named(f *File) bool {
	_, err := k.selfIn(f)
	return err == nil
}

func (k *keeper) selfIn(f *File) (config.Node, error) {
	if k.role == string(pki.Operator) {
		return config.Node{}, nil
	}
	return f.cluster.Node(k.role, k.name)
}
