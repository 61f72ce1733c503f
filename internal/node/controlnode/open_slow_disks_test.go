package controlnode_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/transport/pki"
	"lockstep/test/openbug"
)

// Each sync takes 1.4 s, and a write is two. No member can stand in, since the quorum needs a slow disk.
func TestABookingIsMadeThoughEveryMembersDiskIsSlow(t *testing.T) {
	marked := openbug.Expect(t, "slow-quorum-fails-calls", "got 503")
	c := start(t)
	const booking = `{"ladder": "radio", "external": true, "start": "2100-01-01T00:00:00Z"}`
	await(t, "a booking is made on quick disks", func() bool {
		status, _ := c.call(pki.OperatorName, stores[0], http.MethodPut, "/v1/channels/first", booking)
		return status/100 == 2
	})
	for _, name := range stores {
		delay, _ := c.delays.Load(name)
		delay.(*atomic.Int64).Store(int64(2800 * time.Millisecond))
		defer delay.(*atomic.Int64).Store(0)
	}
	if status, answer := c.call(pki.OperatorName, stores[0], http.MethodPut, "/v1/channels/second", booking); status != http.StatusCreated {
		marked.Errorf("the booking got %d %s", status, answer)
	}
}
