package blob

import (
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// roleKeys goes on with a role's keys for as long as they are valid, and renews them beside the requests.
// On its own, minio-go drops them when they are due for renewal, and fails every request until the issuer answers.
type roleKeys struct {
	issuer   *credentials.Credentials // asks only when renewal is due
	last     atomic.Pointer[credentials.Value]
	renewing atomic.Bool
}

// RetrieveWithCredContext implements credentials.Provider.
func (r *roleKeys) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	last := r.last.Load()
	if last == nil || !time.Now().Before(last.Expiration) {
		return r.renew(cc)
	}
	if r.renewing.CompareAndSwap(false, true) {
		detached := *cc
		detached.Context = nil // it outlives this request
		go func() {
			defer r.renewing.Store(false)
			_, _ = r.renew(&detached) // a failure shows once the keys have expired
		}()
	}
	return *last, nil
}

func (r *roleKeys) renew(cc *credentials.CredContext) (credentials.Value, error) {
	keys, err := r.issuer.GetWithContext(cc)
	if err == nil {
		r.last.Store(&keys)
	}
	return keys, err
}

// Retrieve implements credentials.Provider.
func (r *roleKeys) Retrieve() (credentials.Value, error) {
	return r.RetrieveWithCredContext(&credentials.CredContext{})
}

// IsExpired implements credentials.Provider. It is always true, so that each request comes here for its keys.
func (r *roleKeys) IsExpired() bool { return true }
