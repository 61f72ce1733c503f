package blob

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// hourlyIssuer gives keys that last an hour. While it is down, it takes a minute to fail.
type hourlyIssuer struct {
	credentials.Provider
	expiry credentials.Expiry
	down   atomic.Bool
}

func (i *hourlyIssuer) IsExpired() bool { return i.expiry.IsExpired() }

func (i *hourlyIssuer) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	if i.down.Load() {
		time.Sleep(time.Minute)
		return credentials.Value{}, errors.New("the issuer is down")
	}
	keys := credentials.Value{Expiration: time.Now().Add(time.Hour)}
	i.expiry.SetExpiration(keys.Expiration, credentials.DefaultExpiryWindow)
	return keys, nil
}

func TestARolesKeysServeUntilTheyExpireAndAreRenewedBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := new(hourlyIssuer)
		keys := credentials.New(&roleKeys{issuer: credentials.New(issuer)})
		useFor := func(d time.Duration) (last credentials.Value) {
			for until := time.Now().Add(d); time.Now().Before(until); time.Sleep(2 * time.Minute) {
				asked := time.Now()
				var err error
				if last, err = keys.GetWithContext(nil); err != nil || time.Since(asked) > 0 || !last.Expiration.After(asked) {
					t.Fatalf("at %s, got keys until %s after %s: %v", asked, last.Expiration, time.Since(asked), err)
				}
			}
			return last
		}
		expiry := useFor(3 * time.Hour).Expiration
		issuer.down.Store(true)
		useFor(time.Until(expiry))
		if _, err := keys.GetWithContext(nil); err == nil {
			t.Error("keys that have expired are used")
		}
		issuer.down.Store(false)
		useFor(time.Hour)
	})
}
