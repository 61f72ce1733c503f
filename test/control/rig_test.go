//go:build system

package control

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/test/control/controlrig"
	"lockstep/test/rig"
)

// patience is for what takes seconds on an idle machine.
const patience = time.Minute

var members, witnesses = controlrig.Members, controlrig.Witnesses

func TestMain(m *testing.M) {
	controlrig.RunIfNode()
	os.Exit(m.Run())
}

type cluster struct {
	*controlrig.Cluster
	t *testing.T
}

// start returns a cluster whose members and witnesses run, and have a plan.
func start(t *testing.T) cluster {
	t.Parallel()
	made, err := controlrig.New(controlrig.Options{Dir: t.TempDir(), FirstPort: rig.Ports(t), Groups: 2, Delays: true, SnapshotAfter: 200})
	rig.Must(t, err)
	c := cluster{made, t}
	t.Cleanup(func() {
		c.Close()
		for name, p := range c.Processes {
			tail, _ := p.LogTail()
			if t.Failed() {
				t.Logf("%s:\n%s", name, tail)
			}
		}
	})
	c.start(slices.Concat(members, witnesses)...)
	c.settle(members...)
	for _, node := range slices.Concat(members, witnesses) {
		c.expectPlan(node, "news")
	}
	return c
}

func (c cluster) start(names ...string) { rig.Must(c.t, c.Start(names...)) }

func (c cluster) settle(stores ...string) (leader string) {
	c.t.Helper()
	rig.Eventually(c.t, patience, func() (err error) {
		leader, err = c.Leader(stores...)
		return err
	})
	return leader
}

// insist repeats a call under one idempotency key, at each of some stores in turn, until its outcome is known. It gives
// a paused store less time than the API may take, so that a repeat can overtake the first try.
func (c cluster) insist(stores []string, method, path, body string, headers ...string) (controlrig.Answer, error) {
	if method != http.MethodGet {
		headers = append(headers, "Idempotency-Key", rand.Text())
	}
	deadline := time.Now().Add(2 * patience)
	for try := 0; ; try++ {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		answer, err := c.Call(ctx, stores[try%len(stores)], method, path, body, headers...)
		cancel()
		if err == nil && answer.Status != http.StatusServiceUnavailable {
			return answer, nil
		}
		if time.Now().After(deadline) || c.t.Context().Err() != nil {
			return answer, fmt.Errorf("%s %s has no outcome: %v %s", method, path, err, answer.Body) //nolint:errorlint // it may be nil
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// expect makes a call, written as "PUT /v1/...", at one store.
func (c cluster) expect(status int, store, call, body string) string {
	c.t.Helper()
	method, path, _ := strings.Cut(call, " ")
	answer, err := c.insist([]string{store}, method, path, body)
	repeated := status == http.StatusCreated && answer.Status == http.StatusOK
	if err != nil || answer.Status != status && !repeated {
		c.t.Fatalf("%s gave %d %s, %v; want %d", call, answer.Status, answer.Body, err, status)
	}
	return answer.Body
}

func (c cluster) create(store, channel, group string) {
	c.t.Helper()
	c.expect(http.StatusCreated, store, "PUT /v1/channels/"+channel, `{"ladder": "hd", "group": "`+group+`"}`)
}

// expectPlan waits until a node follows exactly some channels.
func (c cluster) expectPlan(node string, channels ...string) (plan controlrig.Plan) {
	c.t.Helper()
	rig.Eventually(c.t, patience, func() (err error) {
		plan, err = c.Plan(node)
		if err == nil && !slices.Equal(plan.Channels, channels) {
			err = fmt.Errorf("%s follows %v; want %v", node, plan.Channels, channels)
		}
		return err
	})
	return plan
}
