package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	memberAnswersWithin = 6 * time.Second // longer than a member waits for a quorum
	recoveryWithin      = 5 * time.Minute
)

func callStore(ctx context.Context, creds *pki.Credentials, store config.Store, within time.Duration, method, path string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return mtls.Call(ctx, creds.Client(store.Name), method, "https://"+store.Address+path, body, answer)
}

type controlStatusCmd struct {
	clusterFlags
	ClearForks bool `help:"End the alarms for forks, once you have made their changes again or let them go."`
}

func (c *controlStatusCmd) Run(ctx context.Context) error {
	cluster, creds, err := c.offline()
	if err != nil {
		return err
	}
	var forks []raftlog.Fork
	var newest uint64
	sound := true
	for _, site := range cluster.Sites {
		store := site.Member()
		if c.ClearForks {
			c.ClearForks = callStore(ctx, creds, store, memberAnswersWithin, http.MethodDelete, controlnode.ForksPath, nil, &struct{}{}) != nil
		}
		var status controlnode.Status
		err := callStore(ctx, creds, store, memberAnswersWithin, http.MethodGet, controlnode.StatusPath, nil, &status)
		if err == nil && status.Member == nil {
			err = errors.New("it is no store")
		}
		if err != nil {
			fmt.Printf("%s: out of reach: %v\n", store.Name, err)
			sound = false
			continue
		}
		m := status.Member
		fmt.Printf("%s: %s\n", store.Name, describeMember(*m))
		sound = sound && m.Votes() && m.Trouble == ""
		if m.Applied.Revision >= newest {
			forks, newest = m.Forks, m.Applied.Revision
		}
	}
	for _, fork := range forks {
		fmt.Printf("fork at %s, found %s: it had changes that the log has lost; only their takedowns and holds were kept\n", fork.Node, fork.Time.Format(clipTime))
	}
	switch {
	case c.ClearForks:
		return errors.New("no member could clear the alarms")
	case !sound || len(forks) > 0:
		return errors.New("the control log needs attention")
	}
	return nil
}

func describeMember(m raftlog.Status) string {
	role := "is catching up"
	switch {
	case m.Trouble != "":
		role = m.Trouble
	case m.ID == "":
		return "has no control log"
	case m.Leads():
		role = "leads"
	case m.Votes():
		role = "follows " + m.Leader.Store()
	}
	return fmt.Sprintf("%s (revision %d, generation %d)", role, m.Applied.Revision, m.Generation.Number)
}

type controlRecoverCmd struct {
	clusterFlags
	Image []string `type:"existingfile" placeholder:"FILE" help:"A copy of the log's state to consider too, from an archive's _control folder or a store's control/forks."`
	Yes   bool     `help:"Accept the risk and go ahead. Without it, nothing is changed."`
}

const controlRecoveryRisk = `a change that only an absent member or node has will be lost, but for its takedowns and holds.
Start every node that can be started, and then run this again with --yes`

func (c *controlRecoverCmd) Run(ctx context.Context) error {
	cluster, creds, err := c.offline()
	if err != nil {
		return err
	}
	order := controlnode.Recovery{Members: controlnode.MembersOf(cluster), DryRun: !c.Yes}
	order.Images, err = controlnode.ArchivedImages(ctx, cluster.Regions, func(r config.Region) (blob.Reader, error) { return blob.Open(r.Archive) })
	if err != nil {
		fmt.Printf("Not every archive could be read from this host; --image takes a copy from a file.\n%v\n", err)
	}
	for _, path := range c.Image {
		order.Images[path], err = os.ReadFile(path)
		if err != nil {
			return err
		}
	}
	body, err := json.Marshal(order)
	if err != nil {
		return err
	}
	store, err := firstInReach(ctx, cluster, creds)
	if err != nil {
		return err
	}
	var done controlnode.Recovered
	err = callStore(ctx, creds, store, recoveryWithin, http.MethodPost, controlnode.RecoverPath, body, &done)
	if err != nil {
		return fmt.Errorf("%s: %w", store.Name, err)
	}

	if done.From == "" {
		fmt.Println("No member or archive has the whole state, so the history and the channels that have ended are lost.")
	} else {
		fmt.Printf("The newest whole state is at %s: revision %d or later, of generation %d.\n", done.From, done.Base.Revision, done.Base.Generation.Number)
	}
	fmt.Printf("Nodes have followed to revision %d of generation %d.\n", done.Newest.Revision, done.Newest.Generation.Number)
	if len(done.Silent) > 0 {
		fmt.Printf("Not heard: %s.\n", strings.Join(done.Silent, ", "))
	}
	if !c.Yes {
		return errors.New(controlRecoveryRisk)
	}
	fmt.Printf("Generation %d has begun at revision %d. Archives delete nothing until an admin has checked the plan and resumed that.\n", done.Now.Generation.Number, done.Now.Revision)
	return nil
}

// firstInReach returns a member's store that answers. An order goes to one only, since two would each begin a generation.
func firstInReach(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials) (config.Store, error) {
	var failures []error
	for _, site := range cluster.Sites {
		err := callStore(ctx, creds, site.Member(), memberAnswersWithin, http.MethodGet, controlnode.StatusPath, nil, &controlnode.Status{})
		if err == nil {
			return site.Member(), nil
		}
		failures = append(failures, err)
	}
	return config.Store{}, fmt.Errorf("no member's store answers; start them, with empty folders if their disks are lost:\n%w", errors.Join(failures...))
}
