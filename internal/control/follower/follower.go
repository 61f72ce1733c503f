package follower

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptrace"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/base/hedge"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/media/timeline"
)

const (
	// ShareFile is the name of a node's share in its folder.
	ShareFile = "share"
	// answerTimeout is how long a member may stay silent. It is short, since a paused member holds changes up for as long.
	answerTimeout = raftlog.LongPoll + time.Second
	// wholeTimeout is for an answer that has begun to arrive, and for handing in a fork.
	wholeTimeout = time.Minute
	// retryEvery is the pause after no member had a quorum.
	retryEvery = 250 * time.Millisecond
	// An item takes a few microseconds at each change. longestRest is well within config.MinNotice.
	restPerItem, longestRest = 500 * time.Microsecond, 500 * time.Millisecond
	// borrowEvery is the longest pause between tries to borrow a share, each of which may ask every node. The first
	// come sooner: after a power cut an encoder starts with the stores, and loses media until it has a plan.
	borrowEvery = 3 * time.Second
	// askPeersEvery is the longest pause between questions for a later share. Those go to few nodes, and most have an empty answer.
	askPeersEvery = time.Second
	// currentFor is how long a member's answer shows that the share is up to date.
	currentFor = 2 * answerTimeout
)

// Copy is a whole share.
type Copy struct {
	Position chain.Position `json:"position"` // zero if it is borrowed
	Items    []Item         `json:"items"`
	// Lent has, by group, the positions of the shares that a borrowed one was made of.
	Lent map[string]chain.Position `json:"lent,omitempty"`
}

// Options is what a Follower or a Witness needs of its node.
type Options struct {
	Dir     string // where it keeps its files; empty for a node with no disk
	Cluster string // the cluster's identity, so that another's files are not obeyed
	Log     *slog.Logger
	Client  *http.Client // from raftlog.NewClient
	// Members returns the stores to ask, nearest first.
	Members func() []string
	// Unhurried lets changes gather for longer, the larger the share is. It is for a node on which no vote waits.
	Unhurried bool
}

func (o Options) file(name string) file {
	if o.Dir == "" {
		return file{}
	}
	return file{path: filepath.Join(o.Dir, name), cluster: o.Cluster}
}

// Follower keeps one node's share. It is safe for concurrent use.
type Follower struct {
	Options
	deliver func(Changes)

	taking sync.Mutex // held while changes are saved and delivered
	file   file

	mu       sync.Mutex
	position chain.Position
	lent     map[string]chain.Position
	items    map[string]Item
	heard    time.Time // from a member with a quorum
	silence  error     // why not since
	unsaved  error
}

// Open delivers the share that the node kept, if there is one, without asking anybody. Run then delivers each change,
// once it is on disk.
func Open(o Options, deliver func(Changes)) *Follower {
	f := &Follower{Options: o, deliver: deliver, file: o.file(ShareFile), items: map[string]Item{}}
	records, err := f.file.read()
	if err != nil {
		o.Log.Warn("not all of the plan that this node kept can be read; the members have the rest", "path", f.file.path, "cause", err)
	}
	for _, r := range records {
		f.merge(r)
	}
	if len(f.items) > 0 {
		deliver(f.Copy().record().Changes)
	}
	return f
}

func (c Copy) record() record {
	return record{Position: c.Position, Lent: c.Lent, Changes: Changes{Revision: c.Position.Revision, Whole: true, Items: c.Items}}
}

// Copy returns the share as it is now.
func (f *Follower) Copy() Copy {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Copy{f.position, slices.SortedFunc(maps.Values(f.items), func(a, b Item) int { return strings.Compare(a.Key, b.Key) }), f.lent}
}

// Status is how a share stands with the log.
type Status struct {
	Position chain.Position `json:"position"`
	// Current says that a member with a quorum has lately had nothing newer. Otherwise the node may have missed a change.
	Current bool   `json:"current"`
	Trouble string `json:"trouble,omitempty"`
}

// Status describes the share.
func (f *Follower) Status() Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := Status{Position: f.position, Current: time.Since(f.heard) < currentFor}
	if !s.Current && f.silence != nil {
		s.Trouble = f.silence.Error()
	} else if f.unsaved != nil {
		s.Trouble = "the plan cannot be kept for the next start: " + f.unsaved.Error()
	}
	return s
}

// Saved reports whether the last write of the share succeeded.
func (f *Follower) Saved() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unsaved == nil
}

