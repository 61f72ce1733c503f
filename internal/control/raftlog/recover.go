package raftlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/media/timeline"
)

// ErrHasQuorum refuses a recovery that is not needed, and could only lose changes.
var ErrHasQuorum = errors.New("the control log has a quorum, and a member that lost its disk joins again by itself")

// Recovery is an operator's order to begin a new generation, after a majority of the members have lost their disks.
type Recovery struct {
	// Members is the stores that will be. A majority of them must be running, with or without a folder.
	Members []string
	// Images holds copies of the state from elsewhere, such as archives, by where they came from.
	Images map[string][]byte
	// Adopt is called when the machine has the newest whole state, which is at base. It returns the change that lays
	// what is newer in nodes' shares over that, and the positions of those shares. The change is the new generation's
	// first entry, and is needed even if nothing is newer, so that the machine learns of the generation.
	Adopt func(base chain.Position) (change []byte, shares map[string]chain.Position, err error)
	// DryRun only finds out where the newest state is.
	DryRun bool
}

// Recovered says what a recovery found and did.
type Recovered struct {
	From    string         `json:"from"`    // the member or image with the newest whole state; empty if there was none
	Base    chain.Position `json:"base"`    // of that state
	Absent  []string       `json:"absent"`  // members that did not answer, and may have something newer
	Now     chain.Position `json:"now"`     // zero after a dry run
	Adopted []byte         `json:"adopted"` // the state machine's result for the first entry
}

// Recover rebuilds the log at this member from the newest state that it can find. The others give up their folders and
// join it by themselves. Whatever a member that is absent had beyond that state is a fork.
func (m *Member) Recover(ctx context.Context, r Recovery) (Recovered, error) {
	if !slices.Contains(r.Members, m.Store) {
		return Recovered{}, fmt.Errorf("%s is not one of the control members %v", m.Store, r.Members)
	}
	if m.running() != nil && m.Barrier(ctx) == nil {
		return Recovered{}, ErrHasQuorum
	}
	err := m.awaitOpen(ctx)
	if err != nil {
		return Recovered{}, err
	}
	reports := m.survey(ctx, r.Members)
	voters, absent, err := m.founders(r.Members, reports)
	if err != nil {
		return Recovered{}, err
	}
	done := Recovered{Absent: absent}
	newest, err := m.fetchNewest(ctx, reports, r.Images, &done)
	if err != nil {
		return Recovered{}, err
	}
	if r.DryRun {
		return done, nil
	}
	err = m.whileClosed(ctx, func() error {
		err := flight.Contain(func() error { return m.found(r, newest, voters, &done) })
		if err != nil {
			m.replica.reset()
		}
		return err
	})
	return done, err
}

// awaitOpen keeps a folder that is closed just now from passing for a lost one.
func (m *Member) awaitOpen(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lastRestart)
	defer cancel()
	for m.Status().Closed {
		if !timeline.Sleep(ctx, retryAfter) {
			return fmt.Errorf("this store's control log may have the newest state, and cannot be opened: %s", m.Status().Trouble)
		}
	}
	return nil
}

// survey returns the reports of the stores that answer, this one's among them.
func (m *Member) survey(ctx context.Context, members []string) map[string]membership.Report {
	self, _ := m.report()
	reports := map[string]membership.Report{m.Store: self}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, store := range slices.Concat(members, storesOf(self.Servers)) {
		asking.Go(func() {
			answer, err := m.exchange(ctx, store, self)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				reports[store] = answer.Report
			}
		})
	}
	asking.Wait()
	return reports
}

// founders returns the new generation's voters, this member's first. They are folders that do not exist yet. An absent
// store's never will, and the leader replaces it when that store is back.
func (m *Member) founders(members []string, reports map[string]membership.Report) (voters []membership.ID, absent []string, err error) {
	for _, r := range reports {
		if r.Leads() && r.Store != m.Store && m.obsolete() == nil {
			return nil, nil, ErrHasQuorum
		}
	}
	voters = []membership.ID{newID(m.Store)}
	for _, store := range slices.Compact(slices.Sorted(slices.Values(members))) {
		r, answered := reports[store]
		switch {
		case store == m.Store:
		case answered:
			voters = append(voters, r.NextID)
		default:
			voters, absent = append(voters, newID(store)), append(absent, store)
		}
	}
	if 2*len(absent) >= len(voters) {
		return nil, nil, fmt.Errorf("a recovery needs a majority of the members' stores running, even with empty disks; start %v", absent)
	}
	return voters, absent, nil
}

