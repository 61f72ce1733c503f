package api

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

const (
	// maxPause bounds how long a change of many channels holds back the others; see state.Change.Pause.
	maxPause = 3 * time.Second
	// pauseMargin is what such a change asks for beyond the time of its validation: enough for two commits.
	pauseMargin = 500 * time.Millisecond
	// lookEvery is how often a change that is held back looks whether it still is. It also spreads retries.
	lookEvery = 10 * time.Millisecond
)

// read answers from the state, once that has every change that was confirmed before the call.
func (c *call) read(answer func() (reply, error)) (reply, error) {
	err := c.barrier()
	if err == nil {
		err = c.checkNotAmong(c.state.Revoked().Value)
	}
	if err != nil {
		return reply{}, err
	}
	return answer()
}

// barrier returns nil once the state has every confirmed change. A new log has its quorum a moment before its first plan,
// so a call waits for that too.
func (c *call) barrier() error {
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	for {
		err := c.untilRelieved(ctx, c.log.Barrier)
		switch _, isRelieved := errors.AsType[relieved](err); {
		case isRelieved:
			return err
		case err != nil:
			return failure{http.StatusServiceUnavailable, fmt.Sprintf("%v; nothing was changed", err)}
		case c.state.Topology() != nil:
			return nil
		case time.Until(c.deadline) < lookEvery:
			return draft.ErrNotSeeded
		}
		time.Sleep(lookEvery)
	}
}

