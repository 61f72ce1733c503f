package edition

import (
	"context"
	"slices"
	"sync"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// newestWithin bounds how long a program that is starting waits to hear what the cluster runs on.
const newestWithin = 500 * time.Millisecond

// InForce returns the file in force if that has another plan than known, which was read from text, or has replaced it.
// The text was written at the given time.
// Relative paths start from dir. Otherwise known may have a host's own addresses, and is returned, as it is if no store is in reach.
func InForce(ctx context.Context, creds *pki.Credentials, known *config.Cluster, text []byte, written time.Time, dir string) *config.Cluster {
	return inForce(ctx, creds, known, text, written, dir, newestWithin)
}

func inForce(ctx context.Context, creds *pki.Credentials, known *config.Cluster, text []byte, written time.Time, dir string, patience time.Duration) *config.Cluster {
	own := &File{Edition: Edition{Text: digest(text), Plan: digest(known.Plan())}}
	node, report := newest(ctx, creds, known, "", patience)
	if report.Seen > report.InUse.Number {
		// The stores may have forgotten. A packager's file stands if the operator has its plan too, or if it came after
		// theirs. But if the operator has since put their plan in place, the packager may have missed an undo.
		cameAfter := func(f *File) bool {
			mayUndo := report.Vouched || report.InUse.showsNoChange() && own.Plan == report.InUse.Plan && f.givenBefore(written)
			return f.continues(&File{Edition: report.InUse}) && !mayUndo
		}
		if packager, its := remembered(ctx, creds, known, "", patience); its.InUse.Number > report.InUse.Number {
			if f, err := packager.File(ctx, dir); err == nil && (f.Plan == own.Plan || cameAfter(f)) {
				node, report = packager, its
			}
		}
	}
	if !report.Shared || report.InUse.Text == own.Text {
		return known
	}
	if f, err := node.File(ctx, dir); err == nil && (f.Plan != own.Plan || f.Replaces(own)) {
		return f.cluster
	}
	return known
}

// newest returns the store in reach, other than self, that has the highest edition in use.
func newest(ctx context.Context, creds *pki.Credentials, cluster *config.Cluster, self string, patience time.Duration) (Client, Report) {
	var stores []Client
	for _, other := range distinct(slices.Concat(informants(cluster, self), cluster.Groups()[0].AllStores())) {
		if other.Name != self {
			stores = append(stores, NewClient(creds, other.Name, other.Address))
		}
	}
	return highest(ctx, stores, patience, func(Report) bool { return true })
}

// highest returns the node whose file in use ranks highest, of those whose report counts. It waits
// for a first answer as long as it is told, and for the rest no longer than newestWithin.
func highest(ctx context.Context, nodes []Client, patience time.Duration, counts func(Report) bool) (node Client, its Report) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, client := range nodes {
		asking.Go(func() {
			report, err := client.Report(ctx)
			if err == nil {
				time.AfterFunc(newestWithin, cancel)
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil && counts(report) && report.After(its) {
				node, its = client, report
			}
		})
	}
	asking.Wait()
	return node, its
}