// fetchNewest returns the newest of the members' states and the images, or nil if there is none.
func (m *Member) fetchNewest(ctx context.Context, reports map[string]membership.Report, images map[string][]byte, done *Recovered) ([]byte, error) {
	states := maps.Clone(reports)
	maps.DeleteFunc(states, func(_ string, r membership.Report) bool { return r.Applied == chain.Position{} })
	for name := range images {
		_, taken := reports[name]
		if taken {
			return nil, fmt.Errorf("the image %s has the name of a member", name)
		}
	}
	err := describeImages(m.Cluster, images, states)
	if err != nil || len(states) == 0 {
		return nil, err
	}
	done.From = newestOf(states)
	done.Base = states[done.From].Applied
	content, given := images[done.From]
	if given {
		return content, nil
	}
	return Call(ctx, m.client, http.MethodGet, done.From, imagePath, nil)
}

// NewestImage returns the only one of some images that a recovery can use, or none if there are none.
func NewestImage(cluster string, images map[string][]byte) (map[string][]byte, error) {
	states := map[string]membership.Report{}
	err := describeImages(cluster, images, states)
	if err != nil || len(states) == 0 {
		return nil, err
	}
	name := newestOf(states)
	return map[string][]byte{name: images[name]}, nil
}

// describeImages fails unless each is whole, and the cluster's own.
func describeImages(cluster string, images map[string][]byte, into map[string]membership.Report) error {
	for name, content := range images {
		err := readImage(bytes.NewReader(content), func(head imageHead, _ io.Reader) error {
			into[name] = head.report()
			if !head.header().IsOf(cluster) {
				return fmt.Errorf("it is a copy of another cluster's plan, whose id is %.80s", head.Cluster)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func newestOf(states map[string]membership.Report) string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(states)), func(a, b string) int { return membership.CompareStates(states[a], states[b]) })
}

// found replaces the member's folder by the first of a new generation. Until the last step the old one is untouched.
func (m *Member) found(r Recovery, newest []byte, voters []membership.ID, done *Recovered) error {
	old, err := openFolder(m.Dir, m.WrapDatabase, m.replica)
	hasFolder := !errors.Is(err, errNoFolder)
	if err == nil {
		err = errors.Join(m.keepFork(old), old.close())
	}
	if hasFolder && err != nil && !errors.Is(err, errDamaged) {
		return err
	}

	if newest == nil {
		var blank bytes.Buffer
		_ = image{head: imageHead{Version: imageVersion, Blank: true, Ledger: ledger{Applied: chain.First}}}.write(&blank) // memory takes it all
		newest = blank.Bytes()
	}
	err = m.replica.load(newest)
	if err != nil {
		return err
	}
	done.Base = m.replica.position()
	change, shares, err := r.Adopt(done.Base)
	if err != nil {
		return err
	}
	done.Adopted, err = m.replica.beginGeneration(shares, change)
	if err != nil {
		return err
	}
	first, err := m.replica.capture()
	if err != nil {
		return err
	}
	done.Now = m.replica.position()
	err = draft(m.Dir, voters[0], done.Now.Generation, &first, voters)
	if err == nil && hasFolder {
		err = setAside(m.Dir)
	}
	if err != nil {
		return err
	}
	m.Log.Warn("recovered the control log", "from", done.From, "revision", done.Base.Revision, "generation", done.Now.Generation.Number)
	m.fresh = voters[0]
	return adoptDraft(m.Dir)
}

// beginGeneration starts a generation whose first entry is change, and returns the machine's result.
func (r *replica) beginGeneration(shares map[string]chain.Position, change []byte) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.History.Recover(randomName(), shares)
	r.Applied = r.History.Now.Entry
	c := command{kind: changeCommand, time: time.Now().UTC(), id: randomName(), data: change}
	outcome, err := r.change(r.Applied, c, c.encode())
	return outcome.Result.Data, err
}
