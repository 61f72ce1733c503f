package edition

import (
	"context"
	"slices"
	"sync"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/pki"
)

// newestWithin bounds how long a program that is starting waits to hear what the cluster runs on.
const newestWithin = 500 * time.Millisecond

// InForce returns the file in force if that has another plan than known, which was read from text, or has replaced it.
// Relative paths start from dir. Otherwise known may have a host's own addresses, and is returned, as it is if no store is in reach.
func InForce(ctx context.Context, creds *pki.Credentials, known *config.Cluster, text []byte, dir string) *config.Cluster {
	return inForce(ctx, creds, known, text, dir, newestWithin)
}

func inForce(ctx context.Context, creds *pki.Credentials, known *config.Cluster, text []byte, dir string, patience time.Duration) *config.Cluster {
	own := &File{Edition: Edition{Text: digest(text), Plan: digest(known.Plan())}}
	store, report := newest(ctx, creds, known, "", patience)
	if !report.Shared || report.InUse.Text == own.Text {
		return known
	}
	if f, err := store.File(ctx, dir); err == nil && (f.Plan != own.Plan || f.Replaces(own)) {
		return f.cluster
	}
	return known
}

// newest returns the store in reach, other than self, that has the highest edition in use. It waits
// for a first answer as long as it is told, and for the rest no longer than newestWithin.
func newest(ctx context.Context, creds *pki.Credentials, cluster *config.Cluster, self string, patience time.Duration) (store Client, its Report) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, other := range distinct(slices.Concat(informants(cluster, self), cluster.Groups()[0].AllStores())) {
		if other.Name == self {
			continue
		}
		asking.Go(func() {
			client := NewClient(creds, other.Name, other.Address)
			report, err := client.Report(ctx)
			if err == nil {
				time.AfterFunc(newestWithin, cancel)
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil && report.InUse.Number > its.InUse.Number {
				store, its = client, report
			}
		})
	}
	asking.Wait()
	return store, its
}
