package config

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// maxMistakes bounds one report, since a mistake in a ladder can repeat on thousands of channels.
const maxMistakes = 10

// A merge key names at most maxMerged mappings, nested so deep. An anchor may refer to itself.
const maxMerged, maxMergeDepth = 4, 3

// Mistake is one thing wrong with a cluster file.
type Mistake struct {
	Line  int
	Cause string
}

// Mistakes is the error that Parse returns for a file that is YAML but not a valid cluster.
type Mistakes []Mistake

func (ms Mistakes) Error() string {
	lines := make([]string, len(ms))
	for i, m := range ms {
		lines[i] = fmt.Sprintf("line %d: %s", m.Line, m.Cause)
	}
	return strings.Join(lines, "\n")
}

// reader collects mistakes, so that the code that reads a file runs straight down and checks once.
type reader struct {
	inherited bool // see ParseInherited
	recorded  bool // see Topology.ReadRecorded

	groups       map[string]value         // where each was first named
	storeChanges map[string][]storeChange // by group
	dir          string                   // what relative paths start from
	mistakes     Mistakes
	claims       map[claim]int // the line that took something unique
}

func newReader(dir string) *reader {
	return &reader{dir: dir, claims: map[claim]int{}, groups: map[string]value{}, storeChanges: map[string][]storeChange{}}
}

// err returns the mistakes in the order of their lines, or nil.
func (r *reader) err() error {
	if !r.failed() {
		return nil
	}
	slices.SortStableFunc(r.mistakes, func(a, b Mistake) int { return a.Line - b.Line })
	return r.mistakes
}

// claim is something that only one entry may have, such as a name or a port.
type claim struct{ kind, what string }

// value is one place in the file. Its methods return a default if it is absent or wrong.
type value struct {
	r    *reader
	key  string
	line int
	node *yaml.Node // nil if absent
}

func (r *reader) value(key string, node *yaml.Node) value {
	line := node.Line
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if node.ShortTag() == "!!null" {
		node = nil
	}
	return value{r, key, line, node}
}

func (r *reader) failed() bool { return len(r.mistakes) > 0 }

func (v value) present() bool { return v.node != nil }

func (v value) failf(format string, args ...any) {
	m := Mistake{v.line, v.key + ": " + fmt.Sprintf(format, args...)}
	if len(v.r.mistakes) < maxMistakes && !slices.Contains(v.r.mistakes, m) {
		v.r.mistakes = append(v.r.mistakes, m)
	}
}

func (v value) required() value {
	if !v.present() {
		v.failf("is required")
	}
	return v
}

// is reports whether the value is present and of that kind.
func (v value) is(kind yaml.Kind, expected string) bool {
	if v.present() && v.node.Kind != kind {
		v.failf("expected %s", expected)
		return false
	}
	return v.present()
}

// claim records that v has something unique, and fails if an earlier entry has it too.
func (v value) claim(kind, what string) {
	if line, taken := v.r.claims[claim{kind, what}]; taken {
		v.failf("the %s %q is already used on line %d", kind, what, line)
		return
	}
	v.r.claims[claim{kind, what}] = v.line
}

// list returns between least and most items.
func (v value) list(least, most int) []value {
	var items []value
	if v.is(yaml.SequenceNode, `a list, with "- " before each item`) {
		for _, item := range v.node.Content[:min(len(v.node.Content), most+1)] {
			items = append(items, v.r.value(v.key, item))
		}
	} else if v.present() {
		return nil
	}
	switch {
	case len(items) > most:
		items[most].failf("at most %d are allowed", most)
		return items[:most]
	case len(items) < least:
		v.failf("needs at least %d, and has %d", least, len(items))
	}
	return items
}

// entries returns a mapping's values in the file's order, and then those that its merge key (<<)
// brings in. Each knows its key.
func (v value) entries() []value { return v.mergedEntries(maxMergeDepth) }

func (v value) mergedEntries(depth int) []value {
	entries := v.ownEntries()
	i := slices.IndexFunc(entries, func(e value) bool { return e.key == "<<" })
	if i < 0 {
		return entries
	}
	merge := entries[i]
	entries = slices.Delete(entries, i, i+1)
	sources := []value{merge}
	if depth == 0 {
		merge.failf("merges may be nested %d deep", maxMergeDepth)
		return entries
	} else if merge.present() && merge.node.Kind == yaml.SequenceNode {
		sources = merge.list(0, maxMerged)
	}
	for _, source := range sources {
		for _, entry := range source.mergedEntries(depth - 1) {
			if !slices.ContainsFunc(entries, func(e value) bool { return e.key == entry.key }) {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

func (v value) ownEntries() []value {
	if !v.is(yaml.MappingNode, `"key: value" pairs`) {
		return nil
	}
	var entries []value
	seen := map[string]int{}
	for pair := range slices.Chunk(v.node.Content, 2) {
		entry := v.r.value(pair[0].Value, pair[1])
		entry.line = pair[0].Line
		if line, twice := seen[entry.key]; twice {
			entry.failf("is already set on line %d", line)
			continue
		}
		seen[entry.key] = entry.line
		entries = append(entries, entry)
	}
	return entries
}

// fields reads a mapping that may have only the known keys, and returns a function to look one up.
func (v value) fields(known ...string) func(key string) value {
	entries := v.entries()
	for _, entry := range entries {
		if !slices.Contains(known, entry.key) {
			entry.failf("unknown key; the keys here are %s", strings.Join(known, ", "))
		}
	}
	return func(key string) value {
		for _, entry := range entries {
			if entry.key == key {
				return entry
			}
		}
		return value{r: v.r, key: key, line: v.line}
	}
}
