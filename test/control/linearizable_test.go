//go:build system

package control

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"lockstep/internal/control/api"
	"lockstep/test/rig"
)

var (
	rounds = flag.Int("rounds", 1, "how often TestTheAPIIsLinearizableWhileMembersFail makes each fault")
	seed   = flag.Uint64("seed", 1, "chooses the members that it strikes, and the calls")
)

const (
	clients  = 8
	channels = 4
)

// A channel is a register whose value is its end, counted in seconds from this time. No value is written twice.
var firstEnd = time.Date(2090, 1, 1, 0, 0, 0, 0, time.UTC)

// call is a read, a write, or a write with If-Match.
type call struct {
	channel     int
	write, swap bool
	from, to    int64
}

type result struct {
	value    int64 // that was read
	rejected bool  // with 412
}

var register = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		parts := make([][]porcupine.Operation, channels)
		for _, op := range history {
			parts[op.Input.(call).channel] = append(parts[op.Input.(call).channel], op)
		}
		return parts
	},
	Init: func() any { return int64(0) },
	Step: func(state, input, output any) (bool, any) {
		value, in, out := state.(int64), input.(call), output.(result)
		switch {
		case !in.write:
			return out.value == value, value
		case in.swap && in.from != value:
			return out.rejected, value
		}
		return !out.rejected, in.to
	},
}

// record is what clients sent and got.
type record struct {
	cluster
	began  time.Time
	values atomic.Int64

	mu         sync.Mutex
	operations []porcupine.Operation
}

func pathOf(channel int) string { return fmt.Sprint("/v1/channels/match", channel) }

func endAt(value int64) string {
	return fmt.Sprintf(`"end": %q`, firstEnd.Add(time.Duration(value)*time.Second).Format(time.RFC3339))
}

