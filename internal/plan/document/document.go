// Package document holds the parts of a cluster file as JSON, so that they can be stored, compared and patched one by one.
//
// It knows only the file's outline, and which keys are a host's own. What the keys mean, and which values are right, is
// package config's business. So a key that is added to a channel or a track needs no code here.
package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	jsonpatch "github.com/evanphx/json-patch/v5"
	"go.yaml.in/yaml/v3"
)

// Document is a JSON value in one canonical spelling, so that equal values are equal strings. The empty one is no value.
type Document string

// Keys is a decoded JSON object. Its numbers are json.Numbers.
type Keys = map[string]any

// Of returns a value's Document.
func Of(value any) Document {
	if value == nil {
		return ""
	}
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // values are made of maps, lists and scalars
	}
	return Document(text)
}

// Value returns a new decoded copy.
func (d Document) Value() (value any) {
	decoder := json.NewDecoder(strings.NewReader(string(d)))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // it is JSON, or empty
	return value
}

// Keys returns a new decoded copy of an object. It is empty for any other value.
func (d Document) Keys() Keys { return object(d.Value()) }

// MarshalJSON writes the value itself, and not a string.
func (d Document) MarshalJSON() ([]byte, error) {
	if d == "" {
		return []byte("null"), nil
	}
	return []byte(d), nil
}

// UnmarshalJSON is the inverse of MarshalJSON. Read is for text from users.
func (d *Document) UnmarshalJSON(text []byte) error {
	*d = Document(text)
	if *d == "null" {
		*d = ""
	}
	return nil
}

// Patched returns the object after a JSON merge patch (RFC 7396).
func (d Document) Patched(patch Document) (Document, error) {
	text, err := jsonpatch.MergePatch([]byte(d), []byte(patch))
	return Of(WithoutNulls(Document(text).Value())), err
}

// PatchTo returns the merge patch that turns the value into another.
func (d Document) PatchTo(other Document) Document {
	if !strings.HasPrefix(string(d), "{") || !strings.HasPrefix(string(other), "{") {
		return other
	}
	text, err := jsonpatch.CreateMergePatch([]byte(d), []byte(other))
	if err != nil {
		return other
	}
	return Of(Document(text).Value())
}

const maxDepth = 12

// Read decodes a user's JSON. It refuses a key that comes twice, since one of the two would be ignored.
func Read(text []byte) (any, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	value, err := readValue(decoder, maxDepth)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("this is not valid JSON: %w", err)
	}
	_, err = decoder.Token()
	if !errors.Is(err, io.EOF) {
		return nil, errors.New("this is not valid JSON: more follows the first value")
	}
	return value, nil
}

func readValue(decoder *json.Decoder, depth int) (any, error) {
	token, err := decoder.Token()
	opening, nested := token.(json.Delim)
	if err != nil || !nested {
		return token, err
	}
	if depth == 0 {
		return nil, fmt.Errorf("it is nested more than %d deep", maxDepth)
	}
	keys, items := Keys{}, []any{}
	for decoder.More() {
		var key string
		if opening == '{' {
			key, err = readKey(decoder, keys)
			if err != nil {
				return nil, err
			}
		}
		value, err := readValue(decoder, depth-1)
		if err != nil {
			return nil, err
		}
		keys[key], items = value, append(items, value)
	}
	_, err = decoder.Token()
	if opening == '{' {
		return keys, err
	}
	return items, err
}

func readKey(decoder *json.Decoder, earlier Keys) (string, error) {
	token, err := decoder.Token()
	key, _ := token.(string)
	_, twice := earlier[key]
	switch {
	case err != nil:
		return "", err
	case twice:
		return "", fmt.Errorf("the key %.80q comes twice", key)
	case key == "<<":
		return "", errors.New("the merge key << is only for YAML")
	}
	return key, nil
}

// WithoutNulls takes the keys that have no value out of a decoded value, and returns it. To the parser they are absent.
func WithoutNulls(value any) any {
	switch value := value.(type) {
	case Keys:
		maps.DeleteFunc(value, func(_ string, v any) bool { return WithoutNulls(v) == nil })
	case []any:
		for _, item := range value {
			WithoutNulls(item)
		}
	}
	return value
}

// WithText replaces each string in a decoded value by what f makes of it, and returns the value.
func WithText(value any, f func(string) string) any {
	switch value := value.(type) {
	case string:
		return f(value)
	case Keys:
		for key, item := range value {
			value[key] = WithText(item, f)
		}
	case []any:
		for i, item := range value {
			value[i] = WithText(item, f)
		}
	}
	return value
}

// Tree returns a decoded value as package config reads it. A name comes first among its keys.
func Tree(value any) *yaml.Node {
	switch value := value.(type) {
	case nil:
		return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null", Value: "null"}
	case Keys:
		node := &yaml.Node{Kind: yaml.MappingNode}
		if value["name"] != nil {
			node.Content = append(node.Content, Tree("name"), Tree(value["name"]))
		}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if key != "name" {
				node.Content = append(node.Content, Tree(key), Tree(value[key]))
			}
		}
		return node
	case []any:
		node := &yaml.Node{Kind: yaml.SequenceNode}
		for _, item := range value {
			node.Content = append(node.Content, Tree(item))
		}
		return node
	case string:
		return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: value}
	}
	return &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(value)}
}

// Text returns a scalar's text, or "" for any other value.
func Text(value any) string {
	switch value.(type) {
	case string, json.Number, bool:
		return fmt.Sprint(value)
	}
	return ""
}

func object(value any) Keys {
	keys, _ := value.(Keys)
	if keys == nil {
		return Keys{}
	}
	return keys
}

// objects returns the items of a list of objects. They are the list's own, and not copies.
func objects(value any) (all []Keys) {
	items, _ := value.([]any)
	for _, item := range items {
		all = append(all, object(item))
	}
	return all
}

// AnyHas reports whether any object in a list has a key.
func AnyHas(list Document, key string) bool {
	return slices.ContainsFunc(objects(list.Value()), func(keys Keys) bool { return keys[key] != nil })
}