// Run follows the log until ctx ends. It stays with one member for as long as that has a quorum.
//
// If the node has no share and no member gives it one, it starts on a borrowed one. That has no position, so the first
// member with a quorum replaces it all. The lender may be nil.
func (f *Follower) Run(ctx context.Context, lender Lender) {
	var beside sync.WaitGroup
	defer beside.Wait()
	if lender != nil {
		beside.Go(func() { f.followPeers(ctx, lender) })
	}
	var borrowAt time.Time
	pause := retryEvery / 4
	tryBorrowing := func() {
		f.mu.Lock()
		empty := len(f.items) == 0
		f.mu.Unlock()
		if empty && lender != nil && time.Now().After(borrowAt) {
			f.take(chain.Position{}, lender.Borrow(ctx).record())
			borrowAt, pause = time.Now().Add(pause), min(2*pause, borrowEvery)
		}
	}
	for wereAway := false; ctx.Err() == nil; {
		var failures []error
		members, oneAnswers := f.answeringFirst(ctx, f.Members())
		if oneAnswers && wereAway {
			borrowAt = time.Time{} // there is now a store to borrow from
		}
		wereAway = !oneAnswers
		for _, member := range members {
			failures = append(failures, f.stayWith(ctx, member))
			if f.Dir == "" { // an encoder would lose media while it waited for each silent member
				tryBorrowing()
			}
		}
		f.mu.Lock()
		f.silence = errors.Join(failures...)
		f.mu.Unlock()
		tryBorrowing()
		timeline.Sleep(ctx, retryEvery)
	}
}

// answeringFirst puts the nearest member that answers at all before the others, so that a silent site does not hold up a start.
func (f *Follower) answeringFirst(ctx context.Context, members []string) (_ []string, oneAnswers bool) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	first, err := hedge.FirstWell(ctx, members, retryEvery, func(ctx context.Context, member string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+member+Path, nil)
		if err != nil {
			return err
		}
		answer, err := f.Client.Do(request)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	})
	if err != nil {
		return members, false
	}
	i := slices.Index(members, first)
	return slices.Concat(members[i:], members[:i]), true
}

// stayWith returns why it has left a member.
func (f *Follower) stayWith(ctx context.Context, member string) error {
	for wait := false; ; wait = true {
		f.mu.Lock()
		at, lent := f.position, Copy{Lent: f.lent}.Newest()
		f.mu.Unlock()
		a, err := f.ask(ctx, member, request{At: at, Lent: lent, Wait: wait})
		if err == nil && a.Wanted {
			a, err = f.ask(ctx, member, request{At: at, Lent: lent, Share: new(f.Copy())})
		}
		if err == nil && a.Forked {
			share := f.Copy()
			a, err = f.ask(ctx, member, request{At: share.Position, Lent: lent, Fork: &share.Items})
		}
		if err != nil {
			return errors.New(member + ": " + err.Error())
		}
		if a.Lost {
			f.Log.Error("this node had followed changes that the control log has lost, and gives them up")
		}
		taken := f.take(at, record{Position: a.Position, Changes: a.Changes})
		if !taken {
			continue
		}
		if !a.Current {
			return errors.New(member + ": it has no quorum")
		}
		f.mu.Lock()
		f.heard = time.Now()
		f.mu.Unlock()
		if len(a.Changes.Items) > 0 {
			timeline.Sleep(ctx, f.rest())
		}
	}
}

// rest returns the pause after a set of changes. To put even one change in force a node walks its whole share, so
// a pause in proportion to that keeps the cost of a busy log to a small, fixed part of its time.
func (f *Follower) rest() time.Duration {
	if !f.Unhurried {
		return pace
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return min(max(pace, time.Duration(len(f.items))*restPerItem), longestRest)
}

// ask gives up on a member that says nothing, but is patient with a long answer.
func (f *Follower) ask(ctx context.Context, member string, q request) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, wholeTimeout)
	defer cancel()
	if q.Fork == nil && q.Share == nil {
		silent := time.AfterFunc(answerTimeout, cancel)
		defer silent.Stop()
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { silent.Stop() }})
	}
	var a answer
	err := raftlog.CallJSON(ctx, f.Client, member, Path, q, &a)
	return a, err
}

// take saves and delivers changes. A node that cannot write still follows, and tries again with each answer.
// It reports false if the share is no longer at the position for which they were fetched.
func (f *Follower) take(from chain.Position, r record) bool {
	f.taking.Lock()
	defer f.taking.Unlock()
	if f.Status().Position != from {
		return false
	}
	changed := len(r.Changes.Items) > 0
	if !changed && r.Changes.Whole {
		return true // every share has something, and to obey would take every channel off the air
	}
	f.merge(r)
	if changed || f.unsaved != nil {
		f.save(r)
	}
	if changed {
		f.deliver(r.Changes)
	}
	return true
}

func (f *Follower) save(r record) {
	if f.file.path == "" {
		return
	}
	if !f.file.appendable() || r.version() > fileVersion { // an earlier release would start on the lines before that one
		r = f.Copy().record()
	}
	err := f.file.write(r)
	if err != nil && f.unsaved == nil {
		f.Log.Error("the plan cannot be kept for the next start", "cause", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unsaved = err
}

func (f *Follower) merge(r record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.position, f.lent = r.Position, r.Lent
	if r.Changes.Whole {
		clear(f.items)
	}
	for _, item := range r.Changes.Items {
		if len(item.Value) == 0 {
			delete(f.items, item.Key)
		} else {
			f.items[item.Key] = item
		}
	}
}
