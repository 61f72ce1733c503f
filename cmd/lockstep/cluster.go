package main

import (
	"errors"
	"fmt"
	"io/fs"

	"lockstep/internal/config"
	"lockstep/internal/local"
	"lockstep/internal/pki"
)

// clusterFlags say which cluster an operator's command is about.
type clusterFlags struct {
	Config string `type:"path" placeholder:"FILE" env:"LOCKSTEP_CONFIG" help:"The cluster file (default: the one in --dir)."`
	Dir    string `type:"path" default:"lockstep-data" help:"The folder of a cluster that 'lockstep up' runs."`
}

func (f *clusterFlags) path() string {
	if f.Config != "" {
		return f.Config
	}
	return local.FileIn(f.Dir)
}

func (f *clusterFlags) load() (*config.Cluster, error) {
	cluster, err := config.Load(f.path())
	if errors.Is(err, fs.ErrNotExist) && f.Config == "" {
		return nil, fmt.Errorf("there is no cluster in %s; give --dir or --config", f.Dir)
	}
	return cluster, err
}

// operator returns the cluster and the operator's credential for it.
func (f *clusterFlags) operator() (*config.Cluster, *pki.Credentials, error) {
	cluster, err := f.load()
	if err != nil {
		return nil, nil, err
	}
	creds, err := pki.Load(cluster.Credentials, pki.OperatorName)
	return cluster, creds, err
}
