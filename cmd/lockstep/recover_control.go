package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/recovery"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const controlRecoveryRisk = `a change that only an absent member or node has will be lost, but for its takedowns and holds.
Start every node that can be started, and then run this again with --yes`

// recoverControl rebuilds the control log if it has no quorum, or without --yes says from what. It reports whether that is needed.
func (c *recoverCmd) recoverControl(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials) (needed bool, err error) {
	control := recovery.AskControl(ctx, cluster, creds)
	switch {
	case control.HasQuorum:
		return false, c.compareImages(ctx, control)
	case !control.CanRebuild():
		c.unfinished = errors.New("control log: fewer than two of its members answer; start their stores, on empty folders if their disks are lost")
		return false, nil
	}
	fmt.Println("control log: it has no quorum, and is to be rebuilt")
	order := controlnode.Recovery{Takedowns: control.Takedowns(ctx), DryRun: !c.Yes}
	_, order.File, _, err = c.splitOwnFile()
	if err != nil {
		return true, err
	}
	var unread []string
	order.Images, unread, err = control.Images(ctx)
	if err != nil {
		fmt.Printf("control log: not every archive could be read; --image takes a copy from a file: %v\n", err)
	}
	marked, removals, err := control.Marks(ctx, unread)
	if err != nil {
		return true, err
	}
	order.Takedowns, order.Removals = order.Takedowns.With(marked...), removals
	for _, path := range c.Image {
		order.Images[path], err = os.ReadFile(path)
		if err != nil {
			return true, err
		}
	}
	// A file lacks what the API has made, so it stands in only once some archive has shown that it has no copy, or all are given up.
	awaited := slices.DeleteFunc(slices.Clone(unread), func(region string) bool { return slices.Contains(c.Without, region) })
	if len(unread) == len(cluster.Regions) && len(awaited) > 0 {
		order.File = nil
		fmt.Printf("control log: %s is not used while an archive may have the plan; if all are gone for good, add --without %s\n",
			c.path(), strings.Join(slices.Concat(c.Without, awaited), ","))
	}
	done, err := control.Rebuild(ctx, order)
	if errors.Is(err, raftlog.ErrHasQuorum) {
		fmt.Println("control log: it has regained its quorum meanwhile, and is left as it is")
		return false, c.compareImages(ctx, control)
	}
	if err != nil {
		return true, err
	}
	c.generation = done.Now.Generation.Number
	c.printRebuilt(done)
	if c.Yes && !recovery.AwaitQuorum(ctx, cluster, creds) {
		c.unfinished = errors.New("control log: it is rebuilt, but has no quorum yet; see `lockstep control status`, and run this again")
	}
	return true, nil
}

// compareImages is for a log that works, which no copy replaces.
func (c *recoverCmd) compareImages(ctx context.Context, control recovery.Control) error {
	for _, path := range c.Image {
		image, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		relation, err := control.HandIn(ctx, controlnode.OtherImage{From: filepath.Base(path), Image: image, DryRun: !c.Yes})
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", path, err)
		case relation == chain.Foreign:
			return fmt.Errorf("%s is a copy of another cluster's plan", path)
		case relation.IsPast():
			fmt.Printf("control log: it has a quorum, and all that is in %s\n", path)
		default:
			c.unfinished = errors.Join(c.unfinished, fmt.Errorf("control log: it has gone on without changes that %s has; with --yes their takedowns, "+
				"holds and revocations are taken over, and `lockstep history` lists those to channels, which you must make again", path))
		}
	}
	return nil
}

func (c *recoverCmd) printRebuilt(done controlnode.Recovered) {
	switch {
	case done.From != "":
		fmt.Printf("control log: the newest whole state is at %s: revision %d or later, of generation %d\n", done.From, done.Base.Revision, done.Base.Generation.Number)
	case done.Newest.Revision > 0 && done.OnlyEncoders:
		fmt.Printf("control log: only encoders have the plan, so the channels that they lack are taken from %s, which must be the newest\n", c.path())
	case done.Newest.Revision > 0:
		fmt.Println("control log: no member or archive has the whole state, so its history is lost")
	default:
		fmt.Printf("control log: no node or archive has a plan, so it is taken from %s, which must be the newest\n", c.path())
	}
	if done.Newest.Revision > 0 {
		fmt.Printf("control log: nodes have followed to revision %d of generation %d\n", done.Newest.Revision, done.Newest.Generation.Number)
	}
	if done.Newest.Revision > done.Base.Revision {
		fmt.Printf("control log: revisions %d to %d are known only from nodes, which lack the history, the last applied file, and the idempotency keys "+
			"of all but the latest %d MiB of answers; apply your cluster file once more before you edit it\n", done.Base.Revision+1, done.Newest.Revision, state.SharedReceiptBytes>>20)
	}
	if done.Dropped > done.Base.Revision {
		fmt.Printf("control log: nobody has all that revisions %d to %d did to archived channels; make those changes again, above all holds and retentions\n",
			done.Base.Revision+1, done.Dropped)
	}
	if done.From != "" || done.Newest.Revision > 0 {
		fmt.Printf("control log: any change after revision %d is lost, even if it was confirmed; check the latest holds and cancellations in `lockstep export --archived`\n",
			max(done.Base.Revision, done.Newest.Revision))
	}
	fmt.Println("control log: if a match that was recorded is lost or has its old start or tracks, book or change it again as an admin, with the keys that it had and an `end` that has passed")
	if len(done.DoubtfulSecrets) > 0 {
		fmt.Printf("control log: no node in reach has all the passphrases, stream ids, stream keys, webhooks' secrets and URLs' queries of these, so set them again: %s\n", strings.Join(done.DoubtfulSecrets, ", "))
	}
	if len(done.Behind) > 0 {
		fmt.Printf("control log: earlier changes may be lost too in these groups, of which no node has a whole share that new: %s\n", strings.Join(done.Behind, ", "))
	}
	if len(done.Silent) > 0 {
		fmt.Printf("control log: these have not told their shares: %s\n", strings.Join(done.Silent, ", "))
	}
	if c.Yes {
		fmt.Printf("control log: generation %d has begun at revision %d. %s\n", done.Now.Generation.Number, done.Now.Revision, confirmAdvice)
	}
}
