package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// version is that of an encoded State. A Command has none: a field that is not known makes it an error.
const version = 1

type snapshot struct {
	Version int `json:"version"`
	State
}

// Encode returns the state as JSON. Equal states give equal bytes.
func (s *State) Encode() []byte {
	b, _ := json.Marshal(snapshot{version, *s}) // it has nothing that JSON cannot express
	return b
}

// Decode is the inverse of Encode.
func Decode(b []byte) (*State, error) {
	var s snapshot
	if err := decodeStrictly(b, &s); err != nil {
		return nil, err
	}
	if s.Version != version {
		return nil, fmt.Errorf("the catalog has version %d, and this release reads %d", s.Version, version)
	}
	return &s.State, s.Validate()
}

// Validate returns an error for a state that no commands lead to. It is for a State that was read as part of other JSON.
func (s *State) Validate() error {
	if s.Mark < 0 || s.Latest < 0 {
		return fmt.Errorf("the catalog's mark: %w", errNegative)
	}
	for name, r := range s.Regions {
		if r.Retention.Planned <= 0 || r.Retention.Earlier < 0 || !r.Excused.IsValid() {
			return fmt.Errorf("the catalog's record of region %q is damaged", name)
		}
	}
	for name, ch := range s.Channels {
		valid := ch.Retention.Planned >= 0 && ch.Retention.Earlier >= 0
		for _, h := range ch.Holds {
			valid = valid && Set{h.From, h.Until}.IsValid()
		}
		for _, standing := range ch.In {
			valid = valid && standing.Excused.IsValid() && standing.GivenUp.IsValid()
		}
		if !valid {
			return fmt.Errorf("the catalog's record of channel %q is damaged", name)
		}
	}
	return nil
}

// Encode returns the command as JSON.
func (c Command) Encode() []byte {
	b, _ := json.Marshal(c) // it has nothing that JSON cannot express
	return b
}

// DecodeCommand is the inverse of Command.Encode.
func DecodeCommand(b []byte) (c Command, err error) {
	if err = decodeStrictly(b, &c); err == nil {
		_, err = c.change()
	}
	return c, err
}

// decodeStrictly refuses unknown fields, since one that was skipped might have kept a recording.
func decodeStrictly(b []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(b))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return fmt.Errorf("the catalog: %w", err)
	}
	return nil
}
