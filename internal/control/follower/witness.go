package follower

import (
	"context"
	"slices"
	"sync"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/media/timeline"
)

const witnessFile = "log-position"

// witness keeps the newest position that any member has told it.
type witness struct {
	Options

	mu      sync.Mutex
	file    file
	kept    chain.Position // claimed only once it is on disk
	unsaved bool
}

// Witness makes its node one of the log's witnesses until ctx ends; see raftlog.Claim. It listens to every member at
// once, so that one which is paused or cut off does not make it miss what the others commit.
func Witness(ctx context.Context, o Options) {
	w := &witness{Options: o, file: o.file(witnessFile)}
	records, err := w.file.read()
	if err != nil {
		o.Log.Warn("this node's record of the control log's position is not whole", "path", w.file.path, "cause", err)
	}
	for _, r := range records {
		w.kept = r.Position
	}

	var listeners sync.WaitGroup
	defer listeners.Wait()
	var listening sync.Map // by member
	for ok := true; ok; ok = timeline.Sleep(ctx, raftlog.LongPoll) {
		for _, member := range w.Members() {
			_, already := listening.LoadOrStore(member, true)
			if !already {
				listeners.Go(func() {
					defer listening.Delete(member)
					w.listen(ctx, member)
				})
			}
		}
	}
}

// listen returns when a store is no longer a member.
func (w *witness) listen(ctx context.Context, member string) {
	var claim raftlog.Claim
	for ctx.Err() == nil && slices.Contains(w.Members(), member) {
		w.mu.Lock()
		claim.Kept = w.kept
		w.mu.Unlock()
		var notice raftlog.Notice
		asking, cancel := context.WithTimeout(ctx, 2*answerTimeout)
		err := raftlog.CallJSON(asking, w.Client, member, raftlog.WitnessPath, claim, &notice)
		cancel()
		if err != nil || !w.keep(claim.Kept, notice) {
			timeline.Sleep(ctx, retryEvery)
			continue
		}
		claim.Told = notice.Position
	}
}

// keep reports whether the disk has all that a notice asks for.
func (w *witness) keep(claimed chain.Position, notice raftlog.Notice) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !notice.Position.After(w.kept) && (!notice.Forked || claimed != w.kept) {
		return true
	}
	err := w.file.write(record{Position: notice.Position, Changes: Changes{Whole: !w.file.appendable()}})
	if err != nil && !w.unsaved {
		w.Log.Error("this node cannot be a witness of the control log", "cause", err)
	}
	w.unsaved = err != nil
	if err == nil {
		w.kept = notice.Position
	}
	return err == nil
}