// do makes a call until its outcome is known, and records it as one operation.
func (r *record) do(client int, stores []string, in call, etag string) (out result, newETag string, err error) {
	method, body := http.MethodGet, ""
	var headers []string
	if in.write {
		method, body = http.MethodPatch, "{"+endAt(in.to)+"}"
	}
	if in.swap {
		headers = []string{"If-Match", etag}
	}
	sent := time.Since(r.began)
	answer, err := r.insist(stores, method, pathOf(in.channel), body, headers...)
	got := time.Since(r.began)
	var keys struct{ End time.Time }
	switch {
	case err != nil:
	case answer.Status == http.StatusPreconditionFailed:
		out.rejected = true
	case answer.Status != http.StatusOK:
		err = fmt.Errorf("%+v gave %d %s", in, answer.Status, answer.Body)
	default:
		err = json.Unmarshal([]byte(answer.Body), &keys)
		out.value = keys.End.Unix() - firstEnd.Unix()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.operations = append(r.operations, porcupine.Operation{ClientId: client, Input: in, Call: int64(sent), Output: out, Return: int64(got)})
	return out, answer.ETag, err
}

func (r *record) client(ctx context.Context, client int) error {
	random := rand.New(rand.NewPCG(*seed, uint64(client)))
	for ctx.Err() == nil {
		first := random.IntN(len(members))
		stores := slices.Concat(members[first:], members[:first])
		in := call{channel: random.IntN(channels), write: random.IntN(3) == 0, to: r.values.Add(1)}
		read, etag, err := r.do(client, stores, in, "")
		if err == nil && !in.write && random.IntN(2) == 0 {
			in.write, in.swap, in.from = true, true, read.value
			_, _, err = r.do(client, stores, in, etag)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// progress returns once the clients have had some more answers.
func (r *record) progress() {
	count := func() int {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.operations)
	}
	wanted := count() + 3*clients
	rig.Eventually(r.t, patience, func() error {
		if count() < wanted {
			return fmt.Errorf("the clients get no answers")
		}
		return nil
	})
}

// faults each strike the members x, y and z. x is the leader in the first round.
func (r *record) faults() []func(x, y, z string) {
	oldDisk := func(store string) (restore func() error) {
		r.Kill(store)
		restore, err := r.Backup(store)
		rig.Must(r.t, err)
		r.start(store)
		r.settle(members...)
		return restore
	}
	return []func(x, y, z string){
		func(x, _, _ string) {
			r.Kill(x)
			r.progress()
		},
		func(x, _, _ string) {
			r.Processes[x].Signal(syscall.SIGSTOP)
			defer r.Processes[x].Signal(syscall.SIGCONT)
			r.progress()
		},
		func(x, _, _ string) {
			defer r.Cut(x)()
			r.progress()
		},
		func(x, _, _ string) { rig.Must(r.t, r.Empty(x)) },
		// Two members confirm changes. One dies, and the other comes back without them, and meets the third.
		func(x, y, z string) {
			restore := oldDisk(y)
			heal := r.Cut(z)
			r.progress()
			r.Kill(x)
			rig.Must(r.t, restore())
			r.start(y)
			heal()
			time.Sleep(4 * time.Second) // for them to go on, if they would
		},
		func(x, y, z string) {
			r.Kill(x, y, z)
			r.start(y, z) // on the witnesses' word
			r.progress()
		},
	}
}

func TestTheAPIIsLinearizableWhileMembersFail(t *testing.T) {
	r := &record{cluster: start(t), began: time.Now()}
	r.start("north-1", "south-1") // for a majority of the witnesses
	r.expectPlan("north-1")
	r.expectPlan("south-1")
	for channel := range channels {
		r.expect(http.StatusCreated, members[0], "PUT "+pathOf(channel), `{"ladder": "hd", "group": "g0", `+endAt(0)+`}`)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	failures := make(chan error, clients)
	for client := range clients {
		go func() { failures <- r.client(ctx, client) }()
	}

	random := rand.New(rand.NewPCG(*seed, clients))
	for round := range *rounds {
		for _, fault := range r.faults() {
			first, step := slices.Index(members, r.settle(members...)), 1+random.IntN(2)
			if round > 0 {
				first = random.IntN(len(members))
			}
			fault(members[first], members[(first+step)%3], members[(first+2*step)%3])
			r.start(members...)
			r.progress()
		}
	}
	stop()
	for range clients {
		rig.Must(t, <-failures)
	}
	r.settle(members...)
	for _, store := range members {
		for channel := range channels {
			_, _, err := r.do(0, []string{store}, call{channel: channel}, "")
			rig.Must(t, err)
		}
	}

	verdict := porcupine.CheckOperationsTimeout(register, r.operations, patience)
	if verdict != porcupine.Ok {
		t.Errorf("the record of %d calls is %s", len(r.operations), verdict)
	}
	r.checkHistory()
	for _, node := range witnesses {
		r.expectPlan(node, "match0", "match1", "match2", "match3", "news")
	}
	status, err := r.Status(members[0])
	if err != nil || len(status.Member.Forks) > 0 {
		t.Errorf("a node had a fork: %+v, %v", status.Member, err)
	}
}

// checkHistory fails the test unless each confirmed change was made once, and no other. A lost write that a later one
// covers would not show in what was read.
func (r *record) checkHistory() {
	total := 0
	for channel, operations := range register.Partition(r.operations) {
		confirmed := []int64{0}
		for _, op := range operations {
			if in := op.Input.(call); in.write && !op.Output.(result).rejected {
				confirmed = append(confirmed, in.to)
			}
		}
		var history api.History
		body := r.expect(http.StatusOK, members[0], fmt.Sprint("GET /v1/history?limit=", api.MaxPage, "&channel=match", channel), "")
		rig.Must(r.t, json.Unmarshal([]byte(body), &history))
		var made []int64
		for _, event := range history.Changes {
			var keys struct{ End time.Time }
			rig.Must(r.t, json.Unmarshal([]byte(event.Change), &keys))
			made = append(made, keys.End.Unix()-firstEnd.Unix())
		}
		slices.Sort(confirmed)
		slices.Sort(made)
		if !slices.Equal(confirmed, made) {
			r.t.Errorf("channel %d: confirmed %v, and the history has %v", channel, confirmed, made)
		}
		total += len(confirmed) - 1
	}
	r.t.Logf("%d calls, of which %d were confirmed changes", len(r.operations), total)
}
