package controlnode_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/transport/pki"
)

// call makes one request of one store, with no key and no second try.
func (c *cluster) call(user, store, method, path, body string) (status int, answer string) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, "https://"+c.known.Store(store).Address+path, strings.NewReader(body))
	must(c.t, err)
	request.Header.Set("Lockstep-User", `{"Role": "admin", "Name": "forged"}`)
	response, err := c.credentials(user).Client(store).Do(request)
	must(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(c.t, err)
	return response.StatusCode, string(text)
}

// The disk's writes outlast the time that a call has, so only another member's answer can succeed.
func TestAMemberWithASlowDiskAnswersByAStandIn(t *testing.T) {
	for role, leads := range map[string]bool{"the leader": true, "a follower": false} {
		t.Run(role, func(t *testing.T) {
			c := startInMemory(t)
			var slow string
			await(t, "a member is "+role, func() bool {
				i := slices.IndexFunc(stores, func(name string) bool {
					n, _ := c.nodes.Load(name)
					return n.(*controlnode.Node).Status().Member.Leads() == leads
				})
				slow = stores[max(i, 0)]
				return i >= 0
			})
			delay, _ := c.delays.Load(slow)
			delay.(*atomic.Int64).Store(int64(5 * time.Second))
			defer delay.(*atomic.Int64).Store(0)

			const booking = `{"ladder": "radio", "external": true, "start": "2100-01-01T00:00:00Z"}`
			for i := range 3 { // the first is under way as the disk turns out slow
				path := fmt.Sprint("/v1/channels/match", i)
				if status, answer := c.call(pki.OperatorName, slow, http.MethodPut, path, booking); status != http.StatusCreated {
					t.Fatalf("booking %d got %d %s", i, status, answer)
				}
				if status, answer := c.call(pki.OperatorName, slow, http.MethodGet, path, ""); status != http.StatusOK {
					t.Fatalf("reading booking %d got %d %s", i, status, answer)
				}
			}
			if _, history := c.call(pki.OperatorName, slow, http.MethodGet, "/v1/history?channel=match2", ""); !strings.Contains(history, `"operator"`) {
				t.Errorf("the history does not name the user: %s", history)
			}
			if status, _ := c.call(pki.OperatorName, slow, http.MethodGet, "/control/forwarded/v1/channels", ""); status != http.StatusForbidden {
				t.Errorf("a user who passed a call on got %d", status)
			}
			for _, name := range everyone {
				await(t, name+" has the bookings", func() bool { return c.live(name).Current().Channel("match2") != nil })
			}
		})
	}
}
