package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// memberAnswersWithin is longer than a member waits for a quorum.
const memberAnswersWithin = 6 * time.Second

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
	cluster, creds, err := c.operator() // the members may have changed since the file was written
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
		sound = sound && m.Votes() && !m.Behind && m.Trouble == ""
		if m.Applied.Revision >= newest {
			forks, newest = m.Forks, m.Applied.Revision
		}
	}
	for _, fork := range forks {
		fmt.Printf("fork at %s, found %s: it had changes that the log has lost; only their takedowns and holds were kept, and `lockstep history` lists those to channels\n", fork.Node, fork.Time.Format(clipTime))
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
	case m.Votes() && !m.Behind:
		role = "follows " + m.Leader.Store()
	}
	return fmt.Sprintf("%s (revision %d, generation %d)", role, m.Applied.Revision, m.Generation.Number)
}
