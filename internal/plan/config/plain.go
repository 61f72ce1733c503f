package config

import (
	"encoding/json"
	"regexp"

	"go.yaml.in/yaml/v3"
)

var jsonNumber = regexp.MustCompile(`^-?(0|[1-9][0-9]*)(\.[0-9]+)?$`)

// PlainFile is Plain for a cluster file, which it checks as Parse does.
func PlainFile(text []byte, dir string) (any, error) {
	root, err := onlyDocument(text)
	if err != nil {
		return nil, err
	}
	if _, err := ParseTree(root, dir); err != nil {
		return nil, err
	}
	return plainTree(root)
}

// Plain returns YAML or JSON as the maps, lists and scalars of encoding/json, with anchors and merge keys resolved as
// Parse resolves them. Every scalar keeps its text, which is all that Parse reads of it. Keys with no value are kept, as nil.
func Plain(text []byte) (any, error) {
	root, err := onlyDocument(text)
	if err != nil {
		return nil, err
	}
	return plainTree(root)
}

func plainTree(root *yaml.Node) (any, error) {
	r := newReader("")
	// An anchor may refer to itself, or to others that multiply.
	budget := MaxFileBytes / 2
	plain := r.value("cluster", root).plain(maxPlainDepth, &budget)
	return plain, r.err()
}

const maxPlainDepth = 16

func (v value) plain(depth int, budget *int) any {
	*budget--
	switch {
	case !v.present() || v.r.failed():
		return nil
	case depth == 0 || *budget < 0:
		v.failf("is nested too deeply, or repeats its anchors too often")
		return nil
	case v.node.Kind == yaml.MappingNode:
		keys := map[string]any{}
		for _, entry := range v.entries() {
			keys[entry.key] = entry.plain(depth-1, budget)
		}
		return keys
	case v.node.Kind == yaml.SequenceNode:
		items := []any{}
		for _, item := range v.list(0, MaxChannels) {
			items = append(items, item.plain(depth-1, budget))
		}
		return items
	}
	text, quoted := v.node.Value, v.node.Style != 0
	switch {
	case quoted || v.key == "name":
		return text
	case text == "true" || text == "false":
		return text == "true"
	case jsonNumber.MatchString(text):
		return json.Number(text)
	}
	return text
}
