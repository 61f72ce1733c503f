package follower

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/mtls"
)

// Path is where a member's host calls Server.Serve.
const Path = "/control/changes"

const (
	// maxShare bounds a share on the wire.
	maxShare = 256 << 20
	// pace is the least time between two looks at one node's share, so that a burst of changes comes in few pieces.
	pace = 50 * time.Millisecond
)

// request is what a follower asks a member.
type request struct {
	At chain.Position `json:"at"`
	// Lent is how far a borrowed share, which is at no position, has followed the log. It may be a fork too.
	Lent chain.Position `json:"lent,omitzero"`
	// Wait lets the member hold the request until the share changes.
	Wait bool `json:"wait,omitempty"`
	// Fork is the follower's whole share, after a member has said that it is of a fork.
	Fork *[]Item `json:"fork,omitempty"`
	// Share is the same, after a member has said that it is wanted for a recovery.
	Share *Copy `json:"share,omitempty"`
}

// answer brings a follower to a position, or asks for its share.
type answer struct {
	Position chain.Position `json:"position"`
	Changes  Changes        `json:"changes"`
	Current  bool           `json:"current,omitempty"` // the member is in touch with a quorum
	Forked   bool           `json:"forked,omitempty"`
	Wanted   bool           `json:"wanted,omitempty"`
	Lost     bool           `json:"lost,omitempty"` // the fork had changes that no recovery has taken
}

// Member is what a Server needs of a raftlog.Member.
type Member interface {
	View(func(*chain.History))
	Changed() <-chan struct{}
	Current() bool
	Relate(context.Context, chain.Position) chain.Relation
}

// Server answers followers at a member.
type Server struct {
	Member Member
	Source Source
	// Fork raises the alarm for a share that has changes which the log lacks, and saves its takedowns and holds. The
	// node gives the share up only after it has succeeded.
	Fork   func(ctx context.Context, node string, items []Item) error
	Shares *Collector // may be nil
	// Screen, unless it is nil, returns what a node may have of some items. It may be slow, so the log is not held meanwhile.
	Screen func(ctx context.Context, items []Item) ([]Item, error)
}

// Serve answers the follower at the node with that name.
func (s Server) Serve(w http.ResponseWriter, r *http.Request, node string) {
	var q request
	if !raftlog.Decode(w, r, maxShare, &q) {
		return
	}
	a, err := s.answer(r.Context(), node, q)
	if err == nil && s.Screen != nil {
		a.Changes.Items, err = s.Screen(r.Context(), a.Changes.Items)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	mtls.Reply(w, a)
}

func (s Server) answer(ctx context.Context, node string, q request) (answer, error) {
	wanted := s.Shares != nil && s.Shares.offer(node, q.Share)
	if wanted {
		return answer{Wanted: true}, nil
	}
	relation := s.Member.Relate(ctx, q.At)
	if q.At.Revision == 0 && s.Member.Relate(ctx, q.Lent) == chain.Forked {
		relation, q.At = chain.Forked, q.Lent
	}
	var a answer
	switch {
	case relation == chain.Ahead:
		return answer{}, fmt.Errorf("this member has yet to reach revision %d of generation %d", q.At.Revision, q.At.Generation.Number)
	case relation == chain.Behind:
		return s.changes(ctx, node, q)
	case relation == chain.Forked && q.Fork == nil:
		return answer{Forked: true}, nil
	case relation == chain.Forked:
		lost, err := s.SaveFork(ctx, node, Copy{Position: q.At, Items: *q.Fork})
		if err != nil {
			return answer{}, err
		}
		a.Lost = lost
	}
	// A member that has restarted alone has only its last snapshot, which may lack a takedown of long ago.
	a.Current = s.Member.Current()
	s.Member.View(func(h *chain.History) { a.Position, a.Changes = h.Now, s.Source.Changes(node, 0) })
	if !a.Current || len(a.Changes.Items) == 0 {
		return answer{}, errors.New("this member has no quorum, or the log has no plan yet")
	}
	return a, nil
}

// SaveFork calls Fork with those of a forked share's items that no recovery has taken, and reports whether there are any.
func (s Server) SaveFork(ctx context.Context, node string, share Copy) (bool, error) {
	var kept uint64
	s.Member.View(func(h *chain.History) { kept = h.Kept(node, share.Position) })
	lost := slices.DeleteFunc(slices.Clone(share.Items), func(item Item) bool { return item.Revision <= kept })
	if len(lost) == 0 {
		return false, nil
	}
	return true, s.Fork(ctx, node, lost)
}

func (s Server) changes(ctx context.Context, node string, q request) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, raftlog.LongPoll)
	defer cancel()
	for {
		changed := s.Member.Changed()
		a, behind := answer{Current: s.Member.Current()}, false
		s.Member.View(func(h *chain.History) {
			behind = h.Relate(q.At) == chain.Behind
			a.Position, a.Changes = h.Now, s.Source.Changes(node, q.At.Revision)
		})
		if !behind {
			return answer{}, errors.New("this member's state has been replaced")
		}
		if len(a.Changes.Items) > 0 || !q.Wait || !a.Current || !timeline.Sleep(ctx, pace) {
			return a, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
