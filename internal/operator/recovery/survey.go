// Package recovery finds out which stores need `lockstep recover`, and who cannot be asked what they lost state.
package recovery

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/audit"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/pki"
)

// linkWithin is how long nodes that have just been started get to reach each other.
const linkWithin = 5 * time.Second

// Store is one store's answer.
type Store struct {
	storenode.Client

	Said store.Status
	Err  error
}

// Needs reports whether the store waits for a recovery.
func (s Store) Needs() bool { return s.Err == nil && (s.Said.LostState || s.Said.AwaitsWitness) }

// LacksPlan reports whether the store has yet to start, because it has kept no plan and can get none.
func (s Store) LacksPlan() bool {
	return s.Err != nil && strings.Contains(s.Err.Error(), controlnode.WaitsForPlan)
}

// Survey is what the nodes in reach have said. Only the stores are asked if none of them needs a recovery.
type Survey struct {
	Stores   []Store
	Recorded []store.Recorded
	// Records are the archives' last presentation records, for the channels of outside encoders and feeds, whose formats can change.
	Records []store.ArchivedRecord
	// ArchiveErr says why some region's archive gave no answer.
	ArchiveErr error
	// Replaced are the regions that may have recorded more than the archive that they answer from. They count as silent.
	Replaced []string
	// Unwitnessed are the regions whose packagers cannot say how far they had recorded.
	Unwitnessed []string
	// Silent are the stores, packagers and regions that could not be asked, and are not given up.
	Silent []string
}

// Take asks the stores and archives. The nodes and regions in without are given up for good.
func Take(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials, without []string) Survey {
	for began := time.Now(); ; time.Sleep(linkWithin / 10) {
		var s Survey
		for _, node := range cluster.Stores() {
			client := storenode.NewClient(creds, node)
			status, err := client.Status(ctx)
			s.Stores = append(s.Stores, Store{client, status.Status, err})
		}
		if !slices.ContainsFunc(s.Stores, Store.Needs) {
			return s
		}
		s.weigh(s.askArchives(ctx, cluster, creds), without)
		if len(s.Silent) == 0 || ctx.Err() != nil || time.Since(began) >= linkWithin {
			return s
		}
	}
}

// askArchives finds out how far each channel is archived. It returns the regions that did not answer, by channel.
func (s *Survey) askArchives(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials) map[string][]string {
	const atOnce, within = 32, 10 * time.Second
	s.Recorded = make([]store.Recorded, len(cluster.Channels))
	asking, cancel := context.WithTimeout(ctx, within)
	replaced := audit.FindReplaced(asking, cluster, creds)
	cancel()
	silent := map[string][]string{}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, ch := range cluster.Channels {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			r, regions, err := audit.Recorded(ctx, cluster, creds, ch)
			mu.Lock()
			defer mu.Unlock()
			for _, region := range replaced.Beyond(ch, r) {
				if !slices.Contains(regions, region) {
					regions, s.Replaced = append(regions, region), append(s.Replaced, region)
				}
			}
			s.Unwitnessed = append(s.Unwitnessed, replaced.Unwitnessed(ch, r, time.Now())...)
			s.Recorded[i], silent[ch.Name] = store.Recorded{Channel: ch.Name, Below: r.Below, End: r.End}, regions
			if (ch.External || ch.Protected()) && r.Presentation != "" {
				s.Records = append(s.Records, store.ArchivedRecord{Channel: ch.Name, Record: []byte(r.Presentation)})
			}
			return err
		})
	}
	s.ArchiveErr = group.Wait()
	slices.Sort(s.Replaced)
	s.Replaced = slices.Compact(s.Replaced)
	s.Unwitnessed = slices.Compact(slices.Sorted(slices.Values(s.Unwitnessed)))
	return silent
}

// weigh lists who is silent, and marks the channels that a silent packager or archive may know more of.
// Each store sees for itself which stores it lacks.
func (s *Survey) weigh(silentRegions map[string][]string, without []string) {
	silent, lacksPackager := map[string]bool{}, false
	counts := func(name string) bool {
		if !slices.Contains(without, name) {
			silent[name] = true
		}
		return silent[name]
	}
	for _, node := range s.Stores {
		for _, p := range node.Said.Peers {
			switch {
			case p.Live || !node.Needs():
			case p.Role == "store":
				counts(p.Name)
			case !slices.Contains(without, p.Place) && counts(p.Name):
				lacksPackager = true
			}
		}
	}
	for i := range s.Recorded {
		r := &s.Recorded[i]
		r.Partial = lacksPackager
		for _, region := range silentRegions[r.Channel] {
			r.Partial = counts(region) || r.Partial
		}
	}
	s.Silent = slices.Sorted(maps.Keys(silent))
}
