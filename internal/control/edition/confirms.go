package edition

import (
	"context"
	"sync"

	"lockstep/internal/plan/config"
)

// Confirms asks the stores whether a command's cluster file has the plan that is in force. That takes the word of two
// sites, so with none in reach the answer is no.
func Confirms(ctx context.Context, creds Credentials, cluster *config.Cluster) bool {
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
	)
	own, heard := &File{Edition: Edition{Plan: digest(cluster.Plan())}, cluster: cluster}, Reports{}
	for _, store := range cluster.Groups()[0].AllStores() {
		asking.Go(func() {
			report, err := NewClient(creds, store.Name, store.Address).Report(ctx)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if heard[store.Name] = report; report.InUse.Plan == own.Plan {
				own.Number = max(own.Number, report.InUse.Number)
			}
		})
	}
	asking.Wait()
	return State{InUse: own}.Standing(heard).Confirmed
}
