package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/operator/recovery"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

type recoverCmd struct {
	clusterFlags

	Yes         bool     `help:"Accept the risk and go ahead. Without it, nothing is changed."`
	Without     []string `placeholder:"NAME" help:"Stores, packagers or regions that are gone for good. A slot that only they know may be decided again, differently."`
	OnlyControl bool     `help:"Rebuild only the control log, and leave the stores as they are."`
	Image       []string `type:"existingfile" placeholder:"FILE" help:"A copy of the control log's state to consider too, from an archive's _control folder or a store's control/forks."`

	generation uint64 // of the control log, once it is rebuilt
	unfinished error  // why the control log is not as it should be, though the stores can be recovered
}

const recoveryRisk = `a store that forgot normally waits for both other sites. Recovery lets it vote on the word of
the stores, packagers and archives that it can reach now.
A slot that none of them knows as decided any more may be decided again, differently.
Start every node that can be started, and then run this again with --yes`

const silentAdvice = `Not heard: %s.
Older slots that they may know stay undecided. Recordings wait for those, and live stays off until its window
has passed them: up to %d segments and %v (max_source_skew) after the store that forgot was started,
or after now if it takes another's seat. A late source adds its delay. A match that ends before then stays off.
Run this again once they are back. If they are gone for good, add --without %s
`

func (c *recoverCmd) Run(ctx context.Context) error {
	if err := c.need(pki.Admin); err != nil {
		return err
	}
	cluster, creds, err := c.operator()
	if err != nil {
		return err
	}
	for _, name := range c.Without {
		isRegion := slices.ContainsFunc(cluster.Regions, func(r config.Region) bool { return r.Name == name })
		if !isRegion && cluster.Store(name) == nil && cluster.Packager(name) == nil {
			return fmt.Errorf("--without: the cluster has no store, packager or region named %q", name)
		}
	}
	rebuilt, err := c.recoverControl(ctx, cluster, creds)
	if err == nil && rebuilt && c.Yes && !c.OnlyControl {
		recovery.AwaitNodes(ctx, cluster, creds, c.generation) // the log then has a leader, and can give the rebuilt plan
		cluster, _, err = c.operator()
		if err == nil {
			recovery.AwaitNodes(ctx, cluster, creds, c.generation) // which may have more nodes
		}
	}
	if err != nil {
		return err
	}
	if !c.OnlyControl {
		err = c.recoverStores(ctx, cluster, creds)
	}
	err = errors.Join(c.unfinished, err)
	if rebuilt && !c.Yes {
		return errors.Join(errors.New(controlRecoveryRisk), err)
	}
	return err
}

func (c *recoverCmd) recoverStores(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials) (err error) {
	survey := recovery.Take(ctx, cluster, creds, c.Without)
	for _, s := range survey.Stores {
		fmt.Printf("%s: %s\n", s.Name, recoveryState(s))
	}
	if !slices.ContainsFunc(survey.Stores, recovery.Store.Needs) {
		if c.Yes && slices.ContainsFunc(survey.Stores, func(s recovery.Store) bool { return s.Err != nil }) {
			return errors.New("nothing was recovered at the stores, and a store that is out of reach may need it; start that store and run this again")
		}
		if !slices.ContainsFunc(survey.Stores, recovery.Store.LacksPlan) {
			fmt.Println("No store within reach needs recovery.")
		}
		return nil
	}
	if survey.ArchiveErr != nil {
		fmt.Printf("archives: not every region answered: %v\n", survey.ArchiveErr)
	} else if len(survey.Replaced) == 0 {
		fmt.Printf("archives: every region has said how far it holds the %d channels\n", len(survey.Recorded))
	}
	for _, region := range survey.Replaced {
		fmt.Printf("archives: %s may have recorded more than its archive holds now; is that unmounted, an older one, or a backup?\n", region)
	}
	if len(survey.Unwitnessed) > 0 {
		fmt.Printf("archives: no packager remembers how far %s had recorded; make sure that the newest archives are mounted, since what they lack becomes gaps\n",
			strings.Join(survey.Unwitnessed, " or "))
	}
	if len(survey.Silent) > 0 {
		fmt.Printf(silentAdvice, strings.Join(survey.Silent, ", "), cluster.Window+2+outcome.PauseSlots, cluster.MaxSourceSkew,
			strings.Join(slices.Concat(c.Without, survey.Silent), ","))
	}
	if !c.Yes {
		return errors.New(recoveryRisk)
	}
	for _, s := range survey.Stores {
		if !s.Needs() {
			continue
		}
		err = s.RecallRecords(ctx, survey.Records)
		if err != nil {
			fmt.Printf("%s: it has not taken the tracks' formats, so slates may be in an earlier one until there is media: %v\n", s.Name, err)
		}
		if err := s.Recover(ctx, c.Without, survey.Recorded...); err != nil {
			return fmt.Errorf("%s: %w", s.Name, err)
		}
		fmt.Printf("%s: recovering; `lockstep status` shows when it votes\n", s.Name)
	}
	return nil
}

func recoveryState(s recovery.Store) string {
	switch {
	case s.LacksPlan():
		return "forgot, and is waiting: it has no plan"
	case s.Err != nil:
		return fmt.Sprint("out of reach: ", s.Err)
	case s.Said.AwaitsWitness:
		return "holds back from older slots that another node may know"
	case s.Said.LostState:
		return "forgot, and is waiting: " + cmp.Or(s.Said.Reason, "it votes on live slots or has retired, but older ones lack its vote")
	}
	return "needs no recovery"
}
