package api

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/plan/document"
)

func (c *call) name() string { return c.request.PathValue("name") }

func (c *call) query(name string) string { return c.request.URL.Query().Get(name) }

// flag reads a parameter that is true if it has no value.
func (c *call) flag(name string) (bool, error) {
	switch text := c.query(name); {
	case !c.request.URL.Query().Has(name), text == "false", text == "0":
		return false, nil
	case text == "", text == "true", text == "1":
		return true, nil
	}
	return false, malformed("%s: expected true or false", name)
}

func (c *call) number(name string, unset, least, most uint64) (uint64, error) {
	if c.query(name) == "" {
		return unset, nil
	}
	n, err := strconv.ParseUint(c.query(name), 10, 64)
	if err != nil || n < least || n > most {
		return 0, malformed("%s: expected a whole number from %d to %d", name, least, most)
	}
	return n, nil
}

func (c *call) pageSize() (int, error) {
	n, err := c.number("limit", DefaultPage, 1, MaxPage)
	return int(n), err
}

// value returns a new copy of the body.
func (c *call) value() (any, error) {
	value, err := document.Read(c.body)
	if err != nil {
		return nil, malformed("%v", err)
	}
	return value, nil
}

// object is value for a body that must be an object.
func (c *call) object() (document.Keys, error) {
	value, err := c.value()
	keys, isObject := value.(document.Keys)
	if err == nil && !isObject {
		err = malformed("expected a JSON object")
	}
	return keys, err
}

// decode reads the body into a struct, and refuses keys that it lacks.
func (c *call) decode(into any) error {
	keys, err := c.object()
	if err != nil {
		return err
	}
	// Going through a Document makes those inside it canonical.
	decoder := json.NewDecoder(bytes.NewReader([]byte(document.Of(document.WithoutNulls(keys)))))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(into)
	if err != nil {
		return malformed("%.300s", strings.TrimPrefix(err.Error(), "json: "))
	}
	return nil
}

// Duration is written with its unit, as in a cluster file.
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

func tagOf(revision uint64) string {
	if revision == 0 {
		return ""
	}
	return strconv.FormatUint(revision, 10)
}
