package watch

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/audit/record"
)

// desk plays the users of the control API.
type desk struct {
	*watcher
	clients map[string]*http.Client // by user
	names   []string                // the channels whose priority they fight over
	serial  atomic.Int64            // of values and idempotency keys
	matches []record.Match          // only bookMatches writes it
}

// startOperators returns a desk with no users, unless Options.Operators is set.
func (w *watcher) startOperators(ctx context.Context) (*desk, error) {
	d := &desk{watcher: w, clients: map[string]*http.Client{}}
	if !w.Operators {
		return d, nil
	}
	for _, user := range append([]string{record.Reader}, record.Users...) {
		credential, err := credentialOf(w.cluster.Credentials, user)
		if err != nil {
			return nil, err
		}
		d.clients[user] = newClient(credential, idlePerNode, true)
	}
	onAir := w.cluster.Channels[0]
	d.names = []string{onAir.Name, "booked-1", "booked-2"}
	for _, name := range d.names[1:] {
		keys := map[string]any{"ladder": onAir.Ladder, "start": time.Now().Add(24 * time.Hour)}
		got, _ := d.settle(ctx, record.Users[0], d.change(http.MethodPut, "/v1/channels/"+name, keys))
		if got.status/100 != 2 {
			return nil, fmt.Errorf("booking %s: %d %s", name, got.status, got.body)
		}
	}
	for _, user := range slices.Repeat(record.Users, 2) {
		w.tasks.Go(func() {
			for sleep(ctx, rand.N(time.Second)) {
				d.act(ctx, user)
			}
		})
	}
	w.tasks.Go(func() { d.bookMatches(ctx) })
	if _, ok := w.cluster.Outputs[record.BlackedOut]; ok {
		for channel := range w.cluster.Channels {
			w.tasks.Go(func() { d.blackOut(ctx, int32(channel)) })
		}
	}
	return d, nil
}

// change makes a request with a new idempotency key.
func (d *desk) change(method, path string, body map[string]any) request {
	text, _ := json.Marshal(body) // it holds only strings, numbers and times
	return request{method, path, string(text), map[string]string{"Content-Type": "application/json", "Idempotency-Key": fmt.Sprint("audit-", d.serial.Add(1))}}
}

// settle sends a request to one store after another until the answer is known, or ctx ends. It hangs up on some tries
// early, so that a repeat races with its original.
func (d *desk) settle(ctx context.Context, user string, r request) (got reply, tries []record.Exchange) {
	for {
		e := record.Exchange{Node: int32(anyOf(d.storesAt(d.cluster.Sites...)))}
		limit := record.APIPatience
		if rand.N(8) == 0 {
			limit = rand.N(100 * time.Millisecond)
		}
		brief, cancel := context.WithTimeout(ctx, limit)
		got = d.send(brief, d.clients[user], &e, r)
		if e.Unknown() && brief.Err() != nil && (limit < record.APIPatience || ctx.Err() != nil) {
			e.Status, e.Problem = 0, record.HungUp // a member answers a hang-up with 503, which can come before the socket has closed
		}
		cancel()
		var refusal struct{ Members []string }
		if json.Unmarshal(got.body, &refusal) == nil && refusal.Members != nil && !slices.Contains(refusal.Members, d.cluster.Nodes[e.Node].Name) {
			e.Problem = record.NoMember
		}
		tries = append(tries, e)
		if !e.Unknown() || !sleep(ctx, 20*time.Millisecond) {
			return got, tries
		}
	}
}

// query decodes the answer to a GET, and reports whether there was one.
func (d *desk) query(ctx context.Context, path string, into any) bool {
	got, _ := d.settle(ctx, record.Reader, request{method: http.MethodGet, path: path})
	return got.status == http.StatusOK && json.Unmarshal(got.body, into) == nil
}

func (d *desk) keepCall(c record.Call) {
	d.out.Add(func(r *record.Record) { r.Calls = append(r.Calls, c) })
}

