// Package importer finds what is in force in a cluster of 87e0ef2 or 01d3ce3, which had no control log, for the log's first entry.
//
// The nodes are all stopped, and start on this release with what each has kept. The import only reads what they then answer.
// It never goes by a host's file, which may be old or may have
// been refused: that only says where to begin asking. Where the nodes' answers leave a doubt it fails, and can be run again.
package importer

import (
	"context"
	"fmt"
	"math/bits"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
)

// askWithin bounds each question to a node.
const askWithin = 10 * time.Second

// What stores answer until the import.
const (
	reportPath    = controlnode.PredecessorPrefix + "report"
	filePath      = controlnode.PredecessorPrefix + "file"
	takedownsPath = controlnode.PredecessorPrefix + "takedowns"
)

// Survey is the way to a cluster.
type Survey struct {
	// Known is a host's own file, and File its path.
	Known *config.Cluster
	File  string
	// Client returns the client for a node. Its credential must be let in to the archives, as a packager's or an operator's is.
	Client func(node string) *http.Client
	// Without names the regions that are gone for good.
	Without []string
}

// dir is where relative paths start.
func (s Survey) dir() string { return filepath.Dir(s.File) }

// Run returns what is in force: the plan, its removed channels, voters and takedowns, and what each archive keeps beyond the plan.
// The cluster must take no changes meanwhile. Run fails if it sees one.
func (s Survey) Run(ctx context.Context, now time.Time) (draft.Inheritance, error) {
	file, err := s.fileInForce(ctx)
	if err != nil {
		return draft.Inheritance{}, err
	}
	in := draft.Inheritance{Edition: file.edition.Number, Removals: file.removed}
	in.File, _, err = document.SplitInherited(file.text, s.dir())
	if err != nil {
		return in, fmt.Errorf("the cluster file in force: %w", err)
	}
	in.Takedowns, err = s.takedowns(ctx, file.cluster)
	if err != nil {
		return in, err
	}
	in.Voters = s.voters(ctx, file.cluster)
	in.Settled = s.firstVoters(ctx, file.cluster, now)
	err = s.addArchives(ctx, file.cluster, now, &in)
	if err != nil {
		return in, err
	}
	return in, checkAgreed(file.cluster, file.edition, s.reports(ctx, file.cluster))
}

// ask gets JSON from a store. The host's own way to it comes first, since hosts may differ in that.
func ask[T any](ctx context.Context, s Survey, store config.Store, path string) (answer T, err error) {
	for _, address := range s.addresses(store.Name, store.Address) {
		ctx, cancel := context.WithTimeout(ctx, askWithin)
		err = mtls.Call(ctx, s.Client(store.Name), http.MethodGet, "https://"+address+path, nil, &answer)
		cancel()
		if err == nil {
			break
		}
	}
	return answer, err
}

func (s Survey) addresses(node, planned string) []string {
	for _, own := range s.Known.Nodes() {
		if own.Name == node && own.Address != planned {
			return []string{own.Address, planned}
		}
	}
	return []string{planned}
}

// askAll returns the answers of those of some stores that give one, by name.
func askAll[T any](ctx context.Context, s Survey, stores []config.Store, path string) map[string]T {
	answers := map[string]T{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, store := range stores {
		asking.Go(func() {
			answer, err := ask[T](ctx, s, store, path)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers[store.Name] = answer
			}
		})
	}
	asking.Wait()
	return answers
}

// sitesWhere returns at how many sites some of the stores meet a condition.
func sitesWhere(stores []config.Store, meets func(store string) bool) int {
	var sites outcome.SiteSet
	for _, s := range stores {
		if meets(s.Name) {
			sites = sites.With(s.Site)
		}
	}
	return bits.OnesCount(uint(sites))
}
