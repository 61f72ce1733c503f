package logtest

import (
	"encoding/json"
	"io"
	"maps"
	"strings"
	"sync"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
)

// Table is a state machine of keys and values. The entry "k=v" sets one and "k+v" adds to it; "panic" does that. A
// node's share is the keys that start with its name, and those that start with "all".
type Table struct {
	mu       sync.Mutex
	contents contents
}

type contents struct {
	Revision uint64
	Rows     map[string]row
}

type row struct {
	Value    string
	Revision uint64
}

// Get returns a key's value.
func (t *Table) Get(key string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.contents.Rows[key].Value
}

// Apply implements raftlog.StateMachine. The result is the new value.
func (t *Table) Apply(e raftlog.Entry) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.contents.Rows == nil {
		t.contents.Rows = map[string]row{}
	}
	t.contents.Revision = e.Revision
	if string(e.Data) == "panic" {
		t.contents.Rows["half"] = row{"made", e.Revision}
		panic("a bug")
	}
	key, value, sets := strings.Cut(string(e.Data), "=")
	if !sets {
		key, value, _ = strings.Cut(key, "+")
		value = t.contents.Rows[key].Value + value
	}
	t.contents.Rows[key] = row{value, e.Revision}
	return []byte(value)
}

// Snapshot implements raftlog.StateMachine.
func (t *Table) Snapshot() func(io.Writer) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	captured := contents{t.contents.Revision, maps.Clone(t.contents.Rows)}
	return func(w io.Writer) error { return json.NewEncoder(w).Encode(captured) }
}

// Restore implements raftlog.StateMachine.
func (t *Table) Restore(r io.Reader) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.contents = contents{}
	return json.NewDecoder(r).Decode(&t.contents)
}

// Changes implements follower.Source. A key with an empty value has left the share.
func (t *Table) Changes(node string, after uint64) follower.Changes {
	t.mu.Lock()
	defer t.mu.Unlock()
	changes := follower.Changes{Revision: t.contents.Revision, Whole: after == 0}
	for key, r := range t.contents.Rows {
		item := follower.Item{Key: key, Revision: r.Revision}
		if r.Value != "" {
			item.Value, _ = json.Marshal(r.Value) // any string can be
		}
		if r.Revision > after && (strings.HasPrefix(key, node) || strings.HasPrefix(key, "all")) {
			changes.Items = append(changes.Items, item)
		}
	}
	return changes
}
