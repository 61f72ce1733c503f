package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"lockstep/internal/control/client"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// clusterFlags say which cluster an operator's command is about.
type clusterFlags struct {
	Config string `type:"path" placeholder:"FILE" env:"LOCKSTEP_CONFIG" help:"The cluster file (default: the one in --dir)."`
	Dir    string `type:"path" default:"lockstep-data" help:"The folder of a cluster that 'lockstep up' runs."`
	User   string `default:"operator" placeholder:"NAME" env:"LOCKSTEP_USER" help:"Whose credential to use: NAME.pem in the credentials folder (default: operator)."`
}

func (f *clusterFlags) path() string {
	if f.Config != "" {
		return f.Config
	}
	return local.FileIn(f.Dir)
}

// load reads the operator's own file, which may be one from before an upgrade.
func (f *clusterFlags) load() (*config.Cluster, error) {
	text, err := config.ReadFile(f.path())
	if errors.Is(err, fs.ErrNotExist) && f.Config == "" {
		return nil, fmt.Errorf("there is no cluster in %s; give --dir or --config", f.Dir)
	}
	if err != nil {
		return nil, err
	}
	cluster, _, err := config.ParseInherited(text, filepath.Dir(f.path()))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path(), err)
	}
	return cluster, nil
}

// operator returns the operator's credential, and the cluster as it runs: its nodes, its active channels, and the named
// archived ones. It needs no quorum.
func (f *clusterFlags) operator(archived ...string) (*config.Cluster, *pki.Credentials, error) {
	known, creds, err := f.offline()
	if err != nil {
		return nil, nil, err
	}
	return controlnode.NewObserver(known, creds).Plan(context.Background(), archived...), creds, nil
}

// errNoChannel explains why the plan that operator returned lacks a channel. Only the control log knows the archived ones.
func (f *clusterFlags) errNoChannel(name string) error {
	known, creds, err := f.offline()
	if err != nil || !controlnode.NewObserver(known, creds).HasQuorum(context.Background()) {
		return fmt.Errorf("the plan has no channel %q, or it is archived and the control log has no quorum", name)
	}
	return client.NotFound(fmt.Errorf("the plan has no channel %q", name))
}

func errArchived(name string) error {
	return fmt.Errorf("channel %s is archived, so no store has it; see `lockstep archive list --channel %[1]s`", name)
}

// need refuses a command that the user's role does not allow, before it has asked any node or touched any archive.
func (f *clusterFlags) need(role pki.Role) error {
	_, creds, err := f.offline()
	if err != nil {
		return err
	}
	return creds.Identity().Needs(role)
}

// offline is operator by the operator's own file alone.
func (f *clusterFlags) offline() (*config.Cluster, *pki.Credentials, error) {
	cluster, err := f.load()
	if err != nil {
		return nil, nil, err
	}
	creds, err := pki.Load(cluster.Credentials, cmp.Or(f.User, pki.OperatorName))
	return cluster, creds, err
}