func (c *call) propose(change *state.Change) (raftlog.Result, error) {
	entry := change.Encode()
	if len(entry) > raftlog.MaxProposal {
		return raftlog.Result{}, failure{http.StatusRequestEntityTooLarge, fmt.Sprintf("the change is over the limit of %d MiB; make it in parts", raftlog.MaxProposal>>20)}
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	result, err := c.commitEntry(ctx, entry)
	if err != nil && !errors.Is(err, raftlog.ErrFailed) {
		return result, failure{http.StatusServiceUnavailable, fmt.Sprintf("%v; the change may or may not be made, and is safe to repeat", err)}
	}
	return result, err
}

// step is what a call does to a draft. answer is called once that is finished and valid. Both may be called many times.
type step struct {
	edit   func(*draft.Draft) error
	answer func(*draft.Draft, *state.Change) reply // the change is nil if there is none
}

// attempt is one validation of a step.
type attempt struct {
	draft  *draft.Draft
	change *state.Change // nil if there is nothing to commit
	reply  reply
	err    error
	took   time.Duration
	// extensions are the ends that stores must have taken before the reply is true.
	extensions map[string]timeline.Slot
	// prolonged are the channels whose voters must likewise confirm a blackout's later end.
	prolonged []string
	// release gives back the room that the change has reserved. It is set if there is a change.
	release func()
}

// commit validates a step against this member's state, and proposes it. That state may be behind, but then the change is stale,
// and is validated again. So a change takes one commit and no other round trip. An answer that commits nothing needs a barrier.
// Only a later end, of a channel or a blackout, or a change of the members then waits for stores.
func (c *call) commit(s step) (reply, error) {
	dryRun, err := c.flag("dry_run")
	if err != nil {
		return reply{}, err
	}
	fresh, pausing := c.route.carriesPlan(), false // too costly to validate twice
	if fresh {
		err = c.barrier()
	}
	for err == nil {
		if err := c.checkNotRelieved(); err != nil {
			return reply{}, err
		}
		if !pausing {
			c.awaitPause()
		}
		a := c.validate(s, dryRun)
		c.deadline = c.deadline.Add(a.took)
		if a.change != nil && dryRun {
			a.release()
		}
		needed, needsTurn := errors.AsType[draft.TurnNeeded](a.err)
		switch {
		case needsTurn:
			err = c.takeTurn(needed)
		case a.change != nil && !dryRun:
			if pausing {
				a.change.Pause = new(time.Duration(0))
			}
			done, err := c.proposeAttempt(&a)
			if done {
				err = c.awaitStores(&a)
			}
			if done || err != nil {
				return a.reply, err
			}
		case !fresh:
			fresh, err = true, c.barrier()
			continue
		case a.draft.Current():
			if a.err == nil && !dryRun {
				a.err = c.awaitStores(&a)
			}
			return a.reply, a.err // any pause runs out by itself
		}
		fresh = true
		switch {
		case err != nil:
		case time.Now().After(c.deadline):
			err = failure{http.StatusServiceUnavailable, "other changes to the same thing kept coming first; nothing was changed"}
		case a.draft.Wide() && !needsTurn:
			pausing = true
			_, err = c.propose(&state.Change{Who: c.user.Name, Pause: new(min(2*a.took+pauseMargin, maxPause))})
			if err == nil {
				err = c.barrier() // those that were under way come first
			}
		default:
			time.Sleep(rand.N(lookEvery))
		}
	}
	return reply{}, err
}

// awaitStores returns nil once the stores have taken the later ends that an attempt asks for, and any new members the log.
func (c *call) awaitStores(a *attempt) error {
	err := c.awaitOwnState(a)
	if err == nil {
		err = c.awaitExtensions(a)
	}
	if err == nil {
		err = c.awaitHandover()
	}
	if err != nil {
		return err
	}
	return c.awaitProlongations(a.prolonged)
}

// proposeAttempt reports whether the change was made. If not, and with no error, it was stale.
func (c *call) proposeAttempt(a *attempt) (done bool, err error) {
	defer a.release()
	if !a.draft.Extends() { // any extension that it asks for is an earlier call's, and may yet turn out too late
		err = c.awaitExtensions(a)
		if err != nil {
			return false, err
		}
		a.extensions = nil
	}
	result, err := c.propose(a.change)
	switch outcome := state.Outcome(result.Data); {
	case err != nil, outcome == state.Stale:
		return false, err
	case strings.HasPrefix(string(outcome), string(state.Refused)):
		return false, failure{http.StatusUnprocessableEntity, strings.TrimPrefix(string(outcome), string(state.Refused))}
	case outcome != state.Done:
		return false, fmt.Errorf("the log could not apply the change: %s", outcome)
	}
	a.reply.revision, c.relief = result.Revision, noRelief{}
	if a.reply.tagWithRevision {
		a.reply.etag = tagOf(result.Revision)
	}
	return true, nil
}

// awaitPause goes by this member's clock, which may differ from the leader's. So it never waits longer than a pause can be.
func (c *call) awaitPause() {
	giveUp := time.Now().Add(maxPause)
	for c.state.PausedUntil().After(c.now()) && time.Now().Before(giveUp) && time.Until(c.deadline) > pauseMargin && c.ctx.Err() == nil {
		time.Sleep(lookEvery)
	}
}

func (c *call) validate(s step, dryRun bool) (a attempt) {
	started := time.Now()
	defer func() {
		if a.took = time.Since(started); a.change == nil {
			a.draft.Abandon()
		}
	}()
	a.draft = draft.New(c.state, c.user.Name, c.now())
	a.draft.Loads, a.draft.AskFingerprints = c.Loads, c.askFingerprints
	receipt, err := c.receipt()
	if err == nil {
		err = c.checkNotAmong(a.draft.Revoked())
	}
	if err != nil {
		return attempt{draft: a.draft, err: err}
	}
	if receipt != nil {
		if earlier := a.draft.Receipt(receipt.Key); earlier != nil {
			a.reply, a.err = c.repeat(earlier, receipt)
			a.extensions, a.prolonged = earlier.Extensions, earlier.Prolonged
			return a
		}
		if c.state.Receipt(state.SpentKey(receipt.Key)) != nil {
			a.err = failure{http.StatusConflict, "this Idempotency-Key was used before a recovery, which has lost the answer; see whether the change is made, and if not use a new key"}
			return a
		}
	}
	c.conditional = false
	err = s.edit(a.draft)
	if err == nil {
		err = c.checkDefaultPreconditions(a.draft)
	}
	if err == nil {
		a.change, err = a.draft.Finish()
	}
	if step := a.draft.AdminOnly(); step != "" && !c.user.Role.Includes(pki.Admin) {
		err = failure{http.StatusForbidden, fmt.Sprintf("only an admin may %s, and %s has the role %s", step, c.user.Name, c.user.Role)}
	}
	if err == nil {
		err = a.draft.CheckExtension()
	}
	if err == nil {
		err = c.inquire(a.draft)
	}
	if err == nil {
		err = c.checkEarlier(a.draft)
	}
	if err == nil && a.change != nil {
		a.draft.NoteLastVoters(c.askOfEarlier)
		err = c.checkMembers(a.change)
	}
	if err == nil {
		err = c.checkErased(a.draft)
	}
	switch {
	case err != nil || a.change == nil:
	case dryRun:
		a.release, err = a.draft.Reserve()
	default:
		a.release, err = a.draft.Book(c.turns.member, !c.hasBooked)
		c.hasBooked = true
	}
	if err != nil {
		return attempt{draft: a.draft, err: err}
	}
	a.reply, a.extensions, a.prolonged = s.answer(a.draft, a.change), a.draft.Extensions(), a.draft.Prolonged()
	if receipt != nil {
		// A call that finds nothing to change needs a receipt too, or its repeat would undo what others do meanwhile.
		if a.reply.unchanged = a.change == nil; a.reply.unchanged {
			a.change, a.release = a.draft.Unchanged(), func() {}
		}
		receipt.Answer = document.Of(keptReply{a.draft.AbridgePicture(document.Of(a.reply.body)), a.reply.etag, a.reply.tagWithRevision, a.reply.unchanged})
		a.change.Receipt, receipt.Extensions, receipt.Prolonged = receipt, a.extensions, a.prolonged
	}
	return a
}
