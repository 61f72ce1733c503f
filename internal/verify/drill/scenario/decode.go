package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/watch"
)

// Names is one word or a list of them.
type Names []string

// UnmarshalYAML accepts both forms.
func (n *Names) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*n = Names{node.Value}
		return nil
	}
	return node.Decode((*[]string)(n))
}

// decode lays a YAML document over the scenario.
func (s *Scenario) decode(text []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	var mistakes *yaml.TypeError
	switch err := decoder.Decode(s); {
	case errors.Is(err, io.EOF):
		return errors.New("the file is empty")
	case errors.As(err, &mistakes):
		return errors.New(explain(strings.Join(mistakes.Errors, "\n")))
	case err != nil:
		return err
	}
	var places struct{ Faults, Links []yaml.Node }
	if err := yaml.Unmarshal(text, &places); err != nil {
		return err
	}
	for i, node := range places.Faults[:min(len(places.Faults), len(s.Faults))] {
		s.Faults[i].line = node.Line
	}
	for i, node := range places.Links[:min(len(places.Links), len(s.Links))] {
		s.Links[i].line = node.Line
	}
	return nil
}

var (
	unknownKey = regexp.MustCompile(`field (.*) not found in type (\S+)`)
	wrongType  = regexp.MustCompile("cannot unmarshal !!\\w+( `.*`)? into (\\S+)")

	sections = []any{Scenario{}, Fault{}, Link{}, Encoders{}, config.Habits{}, local.Size{}, judge.Sampling{}, watch.Audience{}, watch.Match{}, watch.Storm{}}
	expected = map[string]string{
		"time.Duration": "a time with its unit, such as 300ms or 20s", "bool": "true or false", "float64": "a number",
		"int": "a whole number", "int64": "a whole number", "uint64": "a whole number", "string": "a word",
	}
)

// explain puts the YAML library's complaints in an operator's terms.
func explain(message string) string {
	message = unknownKey.ReplaceAllStringFunc(message, func(m string) string {
		parts := unknownKey.FindStringSubmatch(m)
		return fmt.Sprintf("unknown key %q; the keys here are %s", parts[1], strings.Join(keysOf(parts[2]), ", "))
	})
	return wrongType.ReplaceAllStringFunc(message, func(m string) string {
		parts := wrongType.FindStringSubmatch(m)
		want, ok := expected[parts[2]]
		if !ok {
			want = `"key: value" pairs`
		}
		if strings.HasPrefix(parts[2], "[") {
			want = "a list"
		}
		if parts[1] != "" {
			want += ", not" + parts[1]
		}
		return "expected " + want
	})
}

func keysOf(typeName string) (keys []string) {
	for _, section := range sections {
		if t := reflect.TypeOf(section); t.String() == typeName {
			for field := range t.Fields() {
				if key := field.Tag.Get("yaml"); key == ",inline" {
					keys = append(keys, keysOf(field.Type.String())...)
				} else if key != "" {
					keys = append(keys, key)
				} else if field.IsExported() {
					keys = append(keys, strings.ToLower(field.Name))
				}
			}
		}
	}
	return keys
}