// priority reads a channel, and records that.
func (d *desk) priority(ctx context.Context, user, name string) (value int64, etag string) {
	got, tries := d.settle(ctx, user, request{method: http.MethodGet, path: "/v1/channels/" + name})
	var keys struct{ Priority int64 }
	if json.Unmarshal(got.body, &keys) != nil {
		keys.Priority = -1 // which nobody sets
	}
	d.keepCall(record.Call{Kind: record.Get, User: user, Names: []string{name}, Value: keys.Priority, Tries: tries})
	return keys.Priority, got.header.Get("ETag")
}

// act reads a channel, and then changes it in one of several ways.
func (d *desk) act(ctx context.Context, user string) {
	name := anyOf(d.names)
	base, etag := d.priority(ctx, user, name)
	c := record.Call{Kind: record.Set, User: user, Names: []string{name}, Value: d.serial.Add(1)}
	patch := map[string]any{"priority": c.Value}
	r := d.change(http.MethodPatch, "/v1/channels/"+name, patch)
	switch rand.N(12) {
	case 0:
		c.Kind, c.User = record.Forbidden, record.Reader
	case 1:
		c.Kind, r = record.Forbidden, d.change(http.MethodPatch, "/v1/settings", map[string]any{"wait_for_site": "6m"})
	case 2:
		c.Kind, r.path = record.DryRun, r.path+"?dry_run=true"
	case 3:
		each := map[string]any{}
		for _, name := range d.names {
			each[name] = patch
		}
		c.Names, r = d.names, d.change(http.MethodPatch, "/v1/channels", each)
	case 4, 5, 6, 7, 8:
		c.Conditional, c.Base, r.header["If-Match"] = true, base, etag
	}
	_, c.Tries = d.settle(ctx, c.User, r)
	d.tasks.Go(func() {
		if c.Kind == record.Set && c.Last().Done() && rand.N(4) == 0 && sleep(ctx, rand.N(30*time.Second)) {
			_, c.Repeats = d.settle(ctx, c.User, r)
		}
		d.keepCall(c)
	})
}

// lastLook reads the channels, every member's history and the matches' recordings once the faults are over.
func (d *desk) lastLook(ctx context.Context) (jobs []func()) {
	if !d.Operators {
		return nil
	}
	add := func(job func(context.Context)) {
		jobs = append(jobs, func() {
			brief, cancel := context.WithTimeout(ctx, lastPhase)
			defer cancel()
			job(brief)
		})
	}
	for _, name := range d.names {
		add(func(ctx context.Context) { d.priority(ctx, record.Reader, name) })
	}
	for _, store := range d.storesAt(d.cluster.Sites...) {
		add(func(ctx context.Context) { d.readHistory(ctx, int32(store)) })
	}
	for _, m := range d.matches {
		add(func(ctx context.Context) { d.replay(ctx, m) })
	}
	return jobs
}

// readHistory records a store's whole history, or nothing if it does not give all of it.
func (d *desk) readHistory(ctx context.Context, node int32) {
	var all []record.Change
	for after := int64(0); ; after = all[len(all)-1].Revision {
		var page struct{ Changes []json.RawMessage }
		body := d.get(ctx, d.clients[record.Reader], &record.Exchange{Node: node}, fmt.Sprint("/v1/history?limit=500&after=", after))
		if json.Unmarshal(body, &page) != nil {
			return
		}
		if len(page.Changes) == 0 {
			break
		}
		for _, text := range page.Changes {
			var entry struct {
				Revision          int64
				Time              time.Time
				Who, Action, Name string
				Change            struct{ Priority int64 }
			}
			_ = json.Unmarshal(text, &entry) // a change that is no object is skipped, and the rest is decoded
			all = append(all, record.Change{
				Node: node, Revision: entry.Revision, At: d.head.At(entry.Time), Who: entry.Who, Action: entry.Action, Name: entry.Name,
				Value: entry.Change.Priority, Hash: xxh3.Hash(text),
			})
		}
	}
	d.out.Add(func(r *record.Record) { r.Changes = append(r.Changes, all...) })
}
